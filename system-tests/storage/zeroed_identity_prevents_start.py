"""REP-6: a replica whose `identity` file was zeroed while it was stopped never starts again.

With --control the file is truncated to length 0 instead, which the start repairs.
"""

from harness.deployment import INFO_LOG_FILTER, LARGE_BALANCE, Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict
from harness.waiting import poll_until


def test_zeroed_identity(network: Deployment) -> Verdict:
    network.generate(initial_balance=LARGE_BALANCE, log_filter=INFO_LOG_FILTER)
    network.pin_gateway("gateway-0")
    network.start(is_supervised=False)
    network.wait_until_ready()
    _, node, _ = network.wait_for_leader("chain-0")
    node.stop()
    path = node.data_directory / "identity"
    path.write_bytes(b"" if IS_CONTROL else bytes(path.stat().st_size))
    for _ in range(3):
        node.start()
        poll_until(lambda: node.process.poll() is not None or node.is_ready(), 15, 0.05)
        if node.is_ready():
            return True, "expected the replica to rewrite its identity and become ready; got a ready replica"
        node.stop()
    cause = node.read_log().splitlines()[-1].rsplit("/", 1)[-1]
    return (
        False,
        f"expected the replica to rewrite its identity and become ready; got exit code {node.process.returncode}: {cause}",
    )


run_test(test_zeroed_identity, Deployment)
