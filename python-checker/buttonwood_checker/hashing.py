"""Domain-separated hashes and signature statements."""

import hashlib
from enum import IntEnum

from .borsh import check_hash


class Tag(IntEnum):
    LOG_LEAF = 0x00
    LOG_NODE = 0x01
    MAP_LEAF = 0x02
    MAP_BRANCH = 0x03
    EMPTY_MAP = 0x04
    EXIT = 0x10
    EPOCH_EXITS = 0x11
    HEADER_STATE = 0x12
    HEADER = 0x13
    CHECKPOINT_HEADER = 0x14
    CHECKPOINT = 0x15
    NETWORK_HEADER = 0x16
    RETIRED_CHECKPOINT = 0x17
    GENESIS = 0x18
    REGISTRY_UPDATE = 0x19
    CHAIN_GENESIS = 0x1D
    KEY_RETIREMENT = 0x20
    RETURNED_CLAIM = 0x28
    AUTHORITY_REPLACEMENT = 0x2C


def hash_value(tag: Tag, encoding: bytes) -> bytes:
    return hashlib.sha256(bytes([tag]) + encoding).digest()


def hash_leaf(tag: Tag, encoding: bytes) -> bytes:
    return hash_value(Tag.LOG_LEAF, bytes([tag]) + encoding)


def build_statement(tag: Tag, network_id: bytes, digest: bytes) -> bytes:
    hashes = check_hash(network_id, "network_id") + check_hash(digest, "digest")
    return b"buttonwood" + bytes([tag]) + hashes
