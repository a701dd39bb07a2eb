"""OPS-4, OPS-9: an operator's command fences a returned replica whose replacement is still withheld.

As full_standby_fences_returned_host.py, but COMMAND runs after the host's return: pause, publish, rotate or backup.
With --control no command runs.
"""

import os
import shutil
import signal
import subprocess
import sys
import time
from contextlib import suppress

from cluster import Cluster, HarnessError, log_message, run_scenario, wait_until

HUB_ROLES = {host: {"roles": ["aggregator", "checker", "relayer", "gateway"]} for host in ["h0", "h1", "h2"]}
COMMANDS = {
    "pause": [("operator", "pause-chain", 1), ("operator", "resume-chain", 1)],
    "publish": [("operator", "publish")],
    "rotate": [("operator", "rotate-key", "operator")],
    "backup": [("deploy", "status"), ("deploy", "backup", "--output-directory", "backup")],
}


def check_returned_host(cluster: Cluster, is_control: bool) -> tuple[bool, str, str]:
    roles = HUB_ROLES | {host: {"roles": ["chain"]} for host in "wxyz"}
    cluster.start_network(list(roles), host_keys=roles)
    host_a, host_b, host_c = (cluster.find_host(f"chain-0-replica-{index}") for index in range(3))
    (host_d,) = set("wxyz") - {host_a, host_b, host_c}
    cluster.stop_machine(host_d, signal.SIGTERM)
    bundle = cluster.get_machine_directory(host_d) / "bundle"
    saved = shutil.copytree(bundle, cluster.directory / "saved-bundle")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2m", "tmpfs", bundle], check=True)
    try:
        shutil.copytree(saved, bundle, dirs_exist_ok=True)
        cluster.start_machine(host_d)
        cluster.require_success("deploy", "wait")
        cluster.start_command("controller.log", "deploy", "controller", "--dead-host-seconds", 10)
        time.sleep(5)
        with suppress(OSError):
            (bundle / "filler").write_bytes(bytes(4 << 20))
        cluster.stop_machine(host_a)
        wait_until(lambda: "chain-0-replica-0" in cluster.list_planned_nodes(host_d), 60, "the assignment")
        time.sleep(4)
        if "chain-0-replica-0" in cluster.list_installed_nodes(host_d):
            raise HarnessError("the standby host has installed the replacement")

        def count_layouts() -> int:
            return cluster.read_log(f"supervisor-{host_a}.log").count("the bundle is at layout version")

        layout_count = count_layouts()
        cluster.start_machine(host_a)
        wait_until(lambda: count_layouts() > layout_count, 60, "the installation of the layout")
        time.sleep(5)
        for arguments in () if is_control else COMMANDS[sys.argv[1]]:
            cluster.run_command(*arguments, "--deployment", "deployment")

        def list_roles() -> list[str]:
            status = cluster.run_command("status", "--chain", 0, "--deployment", "deployment")[1]
            return [replica["role"][:56] for replica in status["chains"][0]["replicas"]]

        time.sleep(8)
        log_message(f"roles after the command: {list_roles()}")
        cluster.stop_machine(host_b)
        time.sleep(3)
        has_leader = wait_until(lambda: any(role.startswith("leader") for role in list_roles()), 30, None, 5)
        log_message(cluster.read_log("controller.log")[-900:])
        return not has_leader, "chain 0 to have a leader with two intact, running replicas", f"the roles {list_roles()}"
    finally:
        subprocess.run(["umount", "--lazy", bundle])


if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--in-namespace"])
run_scenario(check_returned_host)
