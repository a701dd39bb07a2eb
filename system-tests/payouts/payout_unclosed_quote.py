"""An unclosed quote in a column before the recipient joins two rows, and the payout exits 0.

The first recipient gets nothing, and the second gets the first one's amount. The control has the
same unclosed quote in a column after the recipient.
"""

from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict

AMOUNTS = [9000, 20, 300]
NOTES = ['"March rent', '"Cleaning"', '"Repairs"']


def test_payout_unclosed_quote(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    recipients = [network.create_wallet(f"{index}.key") for index in range(len(AMOUNTS))]
    rows = [("amount", "note", "recipient"), *zip(AMOUNTS, NOTES, recipients)]
    template = "{0},{2},{1}\n" if IS_CONTROL else "{0},{1},{2}\n"
    text = "".join(template.format(*row) for row in rows)
    print(text)
    (network.directory / "payouts.csv").write_text(text)
    result = network.run_command(
        "transfer", "--key", ALICE_KEY, "--chain", 0, "--file", "payouts.csv",
        "--destination", 1, "--token", "DEV0",
    )  # fmt: skip
    print(result.report)
    credits = [network.query_balance(1, address, "DEV0") // 10**6 for address in recipients]
    expected_credits = AMOUNTS if result.exit_code == 0 else [0] * len(AMOUNTS)
    return credits == expected_credits, (
        f"expected INVALID_FILE with nothing paid, or the credits {AMOUNTS}, got "
        f"{result.describe_outcome()} with the credits {credits}"
    )


run_test(test_payout_unclosed_quote, Devnet)
