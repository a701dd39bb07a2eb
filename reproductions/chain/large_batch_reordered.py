"""A SubmitBatch that is valid in request order must not get final errors from being executed out of order.

The batch creates a token and then mints it to 1,100 wallets. With --control it mints to 999, so the
gateway forwards it as one call.
"""

import os
from collections import Counter

from harness import AUTHORITY, Cluster, Wallet, encode_creation, encode_mint, run_main

BATCH_COUNT = 10


def check_promise(is_control):
    mint_count, error_counts, failed_batch_count = 999 if is_control else 1100, Counter(), 0
    with Cluster(2, [(0, Wallet("holder"), (0, 0), 1)]) as cluster:
        for token_index in range(1, BATCH_COUNT + 1):
            actions = [encode_creation(AUTHORITY.address, token_index, 0, 10**9)]
            actions += [encode_mint(os.urandom(20), token_index, 1) for _ in range(mint_count)]
            operations = [AUTHORITY.sign_operation(cluster.network_id, 0, action) for action in actions]
            errors = [it["error"] for it in cluster.submit_operations(operations, encodedOnly=True) if "error" in it]
            final_codes = [error["code"] for error in errors if not error["retriable"]]
            error_counts.update(final_codes)
            failed_batch_count += bool(final_codes)
    summary = (
        f"expected no final error in {BATCH_COUNT} batches; got {dict(error_counts)} in {failed_batch_count} of them"
    )
    return failed_batch_count == 0, summary


if __name__ == "__main__":
    run_main(check_promise)
