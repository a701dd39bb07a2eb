"""MON-3: two hosts die while `deploy wait` waits for one slow relayer.

In the control they die before the command starts.
"""

import os
import signal
import time

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, format_summary


def test_wait_succeeds_while_stopped(network: Deployment) -> Verdict:
    network.create(hosts=["a", "b", "c"])
    network.command_timeout_seconds = 30
    relayer = next(pid for node, pid in network.list_process_ids("a").items() if node.startswith("relayer"))
    os.kill(relayer, signal.SIGSTOP)
    arguments = ("wait.log", "deploy", "wait", "--timeout-seconds", 50)
    if not IS_CONTROL:
        command = network.start_logged_command(*arguments)
        time.sleep(8)
    network.stop_host("b")
    network.stop_host("c")
    if IS_CONTROL:
        command = network.start_logged_command(*arguments)
    time.sleep(30)
    os.kill(relayer, signal.SIGCONT)
    exit_code = command.wait()
    return exit_code != 0, format_summary(
        "exit code 4, as two of three hosts have been dead for 30 s", f"exit code {exit_code}"
    )


run_test(test_wait_succeeds_while_stopped, Deployment)
