"""UPG-2, OPS-7: after an upgrade, `deploy apply` refuses the last applied topology and also the one before it.

The release in BUTTONWOOD_PREVIOUS_BINARY_DIRECTORY applies an edit of a host's `public_address`. The control makes no edit.
"""

import os
import signal
from pathlib import Path

import cluster as harness

HOSTS = ["a", "b", "c"]


def check_upgrade(cluster, is_control):
    current_binary = harness.BINARY
    harness.BINARY = str(Path(os.environ["BUTTONWOOD_PREVIOUS_BINARY_DIRECTORY"]) / "buttonwood")
    cluster.start_network(HOSTS)
    edited_keys = {} if is_control else {"a": {"public_address": "api.example"}}
    cluster.write_topology(HOSTS, host_keys=edited_keys)
    cluster.require_success("deploy", "apply", "topology.toml")
    harness.BINARY = current_binary
    for host in HOSTS:
        cluster.stop_machine(host, signal.SIGTERM)
        cluster.start_machine(host)
    cluster.require_success("deploy", "wait")
    expectation = "the applied or the original topology to be accepted"
    for host_keys in (edited_keys, {}):
        cluster.write_topology(HOSTS, host_keys=host_keys)
        exit_code, result = cluster.run_command("deploy", "apply", "topology.toml")
        if exit_code == 0:
            return False, expectation, "exit code 0"
    return True, expectation, f"a refusal of both ({harness.get_error_message(result)})"


harness.run_scenario(check_upgrade)
