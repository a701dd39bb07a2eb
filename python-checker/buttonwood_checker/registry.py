"""The registry: validation of the genesis and of each later version."""

import re
from dataclasses import dataclass, field
from itertools import pairwise
from typing import assert_never

from . import registry_types as types
from .borsh import check_uint, pack_fields
from .ed25519 import decode_public_key, is_valid_signature
from .errors import VerificationError, prefix_errors
from .exits import TokenId
from .hashing import Tag, build_statement, hash_value
from .headers import EpochHeader, build_first_header, check_headers_equal

MAX_ID_COUNT = 65_536
MAX_DECIMALS = 38
MAX_OUTFLOW_LIMITS = 256
SYMBOL_PATTERN = re.compile(rb"[A-Z][A-Z0-9-]{0,19}")


@dataclass(slots=True)
class AggregatorKey:
    public_key: bytes
    first_sequence: int
    installed_version: int = 0
    retirement: types.KeyRetirement | None = None


@dataclass(slots=True)
class _Chain:
    key: bytes
    first_header: EpochHeader
    admission_version: int
    has_replicas: bool = True
    # Both by ascending registry version.
    limit_changes: list[tuple[int, types.SetOutflowLimit]] = field(default_factory=list)
    authorities: list[tuple[int, bytes]] = field(default_factory=list)
    # Since it was last active. The second closes it.
    pause_count: int = 0
    is_draining: bool = False
    retirement_version: int | None = None

    @property
    def is_closed(self) -> bool:
        return self.pause_count > 1


def _check_public_key(key: bytes) -> None:
    if decode_public_key(key) is None:
        raise VerificationError(f"key {key.hex()} is not a curve point or has small order")


def _check_quota(quota: types.Quota) -> None:
    if quota.exits_per_second < 1 or quota.burst_seconds < 1:
        raise VerificationError(f"both fields of {quota} must be at least 1")


def _check_threshold(threshold: int, active_count: int) -> None:
    if not 1 <= threshold <= active_count:
        raise VerificationError(
            f"threshold {threshold} is not between 1 and the {active_count} active checkers"
        )


class Registry:
    """The registry state that witnesses, certificates and later entries depend on."""

    def __init__(self, genesis: types.Genesis) -> None:
        _check_public_key(genesis.operator_key)
        _check_public_key(genesis.aggregator_key)
        self.network_id = genesis.network_id
        self.version = 0
        self.protocol_version = genesis.protocol_version
        self._is_genesis_upgraded = genesis.protocol_version > 1
        # By chain, the registry version from which on it has protocol version 2.
        self._upgrade_versions: dict[int, int] = {}
        self._operator_key = genesis.operator_key
        self._aggregator_keys = [AggregatorKey(genesis.aggregator_key, first_sequence=1)]
        self._threshold = genesis.attestation_threshold
        self._checker_keys: list[bytes] = []
        self._active_checkers: set[int] = set()
        self._chains: list[_Chain] = []
        self._listed_tokens: set[TokenId] = set()
        self._symbols: set[bytes] = set()
        for key in genesis.checker_keys:
            self._add_checker(key)
        _check_threshold(self._threshold, len(self._active_checkers))
        for chain_id, chain in enumerate(genesis.chains):
            header = chain.first_header
            expected = build_first_header(
                chain_id, header.ledger_hash, header.first_position, header.balance_root
            )
            with prefix_errors(f"chain {chain_id}"):
                check_headers_equal(header, expected)
                self._add_chain(chain.quota, _Chain(chain.key, header, admission_version=0))
            if self._is_genesis_upgraded:
                self._upgrade_versions[chain_id] = 0
        for listing in genesis.listed_tokens:
            self._list_token(listing)

    def check_version_known(self, version: int) -> None:
        if check_uint(version, 32, "registry_version") > self.version:
            raise VerificationError(
                f"registry_version {version} is unknown; the latest is {self.version}"
            )

    def check_chain_listed(self, chain: int, version: int) -> None:
        if not 0 <= chain < len(self._chains) or self._chains[chain].admission_version > version:
            raise VerificationError(f"registry version {version} does not list chain {chain}")

    def check_chain_upgraded(self, chain: int, version: int) -> None:
        if self._upgrade_versions.get(chain, version + 1) > version:
            raise VerificationError(f"registry version {version} does not upgrade chain {chain}")

    def check_chain_retired(self, chain: int, version: int) -> None:
        self.check_chain_listed(chain, version)
        retirement_version = self._chains[chain].retirement_version
        if retirement_version is None or retirement_version > version:
            raise VerificationError(f"registry version {version} does not retire chain {chain}")

    def list_outflow_limits(self, chain: int, version: int) -> dict[TokenId, types.OutflowLimit]:
        changes = self._chains[chain].limit_changes
        limits = {change.token: change.limit for at, change in changes if at <= version}
        return {token: limit for token, limit in limits.items() if limit is not None}

    def find_new_authority(self, chain: int, previous_version: int, version: int) -> bytes | None:
        """Return the last replacement after `previous_version`, up to `version`."""
        for at, authority in reversed(self._chains[chain].authorities):
            if previous_version < at <= version:
                return authority
        return None

    def get_first_header(self, chain: int) -> EpochHeader:
        self.check_chain_listed(chain, self.version)
        return self._chains[chain].first_header

    def get_aggregator_key(self, sequence: int) -> AggregatorKey:
        for key in reversed(self._aggregator_keys):
            if key.first_sequence <= sequence:
                return key
        raise VerificationError(f"sequence is {sequence}, expected at least 1")

    def verify_signature(self, key: bytes, tag: Tag, digest: bytes, signature: bytes) -> None:
        if not is_valid_signature(key, build_statement(tag, self.network_id, digest), signature):
            raise VerificationError(f"{tag.name} signature is invalid for key {key.hex()}")

    def apply_entry(self, entry: types.RegistryEntry) -> None:
        """Add one version. An invalid `entry` leaves the registry unchanged."""
        if entry.version != self.version + 1:
            raise VerificationError(f"version is {entry.version}, expected {self.version + 1}")
        self.verify_signature(
            self._operator_key, Tag.REGISTRY_UPDATE, entry.update_hash, entry.signature
        )
        if entry.retirement is not None and not isinstance(
            entry.change, types.RotateAggregatorKey | types.RevertCheckpoints
        ):
            raise VerificationError(f"{type(entry.change).__name__} must not have a retirement")
        self._apply_change(entry)
        self.version = entry.version

    def _apply_change(self, entry: types.RegistryEntry) -> None:
        match entry.change:
            case types.AdmitChain(key, quota, ledger_hash, has_replicas):
                first_header = build_first_header(len(self._chains), ledger_hash)
                self._add_chain(quota, _Chain(key, first_header, entry.version, has_replicas))
                if has_replicas and self._is_genesis_upgraded:
                    self._upgrade_versions[first_header.chain] = entry.version
            case types.SetChainActive(chain, is_active):
                record = self._get_unretired_chain(chain)
                record.pause_count = 0 if is_active else record.pause_count + 1
            case types.SetChainQuota(chain, quota):
                self.check_chain_listed(chain, self.version)
                _check_quota(quota)
            case types.RotateChainKey(chain, key):
                self.check_chain_listed(chain, self.version)
                _check_public_key(key)
                self._chains[chain].key = key
            case types.ListToken(listing):
                self._list_token(listing)
            case types.AddChecker(key):
                self._add_checker(key)
            case types.RemoveChecker(checker):
                self._check_checker_active(checker)
                _check_threshold(self._threshold, len(self._active_checkers) - 1)
                self._active_checkers.remove(checker)
            case types.SetAttestationThreshold(threshold):
                _check_threshold(threshold, len(self._active_checkers))
                self._threshold = threshold
            case types.RotateAggregatorKey(key):
                self._rotate_aggregator_key(key, entry, self._aggregator_keys[-1])
            case types.RevertCheckpoints(key, key_version):
                self._rotate_aggregator_key(key, entry, self._find_retired_key(key_version))
            case types.RotateOperatorKey(key):
                _check_public_key(key)
                self._operator_key = key
            case types.RotateCheckerKey(checker, key):
                self._check_checker_active(checker)
                self._check_new_checker_key(key)
                self._checker_keys[checker] = key
            case types.UpgradeChains(chains):
                self._upgrade_chains(chains, entry.version)
            case types.SetOutflowLimit():
                self._set_outflow_limit(entry.change, entry.version)
            case types.ReplaceTokenAuthority():
                self._replace_authority(entry.change, entry.version)
            case types.SetChainDraining():
                self._set_draining(entry.change)
            case types.RetireChain(chain):
                self._retire_chain(chain, entry.version)
            case _:
                assert_never(entry.change)

    def _get_unretired_chain(self, chain: int) -> _Chain:
        self.check_chain_listed(chain, self.version)
        if self._chains[chain].retirement_version is not None:
            raise VerificationError(f"chain {chain} is retired")
        return self._chains[chain]

    def _check_any_chain_upgraded(self) -> None:
        if self.protocol_version < 2:
            raise VerificationError("the change needs protocol version 2, which no chain has")

    def _set_draining(self, change: types.SetChainDraining) -> None:
        self._check_any_chain_upgraded()
        record = self._get_unretired_chain(change.chain)
        if change.successor is not None:
            successor = self._get_unretired_chain(change.successor)
            is_open = not successor.is_closed and not successor.is_draining
            if not change.is_draining or successor is record or not is_open:
                raise VerificationError(f"chain {change.successor} cannot be the successor")
            self.check_chain_upgraded(change.chain, self.version)
            self.check_chain_upgraded(change.successor, self.version)
        record.is_draining = change.is_draining

    def _retire_chain(self, chain: int, version: int) -> None:
        self._check_any_chain_upgraded()
        record = self._get_unretired_chain(chain)
        if not record.is_closed:
            raise VerificationError(f"chain {chain} is not closed")
        record.retirement_version = version

    def _upgrade_chains(self, chains: tuple[int, ...], version: int) -> None:
        if not chains or any(left >= right for left, right in pairwise(chains)):
            raise VerificationError(f"chains {chains} are empty or not strictly ascending")
        for chain in chains:
            self.check_chain_listed(chain, self.version)
            if chain in self._upgrade_versions:
                raise VerificationError(f"chain {chain} is already upgraded")
        self._upgrade_versions.update(dict.fromkeys(chains, version))
        self.protocol_version = 2

    def _set_outflow_limit(self, change: types.SetOutflowLimit, version: int) -> None:
        self.check_chain_upgraded(change.chain, self.version)
        self.check_chain_listed(change.token.issuer, self.version)
        tokens = self.list_outflow_limits(change.chain, self.version).keys()
        if change.limit is not None and len(tokens | {change.token}) > MAX_OUTFLOW_LIMITS:
            raise VerificationError(f"chain {change.chain} has {MAX_OUTFLOW_LIMITS} outflow limits")
        self._chains[change.chain].limit_changes.append((version, change))

    def _replace_authority(self, change: types.ReplaceTokenAuthority, version: int) -> None:
        self.check_chain_upgraded(change.chain, self.version)
        chain = self._chains[change.chain]
        if not chain.has_replicas:
            raise VerificationError(f"chain {change.chain} has no token authority")
        tag, encoding = (
            Tag.AUTHORITY_REPLACEMENT,
            pack_fields("<II", version, change.chain) + change.authority,
        )
        self.verify_signature(chain.key, tag, hash_value(tag, encoding), change.chain_signature)
        chain.authorities.append((version, change.authority))

    def _add_chain(self, quota: types.Quota, chain: _Chain) -> None:
        _check_public_key(chain.key)
        _check_quota(quota)
        if len(self._chains) >= MAX_ID_COUNT:
            raise VerificationError(f"all {MAX_ID_COUNT} chain ids are in use")
        self._chains.append(chain)

    def _list_token(self, listing: types.TokenListing) -> None:
        self.check_chain_listed(listing.token.issuer, self.version)
        if not SYMBOL_PATTERN.fullmatch(listing.symbol):
            raise VerificationError(f"symbol does not match {SYMBOL_PATTERN.pattern.decode()}")
        if listing.decimals > MAX_DECIMALS:
            raise VerificationError(f"decimals {listing.decimals} is above {MAX_DECIMALS}")
        if listing.token in self._listed_tokens or listing.symbol in self._symbols:
            raise VerificationError(f"token {listing.token} or its symbol is already listed")
        self._listed_tokens.add(listing.token)
        self._symbols.add(listing.symbol)

    def _check_checker_active(self, checker: int) -> None:
        if checker not in self._active_checkers:
            raise VerificationError(f"checker {checker} is not active")

    def _check_new_checker_key(self, key: bytes) -> None:
        _check_public_key(key)
        if key in self._checker_keys:
            raise VerificationError(f"checker key {key.hex()} is already registered")

    def _add_checker(self, key: bytes) -> None:
        self._check_new_checker_key(key)
        if len(self._checker_keys) >= MAX_ID_COUNT:
            raise VerificationError(f"all {MAX_ID_COUNT} checker ids are in use")
        self._active_checkers.add(len(self._checker_keys))
        self._checker_keys.append(key)

    def _find_retired_key(self, key_version: int) -> AggregatorKey:
        for key in self._aggregator_keys[:-1]:
            if key.installed_version == key_version:
                return key
        raise VerificationError(f"version {key_version} installed no retired aggregator key")

    def _rotate_aggregator_key(
        self, key: bytes, entry: types.RegistryEntry, old_key: AggregatorKey
    ) -> None:
        _check_public_key(key)
        retirement = entry.retirement
        if retirement is None:
            raise VerificationError(f"{type(entry.change).__name__} must have a retirement")
        encoding = pack_fields(
            "<IQ32s", entry.version, retirement.checkpoint_count, retirement.checkpoints_root
        )
        digest = hash_value(Tag.KEY_RETIREMENT, encoding)
        self.verify_signature(key, Tag.KEY_RETIREMENT, digest, retirement.signature)
        if old_key.retirement and old_key.retirement.checkpoint_count < retirement.checkpoint_count:
            raise VerificationError("a revert must not raise the pinned checkpoint_count")
        first_sequence = check_uint(
            old_key.first_sequence + retirement.checkpoint_count, 64, "first sequence"
        )
        old_key.retirement = retirement
        del self._aggregator_keys[self._aggregator_keys.index(old_key) + 1 :]
        self._aggregator_keys.append(AggregatorKey(key, first_sequence, entry.version))
