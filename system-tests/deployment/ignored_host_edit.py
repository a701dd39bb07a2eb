"""OPS-7: the topology gives a host another `public_address`.

The control changes its `address`, which `deploy apply` refuses.
"""

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, format_summary

HOSTS = ["a", "b", "c"]


def test_ignored_host_edit(network: Deployment) -> Verdict:
    network.has_controller = True
    network.create(hosts=HOSTS)
    network.command_timeout_seconds = 30
    address = network.get_address("new")
    network.write_topology(HOSTS, host_keys={"a": {"address" if IS_CONTROL else "public_address": address}})
    exit_code, result = network.run_command("deploy", "apply", "topology.toml")
    is_applied = any(f"//{address}:" in url for url in result.get("gateways", []))
    return (exit_code != 0 or is_applied), format_summary(
        f"a refusal, or a gateway at {address}",
        f"exit code {exit_code}, state {result.get('state')!r}, gateways {result.get('gateways')}",
    )


run_test(test_ignored_host_edit, Deployment)
