"""API-1: a repeat of a `SetClaimPolicy` that has taken effect gets a final INVALID_ARGUMENT once a later version exists.

The update blocks chain 2. Another change, which keeps that block, precedes the repeat. With --control there is none.
"""

import base64
import struct

from nacl.signing import SigningKey

from harness.deployment import Deployment
from harness.protocol import build_statement, hash_tagged
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict

TAG_POLICY_UPDATE = 0x27


def sign_block_update(network: Deployment, chain, version, blocked_source):
    key = SigningKey(bytes([1]) * 32)  # Wallet 0, the token authority.
    contents = struct.pack("<IQIIBI", chain, version, 1, blocked_source, 0, 0)
    statement = build_statement(
        TAG_POLICY_UPDATE, bytes.fromhex(network.network_id), hash_tagged(TAG_POLICY_UPDATE, contents)
    )
    return {
        "update": base64.b64encode(b"\0" + bytes(key.verify_key) + contents + key.sign(statement).signature).decode()
    }


def test_repeat(network: Deployment) -> Verdict:
    network.create(chain_count=3)
    options = ("--chain", 1, "--deployment", network.deployment)
    request = sign_block_update(network, chain=1, version=1, blocked_source=2)
    network.call_checked("SetClaimPolicy", request)
    if not IS_CONTROL:
        network.run_checked("policy", "set", "--key", "wallet-0.key", "--minimum", "GOLD=10", *options)
    result = network.call_until_final("SetClaimPolicy", request)
    blocked_sources = network.run_checked("policy", "show", *options)["blocked_sources"]
    return (
        "error" not in result,
        f"expected the repeat to succeed; got {result.get('error', 'success')} with blocked_sources={blocked_sources}",
    )


run_test(test_repeat, Deployment)
