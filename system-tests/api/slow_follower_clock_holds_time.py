"""OPS-18, API-20: beside a dead aggregator replica, a follower's slow wall clock lets no expired operation execute.

The leader's clocks are correct. The follower's wall clock loses 1 s every 1.25 s, and its monotonic clock is correct.
Two clocks cannot tell which is wrong, so an operation gets UNAVAILABLE after `valid_until_ms`, with `time_lag`. Once the
third replica returns, the time is correct and the operation has expired. With --control the third replica stays up.
"""

import struct
import time

from harness.api import describe_outcome
from harness.client import TOKEN
from harness.deployment import Deployment
from harness.preload import build_preload_library
from harness.protocol import Output
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, format_summary, log

STEP_COUNT, STEP_INTERVAL_SECONDS, LIFETIME_MS, MAX_LAG_SECONDS = 48, 1.25, 25_000, 10
RECOVERY_TIMEOUT_SECONDS = 20


def test_slow_clock(network: Deployment) -> Verdict:
    network.generate()
    library = build_preload_library(network.directory)
    for node in network.list_nodes("aggregator"):
        offset_file = network.directory / f"{node.name}.offsets"
        offset_file.write_bytes(bytes(16))
        node.environment = {"LD_PRELOAD": library, "CLOCK_OFFSET_FILE": str(offset_file)}
    network.start(is_supervised=False)
    network.send_transfers(0, 1, 1)
    leader, follower, third = network.wait_for_leader("aggregator")
    if not IS_CONTROL:
        third.stop()

    def measure_lag_seconds() -> float:
        return time.time() - int(network.call_checked("GetNetworkInfo", {})["checkpoint"]["timeMs"]) / 1000

    outputs = [Output(1, network.wallets[2].address, TOKEN, 5)]
    operation = network.sign_operation(network.wallets[0], 0, outputs, lifetime_ms=LIFETIME_MS)
    expiry_time = time.time() + LIFETIME_MS / 1000
    for step in range(1, STEP_COUNT + 1):
        with (network.directory / f"{follower.name}.offsets").open("r+b") as file:
            file.write(struct.pack("<qq", 0, -step))
        time.sleep(STEP_INTERVAL_SECONDS)
        if step % 8 == 0:
            log(f"offset {-step} s: lag {measure_lag_seconds():.1f} s, problems {network.list_problems()}")
    overdue_seconds = time.time() - expiry_time
    outcome = describe_outcome(network.submit_operation(operation, 10))
    lag_seconds = measure_lag_seconds()
    status = network.run_command("status", "--check", "--deployment", network.deployment)
    log("first leader:", leader, "; leader:", network.wait_for_leader("aggregator")[0])
    log("status --check:", status.exit_code, status.report.get("problems"))
    has_time_lag = "time_lag" in network.list_problems()
    if not IS_CONTROL:
        third.start()
    deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
    while (final_lag_seconds := measure_lag_seconds()) >= MAX_LAG_SECONDS and time.monotonic() < deadline:
        time.sleep(1)
    final_outcome = describe_outcome(network.submit_operation(operation, 10))
    is_decided = lag_seconds < MAX_LAG_SECONDS and outcome == "EXPIRED"
    is_deferred = not IS_CONTROL and has_time_lag and outcome == "UNAVAILABLE"
    has_recovered = final_lag_seconds < MAX_LAG_SECONDS and final_outcome == "EXPIRED"
    return (is_decided or is_deferred) and has_recovered, format_summary(
        f"EXPIRED, or UNAVAILABLE with time_lag, {overdue_seconds:.0f} s after valid_until_ms, "
        "and then correct checkpoint time and EXPIRED with three replicas",
        f"a lag of {lag_seconds:.0f} s and {outcome} (time_lag: {has_time_lag}), "
        f"and then a lag of {final_lag_seconds:.0f} s and {final_outcome}",
    )


run_test(test_slow_clock, Deployment)
