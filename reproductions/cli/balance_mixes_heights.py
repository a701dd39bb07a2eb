"""`balance` with over 10,000 addresses prints balances of different heights under one `height`, and exits 0.

The first and last address hold 100 DEV0 together at every height. One transfer moves them from the first
to the last while the command runs. The control passes 10,000 addresses.
"""

import time

from devnet import Devnet, HarnessError, collect_result, run_main

MAX_BATCH_WALLETS = 10_000
TOTAL_BASE_UNITS = 100_000_000


def run_test(is_control: bool) -> tuple[bool, str]:
    with Devnet(chain_count=2) as devnet:
        first, last = devnet.create_wallet("first.key"), devnet.create_wallet("last.key")
        empty_wallet = devnet.create_wallet("empty.key")
        devnet.fund_wallet(first, 0, 0, 100)
        empty_count = MAX_BATCH_WALLETS - (2 if is_control else 1)
        process = devnet.start_command("balance", "--chain", 0, first, *[empty_wallet] * empty_count, last)
        time.sleep(0.7)
        transfer = devnet.run_checked(
            "transfer", "--key", "first.key", "--chain", 0, "--to", last, "--token", "DEV0", "--amount", 100
        )
        result = collect_result(process)
        if not is_control and result.report.get("error", {}).get("code") == "REQUEST_TOO_LARGE":
            return True, "expected balances of one height or a refusal, got REQUEST_TOO_LARGE"
        if result.exit_code != 0:
            raise HarnessError(f"expected exit code 0 from balance, got {result}")
        print(f"the transfer is in epoch {transfer['height']}; balance printed {result.report}")
        total = sum(int(row["base_units"]) for row in result.report["balances"])
        return total == TOTAL_BASE_UNITS, (
            f"expected a sum of {TOTAL_BASE_UNITS} base units at every height, "
            f"got {total} at height {result.report['height']} with exit code 0"
        )


run_main(run_test, __doc__)
