"""The parts of the wallet ledger that an export needs: chain genesis and operation syntax."""

from dataclasses import dataclass
from itertools import pairwise
from typing import Self

from .borsh import Reader, check_uint
from .errors import VerificationError
from .exits import TokenId, read_reference, skip_output_fields
from .hashing import Tag, hash_value
from .headers import EpochHeader, build_first_header
from .merkle_map import KeyKind, MerkleMap, build_key
from .witness_types import TokenOperation

GUARD_TAG = 0xFF
# By the variant of a `WalletKey`: Ed25519, P256 and Ethereum. The next is Threshold.
KEY_BYTES = (32, 33, 20)
MAX_HOLDERS = 16
MAX_RECORD_CHANGES = 4
MAX_RECORD_VALUE_BYTES = 128


@dataclass(frozen=True, slots=True)
class GenesisToken:
    index: int
    issued: int
    cap: int

    @classmethod
    def decode(cls, reader: Reader) -> Self:
        return cls(reader.read_uint(32), reader.read_uint(128), reader.read_uint(128))


@dataclass(frozen=True, slots=True)
class Allocation:
    wallet: bytes
    token: TokenId
    amount: int

    @classmethod
    def decode(cls, reader: Reader) -> Self:
        return cls(reader.read_address(), TokenId.decode(reader), reader.read_uint(128))


@dataclass(frozen=True, slots=True)
class ChainGenesis:
    chain: int
    token_authority: bytes
    first_position: int
    tokens: tuple[GenesisToken, ...]
    allocations: tuple[Allocation, ...]
    ledger_hash: bytes

    @classmethod
    def decode(cls, reader: Reader) -> Self:
        start = reader.offset
        return cls(
            chain=reader.read_uint(32),
            token_authority=reader.read_address(),
            first_position=reader.read_uint(64),
            tokens=reader.read_list(GenesisToken.decode),
            allocations=reader.read_list(Allocation.decode),
            ledger_hash=hash_value(Tag.CHAIN_GENESIS, reader.get_bytes_since(start)),
        )

    def derive_first_header(self) -> EpochHeader:
        if any(first.index >= second.index for first, second in pairwise(self.tokens)):
            raise VerificationError("token indexes are not strictly ascending")
        balances = MerkleMap()
        for token in self.tokens:
            if token.issued > token.cap:
                raise VerificationError(f"issued amount exceeds the cap in {token}")
            cap_key = build_key(KeyKind.SUPPLY_CAP, self.chain, token.index)
            balances.put_value(cap_key, token.cap)
            issued_key = build_key(KeyKind.ISSUED_AMOUNT, self.chain, token.index)
            balances.put_value(issued_key, token.issued)
        for allocation in self.allocations:
            key = build_key(KeyKind.BALANCE, allocation.token.issuer, allocation.token.index)
            total = (balances.get_value(key) or 0) + allocation.amount
            if total:
                balances.put_value(key, check_uint(total, 128, f"token {allocation.token} balance"))
        return build_first_header(
            self.chain, self.ledger_hash, self.first_position, balances.compute_root()
        )


def skip_signed_operation(reader: Reader) -> None:
    """Consume one `SignedOperation`, checking its encoding only."""
    is_threshold_key = reader.skip_tag(len(KEY_BYTES))
    if is_threshold_key:
        _skip_threshold_key(reader)
    else:
        _read_holder_key(reader)
    reader.read_bytes(4 + 16 + 8)  # chain, transfer_id, valid_until_ms
    if reader.skip_tag(GUARD_TAG):
        reader.read_bytes(16 + 16)  # key, run_id
    match reader.read_variant("Action", 8):
        case 0:  # Withdraw
            reader.read_list(_skip_output)
        case 1:  # Transfer
            reader.read_bytes(20 + 8 + 16)  # recipient, token, amount
        case 2:  # Issue
            reader.read_address()
            TokenOperation.decode(reader)
        case 3:  # TransferWithReference
            reader.read_bytes(20 + 8 + 16)
            read_reference(reader)
        case 4:  # SetRecords
            TokenId.decode(reader)
            if len(reader.read_list(_skip_record_change)) > MAX_RECORD_CHANGES:
                raise VerificationError(f"an operation sets over {MAX_RECORD_CHANGES} records")
        case 5:  # SetTokenAuthority
            reader.read_address()
        case 6:  # SetWallet
            reader.read_address()
            reader.read_variant("WalletState", 3)
        case _:  # RequireOpenWallets
            reader.read_bool()
    if not is_threshold_key:
        reader.read_signature()
    elif len(reader.read_list(_skip_holder_signature)) > MAX_HOLDERS:
        raise VerificationError(f"an operation has over {MAX_HOLDERS} signatures")


def _read_holder_key(reader: Reader) -> tuple[int, bytes]:
    variant = reader.read_variant("WalletKey", len(KEY_BYTES))
    return variant, reader.read_bytes(KEY_BYTES[variant])


def _skip_threshold_key(reader: Reader) -> None:
    threshold = reader.read_uint(8)
    reader.read_bytes(16)  # salt
    holders = reader.read_list(_read_holder_key)
    if not 1 <= threshold <= len(set(holders)) == len(holders) <= MAX_HOLDERS:
        raise VerificationError(
            f"a threshold key needs {threshold} of {len(holders)} holders; expected at least 1 "
            f"of at most {MAX_HOLDERS} distinct ones"
        )


def _skip_holder_signature(reader: Reader) -> None:
    reader.read_uint(8)  # index
    reader.read_signature()


def _skip_output(reader: Reader) -> None:
    reader.read_bytes(4 + 20 + 8 + 16)  # destination, recipient, token, amount
    skip_output_fields(reader)


def _skip_record_change(reader: Reader) -> None:
    reader.read_bytes(16)  # key
    reader.read_option(_skip_record)
    _skip_record(reader)


def _skip_record(reader: Reader) -> None:
    reader.read_bytes(16)  # run_id
    if len(reader.read_bytes(reader.read_uint(32))) > MAX_RECORD_VALUE_BYTES:
        raise VerificationError(f"a record's value has over {MAX_RECORD_VALUE_BYTES} bytes")
