"""After a recovery that loses a quota change, a rerun and the first run's pending part pay the same rows.

The operator recovers with the copy of `deployment` that it made with the backup. After that copy, a lower quota splits
a batch into parts of 50 rows; the first executes, and the second is signed. The recovered registry has never had a
small quota, so the rerun pays all 100 rows under the first part's id. The suspended first process then resends its
second part. The control lowers the quota before the backup, and raises it after the recovery.
"""

import shutil
import signal
import time

from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict
from harness.waiting import wait_until
from harness.workspace import collect_result

ROW_COUNT = 100
LOWER_QUOTA = ["operator", "set-quota", 0, "--exits-per-second", 5, "--burst-seconds", 10]


def test_payout_pays_twice_after_lost_quota(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    recipient = network.create_wallet("recipient.key")
    network.write_payout_file("rows.csv", [(1, recipient, "DEV0", "1base")] * ROW_COUNT)
    if IS_CONTROL:
        network.run_checked(*LOWER_QUOTA)
    network.run_checked("deploy", "backup", "--deployment", ".devnet", "--output-directory", "backup")
    deployment, copy = network.directory / ".devnet", network.directory / "deployment-copy"
    shutil.copytree(deployment, copy, ignore=shutil.ignore_patterns("data", "*.sock", "*.lock"))
    if not IS_CONTROL:
        network.run_checked(*LOWER_QUOTA)
    time.sleep(1)
    payout = ["transfer", "--key", ALICE_KEY, "--chain", 0, "--file", "rows.csv", "--name", "january"]
    first_run = network.start_command(*payout)
    if wait_until(lambda: network.query_balance(1, recipient, "DEV0"), 60, "the first part") == ROW_COUNT:
        raise HarnessError("the quota did not split the batch")
    time.sleep(1)
    first_run.send_signal(signal.SIGSTOP)

    network.run_checked("devnet", "down")
    shutil.rmtree(deployment)
    copy.rename(deployment)
    network.restart(loses_disks=True)
    if IS_CONTROL:
        network.run_checked("operator", "set-quota", 0, "--exits-per-second", 20_000)
    rerun = network.run_command(*payout)
    first_run.send_signal(signal.SIGCONT)
    result = collect_result(first_run)
    print(rerun.report, result.report, sep="\n")
    balance = network.query_balance(1, recipient, "DEV0")
    return balance == ROW_COUNT, (
        f"expected {ROW_COUNT} payments, got {balance}; the first run had {result.describe_outcome()}, "
        f"and the rerun {rerun.describe_outcome()}"
    )


run_test(test_payout_pays_twice_after_lost_quota, Devnet)
