"""OPS-4, OPS-9: the controller keeps a returned host out of its groups, although no replacement has been installed.

Host a is down, and its standby host d dies just as the controller assigns it the replicas. Host a returns with its disk.
15 s later host b dies, so a and c remain. With --control the controller is stopped 21 s before host a returns.
"""

import time

from cluster import HarnessError, log_message, run_scenario, wait_until

HUB_ROLES = {host: {"roles": ["aggregator", "checker", "relayer", "gateway"]} for host in ["h0", "h1", "h2"]}


def check_returned_host(cluster, is_control):
    roles = HUB_ROLES | {host: {"roles": ["chain"]} for host in "wxyz"}
    cluster.start_network(list(roles), host_keys=roles)
    host_a, host_b, host_c = (cluster.find_host(f"chain-0-replica-{index}") for index in range(3))
    (host_d,) = set("wxyz") - {host_a, host_b, host_c}
    controller = cluster.start_command("controller.log", "deploy", "controller", "--dead-host-seconds", 10)
    time.sleep(3)
    cluster.stop_machine(host_a)
    wait_until(lambda: "chain-0-replica-0" in cluster.list_planned_nodes(host_d), 60, "the assignment", 0.001)
    cluster.stop_machine(host_d)
    if "chain-0-replica-0" in cluster.list_installed_nodes(host_d):
        raise HarnessError("the standby host has installed the replacement")
    time.sleep(6)
    if is_control:
        controller.kill()
        time.sleep(21)
    cluster.start_machine(host_a)

    def list_roles():
        status = cluster.run_command("status", "--chain", 0, "--deployment", "deployment")[1]
        return [replica["role"][:56] for replica in status["chains"][0]["replicas"]]

    time.sleep(15)
    log_message(f"roles 15 s after the return: {list_roles()}")
    cluster.stop_machine(host_b)
    time.sleep(3)
    has_leader = wait_until(lambda: any(role.startswith("leader") for role in list_roles()), 35, None, 5)
    log_message(cluster.read_log("controller.log")[-900:])
    return not has_leader, "chain 0 to have a leader with two intact, running replicas", f"the roles {list_roles()}"


run_scenario(check_returned_host)
