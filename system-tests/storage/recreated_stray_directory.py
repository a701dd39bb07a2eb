"""REP-6 (a variant of H11): a tool's directory appears among the table files a second time, and the replica never starts again.

With --control it appears once.
"""

from harness.deployment import INFO_LOG_FILTER, LARGE_BALANCE, Deployment
from harness.loads import WithdrawalLoad
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict
from harness.waiting import poll_until, wait_until


def test_stray_directory(network: Deployment) -> Verdict:
    network.generate(
        settings="[settings.chain.replication]\nmin_flush_interval_ms = 1000\n",
        initial_balance=LARGE_BALANCE,
        log_filter=INFO_LOG_FILTER,
    )
    network.pin_gateway("gateway-0")
    network.start(is_supervised=False)
    network.wait_until_ready()
    node = network.wait_for_leader("chain-0")[2]
    load = WithdrawalLoad(network, chains=(0, 0), output_counts=(500,))
    wait_until(lambda: node.fetch_metrics().get("raft_flushed_index"), 60, "a flush")
    load.stop()
    for _ in range(1 if IS_CONTROL else 2):
        node.stop()
        directory = next(node.data_directory.glob("state/generation-*/tables/tables")) / ".rsync-partial"
        directory.mkdir(exist_ok=True)
        (directory / "0").touch()
        node.start()
        is_ready = bool(poll_until(node.is_ready, 8, 0.05))
    outcome = "a ready replica" if is_ready else node.read_log().splitlines()[-1]
    return is_ready, f"expected the replica to ignore the directory; got {outcome}"


run_test(test_stray_directory, Deployment)
