"""The part of the model that operations without outputs change: wallet states and records."""

from collections import defaultdict
from typing import NamedTuple

from harness.protocol import Operation, Record, RequireOpenWallets, SetRecord, SetWallet, WalletState

RuleKey = tuple[int, str, bytes]  # chain, wallet, record key
RuleValue = WalletState | bool | Record | None


class RuleChange(NamedTuple):
    height: int
    value: RuleValue
    operation: Operation | None


def build_state_key(chain: int, wallet: str) -> RuleKey:
    return chain, wallet, b""


def build_requirement_key(chain: int) -> RuleKey:
    return chain, "", b""


def build_record_key(operation: Operation) -> RuleKey:
    """Of the record that `operation` sets, or that guards it."""
    setting = operation.setting
    return operation.chain, operation.sender, setting.key if isinstance(setting, SetRecord) else operation.guard[:16]


def is_condition_true(operation: Operation, record: RuleValue) -> bool:
    if isinstance(operation.setting, SetRecord):
        return record == operation.setting.expected
    return not operation.guard or (isinstance(record, Record) and record.run_id == operation.guard[16:])


class WalletRules:
    """The value None is an unopened wallet, no requirement or no record."""

    def __init__(self) -> None:
        self._changes: dict[RuleKey, list[RuleChange]] = defaultdict(lambda: [RuleChange(0, None, None)])

    def get_latest(self, key: RuleKey) -> RuleValue:
        return self._changes[key][-1].value

    def list_changes(self, key: RuleKey, height: int) -> list[RuleChange]:
        """Returns the change that holds at the end of the epoch `height`, and all later ones."""
        changes = self._changes[key]
        return changes[sum(change.height <= height for change in changes) - 1 :]

    def apply_setting(self, height: int, operation: Operation) -> None:
        match operation.setting:
            case SetWallet(wallet, state):
                self._changes[build_state_key(operation.chain, wallet)].append(RuleChange(height, state, operation))
            case RequireOpenWallets(is_required):
                self._changes[build_requirement_key(operation.chain)].append(RuleChange(height, is_required, operation))
            case SetRecord(record=record):
                self._changes[build_record_key(operation)].append(RuleChange(height, record, operation))

    def may_pay(self, operation: Operation) -> bool:
        """Whether the latest states allow a withdrawal or a local transfer."""
        chain = operation.chain
        if self.get_latest(build_state_key(chain, operation.sender)) == WalletState.BLOCKED:
            return False
        if not operation.is_local:
            return True
        state = self.get_latest(build_state_key(chain, operation.outputs[0].recipient))
        is_required = self.get_latest(build_requirement_key(chain))
        return state == WalletState.OPEN or (state != WalletState.BLOCKED and not is_required)
