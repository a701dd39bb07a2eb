"""REP-6: a replica whose `identity` file was zeroed while it was stopped never starts again.

With --control the file is truncated to length 0 instead, which the start repairs.
"""

from harness import IS_CONTROL, Cluster, poll_until, run_test


def test_zeroed_identity():
    with Cluster() as cluster:
        cluster.start()
        _, node, _ = cluster.wait_for_leader("chain-0")
        node.stop()
        path = node.data_directory / "identity"
        path.write_bytes(b"" if IS_CONTROL else bytes(path.stat().st_size))
        for _ in range(3):
            node.start()
            poll_until(lambda: node.process.poll() is not None or node.is_ready(), 15)
            if node.is_ready():
                return True, "expected the replica to rewrite its identity and become ready; got a ready replica"
            node.stop()
        cause = node.read_log().splitlines()[-1].rsplit("/", 1)[-1]
        return (
            False,
            f"expected the replica to rewrite its identity and become ready; got exit code {node.process.returncode}: {cause}",
        )


run_test(test_zeroed_identity)
