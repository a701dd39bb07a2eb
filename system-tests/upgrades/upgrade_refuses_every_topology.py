"""UPG-2, OPS-7: after an upgrade, `deploy apply` refuses the last applied topology and also the one before it.

Release 0.2.0 applies an edit of a host's `public_address`. The control makes no edit.
"""

import signal

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, format_summary
from harness.workspace import describe_error, get_released_binary

HOSTS = ["a", "b", "c"]


def test_upgrade_refuses_every_topology(network: Deployment) -> Verdict:
    network.has_controller = True
    current_binary = network.binary
    network.binary = get_released_binary("0.2.0")
    network.create(hosts=HOSTS)
    network.command_timeout_seconds = 30
    edited_keys = {} if IS_CONTROL else {"a": {"public_address": "api.example"}}
    network.write_topology(HOSTS, host_keys=edited_keys)
    network.run_checked("deploy", "apply", "topology.toml")
    network.binary = current_binary
    for host in HOSTS:
        network.stop_host(host, signal.SIGTERM)
        network.start_host(host)
    network.run_checked("deploy", "wait")
    expectation = "the applied or the original topology to be accepted"
    for host_keys in (edited_keys, {}):
        network.write_topology(HOSTS, host_keys=host_keys)
        exit_code, result = network.run_command("deploy", "apply", "topology.toml")
        if exit_code == 0:
            return True, format_summary(expectation, "exit code 0")
    return False, format_summary(expectation, f"a refusal of both ({describe_error(result)})")


run_test(test_upgrade_refuses_every_topology, Deployment)
