"""API-12, docs/api.md: FindTransfers gives the sender with a committed operation of that id, and `find-transfer` its
status. The id is that of a sweep, from a swept wallet's history. With --control it is that of an ordinary transfer."""

from harness.client import RECIPIENTS
from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, format_summary
from harness.waiting import wait_until


def test_sweep_search(network: Devnet) -> Verdict:
    network.create(2)
    wallet, authority = RECIPIENTS[0], network.wallets[0].address
    network.write_payout_file("payout.csv", [(1, recipient, "DEV1", 5) for recipient in RECIPIENTS[:200]])
    network.run_checked("transfer", "--key", ALICE_KEY, "--chain", 1, "--file", "payout.csv")
    if IS_CONTROL:
        network.fund_wallet(wallet, 0, 1, 5)
    else:
        network.run_operator("drain-chain", 1, "--successor", 0)
        network.run_checked("sweep", "--chain", 1, "--key", ALICE_KEY)
    entries = wait_until(lambda: network.run_checked("history", "--chain", 0, wallet)["entries"], 10, "the credit")
    transfer_id = entries[0]["transfer_id"]
    transfers = network.run_checked("find-transfer", transfer_id)["transfers"]
    names = {wallet: "the wallet", authority: "the authority"}
    matches = [(names.get(it["sender"], "another wallet"), it.get("stage")) for it in transfers]
    query = ("--chain", 1, "--sender", authority, "--id", transfer_id)
    status = network.run_command("transfer-status", *query, timeout_seconds=20)
    expected_matches = [("the authority", "settled")]
    holds = matches == expected_matches and (IS_CONTROL or status.exit_code == 0)
    actual = f"{matches}, and {status.describe_outcome()} of the signer's `transfer-status`"
    return holds, format_summary(str(expected_matches), actual)


run_test(test_sweep_search, Devnet)
