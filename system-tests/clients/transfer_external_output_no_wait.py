"""With one output to a chain that runs other software, `transfer` waits for no other credit.

Chain 1 is paused, so its output is not credited. The control leaves the other output out.
"""

from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict


def test_transfer_external_output_no_wait(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    recipient = network.create_wallet("recipient.key")
    network.run_checked("member", "request", "--ledger-hash", "0" * 64)
    network.run_checked("operator", "admit-chain", "member/request.toml", "--output-file", "admission.bin")
    network.run_checked("operator", "pause-chain", 1)
    outputs = ["--output", f"1,{recipient},DEV0,5"]
    if not IS_CONTROL:
        outputs += ["--output", f"2,{recipient},DEV0,1"]
    result = network.run_command("--timeout-seconds", 5, "transfer", "--key", ALICE_KEY, "--chain", 0, *outputs)
    print(result.report)
    is_claimed = network.run_command("--timeout-seconds", 3, "is-claimed", "--source", 0, "--position", 0).report.get(
        "is_claimed", False
    )
    return result.exit_code != 0 or is_claimed, (
        "expected exit code 0 only with the credit on chain 1, got "
        f"{result.describe_outcome()} with is_claimed={is_claimed}"
    )


run_test(test_transfer_external_output_no_wait, Devnet)
