"""OPS-11, OPS-13: `deploy apply` changes a setting from a copy of the deployment that predates a key rotation.

The rotation follows docs/operations.md, with no controller running. The control applies from the latest directory.
"""

import shutil

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, format_summary
from harness.workspace import describe_error

HOSTS = ["a", "b", "c"]


def test_stale_apply_drops_key(network: Deployment) -> Verdict:
    network.has_controller = True
    network.create(hosts=HOSTS)
    network.command_timeout_seconds = 30
    network.run_checked("deploy", "apply", "topology.toml")
    shutil.copytree(network.deployment, network.directory / "stale")
    options = ("--deployment", "deployment")
    key = network.run_checked("add-key", "aggregator", "--key-file", "next.key", *options)["public_key"]
    for node in (f"aggregator-replica-{index}" for index in range(3)):
        network.copy_bundle(network.find_planned_host(node), subdirectory=f"nodes/{node}")
    network.run_checked("operator", "rotate-key", "aggregator", "--public-key", key, *options)
    network.write_topology(HOSTS, settings="[settings.aggregator]\nheader_burst = 300")
    directory = "deployment" if IS_CONTROL else "stale"
    exit_code, result = network.run_command(
        "deploy", "apply", "topology.toml", "--deployment", directory, timeout_seconds=20
    )
    is_settled = network.run_transfer()
    latest_code, _ = network.run_command("deploy", "apply", "topology.toml", timeout_seconds=20)
    return is_settled, format_summary(
        "CHANGE_REFUSED, or a transfer that settles",
        f"exit code {exit_code} ({describe_error(result)[:200]}), settled = {is_settled}; "
        f"`deploy apply` in the latest directory exits with {latest_code}",
    )


run_test(test_stale_apply_drops_key, Deployment)
