"""OPS-7: `deploy apply` reports an edit of `token_authority` as applied, and the old authority keeps its rights.

The control edits `attestation_threshold` instead, which is refused as documented.
"""

import os

from cluster import run_scenario

HOSTS = ["a", "b", "c"]


def check_edit(cluster, is_control):
    key_path = cluster.directory / "authority.key"
    key_path.write_text(os.urandom(32).hex() + "\n")
    key_path.chmod(0o600)
    old_line = f'token_authority = "{cluster.require_success("address", key_path)["address"]}"'
    cluster.start_network(HOSTS, top_level=old_line)
    new_lines = (
        f"{old_line}\nattestation_threshold = 2" if is_control else f'token_authority = "{cluster.wallet_address}"'
    )
    cluster.write_topology(HOSTS, top_level=new_lines)
    exit_code, result = cluster.run_command("deploy", "apply", "topology.toml")
    expectation = "the edit to be refused or to take effect"
    if exit_code != 0:
        return False, expectation, f"exit code {exit_code}"
    policy_code, _ = cluster.run_command(
        "policy", "set", "--chain", 0, "--key", key_path, "--block", 1, "--deployment", "deployment"
    )
    return (
        policy_code == 0,
        expectation,
        f"`{result['state']}`, and the old authority's `policy set` exits with {policy_code}",
    )


run_scenario(check_edit)
