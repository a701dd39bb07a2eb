"""OPS-18: the clock of the machine that runs `deploy generate` sets checkpoint time for good.

`deploy generate` runs with a clock that is one day ahead (faketime). Every node has the correct clock.
With --control, that clock is one day behind.
"""

import time

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log


def test_genesis_clock(network: Deployment) -> Verdict:
    network.create(prefix=("faketime", "-f", "-1d" if IS_CONTROL else "+1d"))
    time.sleep(10)

    now_text = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    log("set-time:", network.run_command("operator", "set-time", now_text, "--deployment", "deployment"))
    exit_code, status = network.run_command("status", "--check", "--deployment", "deployment")
    if "checkpoint_time_ms" not in status:
        raise HarnessError(f"`status` failed: {status}")
    log("problems:", status["problems"])
    lead_seconds = status["checkpoint_time_ms"] / 1000 - time.time()
    return abs(lead_seconds) <= 10, (
        "expected checkpoint time within 10 s of the three correct aggregator clocks; "
        f"got {lead_seconds:+.0f} s, and `status --check` exit code {exit_code}"
    )


run_test(test_genesis_clock, Deployment)
