"""ISO-1: with an exhausted exit quota, a large withdrawal waits far longer than its client's equal share takes.

Chain 0 has a quota of 500 exits a second and a burst of 2,000. 20 clients, each with its own address, send
withdrawals of 100 outputs. Another resends one of 1,000 outputs, which an equal share covers in 42 s.
--one-address gives the 20 connections one address, and --fixed selects the fixed cadence.
With --control, the 20 clients send nothing.
"""

import os
import sys
import threading
import time
from collections import Counter

from harness.api import encode_operation
from harness.connection import ClientConnection
from harness.devnet import FIXED_CADENCE, Devnet
from harness.protocol import LOCAL, MANUAL, Output, Wallet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import measure_wait, wait_until

CLIENT_COUNT, FLOOD_OUTPUT_COUNT = 20, 100
OUTPUT_COUNT, TIMEOUT_SECONDS = 1000, 75


def test_exit_quota(network: Devnet) -> Verdict:
    network.create_unsupervised(2, FIXED_CADENCE if "--fixed" in sys.argv else None)
    network.run_checked("operator", "set-quota", 0, "--exits-per-second", 500, "--burst-seconds", 4)
    flooder = Wallet(os.urandom(32))
    network.withdraw(0, [Output(0, flooder.address, "0:0", 1_000_000, LOCAL)])
    outputs = (Output(1, flooder.address, "0:0", 1, MANUAL),) * FLOOD_OUTPUT_COUNT
    flood_results = []

    def send_flood(source_address):
        connection = ClientConnection(network.get_node("gateway-1"), source_address)
        while True:
            request = encode_operation(network.sign_operation(flooder, 0, outputs, lifetime_ms=300_000))
            outcome = connection.submit(request)
            flood_results.append(outcome == "a receipt")
            time.sleep(0.1)

    for index in range(0 if IS_CONTROL else CLIENT_COUNT):
        source_address = f"10.9.0.{1 if '--one-address' in sys.argv else index + 1}"
        threading.Thread(target=send_flood, args=(source_address,), daemon=True).start()
    wait_until(lambda: IS_CONTROL or flood_results.count(False) > 20, 30, "the flood has used up the burst", 0.1)
    operation = encode_operation(
        network.sign_operation(
            network.wallets[0], 0, [Output(1, network.wallets[0].address, "0:0", 1)] * OUTPUT_COUNT, lifetime_ms=300_000
        )
    )
    outcomes = Counter()
    connection = ClientConnection(network.get_node("gateway-0"), "10.9.1.1")

    def submit_withdrawal():
        outcome = connection.submit(operation)
        outcomes[outcome] += 1
        return outcome == "a receipt"

    seconds = measure_wait(submit_withdrawal, TIMEOUT_SECONDS)
    log(f"outcomes: {dict(outcomes)}")
    return seconds is not None, f"expected a receipt within {TIMEOUT_SECONDS} s; got one after {seconds} s"


run_test(test_exit_quota, Devnet)
