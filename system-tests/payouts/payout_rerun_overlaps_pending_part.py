"""After a recovery, a rerun and the first run's pending part pay the same rows.

The quota splits a batch into parts of 50 rows. The first part executes, and the second is signed and waits for
the quota. A recovery voids the first part. The operator raises the quota, and the same command runs again while
the first process is suspended: it pays all 100 rows under the first part's id. The first process then resends
its second part, whose id is unused. The control restarts the network without a recovery.
"""

import signal
import time

from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict
from harness.waiting import wait_until
from harness.workspace import collect_result

ROW_COUNT = 100


def test_payout_rerun_overlaps_pending_part(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    recipient = network.create_wallet("recipient.key")
    network.write_payout_file("rows.csv", [(1, recipient, "DEV0", "1base")] * ROW_COUNT)
    network.run_checked("operator", "set-quota", 0, "--exits-per-second", 5, "--burst-seconds", 10)
    network.run_checked("deploy", "backup", "--deployment", ".devnet", "--output-directory", "backup")
    time.sleep(1)
    payout = ["transfer", "--key", ALICE_KEY, "--chain", 0, "--file", "rows.csv", "--name", "january"]
    first_run = network.start_command(*payout)
    paid_count = wait_until(lambda: network.query_balance(1, recipient, "DEV0"), 60, "the first part")
    if paid_count == ROW_COUNT:
        raise HarnessError("the quota did not split the batch")
    time.sleep(1)
    first_run.send_signal(signal.SIGSTOP)
    network.restart(loses_disks=not IS_CONTROL)
    network.run_checked("operator", "set-quota", 0, "--exits-per-second", 1000)
    rerun = network.run_command(*payout)
    first_run.send_signal(signal.SIGCONT)
    result = collect_result(first_run)
    print(paid_count, rerun.report, result.report, sep="\n")
    time.sleep(3)
    balance = network.query_balance(1, recipient, "DEV0")
    return balance == ROW_COUNT, (
        f"expected {ROW_COUNT} payments, got {balance}; the first run had {result.describe_outcome()}, "
        f"and the rerun {rerun.describe_outcome()}"
    )


run_test(test_payout_rerun_overlaps_pending_part, Devnet)
