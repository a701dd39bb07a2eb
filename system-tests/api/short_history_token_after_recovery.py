"""A client of release 0.2.0 that follows a wallet must not omit certified deposits after a recovery.

Its 8-byte page token names a height and an index, at which the new history has an entry of that wallet too.
The control restarts the network without a recovery.
"""

from harness.devnet import Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict

DEPOSIT_COUNT = 20
SHORT_TOKEN_LENGTH = 16


def test_short_history_token_after_recovery(network: Devnet) -> Verdict:
    network.create(chain_count=1)
    wallet = network.create_wallet("wallet.key")

    def list_entries(*options):
        return network.run_command("history", "--chain", 0, wallet, "--oldest-first", *options)

    network.run_checked("deploy", "backup", "--deployment", ".devnet", "--output-directory", "backup")
    for _ in range(DEPOSIT_COUNT):
        network.fund_wallet(wallet, chain=0, issuer=0, amount=111)
    entries = list_entries().report["entries"]
    network.restart(loses_disks=not IS_CONTROL)
    for _ in range(DEPOSIT_COUNT):
        network.fund_wallet(wallet, chain=0, issuer=0, amount=222)

    def list_short_tokens(entries: list[dict]) -> list[str]:
        return [entry["page_token"][:SHORT_TOKEN_LENGTH] for entry in entries]

    certified = list_entries().report["entries"]
    old_tokens, new_tokens = list_short_tokens(entries), list_short_tokens(certified)
    index = max(index for index, token in enumerate(old_tokens) if token in new_tokens)
    result = list_entries("--page-token", old_tokens[index])
    followed = entries[: index + 1] + result.report.get("entries", [])
    holds = result.exit_code != 0 or [it["amount"] for it in followed] == [it["amount"] for it in certified]
    return holds, f"expected the certified entries or an error, got {'that' if holds else 'neither'}"


run_test(test_short_history_token_after_recovery, Devnet)
