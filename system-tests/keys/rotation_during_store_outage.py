"""OBJ-4: a rotation of the aggregator's key during an outage of the object store stops current transfers.

With --control the key is not rotated.
"""

import threading

from harness.deployment import Deployment
from harness.object_store_mock import ObjectStoreMock
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log
from harness.waiting import poll_until

SETTINGS = (
    "[settings.chain]\nseal_delay_ms = 0\n[settings.aggregator.replication]\nflush_interval_bytes = 4096\n"
    "min_flush_interval_ms = 500\noffload_delay_ms = 1000\nmin_segment_bytes = 4096\n"
)


def test_rotation(network: Deployment) -> Verdict:
    store = ObjectStoreMock()
    network.create(chain_count=3, settings=SETTINGS + store.build_topology_table(network.directory, 3))

    def has_offloaded():
        network.send_transfers(0, 1, 5)
        return sum("/aggregator/" in path for path in list(store.objects)) >= 1

    if not poll_until(has_offloaded, 120, 0.3):
        raise HarnessError("the aggregator has not uploaded an object within 120 s")
    public_key = network.add_key("aggregator")
    for name in network.hosts:
        network.copy_bundle(name)
    poll_until(lambda: network.send_transfers(0, 1, 5), 3, 0.5)  # Two flushes free the local copy.
    store.mode = "unavailable"
    load_results = []

    def send_load(chain):
        while store.mode == "unavailable":
            load_results.append(network.submit_operation(network.sign_withdrawal(chain, (chain + 1) % 3, 1), 1))

    for index in range(12):
        threading.Thread(target=send_load, args=(index % 3,), daemon=True).start()
    poll_until(lambda: len(load_results) > 40, 10, 0.01)
    log("checkpoint", network.call_checked("GetNetworkStatus", {})["checkpoint"]["sequence"])
    if not IS_CONTROL:
        network.run_operator("rotate-key", "aggregator", "--public-key", public_key)
    results = [network.submit_operation(network.sign_withdrawal(chain, (chain + 1) % 3, 1), 15) for chain in range(3)]
    errors = [result["error"] for result in results if "error" in result]
    log([network.describe_replicas(chain) for chain in range(3)])
    store.mode = "healthy"
    log("deploy wait with the store back:", network.run_command("deploy", "wait")[0])
    return not errors, f"expected a receipt on each of 3 chains; got {len(errors)} errors {errors[:1]}"


run_test(test_rotation, Deployment)
