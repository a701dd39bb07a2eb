"""UPG-7, CLI-12, CLI-13: after the upgrade, an unchanged file that release a53b9efc has paid is another payout.

One reference has an apostrophe between a comma and a minus sign, which the executable under test removes. The rerun
under the same name must succeed, and a run under another name must pay nothing. With --invoice that cell is an invoice.
With --control it has no apostrophe.
"""

import sys

from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, format_summary
from harness.workspace import get_binary, get_released_binary

COLUMN = "invoice" if "--invoice" in sys.argv else "reference"
CELL = "A-7,-5%" if IS_CONTROL else "'A-7','-5%'"


def test_rerun(network: Devnet) -> Verdict:
    network.binary = get_released_binary("a53b9efc")
    network.create(2)
    recipient = network.create_wallet("carol.key")
    lines = [f"destination,recipient,token,amount,{COLUMN}", f'1,{recipient},DEV0,100.0,"{CELL}"']
    (network.directory / "rent.csv").write_text("\n".join([*lines, f"1,{recipient},DEV0,50.0,A-8\n"]))
    command = ("transfer", "--key", ALICE_KEY, "--chain", 0, "--file", "rent.csv", "--name")
    network.run_checked(*command, "rent")
    network.run_checked("devnet", "down")
    network.binary = get_binary()
    network.start()
    exit_codes = [network.run_command(*command, name).exit_code for name in ("rent", "rent-2")]
    balance = network.query_balance(1, recipient, "DEV0") // 10**6
    return (exit_codes, balance) == ([0, 7], 150), format_summary(
        "exit codes [0, 7] and a balance of 150", f"{exit_codes} and {balance}"
    )


run_test(test_rerun, Devnet)
