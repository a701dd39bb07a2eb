"""Checks P8 as a black box: returnable transfers race with blocks of their recipients and with faults.

It takes the options of main.py. Exits with 0 only if every promise held, and each altered history fails its check.
"""

import asyncio
import copy
import struct
import sys
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from typing import Any

from nacl.signing import SigningKey

from harness import protocol
from harness.protocol import AUTOMATIC, CLAIM_MODES, MANUAL, ExitKey, Wallet, encode_address, hash_tagged
from history_checker.client import encode_base64
from history_checker.history import Call, History, Json
from history_checker.main import parse_arguments, run_network
from history_checker.report import PROMISES, Report
from history_checker.runner import Runner, Settings
from history_checker.workload import TOKENS, build_is_claimed_request

RETURN_PROMISES = {
    "single_outcome": "P8: every answer about an exit has its one final outcome, credited or returned",
    "justified_return": "P8: only a returnable exit is returned, and only if its recipient was ever blocked",
    "single_repayment": "P8: the sender's history has exactly one equal return for each returned exit",
    "returned_balances": "P8: final balances equal the allocations plus the credited transfers",
    **{name: PROMISES[name] for name in ("recovery", "no_crash", "product_audit")},
}
OUTCOMES = {"STAGE_SETTLED": "credited", "STAGE_RETURNED": "returned"}
RETURNABLE_FLAG, DEADLINE_FLAG = 8, 2
SENDER_COUNT, BLOCKED_COUNT = 8, 3


class ReturnsRunner(Runner):
    """Wallets 2 to 9 pay wallets 10 to 14, of which the authority keeps blocking and opening the first three."""

    async def _submit_action(self, wallet: Wallet, chain: int, action: bytes, **context: Any) -> Json:
        identity = b"\0" + wallet.public_key + struct.pack("<I", chain) + self.random.randbytes(16)
        valid_until = struct.pack("<Q", 2**63)
        content_hash = hash_tagged(protocol.TAG_OPERATION, identity + action)
        digest = hash_tagged(protocol.TAG_AUTHORIZATION, content_hash + valid_until)
        network_id = bytes.fromhex(self.history.network_id)
        signed = SigningKey(wallet.seed).sign(protocol.build_statement(protocol.TAG_AUTHORIZATION, network_id, digest))
        request = {"encoded": encode_base64(identity + valid_until + action + signed.signature)}
        call = await self.client.call_until_final("Submit", request, chain, **context)
        self.history.record_outcome("recovery", call.response is not None, f"{call}: {call.error}")
        return call.response or {"receipt": {}}

    def _list_recipients(self) -> list[str]:
        return [wallet.address for wallet in self.workload.wallets[2 + SENDER_COUNT :][: BLOCKED_COUNT + 2]]

    async def _change_state(self) -> None:
        wallet = self.random.choice(self._list_recipients()[:BLOCKED_COUNT])
        chain, state = self.random.choice(self.cluster.chains), self.random.randrange(3)
        action = b"\6" + encode_address(wallet) + bytes([state])
        context = {"blocks": [chain, wallet]} if state == 2 else {}
        await self._submit_action(self.workload.authority, chain, action, **context)

    def _encode_output(self, source: int) -> bytes:
        destination = self.random.choice([chain for chain in self.cluster.chains if chain != source])
        recipient, amount = self.random.choice(self._list_recipients()), self.random.randint(1, 10**20)
        output = protocol.Output(destination, recipient, self.random.choice(TOKENS), amount)
        flags = self.random.choice([0, RETURNABLE_FLAG, RETURNABLE_FLAG, RETURNABLE_FLAG | DEADLINE_FLAG])
        flags |= CLAIM_MODES.index(self.random.choice([AUTOMATIC, AUTOMATIC, MANUAL]))
        lifetime = struct.pack("<I", 3600) if flags & DEADLINE_FLAG else b""
        return struct.pack("<I", destination) + output.encode_payee() + bytes([flags]) + lifetime

    async def _read_status(self, exit_: Json, **context: Any) -> Json:
        query = {name: exit_[name] for name in ("source", "sender", "transferId")} | {"protocolVersion": 2}
        return (await self.client.call_until_final("GetTransferStatus", query, **context)).response or {}

    async def _claim_repeatedly(self, exit_: Json) -> None:
        location = {"source": exit_["source"], "position": exit_["position"], "maxExitCount": 3}
        for _ in range(self.random.randint(int(exit_["claimMode"] == MANUAL), 2)):
            await asyncio.sleep(self.random.choice([0, 0.05, 3]) * self.random.random())
            if proof := (await self.client.call_until_final("GetClaimProof", location)).response:
                await self.workload.submit_claim(proof)

    async def _send_transfer(self) -> None:
        wallet = self.random.choice(self.workload.wallets[2:][:SENDER_COUNT])
        chain, output_count = self.random.choice(self.cluster.chains), self.random.choice([1, 1, 4])
        outputs = b"".join(self._encode_output(chain) for _ in range(output_count))
        response = await self._submit_action(wallet, chain, struct.pack("<BI", 0, output_count) + outputs)
        if exits := response["receipt"].get("exits", []):
            await asyncio.gather(self._read_status(exits[0]), *map(self._claim_repeatedly, exits))

    async def _run_load(self) -> None:
        self.settings.faults = tuple({"process", "disk", "partition", "clock"} & set(self.settings.faults))
        async with asyncio.TaskGroup() as tasks:
            scenarios = (self._send_transfer, self._change_state)
            arrivals = [tasks.create_task(self._generate_arrivals(tasks, scenario)) for scenario in scenarios]
            await self._inject_faults()
            for task in arrivals:
                task.cancel()
            async with self._run_phase("settlement"):
                await self.cluster.wait_until_ready(self.cluster.list_nodes())
                await asyncio.gather(*self._scenarios)
                await self._wait_for_settlement()
        async with self._run_phase("restart"):
            await self.faults.restart_all_hosts()
            await self.cluster.wait_until_ready(self.cluster.list_nodes())

    async def _read_final_state(self) -> None:
        exits = list_exits(self.history)
        for exit_ in {exit_["transferId"]: exit_ for exit_ in exits.values()}.values():
            await self._read_status(exit_, is_final=True)
        for exit_ in exits.values():
            await self.client.call_until_final("IsClaimed", build_is_claimed_request(exit_), is_final=True)
        wallets = [wallet.address for wallet in self.workload.wallets]
        for chain in self.cluster.chains:
            await self.client.call_until_final("GetBalances", {"chain": chain, "wallets": wallets})
            for wallet in wallets[2:][:SENDER_COUNT]:
                request = {"chain": chain, "wallet": wallet, "kinds": ["ENTRY_KIND_RECEIVED"], "pageSize": 1000}
                while token := ((await self.client.call_until_final("ListHistory", request)).response or {}).get(
                    "nextPageToken"
                ):
                    request = {**request, "pageToken": token}


def get_key(exit_: Json) -> ExitKey:
    return exit_["source"], int(exit_["position"])


def list_exits(history: History) -> dict[ExitKey, Json]:
    receipts = (response["receipt"] for _, response in history.select_responses("Submit"))
    return {get_key(exit_): exit_ for receipt in receipts for exit_ in receipt.get("exits", [])}


def iterate_outcomes(history: History) -> Iterator[tuple[Call, ExitKey, str]]:
    """Yields every answer that says how an exit has ended."""
    for call, status in history.select_responses("GetTransferStatus"):
        for exit_, output in zip(status["receipt"]["exits"], status["outputs"], strict=True):
            if output["stage"] in OUTCOMES:
                yield call, get_key(exit_), OUTCOMES[output["stage"]]
    for call, response in history.select_responses("Claim", "ClaimBatch"):
        for claim in response.get("claims", [response]):
            for exit_, result in zip(call.context["exits"], claim.get("results", []), strict=False):
                if "receipt" in result or result["error"]["code"] == "TRANSFER_RETURNED":
                    yield call, get_key(exit_), "credited" if "receipt" in result else "returned"
    for call, response in history.select_responses("IsClaimed"):
        if response["claimed"] or "is_final" in call.context:
            yield call, get_key(call.request), "credited" if response["claimed"] else "returned"


def describe_payment(payment: Json, wallet_field: str) -> tuple[str, ...]:
    return tuple(payment[name] for name in (wallet_field, "token", "amount", "transferId"))


def check_returns(history: History) -> Report:
    report, exits = Report(RETURN_PROMISES), list_exits(history)
    for event in (event for event in history.events if event.kind == "outcome"):
        report.expect(event.name, event.details["has_passed"], event.details["description"])
    answers = list(iterate_outcomes(history))
    outcomes = {key: outcome for call, key, outcome in answers if "is_final" in call.context}
    for call, key, outcome in answers:
        report.expect("single_outcome", outcome == outcomes.get(key), call, "has", key, outcome)

    repayments = defaultdict(list)
    for call, page in history.select_responses("ListHistory"):
        for entry in page.get("entries", []):
            key = call.request["chain"], int(entry.get("terms", {}).get("originalPosition", -1))
            repayments[key].append(describe_payment(entry, "recipient"))
    blocked = {tuple(call.context["blocks"]) for call in history.calls if "blocks" in call.context}
    balances = Counter({(chain, wallet, token): amount for chain, wallet, token, amount in history.allocations})
    for key, exit_ in exits.items():
        recipient, is_returned = (exit_["destination"], exit_["recipient"]), outcomes.get(key) == "returned"
        expected = [describe_payment(exit_, "sender")] if is_returned else []
        report.expect("single_repayment", repayments.pop(key, []) == expected, key, "is", outcomes.get(key))
        if is_returned:
            is_returnable = exit_.get("terms", {}).get("returnable")
            report.expect("justified_return", is_returnable and recipient in blocked, exit_)
        else:
            balances[exit_["source"], exit_["sender"], exit_["token"]] -= int(exit_["amount"])
            balances[*recipient, exit_["token"]] += int(exit_["amount"])
    report.expect("single_repayment", not repayments, "returns without an exit:", repayments)
    for call, response in history.select_responses("GetBalances"):
        for wallet, item in zip(call.request["wallets"], response["wallets"], strict=True):
            actual = {balance["token"]: int(balance["amount"]) for balance in item["balances"]}
            expected_amounts = {token: balances[call.request["chain"], wallet, token] for token in TOKENS}
            report.expect("returned_balances", actual == expected_amounts, call, wallet, actual, expected_amounts)
    return report


def credit_returned_exit(history: History) -> None:
    replies = (reply for call, reply in history.select_responses("IsClaimed") if "is_final" in call.context)
    next(reply for reply in replies if not reply["claimed"])["claimed"] = True


def forget_blocks(history: History) -> None:
    for call in history.calls:
        call.context.pop("blocks", None)


def repeat_repayment(history: History) -> None:
    entries = next(page["entries"] for _, page in history.select_responses("ListHistory") if page.get("entries"))
    entries.append(entries[0])


def alter_balance(history: History) -> None:
    next(history.select_responses("GetBalances"))[1]["wallets"][2]["balances"][0]["amount"] += "0"


ALTERATIONS: dict[str, Callable[[History], None]] = {
    "single_outcome": credit_returned_exit,
    "justified_return": forget_blocks,
    "single_repayment": repeat_repayment,
    "returned_balances": alter_balance,
}


def main() -> int:
    options = vars(parse_arguments())
    history_file, output_directory = options.pop("history_file"), options.pop("output_directory")
    settings = Settings(**{**options, "binary": options["binary"].resolve()})
    history = History.load(history_file) if history_file else run_network(settings, output_directory, ReturnsRunner)
    report = check_returns(history)
    print(*report.format_lines(), sep="\n")
    failed = [*report.violations, *report.list_unchecked()]
    for promise, alter_history in [] if failed else ALTERATIONS.items():
        alter_history(altered := copy.deepcopy(history))
        failed += [] if promise in check_returns(altered).violations else [f"{promise} (cannot fail)"]
    fault_count = sum(event.kind == "fault" for event in history.events)
    summary = f"{len(list_exits(history))} exits, {len(history.calls)} calls and {fault_count} faults"
    print(summary + (f"; failed: {', '.join(failed)}" if failed else ""))
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
