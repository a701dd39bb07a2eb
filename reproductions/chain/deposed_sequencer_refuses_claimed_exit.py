"""P4, API-6: a Claim of an exit whose claim was acknowledged must get its first receipt or a retriable error.

Chain 1 blocks source 0, and has one manual exit waiting. Its sequencer is cut off from its two peers. On the new
sequencer the source is unblocked and the exit is claimed. The same Claim is then sent to the old sequencer and each gateway.
With --control there is no partition. The script runs in a network namespace of its own, and needs nft.
"""

import os
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from harness import (
    AUTHORITY,
    MANUAL,
    CallError,
    Cluster,
    HarnessError,
    Wallet,
    encode_base64,
    encode_transfer,
    encode_withdrawal,
    run_main,
)

TOKEN = (0, 0)


def partition_from_peers(cluster, node, peers):
    """Drops the packets between `node` and `peers`. Gateways and the hub still reach all three."""
    rules = [
        "meta skgid {} ip daddr {} tcp dport {} drop".format(
            cluster.find_process(sender).gids().real, *cluster.configs[receiver]["listen_address"].split(":")
        )
        for peer in peers
        for sender, receiver in ((node, peer), (peer, node))
    ]
    ruleset = (
        "table inet partition {\nchain output {\ntype filter hook output priority 0\n" + "\n".join(rules) + "\n}\n}\n"
    )
    subprocess.run(["nft", "-f", "-"], input=ruleset, text=True, check=True)


def check_promise(is_control):
    payer = Wallet("payer")
    with Cluster(2, [(0, payer, TOKEN, 100), (1, payer, TOKEN, 100)], group_ids=(61001, 61002, 61003)) as cluster:
        network_id = cluster.network_id
        cluster.call_until_final(
            "SetClaimPolicy", update=encode_base64(AUTHORITY.sign_policy(network_id, 1, 1, blocked=[0]))
        )
        cluster.submit_operations(
            [payer.sign_operation(network_id, 0, encode_withdrawal([(1, payer.address, TOKEN, 25, MANUAL)]))]
        )
        proof = cluster.call_until_final("GetClaimProof", source=0, position=0)["proof"]
        is_finished = threading.Event()

        def send_local_transfers():
            while not is_finished.is_set():
                operation = payer.sign_operation(network_id, 1, encode_transfer(payer.address, TOKEN, 1))
                with suppress(CallError):
                    cluster.call("Submit", target=cluster.gateways[1], encoded=encode_base64(operation))

        threading.Thread(target=send_local_transfers, daemon=True).start()
        time.sleep(2)
        sequencer = cluster.find_sequencer(1)
        for gateway in cluster.gateways:
            cluster.call_until_final("IsClaimed", target=gateway, destination=1, source=0, position=0)
        peers = [name for name in cluster.configs if name.startswith("chain-1-") and name != sequencer]
        if not is_control:
            partition_from_peers(cluster, sequencer, peers)
        start_time = time.monotonic()
        targets = [cluster.configs[name]["public_listen_address"] for name in ([sequencer] if is_control else peers)]

        def call_current_sequencer(method, **request):
            while time.monotonic() < start_time + 10:
                for target in targets:
                    with suppress(CallError):
                        return cluster.call(method, target=target, **request)
                time.sleep(0.01)
            raise HarnessError(f"no replica has answered {method} within 10 s")

        call_current_sequencer("SetClaimPolicy", update=encode_base64(AUTHORITY.sign_policy(network_id, 1, 2)))
        first_result = call_current_sequencer("Claim", proof=proof)["results"][0]
        if "receipt" not in first_result:
            raise HarnessError(f"the first Claim failed: {first_result}")
        print(f"the claim was acknowledged after {time.monotonic() - start_time:.2f} s")

        def repeat_claim(name):
            try:
                result = cluster.call("Claim", target=cluster.configs[name]["public_listen_address"], proof=proof)[
                    "results"
                ][0]
            except CallError as error:
                result = {"error": {"code": error.code, "retriable": error.is_retriable}}
            if "receipt" in result:
                return "the first receipt" if result == first_result else "another receipt"
            return "a retriable error" if result["error"]["retriable"] else f"final {result['error']['code']}"

        servers = [sequencer, *sorted(name for name in cluster.configs if name.startswith("gateway"))]
        with ThreadPoolExecutor(len(servers)) as executor:
            outcomes = dict(zip(servers, executor.map(repeat_claim, servers)))
        is_finished.set()
    holds = set(outcomes.values()) <= {"the first receipt", "a retriable error"}
    return holds, f"expected the first receipt or a retriable error for the repeated Claim; got {outcomes}"


if __name__ == "__main__":
    if "--in-namespace" not in sys.argv:
        command = 'ip link set lo up && exec "$@" --in-namespace; exit 2'
        os.execvp("unshare", ["unshare", "-n", "sh", "-c", command, "sh", sys.executable, *sys.argv])
    run_main(check_promise)
