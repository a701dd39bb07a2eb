"""OPS-7: a checker is removed as docs/operations.md says, on a host whose bundle a controller manages.

The control leaves the checker's directory for `deploy apply` to remove.
"""

import shutil
import time

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, format_summary, log
from harness.workspace import describe_error


def test_removed_checker_keeps_running(network: Deployment) -> Verdict:
    network.has_controller = True
    network.create(hosts=["a", "b", "c"])
    network.command_timeout_seconds = 30
    network.start_logged_command("controller.log", "deploy", "controller")
    host = network.find_planned_host("checker-0")
    network.run_checked("operator", "remove-checker", 0, "--deployment", "deployment")
    if not IS_CONTROL:
        shutil.rmtree(network.deployment / "hosts" / host / "nodes" / "checker-0")
    time.sleep(12)
    for _ in range(2):
        exit_code, result = network.run_command("deploy", "apply", "topology.toml", timeout_seconds=20)
        if exit_code == 0:
            break
    log(network.read_supervisor_log(host)[-500:])
    is_running = "checker-0" in network.list_process_ids(host)
    return (exit_code == 0 and not is_running), format_summary(
        "checker-0 to stop, and `deploy apply` to exit with 0",
        f"running = {is_running}, exit code {exit_code} ({describe_error(result)[:50]})",
    )


run_test(test_removed_checker_keeps_running, Deployment)
