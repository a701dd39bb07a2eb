"""OBJ-4, ISO-1, UPG-1: after an upgrade, one claim with an old proof stops its whole chain while the object store is down.

The network first runs release 0.2.0. Its checkpoints have no hash row,
so a checker's ConfirmCheckpoints needs the store. With --control nobody claims during the store's outage.
"""

from harness.deployment import Deployment
from harness.object_store_mock import ObjectStoreMock
from harness.protocol import MANUAL
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log
from harness.waiting import poll_until
from harness.workspace import get_binary, get_released_binary

SETTINGS = (
    "[settings.chain]\nseal_delay_ms = 0\n[settings.aggregator.replication]\nflush_interval_bytes = 4096\n"
    "min_flush_interval_ms = 500\noffload_delay_ms = 1000\nmin_segment_bytes = 4096\n"
)


def test_old_claim(network: Deployment) -> Verdict:
    store = ObjectStoreMock()
    network.binary = get_released_binary("0.2.0")
    network.create(settings=SETTINGS + store.build_topology_table(network.directory, 2))
    network.submit_operation(network.sign_withdrawal(0, 1, 500, MANUAL))["receipt"]
    proof = network.call_checked("GetClaimProof", {"source": 0, "position": 0})["proof"]

    def has_offloaded():
        network.send_transfers(0, 1, 20)
        return sum("/aggregator/" in path for path in list(store.objects)) >= 4

    if not poll_until(has_offloaded, 120, 0):
        raise HarnessError("the aggregator has not uploaded 4 objects within 120 s")
    network.binary = get_binary()
    network.restart_hosts()
    network.run_checked("deploy", "wait")
    store.mode = "unavailable"
    network.send_transfers(1, 0, 2)
    if not IS_CONTROL:
        log("Claim:", str(network.call("Claim", {"proof": proof}))[:200])
    result = network.submit_operation(network.sign_withdrawal(1, 0, 1), timeout_seconds=20)
    log(network.describe_replicas(1))
    store.mode = "healthy"
    log("settles with the store back:", "receipt" in network.submit_operation(network.sign_withdrawal(1, 0, 1)))
    return "error" not in result, f"expected another wallet's receipt on chain 1; got {result.get('error', 'it')}"


run_test(test_old_claim, Deployment)
