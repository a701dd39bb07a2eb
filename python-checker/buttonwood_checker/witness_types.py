"""Decoding of witnesses."""

from dataclasses import dataclass, replace
from typing import Self

from .borsh import Reader
from .checkpoints import SignedCheckpoint
from .errors import VerificationError
from .exits import REFUND_REASON, Payment, TokenId, read_return_reason
from .headers import EpochHeader, ExitSummary
from .merkle_map import PrunedNode, decode_pruned_node
from .registry_types import OutflowLimit


@dataclass(frozen=True, slots=True)
class PrunedState:
    header: EpochHeader
    frontier: tuple[bytes, ...]
    balances: tuple[PrunedNode, ...]
    nullifiers: tuple[PrunedNode, ...]
    exit_cursors: tuple[PrunedNode, ...]

    @classmethod
    def decode(cls, reader: Reader) -> Self:
        return cls(
            header=EpochHeader.decode(reader),
            frontier=reader.read_hashes(),
            balances=reader.read_list(decode_pruned_node),
            nullifiers=reader.read_list(decode_pruned_node),
            exit_cursors=reader.read_list(decode_pruned_node),
        )


@dataclass(frozen=True, slots=True)
class ClaimedExit:
    position: int
    range_start: int
    payment: Payment

    @classmethod
    def decode(cls, reader: Reader) -> Self:
        return cls(reader.read_uint(64), reader.read_uint(64), Payment.decode(reader))


@dataclass(frozen=True, slots=True)
class SourceClaims:
    leaf_index: int
    is_over_quota: bool
    source: ExitSummary
    exits: tuple[ClaimedExit, ...]
    exit_proof: tuple[bytes, ...]

    @classmethod
    def decode(cls, reader: Reader) -> Self:
        return cls(
            leaf_index=reader.read_uint(32),
            is_over_quota=reader.read_bool(),
            source=ExitSummary.decode(reader),
            exits=reader.read_list(ClaimedExit.decode),
            exit_proof=reader.read_hashes(),
        )


@dataclass(frozen=True, slots=True)
class CheckpointClaims:
    checkpoint: SignedCheckpoint
    sources: tuple[SourceClaims, ...]
    header_proof: tuple[bytes, ...]

    @classmethod
    def decode(cls, reader: Reader) -> Self:
        return cls(
            checkpoint=SignedCheckpoint.decode(reader),
            sources=reader.read_list(SourceClaims.decode),
            header_proof=reader.read_hashes(),
        )


@dataclass(frozen=True, slots=True)
class TokenOperation:
    """`Create` if `cap` is present, otherwise `Mint`."""

    index: int
    amount: int
    cap: int | None

    @classmethod
    def decode(cls, reader: Reader) -> Self:
        is_create = reader.read_variant("TokenOperation", 2) == 0
        return cls(
            index=reader.read_uint(32),
            amount=reader.read_uint(128),
            cap=reader.read_uint(128) if is_create else None,
        )


@dataclass(frozen=True, slots=True)
class Withdrawal:
    destination: int
    payment: Payment

    @classmethod
    def decode(cls, reader: Reader) -> Self:
        return cls(reader.read_uint(32), Payment.decode(reader))


@dataclass(frozen=True, slots=True)
class ClaimReturn:
    claim_index: int
    reason: int

    @classmethod
    def decode(cls, reader: Reader) -> Self:
        return cls(reader.read_uint(32), read_return_reason(reader))


@dataclass(frozen=True, slots=True)
class Refund:
    """The fields of its `FinalState`, and then its exits."""

    checkpoint: SignedCheckpoint
    header: EpochHeader
    network_proof: tuple[bytes, ...]
    nullifiers: tuple[PrunedNode, ...]
    exits: CheckpointClaims

    @classmethod
    def decode(cls, reader: Reader) -> Self:
        return cls(
            checkpoint=SignedCheckpoint.decode(reader),
            header=EpochHeader.decode(reader),
            network_proof=reader.read_hashes(),
            nullifiers=reader.read_list(decode_pruned_node),
            exits=CheckpointClaims.decode(reader),
        )

    def list_exits(self) -> list[ClaimedExit]:
        return [item for source in self.exits.sources for item in source.exits]


@dataclass(frozen=True, slots=True)
class EpochExtension:
    outflow_limits: tuple[tuple[TokenId, OutflowLimit], ...] = ()
    new_authority: bytes | None = None
    returns: tuple[ClaimReturn, ...] = ()
    refunds: tuple[Refund, ...] = ()

    @classmethod
    def decode(cls, reader: Reader) -> Self:
        limits = reader.read_list(lambda items: (TokenId.decode(items), OutflowLimit.decode(items)))
        has_refunds, has_authority = divmod(reader.read_variant("EpochExtension flags", 4), 2)
        new_authority = reader.read_address() if has_authority else None
        returns = reader.read_list(ClaimReturn.decode)
        refunds = reader.read_list(Refund.decode) if has_refunds else ()
        if has_refunds and not refunds:
            raise VerificationError("the announced refunds are empty")
        return cls(limits, new_authority, returns, refunds)


@dataclass(frozen=True, slots=True)
class EpochInput:
    timestamp_ms: int
    registry_version: int
    stored_height: int
    ledger_hash: bytes
    claims: tuple[CheckpointClaims, ...]
    token_operations: tuple[TokenOperation, ...]
    withdrawals: tuple[Withdrawal, ...]
    extension: EpochExtension = EpochExtension()

    @classmethod
    def decode(cls, reader: Reader, witness_version: int) -> Self:
        return cls(
            timestamp_ms=reader.read_uint(64),
            registry_version=reader.read_uint(32),
            stored_height=reader.read_uint(64),
            ledger_hash=reader.read_hash(),
            claims=reader.read_list(CheckpointClaims.decode),
            token_operations=reader.read_list(TokenOperation.decode),
            withdrawals=reader.read_list(Withdrawal.decode),
            extension=EpochExtension.decode(reader) if witness_version > 1 else EpochExtension(),
        )

    def list_source_claims(self) -> list[SourceClaims]:
        return [source for claims in self.claims for source in claims.sources]

    def list_claims(self) -> list[tuple[int, ClaimedExit]]:
        """List each claimed exit with its source chain, in the order of `claim_root`."""
        sources = self.list_source_claims()
        return [(item.source.chain, claim) for item in sources for claim in item.exits]

    def list_refund_credits(self) -> list[ClaimedExit]:
        exits = [item for refund in self.extension.refunds for item in refund.list_exits()]
        return [
            replace(item, payment=item.payment.derive_return(item.position, REFUND_REASON))
            for item in exits
        ]

    def list_credits(self) -> list[ClaimedExit]:
        """List the claimed exits that are not returned, and the credits of the refunds."""
        returned = {item.claim_index for item in self.extension.returns}
        claims = enumerate(self.list_claims())
        credited = [claim for index, (_, claim) in claims if index not in returned]
        return credited + self.list_refund_credits()


@dataclass(frozen=True, slots=True)
class Witness:
    version: int
    previous: PrunedState
    input: EpochInput
    retirement_proofs: tuple[tuple[bytes, ...], ...]
    encoded_length: int

    @classmethod
    def decode(cls, reader: Reader) -> Self:
        start, version = reader.offset, reader.read_uint(8)
        return cls(
            version=version,
            previous=PrunedState.decode(reader),
            input=EpochInput.decode(reader, version),
            retirement_proofs=reader.read_list(Reader.read_hashes),
            encoded_length=reader.offset - start,
        )
