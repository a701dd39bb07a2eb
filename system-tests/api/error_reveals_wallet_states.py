"""A key of another chain learns which wallets a chain has opened and blocked, which `GetWalletStates` denies it.

It submits local transfers from a new wallet without a balance. Their errors differ by the recipient's state, and nothing is
paid or recorded in a history. With --control the chain has set no wallet state.
"""

import os

from harness.api import describe_outcome, encode_operation
from harness.devnet import ALICE_KEY
from harness.keyed_gateways import KeyedDevnet
from harness.protocol import LOCAL, Output, Wallet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, format_summary, log


def test_error_reveals_wallet_states(network: KeyedDevnet) -> Verdict:
    network.create(chain_count=2)
    addresses = {state: Wallet(os.urandom(32)).address for state in ("open", "blocked", "unopened")}
    if not IS_CONTROL:
        authority = ("--chain", 0, "--key", ALICE_KEY)
        for state in ("open", "blocked"):
            network.run_checked("wallet-state", "set", *authority, addresses[state], state)
        network.run_checked("wallet-state", "require-open", *authority, "true")
    network.require_api_keys({"other-bank": "1"})
    read = network.call_with_key("other-bank", "GetWalletStates", {"chain": 0, "wallets": list(addresses.values())})
    if describe_outcome(read) != "ACCESS_DENIED":
        raise HarnessError(f"expected ACCESS_DENIED from GetWalletStates, got {read}")
    unfunded_wallet, codes = Wallet(os.urandom(32)), {}
    for state, address in addresses.items():
        operation = network.sign_operation(
            unfunded_wallet, 0, [Output(0, address, "0:0", 1, LOCAL)], lifetime_ms=60_000
        )
        result = network.call_with_key("other-bank", "Submit", encode_operation(operation))
        # A submission's denial is retriable, because an earlier attempt may have executed.
        while result.get("error", {}).get("retriable") and describe_outcome(result) != "ACCESS_DENIED":
            result = network.call_with_key("other-bank", "Submit", encode_operation(operation))
        log(state, result)
        codes[state] = describe_outcome(result)
    return len(set(codes.values())) == 1, format_summary("one error for every recipient", str(codes))


run_test(test_error_reveals_wallet_states, KeyedDevnet)
