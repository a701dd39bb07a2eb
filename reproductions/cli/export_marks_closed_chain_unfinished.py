"""A successful `export --all-chains` leaves a `.partial` file that no run can finish.

Chain 1 is exported up to its last epoch and closed, and its replicas are stopped. `export
--all-chains` skips it with exit code 0, but has created `chain-1-from-1.export.partial`. `reconcile`
of that directory and the complete export of chain 1 then lists chain 1 as missing. The control
leaves the replicas running.
"""

import os
import signal
from pathlib import Path

from devnet import Devnet, HarnessError, run_main


def list_process_ids(devnet, name_prefix):
    tasks = Path(f"/proc/{devnet.status['supervisor_pid']}/task")
    children = [int(pid) for path in tasks.glob("*/children") for pid in path.read_text().split()]
    process_ids = [pid for pid in children if f"/{name_prefix}" in Path(f"/proc/{pid}/cmdline").read_text()]
    if len(process_ids) != 3:
        raise HarnessError(f"expected 3 processes named {name_prefix}, found {process_ids}")
    return process_ids


def run_test(is_control):
    with Devnet(chain_count=2) as devnet:
        devnet.fund_wallet(devnet.create_wallet("recipient.key"), chain=0, issuer=1, amount=5)
        devnet.run_checked("operator", "close-chain", 1)
        devnet.run_checked("--timeout-seconds", 15, "export", "--chain", 1, "--output-file", "closed-1.export")
        process_ids = [] if is_control else list_process_ids(devnet, "chain-1-replica-")
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        try:
            devnet.run_checked("export", "--all-chains", "--output-directory", "exports")
        finally:
            for process_id in process_ids:
                os.kill(process_id, signal.SIGCONT)
        result = devnet.run_command("reconcile", "exports", "closed-1.export")
        print(result.report.get("error"))
        return result.exit_code == 0, (
            f"expected `balanced` with a complete export of each chain, got {result.describe_outcome()}, "
            f"missing_chains={result.report.get('missing_chains')} and the files "
            f"{sorted(os.listdir(devnet.directory / 'exports'))}"
        )


run_main(run_test, __doc__)
