"""A payout file with a row to a closed chain passes --dry-run, and is then paid in part.

The rows that sort after the closed chain's are never paid, however often the command is repeated.
The control makes the same rows bad through the destination's policy instead.
"""

from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict

# 10,000 exits are in flight at the default quota. At a quota of 10 exits a second, 100 are.
BAD_ROW_COUNT = 10_000
RUN_COUNT = 3


def test_payout_closed_destination(network: Devnet) -> Verdict:
    network.create(chain_count=4)
    recipient = network.create_wallet("recipient.key")
    if IS_CONTROL:
        network.run_checked("policy", "set", "--chain", 2, "--key", ALICE_KEY, "--block", 0)
    else:
        network.run_checked("operator", "close-chain", 2)
    command = ["transfer", "--key", ALICE_KEY, "--chain", 0, "--file"]

    network.write_payout_file("small.csv", [(chain, recipient, "DEV0", 1) for chain in range(3)])
    dry_run = network.run_command(*command, "small.csv", "--name", "small", "--dry-run")
    real_run = network.run_command(*command, "small.csv", "--name", "small")
    paid_count = sum(network.query_balance(chain, recipient, "DEV0") > 0 for chain in (0, 1))

    rows = [(2, recipient, "DEV0", 1)] * BAD_ROW_COUNT
    rows += [(1, recipient, "DEV0", 1), (3, recipient, "DEV0", 1)]
    network.write_payout_file("large.csv", rows)
    for index in range(RUN_COUNT):
        result = network.run_command(*command, "large.csv", "--name", "large")
        counts = {name: value for name, value in result.report.items() if "_count" in name}
        print(f"large.csv, run {index + 1}: {result.describe_outcome()} {counts}")
    print(f"large.csv: chain 3 holds {network.query_balance(3, recipient, 'DEV0')} base units")

    return dry_run.exit_code != 0 and paid_count == 0, (
        "expected --dry-run to fail and 0 of 3 rows paid, got "
        f"{dry_run.describe_outcome()} from --dry-run, then {real_run.describe_outcome()} "
        f"with {paid_count} of 3 rows paid"
    )


run_test(test_payout_closed_destination, Devnet)
