"""SEC-7: the target of a move that is abandoned during its copy has been given the replica's signing key.

The control inspects the target before `deploy apply` runs.
"""

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, format_summary
from harness.waiting import wait_until

HOSTS = ["a", "b", "c", "d"]


def test_abandoned_move_leaks_key(network: Deployment) -> Verdict:
    network.has_controller = True
    network.create(hosts=HOSTS, host_keys={"d": {"roles": []}})
    network.command_timeout_seconds = 30
    keys = {path.read_bytes() for path in network.deployment.glob("hosts/a/nodes/*-replica-*/signing*")}
    if not keys:
        raise HarnessError("host a has no replica with a signing key")
    bundle = network.get_host_path("d", "bundle")
    if not IS_CONTROL:
        hub_roles = ["checker", "relayer", "gateway"]
        network.write_topology(HOSTS, host_keys={"a": {"roles": hub_roles}, "d": {"roles": ["aggregator", "chain"]}})
        command = network.start_logged_command("apply.log", "deploy", "apply", "topology.toml")
        wait_until(lambda: any(bundle.glob("incoming/*/node.toml")), 60, "the start of a copy", 0.001)
        command.kill()
        command.wait()
        if network.list_planned_nodes("d"):
            raise HarnessError("the move has switched before the command was killed")
    paths = [str(path.relative_to(bundle)) for path in bundle.rglob("*.key") if path.read_bytes() in keys]
    return not paths, format_summary("no signing key on a host that has never been assigned a replica", str(paths))


run_test(test_abandoned_move_leaks_key, Deployment)
