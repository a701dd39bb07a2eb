"""One unknown position in `claim --position P,P,...` prevents all other claims, with no results."""

from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict


def test_claim_unknown_position(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    recipient = network.create_wallet("recipient.key")
    outputs = ["--output", f"1,{recipient},DEV0,1"] * 3
    network.run_checked("transfer", "--key", ALICE_KEY, "--chain", 0, "--manual", *outputs)
    positions = "0,1,2" if IS_CONTROL else "0,1,2,3"
    result = network.run_command("--timeout-seconds", 5, "claim", "--source", 0, "--position", positions)
    print(result.report.get("error"))
    credit_count = network.query_balance(1, recipient, "DEV0") // 10**6
    return credit_count == 3, (
        f"expected the 3 existing exits of positions {positions} credited, got {credit_count}, "
        f"{len(result.report.get('claims', []))} results and {result.describe_outcome()}"
    )


run_test(test_claim_unknown_position, Devnet)
