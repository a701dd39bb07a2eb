"""Decoding of the genesis and of registry entries."""

from dataclasses import dataclass
from typing import Self

from .borsh import Reader
from .errors import VerificationError
from .exits import TokenId
from .hashing import Tag, hash_value
from .headers import EpochHeader


@dataclass(frozen=True, slots=True)
class Quota:
    exits_per_second: int
    burst_seconds: int

    @classmethod
    def decode(cls, reader: Reader) -> Self:
        return cls(reader.read_uint(32), reader.read_uint(32))


@dataclass(frozen=True, slots=True)
class GenesisChain:
    key: bytes
    quota: Quota
    first_header: EpochHeader

    @classmethod
    def decode(cls, reader: Reader) -> Self:
        return cls(reader.read_public_key(), Quota.decode(reader), EpochHeader.decode(reader))


@dataclass(frozen=True, slots=True)
class TokenListing:
    token: TokenId
    symbol: bytes
    decimals: int

    @classmethod
    def decode(cls, reader: Reader) -> Self:
        return cls(
            token=TokenId.decode(reader),
            symbol=reader.read_bytes(reader.read_uint(32)),
            decimals=reader.read_uint(8),
        )


def _read_genesis_version(reader: Reader) -> int:
    """A zero, which is no valid attestation threshold, announces a version above 1."""
    if not reader.skip_tag(0):
        return 1
    version = reader.read_uint(8)
    if version != 2:
        raise VerificationError(f"genesis protocol version is {version}, expected 2")
    return version


@dataclass(frozen=True, slots=True)
class Genesis:
    time_ms: int
    operator_key: bytes
    aggregator_key: bytes
    protocol_version: int
    attestation_threshold: int
    checker_keys: tuple[bytes, ...]
    chains: tuple[GenesisChain, ...]
    listed_tokens: tuple[TokenListing, ...]
    network_id: bytes

    @classmethod
    def decode(cls, reader: Reader) -> Self:
        start = reader.offset
        return cls(
            time_ms=reader.read_uint(64),
            operator_key=reader.read_public_key(),
            aggregator_key=reader.read_public_key(),
            protocol_version=_read_genesis_version(reader),
            attestation_threshold=reader.read_uint(8),
            checker_keys=reader.read_list(Reader.read_public_key),
            chains=reader.read_list(GenesisChain.decode),
            listed_tokens=reader.read_list(TokenListing.decode),
            network_id=hash_value(Tag.GENESIS, reader.get_bytes_since(start)),
        )


@dataclass(frozen=True, slots=True)
class AdmitChain:
    key: bytes
    quota: Quota
    ledger_hash: bytes
    has_replicas: bool


@dataclass(frozen=True, slots=True)
class SetChainActive:
    chain: int
    is_active: bool


@dataclass(frozen=True, slots=True)
class SetChainQuota:
    chain: int
    quota: Quota


@dataclass(frozen=True, slots=True)
class RotateChainKey:
    chain: int
    key: bytes


@dataclass(frozen=True, slots=True)
class ListToken:
    listing: TokenListing


@dataclass(frozen=True, slots=True)
class AddChecker:
    key: bytes


@dataclass(frozen=True, slots=True)
class RemoveChecker:
    checker: int


@dataclass(frozen=True, slots=True)
class SetAttestationThreshold:
    threshold: int


@dataclass(frozen=True, slots=True)
class RotateAggregatorKey:
    key: bytes


@dataclass(frozen=True, slots=True)
class RotateOperatorKey:
    key: bytes


@dataclass(frozen=True, slots=True)
class RotateCheckerKey:
    checker: int
    key: bytes


@dataclass(frozen=True, slots=True)
class RevertCheckpoints:
    key: bytes
    key_version: int


@dataclass(frozen=True, slots=True)
class UpgradeChains:
    chains: tuple[int, ...]


@dataclass(frozen=True, slots=True)
class OutflowLimit:
    capacity: int
    refill_per_second: int

    @classmethod
    def decode(cls, reader: Reader) -> Self:
        return cls(reader.read_uint(128), reader.read_uint(128))


@dataclass(frozen=True, slots=True)
class SetOutflowLimit:
    chain: int
    token: TokenId
    limit: OutflowLimit | None


@dataclass(frozen=True, slots=True)
class ReplaceTokenAuthority:
    chain: int
    authority: bytes
    chain_signature: bytes


@dataclass(frozen=True, slots=True)
class SetChainDraining:
    chain: int
    successor: int | None
    is_draining: bool


@dataclass(frozen=True, slots=True)
class RetireChain:
    chain: int


RegistryChange = (
    AdmitChain
    | SetChainActive
    | SetChainQuota
    | RotateChainKey
    | ListToken
    | AddChecker
    | RemoveChecker
    | SetAttestationThreshold
    | RotateAggregatorKey
    | RotateOperatorKey
    | RotateCheckerKey
    | RevertCheckpoints
    | UpgradeChains
    | SetOutflowLimit
    | ReplaceTokenAuthority
    | SetChainDraining
    | RetireChain
)


def _decode_change(reader: Reader) -> RegistryChange:
    match reader.read_variant("RegistryChange", 17):
        case 0:
            key, quota = reader.read_public_key(), Quota.decode(reader)
            return AdmitChain(key, quota, reader.read_hash(), reader.read_bool())
        case 1:
            return SetChainActive(reader.read_uint(32), reader.read_bool())
        case 2:
            return SetChainQuota(reader.read_uint(32), Quota.decode(reader))
        case 3:
            return RotateChainKey(reader.read_uint(32), reader.read_public_key())
        case 4:
            return ListToken(TokenListing.decode(reader))
        case 5:
            return AddChecker(reader.read_public_key())
        case 6:
            return RemoveChecker(reader.read_uint(16))
        case 7:
            return SetAttestationThreshold(reader.read_uint(8))
        case 8:
            return RotateAggregatorKey(reader.read_public_key())
        case 9:
            return RotateOperatorKey(reader.read_public_key())
        case 10:
            return RotateCheckerKey(reader.read_uint(16), reader.read_public_key())
        case 11:
            return RevertCheckpoints(reader.read_public_key(), reader.read_uint(32))
        case 12:
            return UpgradeChains(reader.read_list(lambda items: items.read_uint(32)))
        case 13:
            chain, token = reader.read_uint(32), TokenId.decode(reader)
            return SetOutflowLimit(chain, token, reader.read_option(OutflowLimit.decode))
        case 14:
            chain, authority = reader.read_uint(32), reader.read_address()
            return ReplaceTokenAuthority(chain, authority, reader.read_signature())
        case 15:
            chain, successor = reader.read_uint(32), reader.read_option(lambda it: it.read_uint(32))
            return SetChainDraining(chain, successor, reader.read_bool())
        case _:
            return RetireChain(reader.read_uint(32))


@dataclass(frozen=True, slots=True)
class KeyRetirement:
    checkpoint_count: int
    checkpoints_root: bytes
    signature: bytes

    @classmethod
    def decode(cls, reader: Reader) -> Self:
        return cls(reader.read_uint(64), reader.read_hash(), reader.read_signature())


@dataclass(frozen=True, slots=True)
class RegistryEntry:
    version: int
    change: RegistryChange
    update_hash: bytes
    signature: bytes
    retirement: KeyRetirement | None

    @classmethod
    def decode(cls, reader: Reader) -> Self:
        start = reader.offset
        return cls(
            version=reader.read_uint(32),
            change=_decode_change(reader),
            update_hash=hash_value(Tag.REGISTRY_UPDATE, reader.get_bytes_since(start)),
            signature=reader.read_signature(),
            retirement=reader.read_option(KeyRetirement.decode),
        )
