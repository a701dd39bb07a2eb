"""OPS-12, REP-9: the operator's key is rotated, and later hosts b and c are replaced. Then host a loses its data disk.

The control leaves out the rotation.
"""

import shutil
import time

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, format_summary, log
from harness.workspace import describe_error


def test_lost_disk_after_rotation(network: Deployment) -> Verdict:
    network.create(hosts=["a", "b", "c"])
    network.command_timeout_seconds = 30
    if not IS_CONTROL:
        network.run_checked("operator", "rotate-key", "operator", "--deployment", "deployment")
    for host in ("b", "c"):
        name, address = f"{host}2", network.get_address(f"{host}2")
        network.stop_host(host)
        time.sleep(0.5)
        network.run_checked(
            "deploy", "replace-host", host, "--name", name, "--address", address, "--listen-address", address
        )
        network.copy_bundle(name)
        network.start_host(name)
        network.run_checked("deploy", "wait")
    network.stop_host("a")
    time.sleep(0.5)
    shutil.rmtree(network.get_host_path("a", "data"))
    network.start_host("a")
    time.sleep(3)
    publication = network.run_checked("operator", "publish", "--deployment", "deployment")
    exit_code, result = network.run_command("deploy", "wait", timeout_seconds=90)
    if exit_code != 0:
        network.stop_host("a")
        network.copy_bundle("a")
        time.sleep(0.5)
        network.start_host("a")
        log(f"workaround: with its bundle copied again, exit code {network.run_command('deploy', 'wait')[0]}")
    return exit_code == 0, format_summary(
        "host a to fetch the registry again and catch up",
        f"{publication['unreached_node_count']} nodes unreached by `operator publish`; {describe_error(result)[:230]}",
    )


run_test(test_lost_disk_after_rotation, Deployment)
