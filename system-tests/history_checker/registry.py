"""The keys and outflow limits that a genesis and its registry entries define."""

from collections import defaultdict
from dataclasses import dataclass

from history_checker.decoding import OutflowLimit, Reader

ADMIT_CHAIN, ROTATE_CHAIN_KEY, ROTATE_AGGREGATOR_KEY, SET_OUTFLOW_LIMIT = 0, 3, 8, 13


@dataclass
class AggregatorKey:
    public_key: bytes
    first_sequence: int
    registry_version: int = 0
    checkpoint_count: int | None = None  # None until the key is retired
    checkpoints_root: bytes = b""


class Registry:
    def __init__(self, genesis: str, entries: list[str]) -> None:
        reader = Reader(genesis)
        reader.read_bytes(8 + 32)  # time_ms, operator_key
        self.aggregator_keys = [AggregatorKey(reader.read_bytes(32), 1)]
        if reader.read_integer(1) == 0:
            reader.read_bytes(2)  # the protocol version, attestation_threshold
        reader.read_list(reader.read_hash)  # checker_keys
        chains = reader.read_list(lambda: (reader.read_bytes(32), reader.read_bytes(8), reader.read_header()))
        # Each change has its registry version.
        self.chain_keys: list[list[tuple[int, bytes]]] = [[(0, key)] for key, _, _ in chains]
        self.limit_changes: dict[tuple[int, str], list[tuple[int, OutflowLimit | None]]] = defaultdict(list)
        for entry in entries:
            self._apply_entry(Reader(entry))

    def _apply_entry(self, reader: Reader) -> None:
        version, kind = reader.read_integer(4), reader.read_integer(1)
        if kind == ADMIT_CHAIN:
            self.chain_keys.append([(version, reader.read_bytes(32))])
        elif kind == ROTATE_CHAIN_KEY:
            self.chain_keys[reader.read_integer(4)].append((version, reader.read_bytes(32)))
        elif kind == ROTATE_AGGREGATOR_KEY:
            public_key, old_key = reader.read_bytes(32), self.aggregator_keys[-1]
            reader.read_bytes(64 + 1)  # signature, Option tag
            old_key.checkpoint_count, old_key.checkpoints_root = reader.read_integer(8), reader.read_hash()
            self.aggregator_keys.append(
                AggregatorKey(public_key, old_key.first_sequence + old_key.checkpoint_count, version)
            )
        elif kind == SET_OUTFLOW_LIMIT:
            changes = self.limit_changes[reader.read_integer(4), reader.read_token()]
            changes.append((version, reader.read_limit() if reader.read_integer(1) else None))

    def get_limit(self, chain: int, token: str, version: int) -> OutflowLimit | None:
        changes = self.limit_changes.get((chain, token), [])
        return next((limit for change_version, limit in reversed(changes) if change_version <= version), None)

    def list_chain_keys(self, chain: int, min_version: int) -> list[bytes]:
        """Returns the chain's key at `min_version`, and its later ones."""
        changes = self.chain_keys[chain]
        index = max((index for index, (version, _) in enumerate(changes) if version <= min_version), default=0)
        return [key for _, key in changes[index:]]
