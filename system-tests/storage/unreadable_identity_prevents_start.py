"""REP-6: one unreadable sector under `identity` prevents every start of a replica.

With --control the file is truncated instead, and the replica rewrites it.
"""

from harness.deployment import INFO_LOG_FILTER, LARGE_BALANCE, Deployment
from harness.faulty_disk import FaultyDisk
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict
from harness.waiting import poll_until


def test_unreadable_identity(network: Deployment) -> Verdict:
    network.generate(initial_balance=LARGE_BALANCE, log_filter=INFO_LOG_FILTER)
    network.pin_gateway("gateway-0")
    node = network.list_replicas("chain-0")[1]
    disk = FaultyDisk(node.state_directory)
    network.cleanups.append(disk.close)
    network.start(is_supervised=False)
    network.wait_until_ready()
    node.stop()
    if IS_CONTROL:
        (node.data_directory / "identity").write_bytes(b"")
    else:
        disk.add_bad_sector(node.data_directory / "identity", 0)
    exit_codes = []
    while len(exit_codes) < 3:
        node.start()
        if poll_until(node.is_ready, 4, 0.05):
            return True, "expected a ready replica; got one"
        exit_codes.append(node.process.poll())
        node.stop()
    return False, f"expected a ready replica; got the exit codes {exit_codes}: {node.read_log().splitlines()[-1]}"


run_test(test_unreadable_identity, Deployment)
