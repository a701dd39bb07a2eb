"""`deploy wait` exits with 0 while checkpoint time is so far behind that no operation executes.

All three wall clocks of the aggregator jump by 10 minutes, as after a suspension. With --control none does.
"""

import struct
import time

from harness.deployment import Deployment
from harness.preload import build_preload_library
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, format_summary
from harness.waiting import wait_until

JUMP_SECONDS = 0 if IS_CONTROL else 600


def test_wait(network: Deployment) -> Verdict:
    network.generate()
    offset_file = network.directory / "clock.offsets"
    offset_file.write_bytes(bytes(16))
    environment = {"LD_PRELOAD": build_preload_library(network.directory), "CLOCK_OFFSET_FILE": str(offset_file)}
    for node in network.list_nodes("aggregator"):
        node.environment = environment
    network.start(is_supervised=False)
    network.run_checked("deploy", "wait")
    with offset_file.open("r+b") as file:
        file.write(struct.pack("<qq", 0, JUMP_SECONDS))
    wait_until(lambda: IS_CONTROL or "time_lag" in network.list_problems(), 30, "the problem time_lag")
    has_failed = network.run_command("deploy", "wait", "--timeout-seconds", 10).exit_code != 0
    network.run_operator("set-time", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + JUMP_SECONDS)))
    exit_code = network.run_command("deploy", "wait").exit_code
    return has_failed != IS_CONTROL and exit_code == 0, format_summary(
        "`deploy wait` to fail exactly while the time lags", f"{has_failed=}, and exit code {exit_code} after set-time"
    )


run_test(test_wait, Deployment)
