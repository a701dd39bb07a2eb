"""A rotation of the aggregator's key during `export --all-chains` gives a set that does not reconcile.

Chain 1 gets SIGSTOP, so that its download starts after the rotation, as that of any chain beyond the
first 48 can. The export exits 0. The control has the same delay, and rotates no key.
"""

import os
import signal
from pathlib import Path

from devnet import Devnet, HarnessError, collect_result, run_main, wait_until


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
        key = devnet.run_checked("add-key", "aggregator", "--key-file", "next.key")["public_key"]
        initial_version = devnet.run_checked("status")["registry_version"]
        process_ids = list_process_ids(devnet, "chain-1-replica-")
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        try:
            processes = [devnet.start_command("export", "--all-chains", "--output-directory", "exports")]
            partial = devnet.directory / "exports/chain-0-from-1.export.partial"
            wait_until(lambda: partial.exists() and partial.stat().st_size > 0, "the download of chain 0")
            if not is_control:
                processes.append(devnet.start_command("operator", "rotate-key", "aggregator", "--public-key", key))
                wait_until(lambda: devnet.run_checked("status")["registry_version"] > initial_version, "the rotation")
        finally:
            for process_id in process_ids:
                os.kill(process_id, signal.SIGCONT)
        for result in map(collect_result, processes):
            if result.exit_code != 0:
                raise HarnessError(f"the export or the rotation failed: {result.report}")
        result = devnet.run_command("reconcile", "exports")
        print(result.report.get("error"))
        return result.exit_code == 0, (
            f"expected `balanced` for the files of one successful export, got {result.describe_outcome()} and "
            f"retired_key_chains={result.report.get('retired_key_chains')}"
        )


run_main(run_test, __doc__)
