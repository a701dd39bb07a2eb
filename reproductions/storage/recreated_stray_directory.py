"""REP-6 (a variant of H11): a tool's directory appears among the table files a second time, and the replica never starts again.

With --control it appears once.
"""

from harness import IS_CONTROL, Cluster, Load, poll_until, run_test, wait_until


def test_stray_directory():
    with Cluster(topology_tables="[settings.chain.replication]\nmin_flush_interval_ms = 1000\n") as cluster:
        cluster.start()
        node = cluster.wait_for_leader("chain-0")[2]
        load = Load(cluster, chains=(0, 0), output_counts=(500,))
        wait_until(lambda: node.fetch_metrics().get("raft_flushed_index"), 60, "a flush")
        load.stop()
        for _ in range(1 if IS_CONTROL else 2):
            node.stop()
            directory = next(node.data_directory.glob("state/generation-*/tables/tables")) / ".rsync-partial"
            directory.mkdir(exist_ok=True)
            (directory / "0").touch()
            node.start()
            is_ready = bool(poll_until(node.is_ready, 8))
        outcome = "a ready replica" if is_ready else node.read_log().splitlines()[-1]
        return is_ready, f"expected the replica to ignore the directory; got {outcome}"


run_test(test_stray_directory)
