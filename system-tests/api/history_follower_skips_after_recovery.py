"""A client that follows a wallet as documented silently omits a certified deposit after a recovery.

It continues with the page token of its last entry, which the recovery has voided. The token holds only a
height and an index, so the listing skips the new history up to there, and ends as complete. The control
restarts the network without a recovery.
"""

from harness.devnet import Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict


def test_history_follower_skips_after_recovery(network: Devnet) -> Verdict:
    network.create(chain_count=1)
    wallet, other_wallet = network.create_wallet("wallet.key"), network.create_wallet("other.key")

    def list_entries(*options):
        return network.run_command("history", "--chain", 0, wallet, "--oldest-first", *options)

    network.run_checked("deploy", "backup", "--deployment", ".devnet", "--output-directory", "backup")
    for _ in range(30):
        network.fund_wallet(other_wallet, chain=0, issuer=0, amount=1)
    network.fund_wallet(wallet, chain=0, issuer=0, amount=111)
    entries = list_entries().report["entries"]
    network.restart(loses_disks=not IS_CONTROL)
    network.fund_wallet(wallet, chain=0, issuer=0, amount=222)

    result = list_entries("--page-token", entries[-1]["page_token"])
    followed = [entry["amount"] for entry in entries + result.report.get("entries", [])]
    certified = [entry["amount"] for entry in list_entries().report["entries"]]
    return result.exit_code != 0 or followed == certified, (
        f"expected the certified entries {certified} or an error, got {followed} and {result.describe_outcome()}"
    )


run_test(test_history_follower_skips_after_recovery, Devnet)
