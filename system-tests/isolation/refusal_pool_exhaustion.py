"""ISO-1: unfunded clients fill a chain's pool of refusal records, so an honest overdraft gets no final error.

By default the long-lived pool is filled with records that never expire. `--short-lived` fills the pool of the SDKs' default
lifetime. `--clients N` limits the source addresses. `--local` uses connections from 127.0.0.1 alone. `--control` fills nothing.
`--funded` signs the flood with a funded wallet. `--medium-lived` signs it for six days, so it shares the honest overdraft's pool.
"""

import argparse
import collections
import http.client
import json
import os
import sys
import time

from harness.api import describe_outcome, encode_operation
from harness.client import TOKEN
from harness.deployment import LARGE_BALANCE, Deployment
from harness.protocol import LOCAL, Output, Wallet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log

CENTURY_MS = 100 * 365 * 86_400_000


def fill_client_budget(network: Deployment, source_address, lifetime_ms, batch_size):
    """Returns the number of refusals that the chain has recorded for one client."""
    connection = http.client.HTTPConnection(network.gateways[0], source_address=(source_address, 0), timeout=30)
    wallet, record_count = network.wallets[0] if "--funded" in sys.argv else Wallet(os.urandom(32)), 0
    outputs = [Output(0, network.wallets[1].address, TOKEN, 2 * LARGE_BALANCE, LOCAL)]
    while True:
        operations = [
            encode_operation(network.sign_operation(wallet, 0, outputs, lifetime_ms=lifetime_ms))
            for _ in range(batch_size)
        ]
        connection.request(
            "POST",
            "/buttonwood.v1.Buttonwood/SubmitBatch",
            json.dumps({"operations": operations}),
            {"content-type": "application/json"},
        )
        errors = [result["error"] for result in json.loads(connection.getresponse().read())["results"]]
        record_count += collections.Counter(error["code"] for error in errors)["INSUFFICIENT_BALANCE"]
        if any("cannot record more refusals" in error["message"] for error in errors):
            connection.close()
            return record_count


def test_refusal_pool_exhaustion(network: Deployment) -> Verdict:
    parser = argparse.ArgumentParser()
    parser.add_argument("--clients", type=int, default=80)
    parser.add_argument("--short-lived", action="store_true")
    parser.add_argument("--local", action="store_true")
    parser.add_argument("--control", action="store_true")
    options = parser.parse_known_args()[0]
    flood_lifetime_ms, honest_lifetime_ms = (3_500_000, 300_000) if options.short_lived else (CENTURY_MS, 7_200_000)
    if "--medium-lived" in sys.argv:
        flood_lifetime_ms = 6 * 86_400_000
    network.create(initial_balance=LARGE_BALANCE)

    def send_overdraft():
        outputs = [Output(0, network.wallets[1].address, TOKEN, 2 * LARGE_BALANCE, LOCAL)]
        return describe_outcome(
            network.submit_operation(
                network.sign_operation(network.wallets[0], 0, outputs, lifetime_ms=honest_lifetime_ms), 5
            )
        )

    record_counts, start = [], time.time()
    while not IS_CONTROL and len(record_counts) < options.clients and 0 not in record_counts:
        address = "127.0.0.1" if options.local else f"127.0.1.{len(record_counts) + 1}"
        record_counts.append(fill_client_budget(network, address, flood_lifetime_ms, min([4000, *record_counts]) + 1))
    log(f"{sum(record_counts)} records in {time.time() - start:.0f} s by {len(record_counts)} clients: {record_counts}")
    outcomes = [send_overdraft()]
    network.restart_hosts()
    network.run_checked("deploy", "wait")
    outcomes.append(send_overdraft())
    network.send_transfers(0, 1, 1)
    return set(outcomes) == {
        "INSUFFICIENT_BALANCE"
    }, f"expected INSUFFICIENT_BALANCE before and after a restart of all hosts, got {outcomes}"


run_test(test_refusal_pool_exhaustion, Deployment)
