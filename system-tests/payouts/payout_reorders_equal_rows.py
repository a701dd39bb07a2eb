"""CLI-12, CLI-17, UPG-7: equal payments exchange their statuses, although only the program or an option has changed.

An outflow limit interrupts a payout of four equal rows after two. `description` precedes `invoice` in the file.
By default release a53b9efc starts the payout, and with --release-0.3.0 that release does. With --ignore-invoice the
executable under test starts it, and the second run has `--ignore-column invoice`, as for a corrected invoice.
With --control both runs have the same executable and options.
"""

import sys
import time

from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, format_summary, log
from harness.waiting import wait_until
from harness.workspace import get_binary, get_released_binary

DESCRIPTIONS = {"A-1": "March", "A-2": "May", "A-3": "June", "A-4": "July"}
IGNORES_INVOICE, IS_OLD_RELEASE = "--ignore-invoice" in sys.argv, "--release-0.3.0" in sys.argv


def test_statuses(network: Devnet) -> Verdict:
    first_binary = get_binary() if IGNORES_INVOICE else get_released_binary("0.3.0" if IS_OLD_RELEASE else "a53b9efc")
    network.binary = first_binary
    network.create(2)
    recipient = network.create_wallet("carol.key")
    if IS_OLD_RELEASE:
        network.run_checked("operator", "set-quota", 0, "--exits-per-second", 1, "--burst-seconds", 1)
    else:
        network.run_operator("set-outflow-limit", 0, "DEV0", "--capacity", 200, "--refill-per-second", "1base")
    lines = ["destination,recipient,token,amount,description,invoice"]
    lines += [f"1,{recipient},DEV0,100.0,{description},{invoice}" for invoice, description in DESCRIPTIONS.items()]
    (network.directory / "rent.csv").write_text("\n".join(lines) + "\n")
    command = ("transfer", "--key", ALICE_KEY, "--chain", 0, "--file", "rent.csv", "--name", "rent")

    def list_settled_invoices(*options: str, binary: str) -> list[str]:
        network.run_command(*command, *options, timeout_seconds=8, binary=binary)
        results = network.read_results("rent.rent.results.csv")
        log([(row["invoice"], row["status"], row["position"]) for row in results])
        return [row["invoice"] for row in results if row["status"] == "settled"]

    if IS_OLD_RELEASE:
        process = network.start_command(*command)
        wait_until(lambda: network.query_balance(1, recipient, "DEV0") >= 200_000_000, 30, "two credits")
        process.kill()
        time.sleep(4)
        network.run_checked("devnet", "down")
        network.start()
        first = list_settled_invoices("--dry-run", binary=first_binary)
    else:
        first = list_settled_invoices(binary=first_binary)
    if not 0 < len(first) < len(DESCRIPTIONS):
        raise HarnessError(f"the first run settled {first}")
    if not IS_CONTROL and not IGNORES_INVOICE:
        network.run_checked("devnet", "down")
        network.binary = get_binary()
        network.start()
    options = ("--ignore-column", "invoice") if IGNORES_INVOICE and not IS_CONTROL else ()
    second = list_settled_invoices("--dry-run", *options, binary=network.binary)
    return first == second, format_summary(f"{first} to stay the settled invoices", str(second))


run_test(test_statuses, Devnet)
