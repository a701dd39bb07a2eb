"""OPS-4, OPS-9: the controller keeps a returned host out of its groups, although no replacement has been installed.

Host a is down, and its standby host d dies just as the controller assigns it the replicas. Host a returns with its disk.
15 s later host b dies, so a and c remain. With --control the controller is stopped 21 s before host a returns.
"""

import time

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, format_summary, log
from harness.waiting import poll_until, wait_until

HUB_ROLES = {host: {"roles": ["aggregator", "checker", "relayer", "gateway"]} for host in ["h0", "h1", "h2"]}


def test_controller_fences_returned_host(network: Deployment) -> Verdict:
    network.has_controller = True
    roles = HUB_ROLES | {host: {"roles": ["chain"]} for host in "wxyz"}
    network.create(hosts=list(roles), host_keys=roles)
    network.command_timeout_seconds = 30
    host_a, host_b, host_c = (network.find_planned_host(f"chain-0-replica-{index}") for index in range(3))
    (host_d,) = set("wxyz") - {host_a, host_b, host_c}
    controller = network.start_logged_command("controller.log", "deploy", "controller", "--dead-host-seconds", 10)
    time.sleep(3)
    network.stop_host(host_a)
    wait_until(lambda: "chain-0-replica-0" in network.list_planned_nodes(host_d), 60, "the assignment", 0.001)
    network.stop_host(host_d)
    if "chain-0-replica-0" in network.list_installed_nodes(host_d):
        raise HarnessError("the standby host has installed the replacement")
    time.sleep(6)
    if IS_CONTROL:
        controller.kill()
        time.sleep(21)
    network.start_host(host_a)

    def list_roles():
        status = network.run_command("status", "--chain", 0, "--deployment", "deployment")[1]
        return [replica["role"][:56] for replica in status["chains"][0]["replicas"]]

    time.sleep(15)
    log(f"roles 15 s after the return: {list_roles()}")
    network.stop_host(host_b)
    time.sleep(3)
    has_leader = poll_until(lambda: any(role.startswith("leader") for role in list_roles()), 35, 5)
    log(network.read_log("controller.log")[-900:])
    return has_leader, format_summary(
        "chain 0 to have a leader with two intact, running replicas", f"the roles {list_roles()}"
    )


run_test(test_controller_fences_returned_host, Deployment)
