"""REP-4, OPS-21: a gateway never moves away from a silent checker, so an external chain's epochs wait for it.

The example chain makes up to 40 withdrawals, one epoch each, while checker-0 of two is paused with SIGSTOP.
The threshold is 1. With --control, no checker is paused.
"""

import signal
import subprocess
import time

from harness.devnet import Devnet
from harness.protocol import Output
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import wait_until

MAX_EPOCH_SECONDS = 1.5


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

    recipient = network.wallets[0].address
    network.withdraw(0, [Output(chain, recipient, "0:0", 1000)])
    wait_until(
        lambda: run_example("balance", "0:0").strip() == "1000", 30, "the example chain has credited its funds", 0.1
    )
    if not IS_CONTROL:
        network.signal_nodes([network.get_node("checker-0")], signal.SIGSTOP)
    external_seconds, replicated_seconds = [], []
    for index in range(40):
        external_seconds.append(
            measure_seconds(
                run_example,
                "withdraw",
                "--id",
                f"{index:032x}",
                "--destination",
                1,
                "--to",
                recipient,
                "--token",
                "0:0",
                "--base-units",
                1,
                "--output-file",
                "exit.proof",
            )
        )
        replicated_seconds.append(measure_seconds(network.withdraw, 0, [Output(1, recipient, "0:0", 1)]))
        slow_count = sum(seconds > MAX_EPOCH_SECONDS for seconds in external_seconds)
        if slow_count > 1:
            break
    log("epochs of the external chain, in seconds:", external_seconds)
    log("epochs of chain 0, in seconds:", replicated_seconds)
    return slow_count <= 1, (
        f"expected at most 1 of 40 epochs of the external chain above {MAX_EPOCH_SECONDS} s; got {slow_count}, "
        f"the longest {max(external_seconds)} s (chain 0: {max(replicated_seconds)} s)"
    )


run_test(test_silent_checker, Devnet)
