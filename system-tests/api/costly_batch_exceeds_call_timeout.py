"""API-18, BRF-2: at the fixed cadence, a batch of an m-of-n wallet needs one 10 s slot for each 10,000 of signature cost.

No fault. An idle chain gets 1,000 local transfers of a 2-of-3 wallet with a P-256 holder, and the client repeats the
operations that have a retriable error. With `--control` an Ed25519 wallet signs them.
"""

import random
import sys
import time
from collections import Counter

from harness.api import describe_outcome, encode_operation
from harness.client import RECIPIENTS, TOKEN
from harness.deployment import Deployment
from harness.protocol import LOCAL, Output
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from history_checker.wallet_keys import EthereumWallet, P256Wallet, ThresholdWallet

OPERATION_COUNT = 1000


def test_costly_batch(network: Deployment) -> Verdict:
    generator = random.Random(1)
    holders = [P256Wallet(generator), EthereumWallet(generator), network.wallets[1]]
    wallet = network.wallets[1] if IS_CONTROL else ThresholdWallet(holders, generator)
    allocations = [] if IS_CONTROL else [f"0,{wallet.address},{TOKEN},1000000"]
    settings = "" if "--adaptive" in sys.argv else '[settings.chain]\nepoch_cadence = "fixed"\n'
    network.create(settings=settings, extra_allocations=allocations)
    network.pinned_gateway = network.gateways[0]
    outputs = [Output(0, RECIPIENTS[0], TOKEN, 1, LOCAL)]
    operations = [encode_operation(network.sign_operation(wallet, 0, outputs)) for _ in range(OPERATION_COUNT)]  # type: ignore[arg-type]
    network.submit_batch([network.sign_withdrawal(0, 1, 1)])
    start_time, attempts = time.monotonic(), []
    while operations and time.monotonic() - start_time < 100:
        response = network.call("SubmitBatch", {"operations": operations, "encodedOnly": True}, timeout_seconds=90)
        results = response.get("results", [response] * len(operations))
        attempts.append(dict(Counter(map(describe_outcome, results))))
        log(attempts[-1], results[-1].get("error"))
        operations = [it for it, result in zip(operations, results, strict=True) if "error" in result]
        time.sleep(1 if operations else 0)
    duration = time.monotonic() - start_time
    holds = len(attempts) == 1 and not operations
    return holds, f"expected {OPERATION_COUNT} receipts from one call; got {attempts} after {duration:.0f} s"


run_test(test_costly_batch, Deployment)
