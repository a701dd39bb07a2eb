"""OBJ-4: a chain whose last certificate is old and under a retired key cannot restart without the object store.

With --control the aggregator's key is not rotated.
"""

from harness.deployment import Deployment
from harness.object_store_mock import ObjectStoreMock
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log
from harness.waiting import poll_until

SETTINGS = (
    "[settings.chain]\nseal_delay_ms = 0\n[settings.aggregator.replication]\nflush_interval_bytes = 4096\n"
    "min_flush_interval_ms = 500\noffload_delay_ms = 1000\nmin_segment_bytes = 4096\n"
)


def test_resumed_chain(network: Deployment) -> Verdict:
    store = ObjectStoreMock()
    network.create(chain_count=3, settings=SETTINGS + store.build_topology_table(network.directory, 3))
    network.run_operator("pause-chain", 2)

    def has_offloaded():
        network.send_transfers(0, 1, 20)
        return sum("/aggregator/" in path for path in list(store.objects)) >= 4

    if not poll_until(has_offloaded, 120, 0):
        raise HarnessError("the aggregator has not uploaded 4 objects within 120 s")
    public_key = network.add_key("aggregator")
    for name in network.hosts:
        network.copy_bundle(name)
    if not IS_CONTROL:
        network.run_operator("rotate-key", "aggregator", "--public-key", public_key)
    network.send_transfers(0, 1, 20)

    store.mode = "unavailable"
    network.restart_hosts()
    network.send_transfers(0, 1, 1)
    network.run_operator("resume-chain", 2)
    result = network.submit_operation(network.sign_withdrawal(2, 0, 1), timeout_seconds=30)
    log(network.describe_replicas(2))
    store.mode = "healthy"
    log("settles with the store back:", "receipt" in network.submit_operation(network.sign_withdrawal(2, 0, 1)))
    return "error" not in result, f"expected a receipt on chain 2; got {result.get('error', 'it')}"


run_test(test_resumed_chain, Deployment)
