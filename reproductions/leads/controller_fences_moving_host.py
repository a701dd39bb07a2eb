#!/usr/bin/env python3
"""OPS-5: under a controller, a running host that `replace-host` is about to move is shut out before its replacement starts.

After the command, another host restarts. With --control no controller runs.
"""

import subprocess

from network import HarnessError, Network, run_test, wait_until


def test_moving_host(network: Network, is_control: bool) -> tuple[bool, str]:
    network.create(top_level=f'controller_address = "{network.address_prefix}250:6000"\n')
    index = next(index for index in range(3) if network.locate_node(f"chain-0-replica-{index}")[0] == "host-1")
    gateways = [address for address in network.gateways if address.startswith(f"{network.address_prefix}2:")]
    if not network.replace_host("host-0", "host-3", 4)["is_old_host_running"]:
        raise HarnessError("`replace-host` has not reached the old host")
    network.gateways = gateways
    if not is_control:
        arguments = [network.binary, "deploy", "controller"]
        network.other_processes.append(subprocess.Popen(arguments, cwd=network.directory, stderr=subprocess.DEVNULL))
        records_file = network.get_host_path("host-1", "bundle") / "network/node-records.bin"
        new_address = f"{network.address_prefix}4:".encode()
        wait_until(lambda: new_address in records_file.read_bytes(), 60)
    network.restart_hosts(["host-1"])

    def get_role() -> str:
        return network.get_replica_statuses(0)[index].get("role", "")

    wait_until(get_role, 60)
    is_voter = wait_until(lambda: get_role().startswith(("leader", "follower")), 20)
    return is_voter, f"expected the restarted replica to vote while all three hosts run; got {wait_until(get_role, 60)}"


run_test(test_moving_host)
