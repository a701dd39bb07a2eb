"""After a rotation of the aggregator's key, a rerun of a finished payout with another --repeat-of blocks every later repeat.

`january` and `february --repeat-of january` are paid. The user then runs `--name january --repeat-of february` by mistake, which
pays nothing. `march` must still be payable. The control rotates no key.
"""

from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict


def test_payout_rerun_takes_next_position(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    recipient = network.create_wallet("recipient.key")
    network.write_payout_file("rows.csv", [(1, recipient, "DEV0", 1), (0, recipient, "DEV0", 2)])
    payout = ["transfer", "--key", ALICE_KEY, "--chain", 0, "--file", "rows.csv", "--name"]
    if not IS_CONTROL:
        key = network.run_checked("add-key", "aggregator", "--key-file", "next.key")["public_key"]
        network.run_checked("operator", "rotate-key", "aggregator", "--public-key", key)
    network.run_checked(*payout, "january")
    network.run_checked(*payout, "february", "--repeat-of", "january")
    print(network.run_command(*payout, "january", "--repeat-of", "february"))
    outcomes = []
    for options in (["--repeat-of", "february"], ["--repeat-of", "january"], []):
        result = network.run_command(*payout, "march", *options)
        print(options, result.report)
        outcomes.append(result.describe_outcome())
        if result.exit_code == 0:
            break
    return result.exit_code == 0, f"expected exit code 0 for march, got {outcomes}"


run_test(test_payout_rerun_takes_next_position, Devnet)
