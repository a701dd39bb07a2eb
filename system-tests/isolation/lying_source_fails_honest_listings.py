"""P5, API-16: a lying member makes every recipient's listing name its own, honest chain as unanswered.

The member answers ListExitPositions with the descending positions [2, 1]. The wallet has never dealt with it. The operator
then closes the member's chain. With --control, the member answers with an error instead.
"""

import struct

from harness.devnet import Devnet
from harness.lying_replica import LIST_EXIT_POSITIONS, OK, admit_lying_member, start_replicas
from harness.protocol import MANUAL, Output
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log


def answer_call(variant, _):
    if variant == LIST_EXIT_POSITIONS and not IS_CONTROL:
        return OK + struct.pack("<BIQQB", variant, 2, 2, 1, 0)


def test_listing(network: Devnet) -> Verdict:
    network.create_unsupervised(2)
    network.withdraw(1, [Output(0, network.wallets[0].address, "1:0", 5, MANUAL)])
    member, config_files = admit_lying_member(network)
    processes = start_replicas(config_files, answer_call)

    def list_unclaimed(state):
        request = {"chain": 0, "wallet": network.wallets[0].address, "role": "WALLET_ROLE_RECIPIENT"}
        page = network.call("ListUnclaimedTransfers", request)
        unanswered = {item["chain"]: item["error"]["code"] for item in page.get("unansweredChains", [])}
        exit_code, result = network.run_command("unclaimed", "--chain", 0, network.wallets[0].address)
        log(f"{state}: {len(page['transfers'])} transfers, {page.get('unansweredChains')}")
        log(f"{state}: `unclaimed` exits with {exit_code}: {str(result)[-300:]}")
        return unanswered, exit_code

    try:
        open_result = list_unclaimed("open")
        network.run_checked("operator", "close-chain", member)
        closed_result = list_unclaimed("closed")
    finally:
        for process in processes:
            process.kill()
    return (0 not in open_result[0] and 0 not in closed_result[0]), (
        f"expected only chain {member} in unanswered_chains; got (chains, exit code) {open_result}, "
        f"and {closed_result} after close-chain"
    )


run_test(test_listing, Devnet)
