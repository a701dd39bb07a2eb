"""OPS-13: `hosted_members` names a copy of the member's directory from before a rotation of its chain's key.

The control names the member's latest directory.
"""

import shutil

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, format_summary
from harness.workspace import describe_error

HOSTS = ["a", "b", "c"]
MEMBER_MACHINES = ["m0", "m1", "m2"]


def test_hosted_member_without_key(network: Deployment) -> Verdict:
    network.has_controller = True
    network.create(hosts=HOSTS)
    network.command_timeout_seconds = 30
    chain, member = network.admit_member(machines=MEMBER_MACHINES)[0], network.directory / "member"
    shutil.copytree(member, network.directory / "stale")
    key = network.run_checked("add-key", f"chain-{chain}", "--key-file", "next.key", "--deployment", member)[
        "public_key"
    ]
    for machine in MEMBER_MACHINES:
        network.copy_bundle(f"at-{network.get_address(machine)}", member, machine=machine, subdirectory="nodes")
    network.run_checked("operator", "rotate-key", f"chain-{chain}", "--public-key", key, "--deployment", "deployment")
    network.write_topology(HOSTS, top_level=f'hosted_members = ["{"member" if IS_CONTROL else "stale"}"]')
    exit_code, result = network.run_command("deploy", "apply", "topology.toml", timeout_seconds=20)
    is_settled = network.run_transfer(0, chain)
    return is_settled, format_summary(
        "CHANGE_REFUSED, or a transfer that settles",
        f"exit code {exit_code} ({describe_error(result)[:140]}), settled = {is_settled}",
    )


run_test(test_hosted_member_without_key, Deployment)
