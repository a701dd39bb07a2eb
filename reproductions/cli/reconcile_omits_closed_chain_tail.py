"""`reconcile` says `balanced` although the last epochs of a closed chain were never audited.

The state has chain 1 up to day 1. Chain 1 then mints 777 tokens and is closed, and its replicas get
SIGSTOP. On day 2, `export --all-chains` and `reconcile day-2/*.export` both exit 0, with a supply that
lacks the mint. The control leaves the replicas running.
"""

import os
import signal
from pathlib import Path

from devnet import ALICE_KEY, Devnet, HarnessError, run_main


def list_process_ids(devnet, name_prefix):
    tasks = Path(f"/proc/{devnet.status['supervisor_pid']}/task")
    children = [int(pid) for path in tasks.glob("*/children") for pid in path.read_text().split()]
    process_ids = [pid for pid in children if f"/{name_prefix}" in Path(f"/proc/{pid}/cmdline").read_text()]
    if len(process_ids) != 3:
        raise HarnessError(f"expected 3 processes named {name_prefix}, found {process_ids}")
    return process_ids


def run_daily_job(devnet, day):
    devnet.run_checked("export", "--all-chains", "--state", "state", "--output-directory", day)
    return devnet.run_command("reconcile", *(devnet.directory / day).glob("*.export"), "--state", "state")


def run_test(is_control):
    with Devnet(chain_count=2) as devnet:
        (devnet.directory / "state").mkdir()
        print(run_daily_job(devnet, "day-1").report["supply"])
        devnet.run_checked("token", "mint", "--key", ALICE_KEY, "--chain", 1, "--index", 0, "--amount", 777)
        certified_height = devnet.run_checked("certificate", "--chain", 1)["height"]
        devnet.run_checked("operator", "close-chain", 1)
        process_ids = [] if is_control else list_process_ids(devnet, "chain-1-replica-")
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        try:
            result = run_daily_job(devnet, "day-2")
        finally:
            for process_id in process_ids:
                os.kill(process_id, signal.SIGCONT)
        print(result.report.get("supply"))
        audited_height = next(row["height"] for row in result.report["chains"] if row["chain"] == 1)
        return result.exit_code == 8 or audited_height >= certified_height, (
            f"expected exit code 8, or chain 1 audited to height {certified_height}; got "
            f"{result.describe_outcome()}, {result.report.get('result')} and height {audited_height}"
        )


run_main(run_test, __doc__)
