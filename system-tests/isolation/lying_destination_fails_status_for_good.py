"""P5, API-12, API-13, API-17, CLI-1: a lying destination chooses a final error for the status of an executed withdrawal.

The member answers GetExitStatus with EXPIRED, which means that the operation never executes. The withdrawal is certified on
chain 0, and its other output is credited on chain 1. With --control, the member answers UNAVAILABLE.
"""

from harness.devnet import Devnet
from harness.lying_replica import ERROR_SUFFIX, GET_EXIT_STATUS, admit_lying_member, start_replicas
from harness.protocol import Output
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import wait_until

EXPIRED_ERROR = b"\0" + bytes([17]) + bytes(4) + b"\0" + ERROR_SUFFIX


def test_status(network: Devnet) -> Verdict:
    network.create_unsupervised(2)
    member, config_files = admit_lying_member(network)
    processes = start_replicas(
        config_files, lambda variant, _: EXPIRED_ERROR if variant == GET_EXIT_STATUS and not IS_CONTROL else None
    )
    alice = network.wallets[0].address
    try:
        transfer_id = network.withdraw(0, [Output(1, alice, "0:0", 700), Output(member, alice, "0:0", 1)]).transfer_id
        wait_until(lambda: network.try_get_balance(1, alice, "0:0"), 30, "chain 1 credits its output", 0.1)
        error = network.call("GetTransferStatus", {"source": 0, "sender": alice, "transferId": transfer_id})["error"]
        if not error["retriable"]:
            log(network.run_command("transfer-status", "--chain", 0, "--sender", alice, "--id", transfer_id))
    finally:
        for process in processes:
            process.kill()
    return error["retriable"], f"expected a retriable error for a debited withdrawal's status; got {error}"


run_test(test_status, Devnet)
