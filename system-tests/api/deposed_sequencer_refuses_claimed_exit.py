"""P4, API-6: a Claim of an exit whose claim was acknowledged must get its first receipt or a retriable error.

Chain 1 blocks source 0, and has one manual exit waiting. Its sequencer is cut off from its two peers. On the new
sequencer the source is unblocked and the exit is claimed. The same Claim is then sent to the old sequencer and each gateway.
With --control there is no partition.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness.api import encode_operation
from harness.client import TOKEN
from harness.deployment import Deployment
from harness.firewall import run_nft
from harness.hosts import HOSTS
from harness.protocol import LOCAL, MANUAL, Output
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log


def partition_from_peers(node, peers):
    """Drops the packets between `node` and `peers`. Gateways and the hub still reach all three."""
    rules = [
        "add rule inet partition output meta skgid {} ip daddr {} tcp dport {} drop".format(
            sender.get_process().gids().real, *receiver.config["listen_address"].split(":")
        )
        for peer in peers
        for sender, receiver in ((node, peer), (peer, node))
    ]
    run_nft(
        "add table inet partition", "add chain inet partition output { type filter hook output priority 0; }", *rules
    )


def test_repeated_claim(network: Deployment) -> Verdict:
    network.group_ids = dict(zip(HOSTS, (61001, 61002, 61003)))
    network.create()
    network.pinned_gateway = network.gateways[0]
    payer = network.wallets[1]
    network.call_checked("SetClaimPolicy", network.sign_policy(1, 1, blocked_sources=[0]))
    network.submit_batch([network.sign_operation(payer, 0, [Output(1, payer.address, TOKEN, 25, MANUAL)])])
    proof = network.call_checked("GetClaimProof", {"source": 0, "position": 0})["proof"]
    is_finished = threading.Event()

    def send_local_transfers():
        while not is_finished.is_set():
            operation = network.sign_operation(payer, 1, [Output(1, payer.address, TOKEN, 1, LOCAL)])
            network.call("Submit", encode_operation(operation), network.gateways[1])

    threading.Thread(target=send_local_transfers, daemon=True).start()
    time.sleep(2)
    sequencer, *peers = network.wait_for_leader("chain-1")
    for gateway in network.gateways:
        network.call_checked("IsClaimed", {"destination": 1, "source": 0, "position": 0}, target=gateway)
    if not IS_CONTROL:
        partition_from_peers(sequencer, peers)
    start_time = time.monotonic()
    targets = [node.public_address for node in ([sequencer] if IS_CONTROL else peers)]

    def call_current_sequencer(method, request):
        while time.monotonic() < start_time + 10:
            for target in targets:
                if "error" not in (response := network.call(method, request, target, 25)):
                    return response
            time.sleep(0.01)
        raise HarnessError(f"no replica has answered {method} within 10 s")

    call_current_sequencer("SetClaimPolicy", network.sign_policy(1, 2))
    first_result = call_current_sequencer("Claim", {"proof": proof})["results"][0]
    if "receipt" not in first_result:
        raise HarnessError(f"the first Claim failed: {first_result}")
    log(f"the claim was acknowledged after {time.monotonic() - start_time:.2f} s")

    def repeat_claim(server):
        response = network.call("Claim", {"proof": proof}, server.public_address, 25)
        result = response.get("results", [response])[0]
        if "receipt" in result:
            return "the first receipt" if result == first_result else "another receipt"
        return "a retriable error" if result["error"]["retriable"] else f"final {result['error']['code']}"

    servers = [sequencer, *network.list_nodes("gateway")]
    with ThreadPoolExecutor(len(servers)) as executor:
        outcomes = dict(zip(servers, executor.map(repeat_claim, servers)))
    is_finished.set()
    holds = set(outcomes.values()) <= {"the first receipt", "a retriable error"}
    return holds, f"expected the first receipt or a retriable error for the repeated Claim; got {outcomes}"


run_test(test_repeated_claim, Deployment)
