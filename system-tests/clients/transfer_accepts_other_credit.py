"""`transfer` exits 0 and prints `settled` for a payment that a recovery has voided.

The command has its receipt, and waits for the credit, when the network is lost. After the recovery another
sender's exit reuses its position. `wait_for_credit` accepts any credit of that position, so the command reports
its own recipient and amount as settled. A stopped relayer pool keeps the credit pending until the loss.
The control restarts the network without a recovery.
"""

import os
import signal
import time
from pathlib import Path

from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict
from harness.workspace import collect_result


def signal_relayers(network: Devnet, signal_number):
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            if f"{network.directory}/.devnet/nodes/relayer-".encode() in path.read_bytes():
                os.kill(int(path.parent.name), signal_number)
        except OSError:
            continue


def test_transfer_accepts_other_credit(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    recipient, other_recipient = (network.create_wallet(name) for name in ("recipient.key", "other.key"))
    network.run_checked("deploy", "backup", "--deployment", ".devnet", "--output-directory", "backup")
    time.sleep(1)
    signal_relayers(network, signal.SIGSTOP)
    route = ["--chain", 0, "--destination", 1, "--token", "DEV0"]
    transfer = network.start_command("transfer", "--key", ALICE_KEY, *route, "--to", recipient, "--amount", 5000)
    time.sleep(1)
    network.restart(loses_disks=not IS_CONTROL)
    network.run_checked("transfer", "--key", ".devnet/wallets/bob.key", *route, "--to", other_recipient, "--amount", 1)
    result = collect_result(transfer)
    print(result.report)
    balance = network.query_balance(1, recipient, "DEV0")
    return result.exit_code != 0 or balance > 0, (
        f"expected an error or the credit, got {result.describe_outcome()} and the stage "
        f"{result.report.get('stage')} with a recipient's balance of {balance}"
    )


run_test(test_transfer_accepts_other_credit, Devnet)
