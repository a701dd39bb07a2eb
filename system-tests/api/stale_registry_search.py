"""API-14, API-16: a gateway with a stale registry and no aggregator omits a new chain, and the page looks complete.

gateway-1 is paused while a chain is admitted and certifies a withdrawal. It resumes while all three aggregator replicas are down.
With --control the aggregator keeps running.
"""

import signal
import time

from harness.client import TOKEN
from harness.deployment import Deployment
from harness.protocol import AUTOMATIC, Output
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import poll_until


def test_search(network: Deployment) -> Verdict:
    network.create(is_supervised=False)
    stale_gateway = network.get_node("gateway-1").public_address
    network.gateways.remove(stale_gateway)
    network.signal_nodes([network.get_node("gateway-1")], signal.SIGSTOP)
    chain, _ = network.admit_member()
    network.send_transfers(0, chain, 1)
    operation = network.sign_operation(
        network.wallets[1], chain, [Output(0, network.wallets[2].address, TOKEN, 1, AUTOMATIC)]
    )
    network.submit_operation(operation)["receipt"]
    request = {"transferId": operation.transfer_id}
    if not IS_CONTROL:
        network.signal_nodes(network.list_nodes("aggregator"), signal.SIGKILL)
    network.signal_nodes([network.get_node("gateway-1")], signal.SIGCONT)
    resumed_at = time.time()
    poll_until(lambda: "error" not in network.call("FindTransfers", request, stale_gateway), 20)
    pages = [network.call("FindTransfers", request, stale_gateway)]
    while token := pages[-1].get("nextPageToken"):
        pages.append(network.call("FindTransfers", {**request, "pageToken": token}, stale_gateway))
    log(
        "another gateway returns",
        network.call("FindTransfers", request),
        "; /readyz of gateway-1:",
        network.get_node("gateway-1").fetch_monitoring_page("/readyz"),
    )
    poll_until(lambda: network.call("FindTransfers", request, stale_gateway), 100)
    log(f"the first page that is not empty came {time.time() - resumed_at:.0f} s after SIGCONT")
    holds = any({"matches", "unansweredChains", "error"} & set(page) for page in pages)
    return holds, f"expected chain {chain} in matches or unansweredChains, or an error; got the pages {pages}"


run_test(test_search, Deployment)
