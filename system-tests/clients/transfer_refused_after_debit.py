"""`transfer` exits 3, refused for good, for a payment that is debited and is later credited.

The relayers are stopped, so the first run exits 4 and advises a repeat with `--id`. The destination
blocks the source before that repeat, and unblocks it afterwards. The control blocks nothing.
"""

import os
import signal

import psutil

from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict
from harness.waiting import wait_until


def list_relayers(network: Devnet):
    prefix = str(network.directory / ".devnet/nodes/relayer-")
    processes = psutil.process_iter(["cmdline"])
    return [it for it in processes if any(word.startswith(prefix) for word in it.info["cmdline"] or [])]


def test_transfer_refused_after_debit(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    recipient = network.create_wallet("recipient.key")
    transfer = [
        "transfer", "--key", ALICE_KEY, "--chain", 0, "--destination", 1, "--to", recipient,
        "--token", "DEV0", "--amount", 5, "--id", "ab" * 16,
    ]  # fmt: skip
    set_policy = ["policy", "set", "--chain", 1, "--key", ALICE_KEY]
    relayers = list_relayers(network)
    try:
        for relayer in relayers:
            os.kill(relayer.pid, signal.SIGSTOP)
        first = network.run_command("--timeout-seconds", 4, *transfer)
        if first.exit_code != 4 or "debited" not in first.report["error"]["message"]:
            raise HarnessError(f"expected exit code 4 after the debit, got {first}")
        if not IS_CONTROL:
            network.run_checked(*set_policy, "--block", 0)
    finally:
        for relayer in relayers:
            os.kill(relayer.pid, signal.SIGCONT)
    repeat = network.run_command(*transfer)
    print(first.report, repeat.report, sep="\n")
    network.run_checked(*set_policy, "--unblock", 0)
    balance = wait_until(lambda: network.query_balance(1, recipient, "DEV0"), 60, "the credit", 0.5)
    return repeat.exit_code != 3, (
        f"expected exit code 0 or 4 for a debited payment, got {repeat.describe_outcome()}, "
        f"and the recipient then held {balance} base units"
    )


run_test(test_transfer_refused_after_debit, Devnet)
