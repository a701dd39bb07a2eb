"""H203, OPS-20: a held exit that the policy now accepts waits for another wallet's refused returnable exits.

Chain 1 has a minimum, and holds one of Alice's exits. Another wallet then sends exits that are alternately returnable and
below the minimum, and accepted. Another token's minimum changes, and 10 s later the first is lowered so that it accepts
only Alice's. The first argument is the number of withdrawals of 1,000 exits. With a second, the minimum of another token changes at that interval in seconds.
With --control the same exits are sorted within each withdrawal, so that they do not alternate.
"""

import os
import sys
import time

from harness.devnet import Devnet
from harness.flagged_operations import FlaggedOutput, encode_withdrawal, sign_action
from harness.protocol import LOCAL, Output, Wallet, format_address
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import wait_until

ARGUMENTS = [int(it) for it in sys.argv[1:] if it.isdigit()]
WITHDRAWAL_COUNT, CHANGE_INTERVAL_SECONDS = (*ARGUMENTS, 0)[:2] if ARGUMENTS else (400, 0)
MAX_DELAY_SECONDS, TIMEOUT_SECONDS, FUNDS = 12, 120, 10**7


def test_held_exit(network: Devnet) -> Verdict:
    network.create_unsupervised(2)
    other_wallet, payee, recipient = Wallet(os.urandom(32)), *(format_address(os.urandom(20)) for _ in range(2))
    network.withdraw(0, [Output(0, other_wallet.address, "0:0", FUNDS, LOCAL)])
    network.call_checked("SetClaimPolicy", network.sign_policy(1, 1, minimum_amounts={"0:0": 3}))
    amounts = sorted([1, 3] * 500) if IS_CONTROL else [1, 3] * 500
    action = encode_withdrawal([FlaggedOutput(1, payee, "0:0", it, is_returnable=True) for it in amounts])
    for index in range(WITHDRAWAL_COUNT):
        signed = sign_action(network, other_wallet, 0, action)
        network.call_until_final("Submit", signed.submit_request, 60)["receipt"]
        if index == WITHDRAWAL_COUNT // 3:
            network.withdraw(0, [Output(1, recipient, "0:0", 2)])
    accepted_amount = WITHDRAWAL_COUNT * 1500
    wait_until(lambda: network.try_get_balance(1, payee, "0:0") == accepted_amount, 120, "the accepted exits' credits")
    time.sleep(10)
    network.call_checked("SetClaimPolicy", network.sign_policy(1, 2, minimum_amounts={"0:0": 3, "1:0": 2}))
    time.sleep(10)

    start_time, version, exit_codes, is_credited = time.monotonic(), 2, [], False
    while not is_credited and (delay := time.monotonic() - start_time) < TIMEOUT_SECONDS:
        if version == 2 or CHANGE_INTERVAL_SECONDS and delay >= (version - 2) * CHANGE_INTERVAL_SECONDS:
            version += 1
            minimums = {"0:0": 2, "1:0": version}
            network.call_checked("SetClaimPolicy", network.sign_policy(1, version, minimum_amounts=minimums))
        time.sleep(2)
        is_credited = network.try_get_balance(1, recipient, "0:0") == 2
        exit_codes.append(network.run_command("status", "--check").exit_code)
        balance = network.try_get_balance(0, other_wallet.address, "0:0") or 0
        log(f"{delay:.0f} s: {FUNDS - accepted_amount - balance} unreturned, status exit code {exit_codes[-1]}")
    delay = time.monotonic() - start_time
    return is_credited and delay < MAX_DELAY_SECONDS, (
        f"expected the held exit's credit within {MAX_DELAY_SECONDS} s of the policy that accepts it; got "
        f"{'it' if is_credited else 'none'} after {delay:.0f} s, with `status --check` exit codes {sorted(set(exit_codes))}"
    )


run_test(test_held_exit, Devnet)
