"""Encoders and a signer that build test inputs."""

import hashlib
import struct
from collections.abc import Iterable, Sequence

from buttonwood_checker import ed25519
from buttonwood_checker.borsh import decode_exact, encode_uint
from buttonwood_checker.checkpoints import hash_header_leaf
from buttonwood_checker.export import FILE_PREFIX
from buttonwood_checker.hashing import Tag, build_statement, hash_value
from buttonwood_checker.headers import EpochHeader, build_first_header
from buttonwood_checker.registry import Registry
from buttonwood_checker.registry_types import Genesis

# Secret scalars.
OPERATOR, AGGREGATOR, NEXT_AGGREGATOR, CHECKER, CHAIN = range(101, 106)


def encode_point(point: ed25519.Point) -> bytes:
    prime = ed25519.FIELD_PRIME
    x, y = (coordinate * pow(point[2], -1, prime) % prime for coordinate in point[:2])
    return encode_uint(y | (x & 1) << 255, 256)


def derive_public_key(secret: int) -> bytes:
    return encode_point(ed25519.multiply_point(ed25519.BASE_POINT, secret))


def complete_signature(
    secret: int, public_key: bytes, nonce: int, commitment: bytes, message: bytes
) -> bytes:
    challenge = ed25519.hash_to_scalar(commitment + public_key + message)
    return commitment + encode_uint((nonce + challenge * secret) % ed25519.GROUP_ORDER, 256)


def sign_value(secret: int, tag: Tag, encoding: bytes) -> bytes:
    message = build_statement(tag, NETWORK_ID, hash_value(tag, encoding))
    nonce = ed25519.hash_to_scalar(message)
    return complete_signature(
        secret, derive_public_key(secret), nonce, derive_public_key(nonce), message
    )


def encode_list(items: Sequence[bytes]) -> bytes:
    return encode_uint(len(items), 32) + b"".join(items)


def encode_chain_genesis(chain: int) -> bytes:
    return encode_uint(chain, 32) + bytes(20 + 8) + encode_list([]) * 2


FIRST_HEADERS = [
    build_first_header(chain, hash_value(Tag.CHAIN_GENESIS, encode_chain_genesis(chain)))
    for chain in range(2)
]
QUOTA = struct.pack("<II", 1, 1)
GENESIS = (
    bytes(8)
    + derive_public_key(OPERATOR)
    + derive_public_key(AGGREGATOR)
    + b"\x01"
    + encode_list([derive_public_key(CHECKER)])
    + encode_list([derive_public_key(CHAIN) + QUOTA + header.encode() for header in FIRST_HEADERS])
    + encode_list([])
)
NETWORK_ID = hash_value(Tag.GENESIS, GENESIS)


def create_registry() -> Registry:
    return Registry(decode_exact(GENESIS, Genesis.decode))


def encode_entry(
    version: int, change: bytes, retirement: bytes = b"\x00", signer: int = OPERATOR
) -> bytes:
    update = encode_uint(version, 32) + change
    return update + sign_value(signer, Tag.REGISTRY_UPDATE, update) + retirement


def encode_rotation(checkpoints_root: bytes, signer: int = NEXT_AGGREGATOR) -> bytes:
    """Encode version 1, which retires the genesis aggregator key after one checkpoint."""
    log = encode_uint(1, 64) + checkpoints_root
    signature = sign_value(signer, Tag.KEY_RETIREMENT, encode_uint(1, 32) + log)
    return encode_entry(1, b"\x08" + derive_public_key(NEXT_AGGREGATOR), b"\x01" + log + signature)


def encode_payment(amount: int) -> bytes:
    """Encode an automatic payment of token 0:0."""
    return bytes(20 + 20 + 8) + encode_uint(amount, 128) + bytes(16 + 1)


def encode_withdrawal(destination: int, amount: int) -> bytes:
    return encode_uint(destination, 32) + encode_payment(amount)


def encode_create(amount: int, cap: int) -> bytes:
    return b"\x00" + bytes(4) + encode_uint(amount, 128) + encode_uint(cap, 128)


def encode_mint(amount: int) -> bytes:
    return b"\x01" + bytes(4) + encode_uint(amount, 128)


def encode_checkpoint(header: EpochHeader, sequence: int = 1, signer: int = AGGREGATOR) -> bytes:
    """Encode a signed checkpoint whose only leaf is `header`."""
    root = hash_header_leaf(header.compute_hash(), is_over_quota=False)
    checkpoint = struct.pack("<QQ32sII32sI32s", sequence, 0, NETWORK_ID, 0, 1, root, 2, bytes(32))
    return checkpoint + sign_value(signer, Tag.CHECKPOINT, checkpoint)


def encode_claims(checkpoint: bytes, source: EpochHeader, amounts: Sequence[int]) -> bytes:
    """Encode `CheckpointClaims` for all exits of the first epoch `source`."""
    exits = [
        struct.pack("<QQ", position, position) + encode_payment(amount)
        for position, amount in enumerate(amounts)
    ]
    summary = source.build_summary().encode()
    source_claims = bytes(4 + 1) + summary + encode_list(exits) + encode_list([])
    return checkpoint + encode_list([source_claims]) + encode_list([])


def encode_witness(
    previous: EpochHeader,
    *,
    balances: Sequence[bytes] = (),
    claims: Sequence[bytes] = (),
    token_operations: Sequence[bytes] = (),
    withdrawals: Sequence[bytes] = (),
    retirement_proofs: Sequence[bytes] = (),
) -> bytes:
    """Encode a witness for height 1."""
    state = previous.encode() + b"".join(map(encode_list, ((), balances, (), ())))
    lists = (claims, token_operations, withdrawals, retirement_proofs)
    return b"\x01" + state + bytes(8 + 4 + 8 + 32) + b"".join(map(encode_list, lists))


def encode_export(frames: Iterable[bytes], base_height: int = 0) -> bytes:
    origin, *epochs = frames
    header = encode_uint(base_height, 64) + encode_uint(base_height + len(epochs), 64) + origin
    return (
        FILE_PREFIX
        + b"\x01"
        + b"".join(
            encode_uint(len(frame), 32) + frame + hashlib.sha256(frame).digest()
            for frame in [header, *epochs]
        )
    )
