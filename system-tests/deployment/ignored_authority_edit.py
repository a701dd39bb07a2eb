"""OPS-7: `deploy apply` reports an edit of `token_authority` as applied, and the old authority keeps its rights.

The control edits `attestation_threshold` instead, which is refused as documented.
"""

import os

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, format_summary

HOSTS = ["a", "b", "c"]


def test_ignored_authority_edit(network: Deployment) -> Verdict:
    network.has_controller = True
    key_path = network.directory / "authority.key"
    key_path.write_text(os.urandom(32).hex() + "\n")
    key_path.chmod(0o600)
    network.token_authority = network.run_checked("address", key_path)["address"]
    network.create(hosts=HOSTS)
    network.command_timeout_seconds = 30
    if not IS_CONTROL:
        network.token_authority = network.wallets[0].address
    network.write_topology(HOSTS, top_level="attestation_threshold = 2" if IS_CONTROL else "")
    exit_code, result = network.run_command("deploy", "apply", "topology.toml")
    expectation = "the edit to be refused or to take effect"
    if exit_code != 0:
        return True, format_summary(expectation, f"exit code {exit_code}")
    policy_code, _ = network.run_command(
        "policy", "set", "--chain", 0, "--key", key_path, "--block", 1, "--deployment", "deployment"
    )
    return policy_code != 0, format_summary(
        expectation, f"`{result['state']}`, and the old authority's `policy set` exits with {policy_code}"
    )


run_test(test_ignored_authority_edit, Deployment)
