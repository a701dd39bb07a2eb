"""Encodes and signs large numbers of actions of protocol version 2, with references and terms."""

import os
import struct
import time
from collections.abc import Sequence

from harness.api import Json, encode_base64
from harness.client import Client
from harness.protocol import (
    TAG_AUTHORIZATION,
    TAG_OPERATION,
    Wallet,
    build_statement,
    encode_token,
    encode_u128,
    hash_tagged,
)
from harness.verdict import HarnessError

MANUAL_FLAG, DEADLINE_FLAG, REFERENCE_FLAG, RETURNABLE_FLAG = 1, 2, 4, 8
MAX_BATCH_BYTES = 2_500_000


def encode_output(
    destination: int,
    recipient: bytes,
    token: str = "0:0",
    amount: int = 1,
    flags: int = 0,
    reference: bytes = b"",
    lifetime_seconds: int = 0,
) -> bytes:
    flags |= (REFERENCE_FLAG if reference else 0) | (DEADLINE_FLAG | RETURNABLE_FLAG if lifetime_seconds else 0)
    return (
        struct.pack("<I", destination)
        + recipient
        + encode_token(token)
        + encode_u128(amount)
        + bytes([flags])
        + (struct.pack("<I", lifetime_seconds) if lifetime_seconds else b"")
        + (bytes([len(reference)]) + reference if reference else b"")
    )


def encode_withdrawal(outputs: Sequence[bytes]) -> bytes:
    return struct.pack("<BI", 0, len(outputs)) + b"".join(outputs)


def encode_local_transfer(recipient: bytes, token: str = "0:0", amount: int = 1, reference: bytes = b"") -> bytes:
    payee = recipient + encode_token(token) + encode_u128(amount)
    return b"\3" + payee + bytes([len(reference)]) + reference if reference else b"\1" + payee


def encode_creation(recipient: bytes, token_index: int, amount: int) -> bytes:
    return b"\2" + recipient + struct.pack("<BI", 0, token_index) + encode_u128(amount) * 2


def encode_block(wallet: bytes) -> bytes:
    return b"\6" + wallet + b"\2"


def sign_action(client: Client, wallet: Wallet, chain: int, action: bytes, transfer_id: bytes | None = None) -> Json:
    """Returns the request of Submit, which is also an item of SubmitBatch."""
    identity = b"\0" + wallet.public_key + struct.pack("<I", chain) + (transfer_id or os.urandom(16))
    valid_until = struct.pack("<Q", int(time.time() * 1000) + 1_800_000)
    digest = hash_tagged(TAG_AUTHORIZATION, hash_tagged(TAG_OPERATION, identity + action) + valid_until)
    signature = wallet._key.sign(build_statement(TAG_AUTHORIZATION, bytes.fromhex(client.network_id), digest)).signature
    return {"encoded": encode_base64(identity + valid_until + action + signature)}


def submit_all(client: Client, requests: Sequence[Json], timeout_seconds: float = 120) -> None:
    """Returns once each of `requests` has a receipt. This is for set-up steps."""
    pending, deadline = list(requests), time.monotonic() + timeout_seconds
    while pending:
        count = max(1, min(5_000, MAX_BATCH_BYTES // max(len(it["encoded"]) for it in pending[:5_000])))
        batch, pending = pending[:count], pending[count:]
        request = {"operations": batch, "encodedOnly": True, "groupReceipts": True}
        failures = client.call_checked("SubmitBatch", request, timeout_seconds).get("results", [])
        errors = [it["error"] for it in failures]
        if any(not error.get("retriable") for error in errors) or (errors and time.monotonic() > deadline):
            raise HarnessError(f"{len(errors)} operations failed, the first with {errors[0]}")
        pending = [batch[int(it.get("id", 0))] for it in failures] + pending
        time.sleep(0.3 if errors else 0)
