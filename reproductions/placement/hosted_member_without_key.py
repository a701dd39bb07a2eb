"""OPS-13: `hosted_members` names a copy of the member's directory from before a rotation of its chain's key.

The control names the member's latest directory.
"""

import shutil

from cluster import get_error_message, run_scenario

HOSTS = ["a", "b", "c"]
MEMBER_MACHINES = ["m0", "m1", "m2"]


def check_hosted_member(cluster, is_control):
    cluster.start_network(HOSTS)
    chain, member = cluster.start_member(MEMBER_MACHINES), cluster.directory / "member"
    shutil.copytree(member, cluster.directory / "stale")
    key = cluster.require_success("add-key", f"chain-{chain}", "--key-file", "next.key", "--deployment", member)[
        "public_key"
    ]
    for machine in MEMBER_MACHINES:
        cluster.copy_bundle(f"at-{cluster.get_address(machine)}", machine, member, "nodes")
    cluster.require_success(
        "operator", "rotate-key", f"chain-{chain}", "--public-key", key, "--deployment", "deployment"
    )
    cluster.write_topology(HOSTS, top_level=f'hosted_members = ["{"member" if is_control else "stale"}"]')
    exit_code, result = cluster.run_command("deploy", "apply", "topology.toml", timeout_seconds=20)
    is_settled = cluster.send_transfer(0, chain)
    return (
        not is_settled,
        "CHANGE_REFUSED, or a transfer that settles",
        f"exit code {exit_code} ({get_error_message(result)[:140]}), settled = {is_settled}",
    )


run_scenario(check_hosted_member)
