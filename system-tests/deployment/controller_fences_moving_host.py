"""OPS-5: under a controller, a running host that `replace-host` is about to move is shut out before its replacement starts.

After the command, another host restarts. With --control no controller runs.
"""

import subprocess

from harness.deployment import Deployment
from harness.hosts import ADDRESS_PREFIX
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict
from harness.waiting import poll_until


def test_moving_host(network: Deployment) -> Verdict:
    network.has_controller = True
    network.create()
    index = next(index for index in range(3) if network.get_node(f"chain-0-replica-{index}").host == "host-1")
    gateways = [address for address in network.gateways if address.startswith(f"{ADDRESS_PREFIX}2:")]
    if not network.replace_host("host-0", "host-3", 4)["is_old_host_running"]:
        raise HarnessError("`replace-host` has not reached the old host")
    network.gateways = gateways
    if not IS_CONTROL:
        arguments = [network.binary, "deploy", "controller"]
        network.processes.append(subprocess.Popen(arguments, cwd=network.directory, stderr=subprocess.DEVNULL))
        records_file = network.get_host_path("host-1", "bundle") / "network/node-records.bin"
        new_address = f"{ADDRESS_PREFIX}4:".encode()
        poll_until(lambda: new_address in records_file.read_bytes(), 60)
    network.restart_hosts(["host-1"])

    def get_role() -> str:
        return network.get_replica_statuses(0)[index].get("role", "")

    poll_until(get_role, 60)
    is_voter = poll_until(lambda: get_role().startswith(("leader", "follower")), 20)
    return is_voter, f"expected the restarted replica to vote while all three hosts run; got {poll_until(get_role, 60)}"


run_test(test_moving_host, Deployment)
