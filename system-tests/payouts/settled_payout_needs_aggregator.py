"""A payout whose rows have all settled gets no report while the aggregator is down. The control pauses no node."""

import os
import signal
import time
from pathlib import Path

from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict


def list_aggregator_process_ids(network: Devnet):
    commands = {int(path.parent.name): path.read_bytes() for path in Path("/proc").glob("[0-9]*/cmdline")}
    return [key for key, text in commands.items() if b"aggregator-" in text and bytes(network.directory) in text]


def test_settled_payout_needs_aggregator(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    recipient = network.create_wallet("recipient.key")
    network.write_payout_file("rows.csv", [(1, recipient, "DEV0", "1base")] * 5)
    if os.environ.get("SMALL"):
        network.run_checked("operator", "set-quota", 0, "--exits-per-second", 20, "--burst-seconds", 2)
    if os.environ.get("ROTATE"):
        key = network.run_checked("add-key", "aggregator", "--key-file", "next.key")["public_key"]
        network.run_checked("operator", "rotate-key", "aggregator", "--public-key", key)
        time.sleep(2)
    payout = ["transfer", "--key", ALICE_KEY, "--chain", 0, "--file", "rows.csv", "--name", "january"]
    network.run_checked(*payout)
    process_ids = [] if IS_CONTROL else list_aggregator_process_ids(network)
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
    time.sleep(float(os.environ.get("DELAY_SECONDS", 3)))
    start_time = time.time()
    result = network.run_command(*payout, "--timeout-seconds", 15)
    print(time.time() - start_time, result.report)
    for process_id in process_ids:
        os.kill(process_id, signal.SIGCONT)
    return result.exit_code == 0, f"expected exit code 0, got {result.describe_outcome()}"


run_test(test_settled_payout_needs_aggregator, Devnet)
