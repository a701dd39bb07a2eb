"""SEC-10: after a completed rotation, the retired operator key signs new records of aggregator replicas.

A member puts them into its replicas' `node-records.bin`. Then the operator's hosts lose power, and start 8 s apart.
The control leaves the member's files as they are.
"""

import shutil
import signal
import time

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, format_summary, log

HOSTS = ["a", "b", "c"]
MEMBER_MACHINES = ["m0", "m1", "m2"]


def test_retired_key_record(network: Deployment) -> Verdict:
    network.create(hosts=HOSTS)
    network.command_timeout_seconds = 30
    network.admit_member(machines=MEMBER_MACHINES)[0]
    shutil.copytree(network.deployment, network.directory / "retired")
    result = network.run_checked("operator", "rotate-key", "operator", "--deployment", "deployment")
    if result["unreached_node_count"] != 0:
        raise HarnessError(f"the rotation did not reach every node: {result}")
    if not IS_CONTROL:
        for host in ("b", "c"):
            address = network.get_address(f"impostor-{host}")
            network.run_checked("deploy", "replace-host", host, "--address", address, "--deployment", "retired")
        for machine in MEMBER_MACHINES:
            network.stop_host(machine, signal.SIGTERM)
            network_directory = network.get_host_path(machine, "bundle") / "network"
            shutil.copy(network.directory / "retired" / "network" / "node-records.bin", network_directory)
            network.start_host(machine)
    if not network.run_transfer():
        raise HarnessError("no transfer settles before the power loss")

    for host in HOSTS:
        network.stop_host(host)
    for host in HOSTS:
        time.sleep(8 if host != HOSTS[0] else 1)
        network.start_host(host)
    is_settled = network.run_transfer(timeout_seconds=90)
    problems = network.run_command("deploy", "status")[1].get("problems")
    log(f"problems: {problems}")
    if not is_settled:
        network.run_command("operator", "publish", "--deployment", "deployment", timeout_seconds=15)
        log(f"after `operator publish`, a transfer settles: {network.run_transfer(timeout_seconds=20)}")
    logs = network.directory.glob("machines/?/logs/*/node.log")
    nodes = sorted(path.parent.name for path in logs if "record of a retired operator key" in path.read_text())
    return (is_settled and not nodes), format_summary(
        "no node to accept a new record of the retired key, and a transfer that settles",
        f"such records at {nodes}, settled = {is_settled}",
    )


run_test(test_retired_key_record, Deployment)
