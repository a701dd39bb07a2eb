"""OPS-5, OPS-9: `replace-host` moves a running host while a controller has run for longer than its timeout.

In the control the controller starts just before the command.
"""

import time

from cluster import log_message, run_scenario, wait_until

HOSTS = ["a", "b", "c", "d"]
DEAD_HOST_SECONDS = 45
OBSERVATION_SECONDS = 15


def check_dead_host_timeout(cluster, is_control):
    cluster.start_network(HOSTS)
    cluster.start_command("controller.log", "deploy", "controller", "--dead-host-seconds", DEAD_HOST_SECONDS)
    time.sleep(2.5 if is_control else DEAD_HOST_SECONDS + 2.5)
    nodes, address = cluster.list_planned_nodes("b"), cluster.get_address("b2")
    cluster.require_success(
        "deploy", "replace-host", "b", "--name", "b2", "--address", address, "--listen-address", address
    )
    replaced_at = time.monotonic()
    is_rebuilt = wait_until(lambda: "rebuilding" in cluster.read_log("controller.log"), OBSERVATION_SECONDS)
    elapsed_seconds = time.monotonic() - replaced_at
    time.sleep(0.5)
    wait_code, wait_result = cluster.run_command("deploy", "wait", "--host", "b2", timeout_seconds=3)
    log_message("controller log:\n" + cluster.read_log("controller.log"))
    remaining_nodes = cluster.list_planned_nodes("b2")
    return (
        is_rebuilt,
        f"hosts/b2 to keep its {len(nodes)} nodes for {DEAD_HOST_SECONDS} s, and `deploy wait --host b2` to fail before b2 starts",
        f"{len(remaining_nodes)} nodes after {elapsed_seconds:.1f} s, and exit code {wait_code} (state {wait_result.get('state')!r})",
    )


run_scenario(check_dead_host_timeout)
