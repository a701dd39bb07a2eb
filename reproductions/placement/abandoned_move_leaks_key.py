"""SEC-7: the target of a move that is abandoned during its copy has been given the replica's signing key.

The control inspects the target before `deploy apply` runs.
"""

from cluster import Cluster, HarnessError, run_scenario, wait_until

HOSTS = ["a", "b", "c", "d"]


def check_abandoned_move(cluster: Cluster, is_control: bool) -> tuple[bool, str, str]:
    cluster.start_network(HOSTS, host_keys={"d": {"roles": []}})
    keys = {path.read_bytes() for path in cluster.deployment.glob("hosts/a/nodes/*-replica-*/signing*")}
    if not keys:
        raise HarnessError("host a has no replica with a signing key")
    bundle = cluster.get_machine_directory("d") / "bundle"
    if not is_control:
        hub_roles = ["checker", "relayer", "gateway"]
        cluster.write_topology(HOSTS, host_keys={"a": {"roles": hub_roles}, "d": {"roles": ["aggregator", "chain"]}})
        command = cluster.start_command("apply.log", "deploy", "apply", "topology.toml")
        wait_until(lambda: any(bundle.glob("incoming/*/node.toml")), 60, "the start of a copy", 0.001)
        command.kill()
        command.wait()
        if cluster.list_planned_nodes("d"):
            raise HarnessError("the move has switched before the command was killed")
    paths = [str(path.relative_to(bundle)) for path in bundle.rglob("*.key") if path.read_bytes() in keys]
    return bool(paths), "no signing key on a host that has never been assigned a replica", str(paths)


run_scenario(check_abandoned_move)
