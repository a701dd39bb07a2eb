"""docs/statements.md: a CSV statement changes a reference only at its start or after a semicolon.

The reference has a semicolon, and an apostrophe between a comma and a minus sign. With --control it has no apostrophe.
"""

import csv

from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, format_summary

REFERENCE = "rent; items A-7,-5%" if IS_CONTROL else "rent; items 'A-7','-5%'"


def test_reference(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    recipient = network.create_wallet("payee.key")
    text = f'destination,recipient,token,amount,reference\n1,{recipient},DEV0,5,"{REFERENCE}"\n'
    (network.directory / "rows.csv").write_text(text)
    network.run_checked("transfer", "--key", ALICE_KEY, "--chain", 0, "--file", "rows.csv", "--name", "a")
    network.run_checked("statement", "--chain", 1, recipient, "--format", "csv", "--output-file", "statement.csv")
    with open(network.directory / "statement.csv", encoding="utf-8-sig", newline="") as file:
        references = [row["reference"] for row in csv.DictReader(file) if row["reference"]]
    return references == [REFERENCE], format_summary(str([REFERENCE]), str(references))


run_test(test_reference, Devnet)
