"""OPS-5, OPS-17: `member init` fails for a running chain once the aggregator's leader has a new address.

The operator replaces that host after the admission. In the control the new machine keeps the address.
"""

import shutil

from cluster import HarnessError, get_error_message, run_scenario, wait_until

HOSTS = ["a", "b", "c"]


def check_member_init(cluster, is_control):
    cluster.has_controller = False
    cluster.start_network(HOSTS, tables="[settings.aggregator.replication]\npreferred_leader = 0")
    chain = cluster.start_member(["m1", "m2", "m3"])
    host = cluster.find_host("aggregator-replica-0")
    cluster.stop_machine(host)
    shutil.rmtree(cluster.get_machine_directory(host), ignore_errors=True)
    address = cluster.get_address(host if is_control else "new")
    cluster.require_success(
        "deploy", "replace-host", host, "--name", "new", "--address", address, "--listen-address", address
    )
    cluster.copy_bundle("new")
    cluster.start_machine("new")

    def is_new_host_leading():
        rows = cluster.run_command("deploy", "status", is_logged=False)[1].get("hosts", [])
        return any(row["host"] == "new" and row["leads_aggregator"] for row in rows)

    wait_until(is_new_host_leading, 60, "the aggregator's preferred leader")
    if not cluster.send_transfer(0, chain):
        raise HarnessError("the member's chain does not settle")
    exit_code, result = cluster.run_command("member", "init", timeout_seconds=8)
    return exit_code != 0, "`member init` to exit with 0", f"exit code {exit_code} ({get_error_message(result)[:160]})"


run_scenario(check_member_init)
