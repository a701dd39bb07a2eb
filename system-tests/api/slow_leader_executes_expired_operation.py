"""OPS-18, API-20: beside a dead aggregator replica, a leader with two slow clocks lets no expired operation execute.

The leader's wall clock and monotonic clock both lose 40% of the elapsed time, and the follower's clocks are correct.
An operation is first submitted 15 s after its `valid_until_ms`. With --control the third replica stays up.
"""

import struct
import subprocess
import time
from pathlib import Path

from harness.api import describe_outcome
from harness.client import TOKEN
from harness.deployment import Deployment
from harness.protocol import Output
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, format_summary, log

LOSS_PERCENT, LIFETIME_SECONDS, OVERDUE_SECONDS = 40, 45, 15


def test_slow_leader(network: Deployment) -> Verdict:
    network.generate()
    library, source = network.directory / "slow_leader_clocks.so", Path(__file__).with_name("slow_leader_clocks.c")
    subprocess.run(["gcc", "-O2", "-shared", "-fPIC", "-o", library, source], check=True)
    for node in network.list_nodes("aggregator"):
        slowdown_file = network.directory / f"{node.name}.slowdown"
        slowdown_file.write_bytes(bytes(16))
        node.environment = {"LD_PRELOAD": str(library), "CLOCK_SLOWDOWN_FILE": str(slowdown_file)}
    network.start(is_supervised=False)
    network.send_transfers(0, 1, 1)
    leader, _, third = network.wait_for_leader("aggregator")
    if not IS_CONTROL:
        third.stop()

    outputs = [Output(1, network.wallets[2].address, TOKEN, 5)]
    operation = network.sign_operation(network.wallets[0], 0, outputs, lifetime_ms=LIFETIME_SECONDS * 1000)
    with (network.directory / f"{leader.name}.slowdown").open("r+b") as file:
        file.write(struct.pack("<qq", time.monotonic_ns() + 100_000_000, LOSS_PERCENT))
    time.sleep(LIFETIME_SECONDS + OVERDUE_SECONDS)
    if network.wait_for_leader("aggregator")[0] is not leader:
        raise HarnessError(f"{leader.name} is no longer the aggregator's leader")
    lag_seconds = time.time() - int(network.call_checked("GetNetworkInfo", {})["checkpoint"]["timeMs"]) / 1000
    outcome = describe_outcome(network.submit_operation(operation, 10))
    problems = network.list_problems()
    log("problems:", problems)
    has_time_lag = "time_lag" in problems
    is_deferred = not IS_CONTROL and has_time_lag and outcome == "UNAVAILABLE"
    return outcome == "EXPIRED" or is_deferred, format_summary(
        f"EXPIRED, or UNAVAILABLE with time_lag, {OVERDUE_SECONDS} s after valid_until_ms",
        f"{outcome}, with a lag of {lag_seconds:.0f} s (time_lag: {has_time_lag})",
    )


run_test(test_slow_leader, Deployment)
