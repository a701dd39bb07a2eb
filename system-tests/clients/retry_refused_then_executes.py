"""A repeat with --id gets the final REFUSED_BY_POLICY, and that transfer id executes afterwards.

A TCP proxy delays the first run's operation, so that run exits with code 4. The destination then
blocks the source. The repeat that the first run asks for exits with code 3, without asking the
source to record a refusal. The delayed bytes then arrive. The control is refused by the source
instead, for the balance, which is restored before the bytes arrive.
"""

import time

from harness.delaying_proxy import DelayingProxy
from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict

TRANSFER_ID = "0123456789abcdef0123456789abcdef"


def test_retry_refused_then_executes(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    sender = network.create_wallet("sender.key")
    recipient = network.create_wallet("recipient.key")
    network.fund_wallet(sender, chain=0, issuer=0, amount=100)
    proxy = DelayingProxy(network.status["gateways"][0], TRANSFER_ID)
    command = ["transfer", "--key", "sender.key", "--chain", 0, "--to", recipient]
    command += ["--token", "DEV0", "--amount", 100]
    withdrawal = [*command, "--destination", 1, "--id", TRANSFER_ID]
    first = network.run_command("--url", proxy.url, "--timeout-seconds", 3, *withdrawal)
    if first.exit_code != 4:
        raise HarnessError(f"expected exit code 4, got {first.describe_outcome()}")

    policy_command = ["policy", "set", "--chain", 1, "--key", ALICE_KEY]
    if IS_CONTROL:
        network.run_checked(*command)
    else:
        network.run_checked(*policy_command, "--block", 0)
    repeat = network.run_command(*withdrawal)
    print(repeat.report)
    if IS_CONTROL:
        network.fund_wallet(sender, chain=0, issuer=0, amount=100)

    proxy.release.set()
    time.sleep(3)
    stage = network.run_checked("transfer-status", "--chain", 0, "--sender", sender, "--id", TRANSFER_ID)["stage"]
    debit = 100 * 10**6 - network.query_balance(0, sender, "DEV0")
    return repeat.exit_code != 3 or stage == "unknown", (
        f"expected no execution after exit code 3, got {repeat.describe_outcome()} and then "
        f"stage {stage} with {debit} base units debited"
    )


run_test(test_retry_refused_then_executes, Devnet)
