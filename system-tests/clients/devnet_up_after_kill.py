"""`devnet up` straight after SIGKILL of another `up` waits 120 s for no nodes, and fails.

The control waits 2 s between the two, so that the first supervisor has exited.
"""

import time

from harness.devnet import Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict
from harness.waiting import wait_until


def test_devnet_up_after_kill(network: Devnet) -> Verdict:
    first_run = network.start_command("devnet", "up", "--chains", 30)
    data_directory = network.directory / ".devnet/nodes/aggregator-replica-0/data"
    wait_until(data_directory.exists, 60, "the first node", interval_seconds=0.001)
    first_run.kill()
    first_run.wait()
    time.sleep(2 if IS_CONTROL else 0)
    result = network.run_command("devnet", "up")
    print(result.report.get("error"))
    return result.exit_code in (0, 4), (
        f"expected exit code 0 from the second `up`, or DEVNET_BUSY, got {result.describe_outcome()}"
    )


run_test(test_devnet_up_after_kill, Devnet)
