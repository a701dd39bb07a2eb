"""H129: on a network with an upgraded chain, the command line of 0.3.0 answers, or names the upgrade in its error.

With --control no chain is upgraded.
"""

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, format_summary
from harness.workspace import describe_error, get_released_binary


def test_released_client_error(network: Deployment) -> Verdict:
    network.create(2, top_level="protocol_version = 1")
    if not IS_CONTROL:
        network.run_operator("upgrade-chains", "--all")
    arguments = ("token", "list", "--url", f"http://{network.gateways[0]}", "--network", network.network_id)
    exit_code, report = network.run_command(*arguments, binary=get_released_binary("0.3.0"), timeout_seconds=10)
    error = describe_error(report)
    holds = exit_code == 0 or "upgrade" in error.lower()
    return holds, format_summary("the tokens, or an error that names the upgrade", f"exit code {exit_code}, {error}")


run_test(test_released_client_error, Deployment)
