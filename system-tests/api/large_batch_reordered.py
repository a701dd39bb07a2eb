"""A SubmitBatch that is valid in request order must not get final errors from being executed out of order.

The batch creates a token and then mints it to 1,100 wallets. With --control it mints to 999, so the
gateway forwards it as one call.
"""

import os
from collections import Counter

from harness.deployment import Deployment
from harness.protocol import LOCAL, Output, format_address
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict

BATCH_COUNT = 10
MINT_COUNT = 999 if IS_CONTROL else 1100


def test_batch_order(network: Deployment) -> Verdict:
    network.create()
    network.pinned_gateway = network.gateways[0]
    authority, error_counts, failed_batch_count = network.wallets[0], Counter(), 0

    def sign_issue(recipient, token_index, amount, supply_cap=None):
        output = Output(0, recipient, f"0:{token_index}", amount, LOCAL)
        return network.sign_operation(authority, 0, [output], lifetime_ms=300_000, is_issue=True, supply_cap=supply_cap)

    for token_index in range(1, BATCH_COUNT + 1):
        operations = [sign_issue(authority.address, token_index, 0, 10**9)]
        operations += [sign_issue(format_address(os.urandom(20)), token_index, 1) for _ in range(MINT_COUNT)]
        errors = [it["error"] for it in network.submit_batch(operations, encodedOnly=True) if "error" in it]
        final_codes = [error["code"] for error in errors if not error["retriable"]]
        error_counts.update(final_codes)
        failed_batch_count += bool(final_codes)
    summary = (
        f"expected no final error in {BATCH_COUNT} batches; got {dict(error_counts)} in {failed_batch_count} of them"
    )
    return failed_batch_count == 0, summary


run_test(test_batch_order, Deployment)
