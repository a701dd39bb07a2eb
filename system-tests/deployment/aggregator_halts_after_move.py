"""OPS-4, OPS-5: one host dies while `deploy apply` switches an aggregator replica, and is replaced.

In the control the host dies after the command has ended.
"""

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, format_summary, log
from harness.waiting import wait_until

HOSTS = ["a", "b", "c", "d"]
POOLS = "checker_count = 4\nrelayer_count = 4\ngateway_count = 4"
MOVED_NODE = "aggregator-replica-0"


def test_aggregator_halts_after_move(network: Deployment) -> Verdict:
    network.has_controller = True
    network.create(hosts=HOSTS, top_level=POOLS)
    network.command_timeout_seconds = 30
    source, dead_host = network.find_planned_host(MOVED_NODE), network.find_planned_host("aggregator-replica-1")
    network.write_topology(
        HOSTS, top_level=POOLS, host_keys={source: {"roles": ["checker", "relayer", "gateway", "chain"]}}
    )
    command = network.start_logged_command("apply.log", "deploy", "apply", "topology.toml", "--timeout-seconds", 8)
    wait_until(
        lambda: not (network.deployment / "hosts" / source / "nodes" / MOVED_NODE).exists(), 40, "the switch", 0.001
    )
    if IS_CONTROL:
        command.wait()
    network.stop_host(dead_host)
    log(f"host {dead_host} died; `deploy apply` exited with {command.wait()}")
    address = network.get_address("new")
    network.run_checked(
        "deploy", "replace-host", dead_host, "--name", "new", "--address", address, "--listen-address", address
    )
    network.copy_bundle("new")
    network.start_host("new")
    network.run_command("deploy", "wait", timeout_seconds=30)
    is_settled = network.run_transfer()
    problems = network.run_command("status", "--deployment", "deployment", timeout_seconds=10)[1].get("problems")
    return is_settled, format_summary(
        "a transfer to settle after the replacement", f"settled = {is_settled}, problems {problems}"
    )


run_test(test_aggregator_halts_after_move, Deployment)
