"""One unknown position in `claim --position P,P,...` prevents all other claims, with no results."""

from devnet import ALICE_KEY, Devnet, run_main


def run_test(is_control):
    with Devnet(chain_count=2) as devnet:
        recipient = devnet.create_wallet("recipient.key")
        outputs = ["--output", f"1,{recipient},DEV0,1"] * 3
        devnet.run_checked("transfer", "--key", ALICE_KEY, "--chain", 0, "--manual", *outputs)
        positions = "0,1,2" if is_control else "0,1,2,3"
        result = devnet.run_command("--timeout-seconds", 5, "claim", "--source", 0, "--position", positions)
        print(result.report.get("error"))
        credit_count = devnet.get_balance(1, recipient, "DEV0") // 10**6
        return credit_count == 3, (
            f"expected the 3 existing exits of positions {positions} credited, got {credit_count}, "
            f"{len(result.report.get('claims', []))} results and {result.describe_outcome()}"
        )


run_main(run_test, __doc__)
