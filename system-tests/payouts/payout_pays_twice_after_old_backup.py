"""After a recovery from a backup that is over 6 minutes old, a rerun and the first run's pending part pay the same rows.

This is payout_rerun_overlaps_pending_part.py with an older backup, and with chains whose disks survive. A surviving
chain's first epoch under the new key has the cut's timestamp, so the rerun takes the recovery to be as old as the
backup, and pays all 100 rows under the first part's id. The control's backup is 1 s old. It takes 7 minutes.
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
BACKUP_AGE_SECONDS = 365


def recover_aggregator(network: Devnet):
    network.run_checked("devnet", "down")
    for data_directory in network.directory.glob(".devnet/nodes/aggregator-*/data"):
        shutil.rmtree(data_directory)
    next_key = network.run_checked("add-key", "aggregator", "--key-file", "next.key")["public_key"]
    network.run_checked("host", "restore", "backup", "--bundle", ".devnet", "--data-directory", ".devnet/nodes")
    network.start()
    network.run_checked("operator", "accept-loss", "--public-key", next_key)


def test_payout_pays_twice_after_old_backup(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    recipient = network.create_wallet("recipient.key")
    network.write_payout_file("rows.csv", [(1, recipient, "DEV0", "1base")] * ROW_COUNT)
    network.run_checked("operator", "set-quota", 0, "--exits-per-second", 5, "--burst-seconds", 10)
    network.run_checked("deploy", "backup", "--deployment", ".devnet", "--output-directory", "backup")
    time.sleep(1 if IS_CONTROL else BACKUP_AGE_SECONDS)
    payout = ["transfer", "--key", ALICE_KEY, "--chain", 0, "--file", "rows.csv", "--name", "january"]
    first_run = network.start_command(*payout)
    if wait_until(lambda: network.query_balance(1, recipient, "DEV0"), 60, "the first part") == ROW_COUNT:
        raise HarnessError("the quota did not split the batch")
    time.sleep(1)
    first_run.send_signal(signal.SIGSTOP)
    recover_aggregator(network)
    time.sleep(3)
    for height in range(1, network.run_checked("certificate", "--chain", 0)["height"] + 1):
        header = network.run_checked("certificate", "--chain", 0, "--height", height)
        age_ms = int(time.time() * 1000) - header["timestamp_ms"]
        print(f"height {height}: registry_version {header['registry_version']}, timestamp {age_ms} ms ago")
    network.run_checked("operator", "set-quota", 0, "--exits-per-second", 1000)
    rerun = network.run_command(*payout)
    first_run.send_signal(signal.SIGCONT)
    result = collect_result(first_run)
    time.sleep(3)
    balance = network.query_balance(1, recipient, "DEV0")
    return balance == ROW_COUNT, (
        f"expected {ROW_COUNT} payments, got {balance}; the first run had {result.describe_outcome()}, "
        f"and the rerun {rerun.describe_outcome()}"
    )


run_test(test_payout_pays_twice_after_old_backup, Devnet)
