"""OPS-4, REP-10: one host dies just as `deploy apply` stops a replica of the same groups for a move.

The command gives up the switch and starts the old replicas again, under the same supervisor and with intact disks.
With --control the host dies during the copy, before any replica is stopped.
"""

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, format_summary, log
from harness.waiting import wait_until

HUB_ROLES = {host: {"roles": ["aggregator", "checker", "relayer", "gateway"]} for host in ["h0", "h1", "h2"]}
HOSTS = [*HUB_ROLES, "a", "b", "c", "d"]


def build_roles(drained_host):
    return HUB_ROLES | {host: {"roles": [] if host == drained_host else ["chain"]} for host in "abcd"}


def test_failed_switch_stays_gated(network: Deployment) -> Verdict:
    network.has_controller = True
    network.create(hosts=HOSTS, host_keys=build_roles("d"))
    network.command_timeout_seconds = 30
    network.write_topology(HOSTS, host_keys=build_roles("a"))
    command = network.start_logged_command("apply.log", "deploy", "apply", "topology.toml", "--timeout-seconds", 8)
    if IS_CONTROL:
        wait_until(lambda: any(network.deployment.glob("hosts/*/incoming")), 40, "the copy", 0.001)
    else:
        wait_until(lambda: len(network.list_installed_nodes("a")) < 2, 40, "the stop on host a", 0.001)
    network.stop_host("b")
    log(f"`deploy apply` exited with {command.wait()}: {network.read_log('apply.log')[-300:]}")
    log(f"host a runs {network.list_process_ids('a')}, and host d {network.list_process_ids('d')}")
    is_settled = network.run_transfer(timeout_seconds=35)
    status = network.run_command("status", "--chain", 0, "--deployment", "deployment")[1]
    replicas = status["chains"][0]["replicas"]
    log(replicas)
    return is_settled, format_summary(
        "a transfer to settle with one dead host",
        f"settled = {is_settled}, with the roles {[replica.get('role') for replica in replicas]}",
    )


run_test(test_failed_switch_stays_gated, Deployment)
