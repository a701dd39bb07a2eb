"""SEC-7, OPS-5: a drained host gets the address of a new machine in the topology, and the old machine returns.

The control makes the same change with `deploy replace-host`.
"""

import signal

from cluster import log_message, run_scenario, wait_until

HOSTS = ["a", "b", "c", "d"]
POOLS = "checker_count = 2\nrelayer_count = 2\ngateway_count = 2"


def list_leaked_files(cluster):
    """Returns the current key files of host b that the old machine holds."""
    current, old = cluster.deployment / "hosts" / "b", cluster.get_machine_directory("b") / "bundle"
    names = [path.relative_to(current) for path in current.glob("nodes/*/*.key")]
    return [
        str(name)
        for name in names
        if (old / name).exists() and (old / name).read_bytes() == (current / name).read_bytes()
    ]


def check_old_machine_is_shut_out(cluster, is_control):
    cluster.chain_count = 4
    cluster.start_network(HOSTS, top_level=POOLS)
    cluster.write_topology(HOSTS, top_level=POOLS, host_keys={"b": {"roles": []}})
    cluster.require_success("deploy", "apply", "topology.toml")
    cluster.stop_machine("b", signal.SIGTERM)

    address = cluster.get_address("new-b")
    cluster.write_topology(HOSTS, top_level=POOLS, host_keys={"b": {"address": address, "listen_address": address}})
    if is_control:
        cluster.require_success("deploy", "replace-host", "b", "--address", address, "--listen-address", address)
    cluster.copy_bundle("b", "new-b")
    cluster.start_machine("new-b")
    exit_code, _ = cluster.run_command("deploy", "apply", "topology.toml")
    expected = "exit code 2 for a changed address, or else no current key on the old machine"
    if exit_code == 2:
        return False, expected, "exit code 2"

    cluster.start_command("controller.log", "deploy", "controller")
    holder = next(node for node in cluster.list_planned_nodes("b") if node.startswith("chain")).split("-replica")[0]
    options = ("--deployment", "deployment")
    key = cluster.require_success("add-key", holder, "--key-file", "next.key", *options)["public_key"]
    rotation = ("operator", "rotate-key", holder, "--public-key", key, *options)
    wait_until(lambda: cluster.run_command(*rotation)[0] == 0, 30, "the rotation", 2)
    cluster.require_success("operator", "rotate-key", "operator", *options)
    cluster.start_machine("b")
    wait_until(lambda: "layout version" in cluster.read_log("supervisor-b.log").split("stopping")[-1], 10)
    leaked_files = list_leaked_files(cluster)
    log_message(f"current key files on the old machine: {leaked_files}")
    has_new_key = any(key in name for name in leaked_files)
    return (
        bool(leaked_files),
        expected,
        f"exit code {exit_code}, and {len(leaked_files)} current key files on it (the rotated key of {holder}: {has_new_key})",
    )


run_scenario(check_old_machine_is_shut_out)
