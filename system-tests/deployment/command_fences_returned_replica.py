"""OPS-4, OPS-9: an operator's command fences a returned replica whose replacement is still withheld.

As full_standby_fences_returned_host.py, but COMMAND runs after the host's return: pause, publish, rotate or backup.
With --control no command runs.
"""

import shutil
import signal
import subprocess
import sys
import time
from contextlib import suppress

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, format_summary, log
from harness.waiting import poll_until, wait_until

HUB_ROLES = {host: {"roles": ["aggregator", "checker", "relayer", "gateway"]} for host in ["h0", "h1", "h2"]}
COMMANDS: dict[str, list[tuple]] = {
    "pause": [("operator", "pause-chain", 1), ("operator", "resume-chain", 1)],
    "publish": [("operator", "publish")],
    "rotate": [("operator", "rotate-key", "operator")],
    "backup": [("deploy", "status"), ("deploy", "backup", "--output-directory", "backup")],
}


def test_command_fences_returned_replica(network: Deployment) -> Verdict:
    network.has_controller = True
    roles = HUB_ROLES | {host: {"roles": ["chain"]} for host in "wxyz"}
    network.create(hosts=list(roles), host_keys=roles)
    network.command_timeout_seconds = 30
    host_a, host_b, host_c = (network.find_planned_host(f"chain-0-replica-{index}") for index in range(3))
    (host_d,) = set("wxyz") - {host_a, host_b, host_c}
    network.stop_host(host_d, signal.SIGTERM)
    bundle = network.get_host_path(host_d, "bundle")
    saved = shutil.copytree(bundle, network.directory / "saved-bundle")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2m", "tmpfs", bundle], check=True)
    try:
        shutil.copytree(saved, bundle, dirs_exist_ok=True)
        network.start_host(host_d)
        network.run_checked("deploy", "wait")
        network.start_logged_command("controller.log", "deploy", "controller", "--dead-host-seconds", 10)
        time.sleep(5)
        with suppress(OSError):
            (bundle / "filler").write_bytes(bytes(4 << 20))
        network.stop_host(host_a)
        wait_until(lambda: "chain-0-replica-0" in network.list_planned_nodes(host_d), 60, "the assignment")
        time.sleep(4)
        if "chain-0-replica-0" in network.list_installed_nodes(host_d):
            raise HarnessError("the standby host has installed the replacement")

        def count_layouts() -> int:
            return network.read_supervisor_log(host_a).count("the bundle is at layout version")

        layout_count = count_layouts()
        network.start_host(host_a)
        wait_until(lambda: count_layouts() > layout_count, 60, "the installation of the layout")
        time.sleep(5)
        for arguments in () if IS_CONTROL else COMMANDS[sys.argv[1]]:
            network.run_command(*arguments, "--deployment", "deployment")

        def list_roles() -> list[str]:
            status = network.run_command("status", "--chain", 0, "--deployment", "deployment")[1]
            return [replica["role"][:56] for replica in status["chains"][0]["replicas"]]

        time.sleep(8)
        log(f"roles after the command: {list_roles()}")
        network.stop_host(host_b)
        time.sleep(3)
        has_leader = poll_until(lambda: any(role.startswith("leader") for role in list_roles()), 30, 5)
        log(network.read_log("controller.log")[-900:])
        return has_leader, format_summary(
            "chain 0 to have a leader with two intact, running replicas", f"the roles {list_roles()}"
        )
    finally:
        subprocess.run(["umount", "--lazy", bundle])


run_test(test_command_fences_returned_replica, Deployment)
