"""`balance` with over 10,000 addresses prints balances of different heights under one `height`, and exits 0.

The first and last address hold 100 DEV0 together at every height. One transfer moves them from the first
to the last while the command runs. The control passes 10,000 addresses.
"""

import time

from harness.devnet import Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict
from harness.workspace import collect_result

MAX_BATCH_WALLETS = 10_000
TOTAL_BASE_UNITS = 100_000_000


def test_balance_mixes_heights(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    first, last = network.create_wallet("first.key"), network.create_wallet("last.key")
    empty_wallet = network.create_wallet("empty.key")
    network.fund_wallet(first, 0, 0, 100)
    empty_count = MAX_BATCH_WALLETS - (2 if IS_CONTROL else 1)
    process = network.start_command("balance", "--chain", 0, first, *[empty_wallet] * empty_count, last)
    time.sleep(0.7)
    transfer = network.run_checked(
        "transfer", "--key", "first.key", "--chain", 0, "--to", last, "--token", "DEV0", "--amount", 100
    )
    result = collect_result(process)
    if not IS_CONTROL and result.report.get("error", {}).get("code") == "REQUEST_TOO_LARGE":
        return True, "expected balances of one height or a refusal, got REQUEST_TOO_LARGE"
    if result.exit_code != 0:
        raise HarnessError(f"expected exit code 0 from balance, got {result}")
    print(f"the transfer is in epoch {transfer['height']}; balance printed {result.report}")
    total = sum(int(row["base_units"]) for row in result.report["balances"])
    return total == TOTAL_BASE_UNITS, (
        f"expected a sum of {TOTAL_BASE_UNITS} base units at every height, "
        f"got {total} at height {result.report['height']} with exit code 0"
    )


run_test(test_balance_mixes_heights, Devnet)
