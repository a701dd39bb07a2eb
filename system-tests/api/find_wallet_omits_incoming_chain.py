"""API-2: once FindWallet has reported an incoming chain, a later call must report it too.

A wallet has one certified manual transfer waiting on chain 1. FindWallet with include_incoming is called
while further transfers are sent to it. With --control those transfers go to another wallet.
"""

import threading

from harness.client import RECIPIENTS, TOKEN
from harness.deployment import Deployment
from harness.protocol import MANUAL, Output
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict

CALL_COUNT = 150


def test_incoming_chain(network: Deployment) -> Verdict:
    network.create()
    network.pinned_gateway = network.gateways[0]
    recipient, other_recipient = RECIPIENTS[:2]
    is_finished = threading.Event()

    def send_transfer(address):
        network.submit_batch([network.sign_operation(network.wallets[1], 0, [Output(1, address, TOKEN, 1, MANUAL)])])

    def find_wallet():
        return network.call_checked("FindWallet", {"wallet": recipient, "includeIncoming": True})

    def send_transfers():
        while not is_finished.is_set():
            send_transfer(other_recipient if IS_CONTROL else recipient)

    send_transfer(recipient)
    if find_wallet().get("incomingChains") != [1]:
        raise HarnessError("the first transfer is not found")
    sender = threading.Thread(target=send_transfers)
    sender.start()
    try:
        replies = [find_wallet() for _ in range(CALL_COUNT)]
    finally:
        is_finished.set()
        sender.join()
    wrong_count = sum(reply.get("incomingChains") != [1] and not reply.get("unansweredChains") for reply in replies)
    return wrong_count == 0, f"expected incoming_chains [1] in all {CALL_COUNT} replies; got {wrong_count} without it"


run_test(test_incoming_chain, Deployment)
