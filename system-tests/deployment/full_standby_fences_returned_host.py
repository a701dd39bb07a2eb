"""OPS-4, OPS-9: the controller keeps a returned host out of its groups while the standby host polls but cannot install.

The file system of standby host d's bundle is full (a tmpfs, so this needs a mount namespace). Host a is down until the controller
assigns its replicas to d, and returns with its disk. Later host b dies. With --restart, host a restarts once it has
installed the layout of that assignment. With --publish, the operator runs `operator publish` at that point.
With --control the controller stops 21 s before a returns.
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


def test_full_standby_fences_returned_host(network: Deployment) -> Verdict:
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
        controller = network.start_logged_command("controller.log", "deploy", "controller", "--dead-host-seconds", 10)
        time.sleep(5)
        with suppress(OSError):
            (bundle / "filler").write_bytes(bytes(4 << 20))
        network.stop_host(host_a)
        wait_until(lambda: "chain-0-replica-0" in network.list_planned_nodes(host_d), 60, "the assignment")
        time.sleep(4)
        if "chain-0-replica-0" in network.list_installed_nodes(host_d):
            raise HarnessError("the standby host has installed the replacement")
        if IS_CONTROL:
            controller.kill()
            time.sleep(21)

        def count_layouts():
            return network.read_supervisor_log(host_a).count("the bundle is at layout version")

        layout_count = count_layouts()
        network.start_host(host_a)
        if "--restart" in sys.argv and not IS_CONTROL:
            wait_until(lambda: count_layouts() > layout_count, 60, "the installation of the layout")
            network.stop_host(host_a)
            network.start_host(host_a)
        if "--publish" in sys.argv and not IS_CONTROL:
            wait_until(lambda: count_layouts() > layout_count, 60, "the installation of the layout")
            network.run_command("operator", "publish", "--deployment", "deployment")

        def list_roles():
            status = network.run_command("status", "--chain", 0, "--deployment", "deployment")[1]
            return [replica["role"][:56] for replica in status["chains"][0]["replicas"]]

        time.sleep(15)
        log(f"roles 15 s after the return: {list_roles()}")
        network.stop_host(host_b)
        time.sleep(3)
        has_leader = poll_until(lambda: any(role.startswith("leader") for role in list_roles()), 30, 5)
        log(network.read_log("controller.log")[-900:])
        return has_leader, format_summary(
            "chain 0 to have a leader with two intact, running replicas", f"the roles {list_roles()}"
        )
    finally:
        subprocess.run(["umount", "--lazy", bundle])


run_test(test_full_standby_fences_returned_host, Deployment)
