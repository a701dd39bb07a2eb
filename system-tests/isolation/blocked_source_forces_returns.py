"""P6: a blocked source makes its destination store 2,000 claims and 2,000 exits a second, and no policy stops it.

It claims its own returnable exits, at no cost, because each is refunded. Its users need those returns, so
blocked sources together may get 50 a second. With `--control` the exits are not returnable.
`--none` expects no return at all, as P6 promises.
"""

import os
import struct
import sys
import time
from dataclasses import dataclass, replace

from nacl.signing import SigningKey

from harness.api import encode_operation
from harness.client import RECIPIENTS, TOKEN
from harness.deployment import Deployment
from harness.protocol import MANUAL, TAG_AUTHORIZATION, Operation, Output, build_statement, hash_tagged
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict

MANUAL_FLAG, RETURNABLE_FLAG = 1, 8
OUTPUT_COUNT, WITHDRAWAL_COUNT, CLAIM_SECONDS = 1000, 30, 10
RETURNS_PER_SECOND, BURST_SECONDS = 50, 3


@dataclass(frozen=True)
class FlaggedWithdrawal(Operation):
    def _encode_action(self) -> bytes:
        flags = bytes([MANUAL_FLAG | (0 if IS_CONTROL else RETURNABLE_FLAG)])
        outputs = (struct.pack("<I", it.destination) + it.encode_payee() + flags for it in self.outputs)
        return struct.pack("<BI", 0, len(self.outputs)) + b"".join(outputs)


def sign_withdrawal(network: Deployment) -> Operation:
    wallet, valid_until_ms = network.wallets[1], int(time.time() * 1000) + 600_000
    outputs = (Output(1, RECIPIENTS[0], TOKEN, 1, MANUAL),) * OUTPUT_COUNT
    withdrawal = FlaggedWithdrawal(wallet.public_key, 0, os.urandom(16).hex(), valid_until_ms, outputs)
    digest = hash_tagged(TAG_AUTHORIZATION, withdrawal.content_hash + struct.pack("<Q", valid_until_ms))
    statement = build_statement(TAG_AUTHORIZATION, bytes.fromhex(network.network_id), digest)
    return replace(withdrawal, signature=SigningKey(wallet.seed).sign(statement).signature)


def test_blocked_source(network: Deployment) -> Verdict:
    network.create()
    network.call_checked("SetClaimPolicy", network.sign_policy(1, 1, blocked_sources=[0]))
    proofs = []
    for index in range(WITHDRAWAL_COUNT):
        network.call_checked("Submit", encode_operation(sign_withdrawal(network)))
        request = {"source": 0, "position": index * OUTPUT_COUNT, "maxExitCount": OUTPUT_COUNT}
        proofs.append(network.call_checked("GetClaimProof", request)["proof"])
    start_time = time.monotonic()
    while proofs and time.monotonic() < start_time + CLAIM_SECONDS:
        response = network.call("Claim", {"proof": proofs[0]})
        if any(result["error"].get("retriable") for result in response.get("results", [response])):
            time.sleep(0.1)
        else:
            proofs.pop(0)
    chain = network.call_checked("GetNetworkStatus", {})["chains"][1]
    counts = [int(chain.get(name, 0)) for name in ("totalClaims", "totalExits")]
    min_count, max_count = 1, int(RETURNS_PER_SECOND * (time.monotonic() - start_time + BURST_SECONDS))
    if IS_CONTROL or "--none" in sys.argv:
        min_count = max_count = 0
    holds = all(min_count <= count <= max_count for count in counts)
    return holds, f"expected {min_count} to {max_count} claims and exits on chain 1; got {counts}"


run_test(test_blocked_source, Deployment)
