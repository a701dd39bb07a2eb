"""Checks of signed answers, of API keys, and of the reads of a chain's rules."""

import base64
import struct

from harness import protocol
from harness.protocol import Record, WalletState, encode_address, encode_bytes, encode_token, encode_u128
from history_checker.check_reads import parse_balances
from history_checker.decoding import Header, Reader
from history_checker.history import Call, Json
from history_checker.ledger import verify_signature
from history_checker.observations import Observations
from history_checker.wallet_rules import build_requirement_key, build_state_key


def encode_list(items: list[bytes]) -> bytes:
    return struct.pack("<I", len(items)) + b"".join(items)


def encode_answer(call: Call, response: Json) -> bytes:
    if call.method == "ConfirmOperation":
        error = response["error"]
        operation, refuse_until_ms = base64.b64decode(call.request["encoded"]), call.request.get("refuseUntilMs", 0)
        texts = b"".join(encode_bytes(error[name].encode()) for name in ("code", "message"))
        if refuse_until_ms == 0:
            return b"\0" + encode_bytes(operation) + texts
        return b"\2" + encode_bytes(operation) + struct.pack("<Q", refuse_until_ms) + texts
    balances = [
        encode_list([encode_token(token) + encode_u128(amount) for token, amount in parse_balances(wallet).items()])
        for wallet in response["wallets"]
    ]
    wallets = encode_list([encode_address(wallet) for wallet in call.request["wallets"]])
    return b"\1" + wallets + struct.pack("<BQ", 0, int(response["height"])) + encode_list(balances)


def check_signed_answers(seen: Observations) -> None:
    ledger = seen.ledger
    headers: dict[bytes, Header] = {
        epoch.certificate.header.hash: epoch.certificate.header for epochs in ledger.epochs.values() for epoch in epochs
    }
    first_hashes = {epochs[0].certificate.header.previous_hash for epochs in ledger.epochs.values()}
    for call, response in seen.history.select_responses("ConfirmOperation", "GetBalances"):
        is_retriable = response.get("error", {}).get("retriable")
        if "answerNonce" not in call.request or "encodedReceipt" in response or is_retriable:
            continue
        if "encodedSignature" not in response:
            seen.expect("signed_answers", False, call, "has no signature:", response)
            continue
        chain, reader = call.request["chain"], Reader(response["encodedSignature"])
        header_hash, signature = reader.read_hash(), reader.read_bytes(64)
        prefix = struct.pack("<I", chain) + bytes.fromhex(call.request["answerNonce"]) + header_hash
        digest = protocol.hash_tagged(protocol.TAG_ANSWER, prefix + encode_answer(call, response))
        statement = protocol.build_statement(protocol.TAG_ANSWER, ledger.network_id, digest)
        header = headers.get(header_hash)
        keys = ledger.registry.list_chain_keys(chain, header.registry_version if header else 0)
        is_valid = any(verify_signature(key, statement, signature) for key in keys)
        is_valid &= header.chain == chain if header else header_hash in first_hashes
        seen.expect("signed_answers", is_valid, call, "has an invalid signature or header for", response)
    for call in (call for call in seen.history.calls if call.method == "ConfirmOperation" and call.error):
        seen.expect("signed_answers", (call.error or {})["retriable"], call, "has the unsigned error", call.error)


def check_api_keys(seen: Observations) -> None:
    """`api_key` has the key's chains, or None for a key that is not listed. `needs_one_of` is from docs/api-keys.md."""
    for call in (call for call in seen.history.calls if "api_key" in call.context):
        chains, needed_chains = call.context["api_key"], call.context["needs_one_of"]
        is_allowed = chains is not None and (not needed_chains or bool({*chains} & {*needed_chains}))
        expected = None if is_allowed else "UNAUTHENTICATED" if chains is None else "ACCESS_DENIED"
        code = call.error["code"] if call.error else None
        if code in (None, "UNAUTHENTICATED", "ACCESS_DENIED"):
            seen.expect("api_keys", code == expected, call, "with the key of", chains, "got", code or "an answer")
        if call.method.startswith("Find") and call.response:
            found = {*call.response.get("chains", []), *(item["source"] for item in call.response.get("matches", []))}
            seen.expect("api_keys", found <= {*(chains or [])}, call, "with the key of", chains, "shows", found)


def check_rule_reads(seen: Observations) -> None:
    for call, response in seen.history.select_responses("GetWalletStates"):
        chain, period = call.request["chain"], (call.start, call.end)
        values = {bool(value) for value in seen.list_rule_values(build_requirement_key(chain), *period)}
        seen.expect("wallet_states", response["requiresOpenWallets"] in values, call, "has", response)
        for wallet, name in zip(call.request["wallets"], response["states"], strict=True):
            states = {
                it or WalletState.UNOPENED for it in seen.list_rule_values(build_state_key(chain, wallet), *period)
            }
            state = WalletState[name.removeprefix("WALLET_STATE_")]
            seen.expect("wallet_states", state in states, call, "has", name, "instead of", states)
    for call, response in seen.history.select_responses("GetRecords"):
        key = call.request["chain"], call.request["wallet"], bytes.fromhex(call.request["keys"][0])
        record, records = parse_record(response), seen.list_rule_values(key, call.start, call.end)
        seen.expect("record_guards", record in records, call, "has", record, "instead of", records)


def parse_record(response: Json) -> Record | None:
    fields = response["results"][0].get("record")
    return Record(bytes.fromhex(fields["runId"]), base64.b64decode(fields.get("value", ""))) if fields else None
