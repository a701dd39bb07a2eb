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

from devnet import ALICE_KEY, Devnet, collect_result, run_main


def signal_relayers(devnet, signal_number):
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            if f"{devnet.directory}/.devnet/nodes/relayer-".encode() in path.read_bytes():
                os.kill(int(path.parent.name), signal_number)
        except OSError:
            continue


def run_test(is_control):
    with Devnet(chain_count=2) as devnet:
        recipient, other_recipient = (devnet.create_wallet(name) for name in ("recipient.key", "other.key"))
        devnet.run_checked("deploy", "backup", "--deployment", ".devnet", "--output-directory", "backup")
        time.sleep(1)
        signal_relayers(devnet, signal.SIGSTOP)
        route = ["--chain", 0, "--destination", 1, "--token", "DEV0"]
        transfer = devnet.start_command("transfer", "--key", ALICE_KEY, *route, "--to", recipient, "--amount", 5000)
        time.sleep(1)
        devnet.restart_nodes(loses_disks=not is_control)
        devnet.run_checked(
            "transfer", "--key", ".devnet/wallets/bob.key", *route, "--to", other_recipient, "--amount", 1
        )
        result = collect_result(transfer)
        print(result.report)
        balance = devnet.get_balance(1, recipient, "DEV0")
        return result.exit_code != 0 or balance > 0, (
            f"expected an error or the credit, got {result.describe_outcome()} and the stage "
            f"{result.report.get('stage')} with a recipient's balance of {balance}"
        )


run_main(run_test, __doc__)
