"""OBJ-1: after the store has once stored an upload as an empty object, the leader moves no more history.

The first upload of chain 0 is acknowledged but stored with length 0, as after a crash of the store. Every other
request is served correctly. With --control the object is stored with half its
length instead, which the leader replaces with one of another name.
"""

from harness.deployment import INFO_LOG_FILTER, LARGE_BALANCE, Deployment
from harness.loads import WithdrawalLoad
from harness.object_store_mock import ObjectStoreMock
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import poll_until, wait_until

SETTINGS = "[settings.chain.replication]\noffload_delay_ms = 2000\n"


def test_empty_object(network: Deployment) -> Verdict:
    store, damaged_paths = ObjectStoreMock(), []

    def damage_first_upload(path, body):
        if damaged_paths or "/chain-0/" not in path:
            return body
        damaged_paths.append(path)
        return body[: len(body) // 2] if IS_CONTROL else b""

    store.transform_upload = damage_first_upload
    network.generate(
        chain_count=2,
        settings=SETTINGS + store.build_topology_table(network.directory, 2),
        initial_balance=LARGE_BALANCE,
        log_filter=INFO_LOG_FILTER,
    )
    network.pin_gateway("gateway-0")
    network.start(is_supervised=False)
    network.wait_until_ready()
    load = WithdrawalLoad(network, output_counts=(200,))
    wait_until(lambda: damaged_paths, 60, "the first upload")

    def count_segments():
        return max(node.fetch_metrics().get("object_store_segments", 0) for node in network.list_replicas("chain-0"))

    poll_until(count_segments, 30, 0.05)
    load.stop()
    for node in network.list_replicas("chain-0"):
        failures = [line for line in node.read_log().splitlines() if "no follower has verified" in line]
        log(f"{node.name}: {len(failures)} failed attempts; the last: {''.join(failures[-1:])[:560]}")
    segment_count = int(count_segments())
    return (
        segment_count > 0,
        f"expected history to move to the healthy store; got {segment_count} segments in the manifest",
    )


run_test(test_empty_object, Deployment)
