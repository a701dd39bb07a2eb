"""After a routine rotation of the aggregator's key, a network with a retired chain never reconciles.

Chain 1 is closed, audited up to its last epoch, and its replicas are stopped. The daily job of
docs/audit.md is `balanced`. The operator then rotates the aggregator's key. Every later daily job is
`incomplete`, and its advice, `export --all-chains`, cannot help. The control rotates no key.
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


def run_daily_job(devnet, day):
    devnet.run_checked("export", "--all-chains", "--state", "state", "--output-directory", day)
    return devnet.run_command("reconcile", day, "--state", "state")


def run_test(is_control):
    with Devnet(chain_count=2) as devnet:
        devnet.fund_wallet(devnet.create_wallet("recipient.key"), chain=0, issuer=1, amount=5)
        devnet.run_checked("operator", "close-chain", 1)
        devnet.run_checked("--timeout-seconds", 15, "export", "--chain", 1, "--output-file", "closed-1.export")
        devnet.run_checked("audit", "closed-1.export", "--state", "state")
        process_ids = list_process_ids(devnet, "chain-1-replica-")
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        try:
            if (result := run_daily_job(devnet, "day-1")).exit_code != 0:
                raise HarnessError(f"the job before the rotation failed: {result.report}")
            if not is_control:
                key = devnet.run_checked("add-key", "aggregator", "--key-file", "next.key")["public_key"]
                devnet.run_checked("operator", "rotate-key", "aggregator", "--public-key", key)
            results = [run_daily_job(devnet, day) for day in ("day-2", "day-3")]
            results.append(devnet.run_command("audit", "closed-1.export", "--state", "state"))
        finally:
            for process_id in process_ids:
                os.kill(process_id, signal.SIGCONT)
        print(*(result.report.get("error") for result in results), sep="\n")
        return all(result.exit_code == 0 for result in results), (
            f"expected exit code 0 from two daily jobs and from the audit of the closed chain's honest export, "
            f"got {[result.describe_outcome() for result in results]}"
        )


run_main(run_test, __doc__)
