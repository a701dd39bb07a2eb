"""BRF-1, BRF-2, ISO-9: at the fixed cadence, one pair of chains is limited to a sixth of its source's quota.

Chain 0 sends chain 1 6,000 exits a second for 60 s, at a quota of 20,000. Both have the fixed cadence.
With --control, only the source has it.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness.devnet import Devnet
from harness.protocol import Output, format_address
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log

WITHDRAWALS_PER_SECOND, OUTPUT_COUNT, LOAD_SECONDS = 6, 1000, 60
SETTLEMENT_SECONDS = 25  # over two slots


def test_fixed_cadence(network: Devnet) -> Verdict:
    network.create_unsupervised(
        2,
        {
            "chain-0" if IS_CONTROL else "chain": '[chain]\nepoch_cadence = "fixed"\n',
            "aggregator": "[aggregator]\nsubmission_interval_ms = 1000\n",
        },
    )
    recipient = format_address(os.urandom(20))
    started_at, futures = time.monotonic(), []
    with ThreadPoolExecutor(100) as executor:
        for index in range(WITHDRAWALS_PER_SECOND * LOAD_SECONDS):
            time.sleep(max(0, started_at + index / WITHDRAWALS_PER_SECOND - time.monotonic()))
            futures.append(executor.submit(network.withdraw, 0, [Output(1, recipient, "0:0", 1)] * OUTPUT_COUNT))
    exit_count = OUTPUT_COUNT * len([future.result() for future in futures])
    for _ in range(SETTLEMENT_SECONDS // 5):
        time.sleep(5)
        credit_count = network.try_get_balance(1, recipient, "0:0")
        age_ms = network.run_checked("status")["oldest_undelivered_exit_age_ms"]
        log(f"credited {credit_count} of {exit_count}; oldest_undelivered_exit_age_ms {age_ms}")
    return credit_count == exit_count, (
        f"expected all {exit_count} exits to be credited {SETTLEMENT_SECONDS} s "
        f"after the last was certified; got {credit_count}"
    )


run_test(test_fixed_cadence, Devnet)
