"""P7: a signing that was refused after the cut stays refused on a surviving chain, and a later signing of its id pays once.

After the backup, the authority blocks a wallet, and the chain refuses that wallet's withdrawal. The aggregator alone then loses
its disks. The recovery discards the block and keeps the record of the refusal.
With --control the withdrawal is signed, but first sent after the recovery. With --all-disks-lost the chains are restored too.
"""

import sys
import time

from harness.api import describe_outcome
from harness.client import TOKEN
from harness.deployment import Deployment
from harness.hosts import HOSTS
from harness.protocol import AUTOMATIC, Output
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log

CUT_MARGIN_SECONDS = 2


def test_refusal(network: Deployment) -> Verdict:
    network.create()
    sender, options = network.wallets[1], ("--deployment", network.deployment, "--chain", 0)
    network.send_transfers(0, 1, 1)
    network.run_checked("deploy", "backup", "--output-directory", "backup")
    time.sleep(CUT_MARGIN_SECONDS)
    network.run_checked("wallet-state", "set", *options, "--key", "wallet-0.key", sender.address, "blocked")
    outputs = [Output(1, network.wallets[2].address, TOKEN, 5, AUTOMATIC)]
    operation = network.sign_operation(sender, 0, outputs)
    if not IS_CONTROL and describe_outcome(network.submit_operation(operation)) != "WALLET_BLOCKED":
        raise HarnessError("the withdrawal of the blocked wallet was not refused")
    network.recover_network("backup", lost_hosts=HOSTS if "--all-disks-lost" in sys.argv else ())
    state = network.run_checked("wallet-state", "show", *options, sender.address)
    result = network.submit_operation(operation)
    log("the same signing:", result.get("error", "a receipt"))
    later_signing = network.sign_operation(sender, 0, outputs, operation.transfer_id)
    later_outcome = describe_outcome(network.submit_operation(later_signing))
    log("a later signing:", later_outcome, "; the sender's balance:", network.get_balance(0, 1))
    is_refusal_kept = not IS_CONTROL and "--all-disks-lost" not in sys.argv
    expected = ("WALLET_BLOCKED" if is_refusal_kept else "a receipt", "a receipt", network.initial_balance - 5)
    actual = (describe_outcome(result), later_outcome, network.get_balance(0, 1))
    return actual == expected, f"expected {expected}, and the wallet's state is {state}; got {actual}"


run_test(test_refusal, Deployment)
