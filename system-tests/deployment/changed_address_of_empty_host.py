"""SEC-7, OPS-5: a drained host gets the address of a new machine in the topology, and the old machine returns.

The control makes the same change with `deploy replace-host`.
"""

import signal

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, format_summary, log
from harness.waiting import poll_until, wait_until

HOSTS = ["a", "b", "c", "d"]
POOLS = "checker_count = 2\nrelayer_count = 2\ngateway_count = 2"


def list_leaked_files(network: Deployment):
    """Returns the current key files of host b that the old machine holds."""
    current, old = network.deployment / "hosts" / "b", network.get_host_path("b", "bundle")
    names = [path.relative_to(current) for path in current.glob("nodes/*/*.key")]
    return [
        str(name)
        for name in names
        if (old / name).exists() and (old / name).read_bytes() == (current / name).read_bytes()
    ]


def test_changed_address_of_empty_host(network: Deployment) -> Verdict:
    network.has_controller = True
    network.chain_count = 4
    network.create(hosts=HOSTS, top_level=POOLS)
    network.command_timeout_seconds = 30
    network.write_topology(HOSTS, top_level=POOLS, host_keys={"b": {"roles": []}})
    network.run_checked("deploy", "apply", "topology.toml")
    network.stop_host("b", signal.SIGTERM)

    address = network.get_address("new-b")
    network.write_topology(HOSTS, top_level=POOLS, host_keys={"b": {"address": address, "listen_address": address}})
    if IS_CONTROL:
        network.run_checked("deploy", "replace-host", "b", "--address", address, "--listen-address", address)
    network.copy_bundle("b", machine="new-b")
    network.start_host("new-b")
    exit_code, _ = network.run_command("deploy", "apply", "topology.toml")
    expected = "exit code 2 for a changed address, or else no current key on the old machine"
    if exit_code == 2:
        return True, format_summary(expected, "exit code 2")

    network.start_logged_command("controller.log", "deploy", "controller")
    holder = next(node for node in network.list_planned_nodes("b") if node.startswith("chain")).split("-replica")[0]
    options = ("--deployment", "deployment")
    key = network.run_checked("add-key", holder, "--key-file", "next.key", *options)["public_key"]
    rotation = ("operator", "rotate-key", holder, "--public-key", key, *options)
    wait_until(lambda: network.run_command(*rotation)[0] == 0, 30, "the rotation", 2)
    network.run_checked("operator", "rotate-key", "operator", *options)
    network.start_host("b")
    poll_until(lambda: "layout version" in network.read_supervisor_log("b").split("stopping")[-1], 10, 0.05)
    leaked_files = list_leaked_files(network)
    log(f"current key files on the old machine: {leaked_files}")
    has_new_key = any(key in name for name in leaked_files)
    return not leaked_files, format_summary(
        expected,
        f"exit code {exit_code}, and {len(leaked_files)} current key files on it (the rotated key of {holder}: {has_new_key})",
    )


run_test(test_changed_address_of_empty_host, Deployment)
