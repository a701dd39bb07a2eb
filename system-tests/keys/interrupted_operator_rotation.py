"""SEC-10: after `rotate-key operator` is interrupted between its two pushes, clients cannot open a TLS connection.

With --control `operator publish` runs before the client.
"""

from harness.deployment import INFO_LOG_FILTER, LARGE_BALANCE, Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict


def test_interrupted_rotation(network: Deployment) -> Verdict:
    network.generate(
        chain_count=2,
        settings="[settings.gateway]\nself_signed_tls = true\n",
        initial_balance=LARGE_BALANCE,
        log_filter=INFO_LOG_FILTER,
    )
    network.pin_gateway("gateway-0")
    network.start(is_supervised=False)
    network.wait_until_ready()
    operator_key = network.run_operator("registry")["operator_key"]
    # The command fails when it writes this file, which follows its first push.
    blocked_path = network.directory / f"deployment/operator/retired-{operator_key}.key"
    blocked_path.mkdir()
    _, output = network.run_command("operator", "rotate-key", "operator", "--deployment", "deployment")
    if blocked_path.name not in str(output):
        raise HarnessError(f"expected the rotation to fail at {blocked_path.name}; got {output}")
    blocked_path.rmdir()
    if IS_CONTROL:
        network.run_command("operator", "publish", "--deployment", "deployment")
    exit_code, output = network.run_command("status", "--deployment", "deployment", "--timeout-seconds", 30)
    return exit_code == 0, f"expected the network's status; got exit code {exit_code}: {str(output)[:300]}"


run_test(test_interrupted_rotation, Deployment)
