"""OPS-5, OPS-9: `replace-host` moves a running host while a controller has run for longer than its timeout.

In the control the controller starts just before the command.
"""

import time

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, format_summary, log
from harness.waiting import poll_until

HOSTS = ["a", "b", "c", "d"]
DEAD_HOST_SECONDS = 45
OBSERVATION_SECONDS = 15


def test_replace_host_under_controller(network: Deployment) -> Verdict:
    network.has_controller = True
    network.create(hosts=HOSTS)
    network.command_timeout_seconds = 30
    network.start_logged_command("controller.log", "deploy", "controller", "--dead-host-seconds", DEAD_HOST_SECONDS)
    time.sleep(2.5 if IS_CONTROL else DEAD_HOST_SECONDS + 2.5)
    nodes, address = network.list_planned_nodes("b"), network.get_address("b2")
    network.run_checked(
        "deploy", "replace-host", "b", "--name", "b2", "--address", address, "--listen-address", address
    )
    replaced_at = time.monotonic()
    is_rebuilt = poll_until(lambda: "rebuilding" in network.read_log("controller.log"), OBSERVATION_SECONDS, 0.05)
    elapsed_seconds = time.monotonic() - replaced_at
    time.sleep(0.5)
    wait_code, wait_result = network.run_command("deploy", "wait", "--host", "b2", timeout_seconds=3)
    log("controller log:\n" + network.read_log("controller.log"))
    remaining_nodes = network.list_planned_nodes("b2")
    return not is_rebuilt, format_summary(
        f"hosts/b2 to keep its {len(nodes)} nodes for {DEAD_HOST_SECONDS} s, and `deploy wait --host b2` to fail before b2 starts",
        f"{len(remaining_nodes)} nodes after {elapsed_seconds:.1f} s, and exit code {wait_code} (state {wait_result.get('state')!r})",
    )


run_test(test_replace_host_under_controller, Deployment)
