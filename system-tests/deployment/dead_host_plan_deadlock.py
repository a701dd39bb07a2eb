"""OPS-7: one topology removes a dead host and adds two new ones.

In the control the removed host still runs.
"""

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, format_summary, log
from harness.waiting import wait_until
from harness.workspace import describe_error

OLD_HOSTS = ["a", "b", "c", "d", "e", "f", "g"]
NEW_HOSTS = ["x", "y"]
REMOVED_HOST = "c"
ZONES = {host: {"zone": f"z{index % 3}"} for index, host in enumerate(OLD_HOSTS)} | {"x": {"zone": "z2"}}


def test_dead_host_plan_deadlock(network: Deployment) -> Verdict:
    network.has_controller = True
    network.chain_count = 4
    network.create(hosts=OLD_HOSTS, host_keys=ZONES)
    network.command_timeout_seconds = 30
    if not IS_CONTROL:
        network.stop_host(REMOVED_HOST)
    network.write_topology([host for host in OLD_HOSTS if host != REMOVED_HOST] + NEW_HOSTS, host_keys=ZONES)
    command = network.start_logged_command("apply.log", "deploy", "apply", "topology.toml", "--timeout-seconds", 20)
    wait_until(lambda: "waiting for every host" in network.read_log("apply.log"), 30, "the new bundles")
    for host in NEW_HOSTS:
        network.copy_bundle(host)
        network.start_host(host)
    log(f"the first `deploy apply` exited with {command.wait()}")
    for _ in range(3):
        log(f"planned moves: {network.run_checked('deploy', 'apply', 'topology.toml', '--dry-run')['moves']}")
        exit_code, result = network.run_command("deploy", "apply", "topology.toml", timeout_seconds=15)
        if exit_code == 0:
            break
    return exit_code == 0, format_summary(
        "`deploy apply` to rebuild the removed host's replicas and exit with 0",
        f"exit code {exit_code} ({describe_error(result)[:65]}), "
        f"with {network.list_planned_nodes(REMOVED_HOST)} left on that host",
    )


run_test(test_dead_host_plan_deadlock, Deployment)
