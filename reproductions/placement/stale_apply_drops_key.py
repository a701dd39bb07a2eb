"""OPS-11, OPS-13: `deploy apply` changes a setting from a copy of the deployment that predates a key rotation.

The rotation follows docs/operations.md, with no controller running. The control applies from the latest directory.
"""

import shutil

from cluster import get_error_message, run_scenario

HOSTS = ["a", "b", "c"]


def check_stale_apply(cluster, is_control):
    cluster.start_network(HOSTS)
    cluster.require_success("deploy", "apply", "topology.toml")
    shutil.copytree(cluster.deployment, cluster.directory / "stale")
    options = ("--deployment", "deployment")
    key = cluster.require_success("add-key", "aggregator", "--key-file", "next.key", *options)["public_key"]
    for node in (f"aggregator-replica-{index}" for index in range(3)):
        cluster.copy_bundle(cluster.find_host(node), subdirectory=f"nodes/{node}")
    cluster.require_success("operator", "rotate-key", "aggregator", "--public-key", key, *options)
    cluster.write_topology(HOSTS, tables="[settings.aggregator]\nheader_burst = 300")
    directory = "deployment" if is_control else "stale"
    exit_code, result = cluster.run_command(
        "deploy", "apply", "topology.toml", "--deployment", directory, timeout_seconds=20
    )
    is_settled = cluster.send_transfer()
    latest_code, _ = cluster.run_command("deploy", "apply", "topology.toml", timeout_seconds=20)
    return (
        not is_settled,
        "CHANGE_REFUSED, or a transfer that settles",
        f"exit code {exit_code} ({get_error_message(result)[:200]}), settled = {is_settled}; "
        f"`deploy apply` in the latest directory exits with {latest_code}",
    )


run_scenario(check_stale_apply)
