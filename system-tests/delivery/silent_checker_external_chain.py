"""REP-4, OPS-21: at most one epoch of an external chain waits for a silent checker.

The example chain makes withdrawals for 120 s, one epoch each, while checker-0 of two is paused with SIGSTOP.
The threshold is 1. With --control, no checker is paused.
"""

import os
import signal
import subprocess
import time

from harness.devnet import Devnet
from harness.protocol import Output
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import wait_until

MAX_EPOCH_SECONDS = 1.5
MIN_EPOCH_COUNT, OBSERVATION_SECONDS, BALANCE = 40, 120, 100_000
WARMUP_EPOCH_COUNT = 20
"""Each asks a random checker, so that the gateway has a connection to both."""


def test_silent_checker(network: Devnet) -> Verdict:
    network.create_unsupervised(2)
    chain, key_file = network.admit_external_chain("member")
    url = "http://" + network.get_node("gateway-0").public_address

    def run_example(*arguments):
        command = [
            f"{network.binary}-example-chain",
            "--url",
            url,
            "--network",
            network.network_id,
            "--chain",
            chain,
            "--key-file",
            key_file,
            "--data-directory",
            "example",
            *arguments,
        ]
        return subprocess.run(
            list(map(str, command)), cwd=network.directory, capture_output=True, text=True, check=True
        ).stdout

    def measure_seconds(function, *arguments):
        started_at = time.monotonic()
        function(*arguments)
        return round(time.monotonic() - started_at, 2)

    def withdraw_from_example():
        payment = ("--destination", 1, "--to", recipient, "--token", "0:0", "--base-units", 1)
        run_example("withdraw", "--id", os.urandom(16).hex(), *payment, "--output-file", "exit.proof")

    recipient = network.wallets[0].address
    network.withdraw(0, [Output(chain, recipient, "0:0", BALANCE)])
    wait_until(lambda: run_example("balance", "0:0").strip() == str(BALANCE), 30, "the example chain's credit", 0.1)
    for _ in range(WARMUP_EPOCH_COUNT):
        withdraw_from_example()
    if not IS_CONTROL:
        network.signal_nodes([network.get_node("checker-0")], signal.SIGSTOP)
    external_seconds: list[float] = []
    replicated_seconds, slow_count, deadline = [], 0, time.monotonic() + OBSERVATION_SECONDS
    while slow_count <= 1 and (len(external_seconds) < MIN_EPOCH_COUNT or time.monotonic() < deadline):
        external_seconds.append(measure_seconds(withdraw_from_example))
        replicated_seconds.append(measure_seconds(network.withdraw, 0, [Output(1, recipient, "0:0", 1)]))
        slow_count += external_seconds[-1] > MAX_EPOCH_SECONDS
    log("epochs of the external chain, in seconds:", external_seconds)
    log("epochs of chain 0, in seconds:", replicated_seconds)
    return slow_count <= 1, (
        f"expected at most 1 epoch of the external chain above {MAX_EPOCH_SECONDS} s; "
        f"got {slow_count} of {len(external_seconds)}, "
        f"the longest {max(external_seconds)} s (chain 0: {max(replicated_seconds)} s)"
    )


run_test(test_silent_checker, Devnet)
