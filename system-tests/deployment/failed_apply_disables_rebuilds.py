"""OPS-9: after a `deploy apply` that timed out before any move, the controller rebuilds no dead host's replicas.

The topology exchanges host d for host e, whose machine is never started. In the control no `deploy apply` runs.
"""

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, format_summary, log
from harness.waiting import poll_until, wait_until

HOSTS = ["a", "b", "c", "d"]
POOLS = "checker_count = 2\nrelayer_count = 2\ngateway_count = 2"


def test_failed_apply_disables_rebuilds(network: Deployment) -> Verdict:
    network.has_controller = True
    network.create(hosts=HOSTS, top_level=POOLS)
    network.command_timeout_seconds = 30
    if not IS_CONTROL:
        network.write_topology(["a", "b", "c", "e"], top_level=POOLS)
        if network.run_command("deploy", "apply", "topology.toml", timeout_seconds=4)[0] != 4:
            raise HarnessError("expected `deploy apply` to time out while it waits for host e")
    log(f"deploy status exits with {network.run_command('deploy', 'status')[0]}")
    network.start_logged_command("controller.log", "deploy", "controller", "--dead-host-seconds", 5)
    wait_until(lambda: "serving the bundles" in network.read_log("controller.log"), 20, "the controller")
    network.stop_host("a")

    def list_remaining_replicas():
        return [node for node in network.list_planned_nodes("a") if "replica" in node]

    poll_until(lambda: not list_remaining_replicas(), 25, 0.05)
    log(network.read_log("controller.log"))
    remaining_replicas = list_remaining_replicas()
    return not remaining_replicas, format_summary(
        "every replica of the dead host to be rebuilt within 25 s", f"{remaining_replicas} still on it"
    )


run_test(test_failed_apply_disables_rebuilds, Deployment)
