"""ISO-1: with an exhausted exit quota, a large withdrawal waits far longer than its client's equal share takes.

Chain 0 has a quota of 500 exits a second and a burst of 2,000. 20 clients, each with its own address, send
withdrawals of 100 outputs. Another resends one of 1,000 outputs, which an equal share covers in 42 s.
--one-address gives the 20 connections one address, and --fixed selects the fixed cadence.
With --control, the 20 clients send nothing.
"""

import http.client
import json
import os
import subprocess
import sys
import threading
import time
from collections import Counter

from harness.api import encode_operation
from harness.devnet import Devnet
from harness.protocol import LOCAL, MANUAL, Output, Wallet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import measure_wait, wait_until

CLIENT_COUNT, FLOOD_OUTPUT_COUNT = 20, 100
OUTPUT_COUNT, TIMEOUT_SECONDS = 1000, 75
FIXED_CADENCE = {
    "chain": '[chain]\nepoch_cadence = "fixed"\n',
    "aggregator": "[aggregator]\nsubmission_interval_ms = 1000\n",
}


def test_exit_quota(network: Devnet) -> Verdict:
    network.create_unsupervised(2, FIXED_CADENCE if "--fixed" in sys.argv else None)
    network.run_checked("operator", "set-quota", 0, "--exits-per-second", 500, "--burst-seconds", 4)
    flooder = Wallet(os.urandom(32))
    network.withdraw(0, [Output(0, flooder.address, "0:0", 1_000_000, LOCAL)])
    outputs = (Output(1, flooder.address, "0:0", 1, MANUAL),) * FLOOD_OUTPUT_COUNT
    flood_results = []

    def send_flood(source_address):
        address = network.get_node("gateway-1").public_address
        connection = http.client.HTTPConnection(address, timeout=20, source_address=(source_address, 0))
        while True:
            valid_until_ms = int(time.time() * 1000) + 300_000
            operation = flooder.sign_operation(
                bytes.fromhex(network.network_id), 0, os.urandom(16).hex(), valid_until_ms, outputs
            )
            body = json.dumps(encode_operation(operation))
            connection.request("POST", "/buttonwood.v1.Buttonwood/Submit", body, {"content-type": "application/json"})
            response = connection.getresponse()
            response.read()
            flood_results.append(response.status == 200)
            time.sleep(0.1)

    for index in range(0 if IS_CONTROL else CLIENT_COUNT):
        subprocess.run(["ip", "address", "add", f"10.9.0.{index + 1}/32", "dev", "lo"], check=True)
        source_address = f"10.9.0.{1 if '--one-address' in sys.argv else index + 1}"
        threading.Thread(target=send_flood, args=(source_address,), daemon=True).start()
    wait_until(lambda: IS_CONTROL or flood_results.count(False) > 20, 30, "the flood has used up the burst", 0.1)
    operation = encode_operation(
        network.sign_operation(
            network.wallets[0], 0, [Output(1, network.wallets[0].address, "0:0", 1)] * OUTPUT_COUNT, lifetime_ms=300_000
        )
    )
    outcomes = Counter()
    subprocess.run(["ip", "address", "add", "10.9.1.1/32", "dev", "lo"], check=True)
    address = network.get_node("gateway-0").public_address
    connection = http.client.HTTPConnection(address, timeout=20, source_address=("10.9.1.1", 0))

    def submit_withdrawal():
        connection.request(
            "POST", "/buttonwood.v1.Buttonwood/Submit", json.dumps(operation), {"content-type": "application/json"}
        )
        response = connection.getresponse()
        response.read()
        outcomes[response.status] += 1
        return response.status == 200

    seconds = measure_wait(submit_withdrawal, TIMEOUT_SECONDS)
    log(f"HTTP statuses: {dict(outcomes)}")
    return seconds is not None, f"expected a receipt within {TIMEOUT_SECONDS} s; got one after {seconds} s"


run_test(test_exit_quota, Devnet)
