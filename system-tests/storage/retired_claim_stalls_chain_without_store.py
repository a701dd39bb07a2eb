"""OBJ-4, ISO-1: during an outage of the object store, one old claim and a failover stop a whole chain.

The aggregator's key has been rotated, and a user claims an old exit with a complete proof. The sequencer is killed
before that claim is certified. With --control nobody claims.
"""

import os
import signal

from harness.deployment import Deployment
from harness.object_store_mock import ObjectStoreMock
from harness.protocol import MANUAL
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log
from harness.waiting import poll_until

SETTINGS = (
    "[settings.chain]\nseal_delay_ms = 0\n[settings.aggregator.replication]\nflush_interval_bytes = 4096\n"
    "min_flush_interval_ms = 500\noffload_delay_ms = 1000\nmin_segment_bytes = 4096\n"
)


def get_process_id(network: Deployment, node):
    _, status = network.run_command("host", "status", "--data-directory", network.get_node(node).state_directory.parent)
    return next(entry["pid"] for entry in status["nodes"] if entry["node"] == node)


def test_retired_claim(network: Deployment) -> Verdict:
    store = ObjectStoreMock()
    network.create(settings=SETTINGS + store.build_topology_table(network.directory, 2))
    network.submit_operation(network.sign_withdrawal(0, 1, 1, MANUAL))["receipt"]

    def has_offloaded():
        network.send_transfers(0, 1, 20)
        return sum("/aggregator/" in path for path in list(store.objects)) >= 4

    if not poll_until(has_offloaded, 120, 0):
        raise HarnessError("the aggregator has not uploaded 4 objects within 120 s")
    public_key = network.add_key("aggregator")
    for name in network.hosts:
        network.copy_bundle(name)
    network.run_operator("rotate-key", "aggregator", "--public-key", public_key)
    proof = network.call_checked("GetClaimProof", {"source": 0, "position": 0})["proof"]
    network.send_transfers(0, 1, 20)

    store.mode = "unavailable"
    network.restart_hosts()  # Empties the caches of objects.
    network.send_transfers(0, 1, 1)
    log("GetClaimProof:", str(network.call("GetClaimProof", {"source": 0, "position": 0}))[:200])
    checker_ids = [get_process_id(network, f"checker-{index}") for index in range(3)]
    sequencer = next(status["node"] for status in network.get_replica_statuses(1) if status.get("sequencer"))
    sequencer_id = get_process_id(network, sequencer)
    # The pause only puts the failover between the claim's commit and its certificate.
    for process_id in checker_ids:
        os.kill(process_id, signal.SIGSTOP)
    if not IS_CONTROL:
        network.call("Claim", {"proof": proof}, timeout_seconds=1)
    os.kill(sequencer_id, signal.SIGKILL)
    for process_id in checker_ids:
        os.kill(process_id, signal.SIGCONT)
    result = network.submit_operation(network.sign_withdrawal(1, 0, 1), timeout_seconds=30)
    log(network.describe_replicas(1))
    store.mode = "healthy"
    log("settles with the store back:", "receipt" in network.submit_operation(network.sign_withdrawal(1, 0, 1)))
    return "error" not in result, f"expected another wallet's receipt on chain 1; got {result.get('error', 'it')}"


run_test(test_retired_claim, Deployment)
