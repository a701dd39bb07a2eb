"""The model: a replay of every chain's final epochs, with the checks that need only those."""

import struct
from bisect import bisect_right
from collections import Counter, defaultdict
from contextlib import suppress
from dataclasses import dataclass
from functools import cache
from typing import NamedTuple

from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

from harness import protocol
from harness.protocol import Exit, ExitKey, Operation, TransferKey, hash_leaf, hash_tagged
from history_checker.decoding import Certificate, Epoch, Reader, decode_aggregator_keys
from history_checker.history import History
from history_checker.merkle import compute_log_root, compute_map_root, fold_proof
from history_checker.report import Report

Account = tuple[int, str, str]  # chain, wallet, token
NO_POSITION = -1
BalanceTree = tuple[tuple[str, int, int | None, int | None], ...]  # token, balance, issued amount, cap


@dataclass
class Execution:
    height: int
    operation: Operation
    exits: list[Exit]  # in output order


class HistoryEntry(NamedTuple):
    height: int
    kind: str
    transfer: Exit


@cache
def verify_signature(public_key: bytes, statement: bytes, signature: bytes) -> bool:
    with suppress(BadSignatureError):
        return bool(VerifyKey(public_key).verify(statement, signature))
    return False


@cache
def parse_token(token: str) -> tuple[int, ...]:
    return tuple(map(int, token.split(":")))


def compute_ledger_hash(operations: list[Operation]) -> bytes:
    count = struct.pack("<I", len(operations))
    root = compute_log_root([hash_leaf(protocol.TAG_LEDGER_OPERATION, item.content_hash) for item in operations])
    authorizations = count + b"".join(struct.pack("<Q", item.valid_until_ms) + item.signature for item in operations)
    return hash_tagged(
        protocol.TAG_LEDGER, count + root + hash_tagged(protocol.TAG_LEDGER_AUTHORIZATIONS, authorizations)
    )


def decode_epochs(history: History) -> dict[int, list[Epoch]]:
    epochs: dict[int, list[Epoch]] = defaultdict(list)
    for call, response in history.select_responses("ReadEpochs"):
        epochs[call.request["chain"]] += [Reader(epoch["encoded"]).read_epoch() for epoch in response["epochs"]]
    return epochs


class Ledger:
    def __init__(self, history: History, epochs: dict[int, list[Epoch]], report: Report) -> None:
        self.epochs = epochs
        self.report = report
        self.network_id = bytes.fromhex(history.network_id)
        _, info = list(history.select_responses("GetNetworkInfo"))[-1]
        self.aggregator_keys = decode_aggregator_keys(info["encodedGenesis"], info.get("encodedRegistryEntries", []))
        self.executions: dict[TransferKey, Execution] = {}
        self.exits: dict[ExitKey, Exit] = {}
        self.exit_heights: dict[ExitKey, int] = {}
        self.credit_heights: dict[ExitKey, int] = {}
        self.wallet_histories: dict[tuple[int, str], list[HistoryEntry]] = defaultdict(list)
        self._balances: dict[Account, list[tuple[int, int]]] = defaultdict(lambda: [(0, 0)])  # height, amount
        self._chain_totals: dict[int, Counter[str]] = defaultdict(Counter)
        self.supplies: Counter[str] = Counter()
        self.caps: Counter[str] = Counter()
        self.creation_heights: dict[str, int] = {}
        self.token_authority = history.token_authority
        self.wallet_tokens: dict[tuple[int, str], set[str]] = defaultdict(set)
        self.balance_trees: dict[tuple[int, int], BalanceTree] = {}  # by chain and height
        self._exit_cursors: Counter[tuple[int, int]] = Counter()
        self._checkpoint_hashes: dict[int, bytes] = {0: self.network_id}
        for chain, wallet, token, amount in history.allocations:
            self._add_balance((chain, wallet, token), 0, amount)
            self.supplies[token] += amount
            self.caps[token] += amount
        for chain, chain_epochs in epochs.items():
            for height, epoch in enumerate(chain_epochs, 1):
                self._replay_epoch(chain, height, epoch)
        self._check_credit_sources()

    def get_epoch(self, chain: int, height: int) -> Epoch | None:
        epochs = self.epochs.get(chain, [])
        return epochs[height - 1] if 0 < height <= len(epochs) else None

    def get_certificate(self, chain: int, height: int) -> Certificate:
        return self.epochs[chain][height - 1].certificate

    def get_balance(self, account: Account, height: int) -> int:
        versions = self._balances[account]
        return versions[bisect_right(versions, height, key=lambda version: version[0]) - 1][1]

    def list_balances(self, chain: int, wallet: str, height: int) -> list[tuple[str, int]]:
        tokens = sorted(self.wallet_tokens[chain, wallet], key=parse_token)
        return [(token, amount) for token in tokens if (amount := self.get_balance((chain, wallet, token), height))]

    def check_certificate(
        self, certificate: Certificate, origin: object, requires_retirement_proof: bool = False
    ) -> None:
        """Verifies a certificate. One that was issued before a key rotation has no retirement proof."""
        checkpoint = certificate.checkpoint
        key = [key for key in self.aggregator_keys if key.first_sequence <= checkpoint.sequence][-1]
        statement = protocol.build_statement(protocol.TAG_CHECKPOINT, self.network_id, checkpoint.hash)
        leaf = hash_leaf(protocol.TAG_CHECKPOINT_HEADER, certificate.header.hash + bytes([certificate.is_over_quota]))
        root = fold_proof(checkpoint.header_count, {certificate.leaf_index: leaf}, certificate.proof)
        is_valid = root == checkpoint.headers_root and verify_signature(key.public_key, statement, checkpoint.signature)
        self.report.expect("valid_certificate", is_valid, "invalid certificate in", origin)
        if certificate.retirement_proof or (requires_retirement_proof and key.checkpoint_count is not None):
            leaves = {
                checkpoint.sequence - key.first_sequence: hash_leaf(protocol.TAG_RETIRED_CHECKPOINT, checkpoint.hash)
            }
            root = fold_proof(key.checkpoint_count or 0, leaves, certificate.retirement_proof)
            self.report.expect("valid_certificate", root == key.checkpoints_root, "invalid retirement proof in", origin)
        hashes = {checkpoint.sequence: checkpoint.hash, checkpoint.sequence - 1: checkpoint.previous_hash}
        is_unique = all(
            self._checkpoint_hashes.setdefault(sequence, digest) == digest for sequence, digest in hashes.items()
        )
        self.report.expect("no_fork", is_unique, "two checkpoints at sequence", checkpoint.sequence, "in", origin)

    def _add_balance(self, account: Account, height: int, amount: int) -> None:
        versions = self._balances[account]
        versions.append((height, versions[-1][1] + amount))
        self.wallet_tokens[account[:2]].add(account[2])
        self._chain_totals[account[0]][account[2]] += amount
        if amount < 0:
            self.report.expect("solvency", versions[-1][1] >= 0, account, "is negative at height", height)

    def _replay_epoch(self, chain: int, height: int, epoch: Epoch) -> None:
        header, name = epoch.certificate.header, f"chain {chain} epoch {height}"
        self.check_certificate(epoch.certificate, name, requires_retirement_proof=True)
        is_linked = (header.chain, header.height) == (chain, height)
        if height > 1:
            previous = self.get_certificate(chain, height - 1)
            is_linked &= (
                header.previous_hash == previous.header.hash
                and header.first_position == previous.header.first_position + previous.header.exit_count
                and header.timestamp_ms >= previous.header.timestamp_ms
                and epoch.certificate.checkpoint.sequence >= previous.checkpoint.sequence
            )
        self.report.expect("height_order", is_linked, name, "does not extend the previous epoch")
        for credit in epoch.credits:
            exit_, output = credit.exit, credit.exit.output
            self.report.expect("single_credit", exit_.key not in self.credit_heights, name, "credits again", exit_)
            self.credit_heights.setdefault(exit_.key, height)
            self._add_balance((chain, output.recipient, output.token), height, output.amount)
            self.wallet_histories[chain, output.recipient].append(HistoryEntry(height, "ENTRY_KIND_RECEIVED", exit_))
        for operation in epoch.operations:
            is_valid = operation.key not in self.executions and operation.valid_until_ms >= header.timestamp_ms
            self.report.expect(
                "single_execution", is_valid and operation.chain == chain, name, "executes", operation.key
            )
            self._apply_operation(height, operation)
        exit_leaves = self._append_exits(chain, height, epoch)
        claim_leaves = [credit.exit.compute_leaf(credit.range_start) for credit in epoch.credits]
        expected_fields = {
            "exit_count": len(exit_leaves),
            "epoch_exit_root": compute_log_root(exit_leaves),
            "claim_count": len(claim_leaves),
            "claim_root": compute_log_root(claim_leaves),
            "ledger_hash": compute_ledger_hash(epoch.operations),
            "balance_root": self._compute_balance_root(chain, height),
        }
        wrong_fields = [field for field, value in expected_fields.items() if getattr(header, field) != value]
        self.report.expect("solvency", not wrong_fields, name, "differs from the model in", wrong_fields)

    def _apply_operation(self, height: int, operation: Operation) -> None:
        chain = operation.chain
        self.executions[operation.key] = Execution(height, operation, [])
        for output in operation.outputs:
            if operation.is_issue:
                self._apply_issue(height, operation)
            else:
                self._add_balance((chain, operation.sender, output.token), height, -output.amount)
            if operation.is_local:
                self._add_balance((chain, output.recipient, output.token), height, output.amount)
                transfer = Exit(chain, NO_POSITION, operation.sender, operation.transfer_id, output)
                kind = "ENTRY_KIND_MINT" if operation.is_issue else "ENTRY_KIND_LOCAL"
                for wallet in {operation.sender, output.recipient}:
                    self.wallet_histories[chain, wallet].append(HistoryEntry(height, kind, transfer))

    def _apply_issue(self, height: int, operation: Operation) -> None:
        token = operation.outputs[0].token
        is_valid = operation.sender == self.token_authority and (token in self.caps) == (operation.supply_cap is None)
        if operation.supply_cap is not None:
            self.caps[token], self.creation_heights[token] = operation.supply_cap, height
        self.supplies[token] += operation.outputs[0].amount
        self.report.expect("token_issue", is_valid and self.supplies[token] <= self.caps[token], operation)

    def _append_exits(self, chain: int, height: int, epoch: Epoch) -> list[bytes]:
        """Assigns positions to the epoch's outputs, and returns their leaf hashes."""
        outputs = [(item, output) for item in epoch.operations if not item.is_local for output in item.outputs]
        order = sorted(
            range(len(outputs)), key=lambda index: (outputs[index][1].destination, outputs[index][1].claim_mode)
        )
        leaves, exits = [], {}
        for position, index in enumerate(order, epoch.certificate.header.first_position):
            operation, output = outputs[index]
            exits[index] = exit_ = Exit(chain, position, operation.sender, operation.transfer_id, output)
            self.exits[exit_.key], self.exit_heights[exit_.key] = exit_, height
            leaves.append(exit_.compute_leaf(self._exit_cursors[chain, output.destination]))
            self._exit_cursors[chain, output.destination] = position + 1
            self.wallet_histories[chain, operation.sender].append(HistoryEntry(height, "ENTRY_KIND_SENT", exit_))
        for index, (operation, _) in enumerate(outputs):
            self.executions[operation.key].exits.append(exits[index])
        return leaves

    def _compute_balance_root(self, chain: int, height: int) -> bytes:
        entries = []
        tree: list[tuple[str, int, int | None, int | None]] = []
        for token in sorted(self._chain_totals[chain], key=parse_token):
            (issuer, index), balance = parse_token(token), self._chain_totals[chain][token]
            supply = (self.supplies[token], self.caps[token]) if issuer == chain else (None, None)
            values = zip((3, 4, 5), (balance or None, *supply), strict=True)
            entries += [(kind << 96 | issuer << 64 | index, value) for kind, value in values if value is not None]
            if balance or issuer == chain:
                tree.append((token, balance, supply[0], supply[1]))
        self.balance_trees[chain, height] = tuple(tree)
        return compute_map_root(sorted(entries))

    def _check_credit_sources(self) -> None:
        for epoch in (epoch for epochs in self.epochs.values() for epoch in epochs):
            for credit in epoch.credits:
                is_certified = self.exits.get(credit.exit.key) == credit.exit
                if is_certified:
                    source = self.get_certificate(credit.exit.source, self.exit_heights[credit.exit.key])
                    is_earlier = source.checkpoint.sequence < epoch.certificate.checkpoint.sequence
                    is_certified = is_earlier and source.header.hash == credit.source_header_hash
                self.report.expect("certified_exit", is_certified, "no earlier certified exit for", credit.exit)
