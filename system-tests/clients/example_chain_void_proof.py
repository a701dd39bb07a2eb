"""After a recovery, the example chain's repeated `withdraw` exits 0 with a void proof.

The withdrawal is certified after the backup's cut, and is sent again under its id as docs/recovery.md
advises. The control certifies it before the cut.
"""

import subprocess

from harness.devnet import Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict


def test_example_chain_void_proof(network: Devnet) -> Verdict:
    network.create(chain_count=1)
    recipient = network.create_wallet("recipient.key")
    public_key = network.run_checked("member", "request", "--ledger-hash", "0" * 64)["public_key"]
    network.run_checked("operator", "admit-chain", "member/request.toml", "--output-file", "admission.bin")

    def run_example(*arguments):
        command = [
            network.binary + "-example-chain", "--url", network.status["gateways"][0],
            "--network", network.network_id, "--chain", "1",
            "--key-file", f"member/keys/{public_key}.key", "--data-directory", "example-data",
        ]  # fmt: skip
        return subprocess.run([*command, *arguments], cwd=network.directory, timeout=70).returncode

    withdraw = [
        "withdraw", "--id", "ab" * 16, "--destination", "0", "--to", recipient, "--token", "0:0",
        "--base-units", "5", "--output-file", "exit.proof",
    ]  # fmt: skip
    backup = ["deploy", "backup", "--deployment", ".devnet", "--output-directory", "backup"]
    network.fund_wallet(recipient, chain=1, issuer=0, amount=1)
    if run_example("balance", "0:0") != 0:
        raise HarnessError("the example chain did not credit its funds")
    if not IS_CONTROL:
        network.run_checked(*backup)
    if run_example(*withdraw) != 0:
        raise HarnessError("the first withdrawal failed")
    if IS_CONTROL:
        network.run_checked(*backup)

    network.restart(loses_disks=True)

    exit_code = run_example(*withdraw)
    claim = network.run_command("claim", "exit.proof")
    return exit_code != 0 or claim.exit_code == 0, (
        f"expected withdraw to fail or to write a claimable proof, got exit code {exit_code} from it "
        f"and {claim.describe_outcome()} from claim"
    )


run_test(test_example_chain_void_proof, Devnet)
