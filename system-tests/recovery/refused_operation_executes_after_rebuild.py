"""P7: an operation that got a final error executes after its chain is rebuilt from exports.

A withdrawal gets INSUFFICIENT_BALANCE, and chain 0 then loses its three replicas. Once the chain is back and the wallet
is funded, the sender pays under a new id, and the refused bytes are sent again.
With --long-signing the withdrawal is valid for an hour instead of 5 minutes.
With --control the chain is rebuilt from a replica's disk.
"""

import sys
import time

from harness.api import describe_outcome, encode_operation
from harness.archive_site import ArchivedDeployment
from harness.client import TOKEN
from harness.deployment import INITIAL_BALANCE
from harness.protocol import Output
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log

AMOUNT = INITIAL_BALANCE + 1


def test_refusal(network: ArchivedDeployment) -> Verdict:
    network.create()
    network.send_transfers(0, 1, 3)
    sender, outputs = network.wallets[1], [Output(1, network.wallets[2].address, TOKEN, AMOUNT)]
    operation = network.sign_operation(
        sender, 0, outputs, lifetime_ms=3_600_000 if "--long-signing" in sys.argv else 300_000
    )
    first = network.submit_operation(operation, 10)
    log("the first submission:", first)
    if describe_outcome(first) != "INSUFFICIENT_BALANCE" or first["error"].get("retriable"):
        raise HarnessError(f"the withdrawal got {first}")
    network.run_operator("pause-chain", 0)
    time.sleep(2)
    network.run_checked("export", "--chain", 0, "--output-file", "chain.export", "--deployment", network.deployment)
    network.stop_chain(0)

    sources = ("--disk", "lost/chain-0-replica-0/data") if IS_CONTROL else ("--export", "chain.export")
    exit_code, report = network.rebuild_chain(0, "chain.rebuilt", *sources)
    if exit_code != 0:
        raise HarnessError(f"`rebuild` failed: {report}")
    network.restore_chain(0, "chain.rebuilt")
    network.run_operator("resume-chain", 0)
    network.run_checked("deploy", "wait")

    for funder in (3, 4):
        funding = network.sign_operation(network.wallets[funder], 0, [Output(0, sender.address, TOKEN, 600_000, "")])
        network.call_checked("Submit", encode_operation(funding))
    network.call_checked("Submit", encode_operation(network.sign_operation(sender, 0, outputs)))
    outcome = describe_outcome(network.submit_operation(operation))
    time.sleep(2)
    payment_count = (network.get_balance(1, 2) - INITIAL_BALANCE) // AMOUNT
    return outcome != "a receipt", (
        f"expected INSUFFICIENT_BALANCE and 1 payment; got {outcome} and {payment_count}, "
        f"after has_lost_refusals_and_policy={report.get('has_lost_refusals_and_policy')}"
    )


run_test(test_refusal, ArchivedDeployment)
