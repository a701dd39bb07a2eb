"""API-2, API-16: FindWallet drops a destination from incoming_chains while a later exit to the wallet is uncertified.

No fault is needed. A wallet has one certified, unclaimed exit from chain 0 to chain 1. Further payments to it follow,
while FindWallet is polled. `--control` sends those payments to another wallet.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.client import RECIPIENTS, TOKEN
from harness.deployment import Deployment
from harness.partitions import generate_separate_hosts
from harness.protocol import MANUAL, Output
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict


def test_polling(network: Deployment) -> Verdict:
    generate_separate_hosts(network)
    network.start()
    recipient, other_recipient = RECIPIENTS[:2]
    request, pages = {"wallet": recipient, "includeIncoming": True}, []

    def send_payments(address, count):
        for _ in range(count):
            network.withdraw(0, [Output(1, address, TOKEN, 5, MANUAL)])

    send_payments(recipient, 1)
    assert network.call_checked("FindWallet", request) == {"incomingChains": [1]}
    with ThreadPoolExecutor(1) as executor:
        payments = executor.submit(send_payments, other_recipient if IS_CONTROL else recipient, 100)
        while not payments.done():
            pages.append(network.call_checked("FindWallet", request))
            time.sleep(0.003)
    payments.result()
    wrong_pages = [page for page in pages if "incomingChains" not in page and "unansweredChains" not in page]
    return not wrong_pages, (
        f"expected incomingChains [1] in all {len(pages)} answers; "
        f"got {len(wrong_pages)} without it, such as {wrong_pages[:1]}"
    )


run_test(test_polling, Deployment)
