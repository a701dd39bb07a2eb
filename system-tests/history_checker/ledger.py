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
from harness.protocol import (
    Exit,
    ExitKey,
    KeyType,
    Operation,
    SetRecord,
    TransferKey,
    hash_leaf,
    hash_tagged,
)
from history_checker.decoding import Certificate, Claim, Epoch, Reader
from history_checker.history import History
from history_checker.merkle import compute_log_root, compute_map_root, fold_proof
from history_checker.registry import Registry
from history_checker.report import Report
from history_checker.wallet_rules import WalletRules, build_record_key, is_condition_true

Account = tuple[int, str, str]  # chain, wallet, token
NO_POSITION = -1
LARGE_EPOCH_ITEMS = 4096  # from which a replica applies an epoch on several cores, and indexes it in large batches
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


def encode_authorization(operation: Operation) -> bytes:
    signature = operation.signature
    if operation.guard or operation.key_type != KeyType.ED25519:
        signature = hash_tagged(protocol.TAG_EXTENDED_AUTHORIZATION, operation.guard + signature) + bytes(32)
    return struct.pack("<Q", operation.valid_until_ms) + signature


def compute_ledger_hash(operations: list[Operation]) -> bytes:
    count = struct.pack("<I", len(operations))
    root = compute_log_root([hash_leaf(protocol.TAG_LEDGER_OPERATION, item.content_hash) for item in operations])
    authorizations = count + b"".join(map(encode_authorization, operations))
    return hash_tagged(
        protocol.TAG_LEDGER, count + root + hash_tagged(protocol.TAG_LEDGER_AUTHORIZATIONS, authorizations)
    )


def compute_net_outflows(epoch: Epoch) -> Counter[str]:
    """Returns each token's withdrawals less its credits."""
    flows: Counter[str] = Counter()
    for output in (output for item in epoch.operations if not item.is_local for output in item.outputs):
        flows[output.token] += output.amount
    for output in (claim.exit.output for claim in epoch.claims if not claim.return_reason):
        flows[output.token] -= output.amount
    return flows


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
        self.registry = Registry(info["encodedGenesis"], info.get("encodedRegistryEntries", []))
        self.executions: dict[TransferKey, Execution] = {}
        self.exits: dict[ExitKey, Exit] = {}
        self.exit_heights: dict[ExitKey, int] = {}
        self.credit_heights: dict[ExitKey, int] = {}
        self.return_heights: dict[ExitKey, int] = {}
        self.refund_heights: dict[ExitKey, int] = {}  # of the exit's source
        self.return_exits: dict[ExitKey, Exit] = {}  # by the key of the returned exit
        self.rules = WalletRules()
        self.chain_histories: dict[int, list[HistoryEntry]] = defaultdict(list)
        self.wallet_histories: dict[tuple[int, str], list[HistoryEntry]] = defaultdict(list)
        self._balances: dict[Account, list[tuple[int, int]]] = defaultdict(lambda: [(0, 0)])  # height, amount
        self._chain_totals: dict[int, Counter[str]] = defaultdict(Counter)
        self.supplies: Counter[str] = Counter()
        self.caps: Counter[str] = Counter()
        self.creation_heights: dict[str, int] = {}
        self.token_authority = history.token_authority
        self.wallet_tokens: dict[tuple[int, str], set[str]] = defaultdict(set)
        self.balance_trees: dict[tuple[int, int], BalanceTree] = {}  # by chain and height
        self._outflow_levels: dict[int, dict[str, tuple[int, int]]] = defaultdict(dict)  # level, timestamp_ms
        self._exit_cursors: Counter[tuple[int, int]] = Counter()
        self._checkpoint_hashes: dict[int, bytes] = {0: self.network_id}
        for chain, wallet, token, amount in history.allocations:
            self._add_balance((chain, wallet, token), 0, amount)
            self.supplies[token] += amount
            self.caps[token] += amount
        for chain, chain_epochs in epochs.items():
            self._compute_balance_root(chain, 0)
            for height, epoch in enumerate(chain_epochs, 1):
                self._replay_epoch(chain, height, epoch)
        self._check_credit_sources()

    def get_epoch(self, chain: int, height: int) -> Epoch | None:
        epochs = self.epochs.get(chain, [])
        return epochs[height - 1] if 0 < height <= len(epochs) else None

    def get_certificate(self, chain: int, height: int) -> Certificate:
        return self.epochs[chain][height - 1].certificate

    def get_outcome_height(self, key: ExitKey) -> int | None:
        return self.credit_heights.get(key) or self.return_heights.get(key)

    def is_repaid(self, key: ExitKey) -> bool:
        return key in self.return_heights or key in self.refund_heights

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
        key = [key for key in self.registry.aggregator_keys if key.first_sequence <= checkpoint.sequence][-1]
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

    def _add_entry(self, chain: int, entry: HistoryEntry, *wallets: str) -> None:
        self.chain_histories[chain].append(entry)
        for wallet in set(wallets):
            self.wallet_histories[chain, wallet].append(entry)

    def _apply_claim(self, height: int, claim: Claim, name: str) -> None:
        exit_, output = claim.exit, claim.exit.output
        self.report.expect("single_credit", exit_.key not in self.credit_heights, name, "claims again", exit_)
        if output.is_returnable or claim.return_reason:
            is_first = output.is_returnable and self.get_outcome_height(exit_.key) is None
            self.report.expect("single_outcome", is_first, name, "claims again, or returns the final", exit_)
        if claim.return_reason:
            self.return_heights.setdefault(exit_.key, height)
            return
        if claim.refunded_exit:
            self.report.expect("refunds", exit_.key not in self.refund_heights, name, "refunds again", exit_)
        (self.refund_heights if claim.refunded_exit else self.credit_heights).setdefault(exit_.key, height)
        self._add_balance((output.destination, output.recipient, output.token), height, output.amount)
        self._add_entry(output.destination, HistoryEntry(height, "ENTRY_KIND_RECEIVED", exit_), output.recipient)

    def _update_outflow_levels(self, epoch: Epoch, name: str) -> None:
        header, flows = epoch.certificate.header, compute_net_outflows(epoch)
        levels, now_ms = self._outflow_levels[header.chain], header.timestamp_ms
        withdrawn_tokens = {output.token for item in epoch.operations if not item.is_local for output in item.outputs}
        for token in withdrawn_tokens | epoch.outflow_limits.keys():
            limit = self.registry.get_limit(header.chain, token, header.registry_version)
            if limit or token in epoch.outflow_limits:
                is_listed = epoch.outflow_limits.get(token) == limit
                self.report.expect("outflow_limit", is_listed, name, "does not have the limit", limit, "of", token)
        for token, (capacity, rate) in epoch.outflow_limits.items():
            level, time_ms = levels.get(token, (capacity, now_ms))
            level = min(capacity, level + rate * now_ms // 1000 - rate * min(time_ms, now_ms) // 1000) - flows[token]
            self.report.expect("outflow_limit", level >= 0, name, "leaves the bucket of", token, "at", level)
            levels[token] = max(0, min(capacity, level)), now_ms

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
        self.report.expect("within_quota", not epoch.certificate.is_over_quota, name, "is over its quota")
        for claim in epoch.claims:
            self._apply_claim(height, claim, name)
        for operation in epoch.operations:
            is_valid = operation.key not in self.executions and operation.valid_until_ms >= header.timestamp_ms
            self.report.expect(
                "single_execution", is_valid and operation.chain == chain, name, "executes", operation.key
            )
            self._apply_operation(height, operation)
        exit_leaves = self._append_exits(chain, height, epoch)
        claim_leaves = [claim.exit.compute_leaf(claim.range_start, claim.return_reason) for claim in epoch.claims]
        self._update_outflow_levels(epoch, name)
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
        if max(len(exit_leaves), len(claim_leaves)) >= LARGE_EPOCH_ITEMS:
            self.report.expect("large_epochs", not wrong_fields, name, "differs from the model in", wrong_fields)

    def _apply_operation(self, height: int, operation: Operation) -> None:
        chain = operation.chain
        self.executions[operation.key] = Execution(height, operation, [])
        if operation.guard or isinstance(operation.setting, SetRecord):
            record = self.rules.get_latest(build_record_key(operation))
            self.report.expect("record_guards", is_condition_true(operation, record), operation, "executed on", record)
        if operation.setting and not isinstance(operation.setting, SetRecord):
            self.report.expect("wallet_states", operation.sender == self.token_authority, operation, "executed")
        elif operation.outputs and not operation.is_issue:
            self.report.expect("wallet_states", self.rules.may_pay(operation), operation, "executed at", height)
        self.rules.apply_setting(height, operation)
        for output in operation.outputs:
            if operation.is_issue:
                self._apply_issue(height, operation)
            else:
                self._add_balance((chain, operation.sender, output.token), height, -output.amount)
            if operation.is_local:
                self._add_balance((chain, output.recipient, output.token), height, output.amount)
                transfer = Exit(chain, NO_POSITION, operation.sender, operation.transfer_id, output)
                kind = "ENTRY_KIND_MINT" if operation.is_issue else "ENTRY_KIND_LOCAL"
                self._add_entry(chain, HistoryEntry(height, kind, transfer), operation.sender, output.recipient)

    def _apply_issue(self, height: int, operation: Operation) -> None:
        token = operation.outputs[0].token
        is_valid = operation.sender == self.token_authority and (token in self.caps) == (operation.supply_cap is None)
        if operation.supply_cap is not None:
            self.caps[token], self.creation_heights[token] = operation.supply_cap, height
        self.supplies[token] += operation.outputs[0].amount
        self.report.expect("token_issue", is_valid and self.supplies[token] <= self.caps[token], operation)

    def _append_exits(self, chain: int, height: int, epoch: Epoch) -> list[bytes]:
        """Assigns positions to the epoch's returns and outputs, and returns their leaf hashes."""
        header = epoch.certificate.header
        exits = [claim.exit.derive_return(claim.return_reason) for claim in epoch.claims if claim.return_reason]
        for item in (item for item in epoch.operations if not item.is_local):
            for output in item.outputs:
                deadline_ms = header.timestamp_ms + 1000 * output.lifetime_seconds if output.lifetime_seconds else 0
                payment = output._replace(lifetime_seconds=0)
                exits.append(Exit(chain, NO_POSITION, item.sender, item.transfer_id, payment, deadline_ms))
        order = sorted(
            range(len(exits)), key=lambda index: (exits[index].output.destination, exits[index].output.claim_mode)
        )
        leaves = []
        for position, index in enumerate(order, header.first_position):
            exits[index] = exit_ = exits[index]._replace(position=position)
            destination = exit_.output.destination
            self.exits[exit_.key], self.exit_heights[exit_.key] = exit_, height
            leaves.append(exit_.compute_leaf(self._exit_cursors[chain, destination]))
            self._exit_cursors[chain, destination] = position + 1
            if exit_.returns:
                self.return_exits[destination, exit_.returns.original_position] = exit_
            else:
                self._add_entry(chain, HistoryEntry(height, "ENTRY_KIND_SENT", exit_), exit_.sender)
        for exit_ in (exit_ for exit_ in exits if not exit_.returns):
            self.executions[chain, exit_.sender, exit_.transfer_id].exits.append(exit_)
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
        for token, level in self._outflow_levels[chain].items():
            issuer, index = parse_token(token)
            entries += [(kind << 96 | issuer << 64 | index, value) for kind, value in zip((7, 8), level, strict=True)]
        return compute_map_root(sorted(entries))

    def _check_credit_sources(self) -> None:
        for epoch in (epoch for epochs in self.epochs.values() for epoch in epochs):
            for credit in epoch.claims:
                is_certified = self.exits.get(credit.exit.key) == (credit.refunded_exit or credit.exit)
                if is_certified:
                    source = self.get_certificate(credit.exit.source, self.exit_heights[credit.exit.key])
                    is_earlier = source.checkpoint.sequence < epoch.certificate.checkpoint.sequence
                    is_certified = is_earlier and source.header.hash == credit.source_header_hash
                self.report.expect("certified_exit", is_certified, "no earlier certified exit for", credit.exit)
