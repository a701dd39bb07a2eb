"""ISO-1: copies of a chain's hub calls are admitted by a second gateway, and use up the chain's allowance there.

The chain makes 600 GetChainView calls on gateway-0, and then 10 a second on gateway-1, while a party without its key
sends gateway-1 the copies. With --control the copies go to gateway-0, which has seen them.
"""

import base64
import os
import signal
import struct
import threading
import time
from collections import Counter

from nacl.signing import SigningKey

from harness.deployment import Deployment
from harness.protocol import build_statement, hash_tagged
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log

GET_CHAIN_VIEW, TAG_HUB_REQUEST, TAG_HUB_AUTHORIZATION = 0, 0x25, 0x26


def test_replay(network: Deployment) -> Verdict:
    network.create(is_supervised=False)
    network.run_checked("member", "request", "--ledger-hash", "0" * 64, "--deployment", "member")
    chain = network.run_operator("admit-chain", "member/request.toml", "--output-file", "member.bin")["chain"]
    key = SigningKey(bytes.fromhex(next(network.directory.glob("member/keys/*.key")).read_text().strip()))
    gateways = [network.get_node(f"gateway-{index}").public_address for index in (0, 1)]

    def sign_call():
        fields = (
            struct.pack("<IQ", chain, int(time.time() * 1000))
            + os.urandom(8)
            + hash_tagged(TAG_HUB_REQUEST, struct.pack("<BI", GET_CHAIN_VIEW, 0))
        )
        statement = build_statement(
            TAG_HUB_AUTHORIZATION, bytes.fromhex(network.network_id), hash_tagged(TAG_HUB_AUTHORIZATION, fields)
        )
        return {"authorization": base64.b64encode(fields + key.sign(statement).signature).decode()}

    def send_calls(calls, gateway, interval_seconds, outcomes):
        sent_calls = []
        for call in calls:
            outcomes[network.call("GetChainView", call, gateway).get("error", {}).get("code", "OK")] += 1
            sent_calls.append(call)
            time.sleep(interval_seconds)
        return sent_calls

    originals, copies, later_calls, after_restart = Counter(), Counter(), Counter(), Counter()
    recorded_calls = send_calls((sign_call() for _ in range(600)), gateways[0], 0.015, originals)
    thread = threading.Thread(target=send_calls, args=(recorded_calls, gateways[0 if IS_CONTROL else 1], 0.002, copies))
    thread.start()
    send_calls((sign_call() for _ in range(20)), gateways[1], 0.1, later_calls)
    thread.join()
    if not IS_CONTROL:
        network.signal_nodes([network.get_node("gateway-0")], signal.SIGTERM)
        network.get_node("gateway-0").start()
        time.sleep(2)
    send_calls(recorded_calls[:10], gateways[0], 0, after_restart)
    log(f"originals: {dict(originals)}; 10 more copies on gateway-0, restarted unless --control: {dict(after_restart)}")
    return not copies["OK"] and originals["OK"] > 0, (
        f"expected no admitted copy and 20 answered calls of the chain; got copies {dict(copies)} and the chain's calls {dict(later_calls)}"
    )


run_test(test_replay, Deployment)
