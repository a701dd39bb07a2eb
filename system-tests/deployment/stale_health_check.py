"""OPS-7, OPS-4: a host dies while `deploy apply` waits for an unrelated relayer before a restart with new settings.

In the control the relayer is not paused, and the host dies after the command has ended.
"""

import os
import signal
import time

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, format_summary, log

HOSTS = ["a", "b", "c"]


def test_stale_health_check(network: Deployment) -> Verdict:
    network.has_controller = True
    network.create(hosts=HOSTS)
    network.command_timeout_seconds = 30
    network.write_topology(HOSTS, settings="[settings.chain]\nseal_delay_ms = 30")
    relayer = next(pid for node, pid in network.list_process_ids("c").items() if node.startswith("relayer"))
    if not IS_CONTROL:
        os.kill(relayer, signal.SIGSTOP)
    command = network.start_logged_command("apply.log", "deploy", "apply", "topology.toml", "--timeout-seconds", 40)
    command.wait() if IS_CONTROL else time.sleep(15)
    network.stop_host("b")
    log("host b died")
    time.sleep(15)
    if not network.run_transfer():
        raise HarnessError("the network does not settle without host b")
    line_count = len(network.read_log("apply.log").splitlines())
    if not IS_CONTROL:
        os.kill(relayer, signal.SIGCONT)
    time.sleep(8)
    steps = network.read_log("apply.log").splitlines()[line_count:]
    is_settled = network.run_transfer(timeout_seconds=20)
    return is_settled, format_summary(
        "no restart beside a host that has been dead for 15 s, and a transfer that settles",
        f"steps {steps}, settled = {is_settled}",
    )


run_test(test_stale_health_check, Deployment)
