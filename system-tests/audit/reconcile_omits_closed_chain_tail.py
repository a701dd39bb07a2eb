"""`reconcile` says `balanced` although the last epochs of a closed chain were never audited.

The state has chain 1 up to day 1. Chain 1 then mints 777 tokens and is closed, and its replicas get
SIGSTOP. On day 2, `export --all-chains` and `reconcile day-2/*.export` both exit 0, with a supply that
lacks the mint. The control leaves the replicas running.
"""

import os
import signal

from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict


def run_daily_job(network: Devnet, day):
    network.run_checked("export", "--all-chains", "--state", "state", "--output-directory", day)
    return network.run_command("reconcile", *(network.directory / day).glob("*.export"), "--state", "state")


def test_reconcile_omits_closed_chain_tail(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    (network.directory / "state").mkdir()
    print(run_daily_job(network, "day-1").report["supply"])
    network.run_checked("token", "mint", "--key", ALICE_KEY, "--chain", 1, "--index", 0, "--amount", 777)
    certified_height = network.run_checked("certificate", "--chain", 1)["height"]
    network.run_checked("operator", "close-chain", 1)
    process_ids = [] if IS_CONTROL else network.list_replica_process_ids("chain-1")
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
    try:
        result = run_daily_job(network, "day-2")
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)
    print(result.report.get("supply"))
    audited_height = next(row["height"] for row in result.report["chains"] if row["chain"] == 1)
    return result.exit_code == 8 or audited_height >= certified_height, (
        f"expected exit code 8, or chain 1 audited to height {certified_height}; got "
        f"{result.describe_outcome()}, {result.report.get('result')} and height {audited_height}"
    )


run_test(test_reconcile_omits_closed_chain_tail, Devnet)
