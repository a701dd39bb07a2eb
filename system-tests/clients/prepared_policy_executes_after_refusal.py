"""docs/wallet-keys.md: after `prepared submit` exits with 3, that file never executes. A 2-of-2 wallet's policy is
submitted just before the wallet becomes the token authority. With --control the file has `wallet-state set` instead."""

from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, format_summary


def test_refused_file(network: Devnet) -> Verdict:
    network.create(2)
    holders, signers = [], []
    for key_file in ("carol.key", "dave.key"):
        network.create_wallet(key_file)
        holders += ["--holder", network.run_checked("public-key", key_file)["public_key"]]
        signers += ["--signer-key", key_file]
    treasury = network.run_checked("create-wallet", "treasury.wallet", "--threshold", 2, *holders)["address"]
    change = ("wallet-state", "set", treasury, "blocked") if IS_CONTROL else ("policy", "set", "--block", 0)
    network.run_checked(*change, "--chain", 1, "--key", "treasury.wallet", "--prepare", "change")
    network.run_checked("prepared", "sign", "change", *signers)
    first = network.run_command("prepared", "submit", "change")
    if first.exit_code == 0:
        raise HarnessError("expected the first submission to fail")
    network.run_checked("token", "set-authority", treasury, "--chain", 1, "--key", ALICE_KEY)
    second = network.run_command("prepared", "submit", "change")
    blocked_sources = network.run_checked("policy", "show", "--chain", 1)["blocked_sources"]
    actual = f"{first.describe_outcome()}, then {second.describe_outcome()}, and the blocked sources {blocked_sources}"
    return first.exit_code != 3 or second.exit_code == 3, format_summary("no execution after exit code 3", actual)


run_test(test_refused_file, Devnet)
