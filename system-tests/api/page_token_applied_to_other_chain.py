"""API-14, API-16: asking again for an unanswered chain must list all of its items.

Chains 0 and 1 each hold manual transfers to one wallet on chain 2. Chain 1 is paused with SIGSTOP while the
second page is read, so that page names it in unanswered_chains. As docs/api.md advises, the request is then
repeated with other_chain = 1. With --control, the repeated request leaves out its page_token.
"""

from harness.client import RECIPIENTS, TOKEN
from harness.deployment import Deployment
from harness.protocol import MANUAL, Output
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict

TRANSFER_COUNTS = {0: 150, 1: 120}


def test_page_token(network: Deployment) -> Verdict:
    network.create(chain_count=3)
    network.pinned_gateway = network.gateways[0]
    for chain, count in TRANSFER_COUNTS.items():
        network.withdraw(chain, [Output(2, RECIPIENTS[0], TOKEN, 1, MANUAL)] * count)
    request = {"chain": 2, "wallet": RECIPIENTS[0], "role": "WALLET_ROLE_RECIPIENT"}
    request["pageToken"] = network.call_checked("ListUnclaimedTransfers", request)["nextPageToken"]
    replicas = [node.get_process() for node in network.list_replicas("chain-1")]
    for replica in replicas:
        replica.suspend()
    second_page = network.call_checked("ListUnclaimedTransfers", request)
    for replica in replicas:
        replica.resume()
    if [entry["chain"] for entry in second_page.get("unansweredChains", [])] != [1]:
        raise HarnessError(f"the second page does not name chain 1: {second_page.get('unansweredChains')}")
    if IS_CONTROL:
        del request["pageToken"]
    transfers = []
    while True:
        page = network.call_until_final("ListUnclaimedTransfers", {**request, "otherChain": 1}, 40)
        if page.get("error", {}).get("code") == "INVALID_ARGUMENT":
            return True, "expected all transfers of chain 1 or a refusal of the token; got INVALID_ARGUMENT"
        if "error" in page or page.get("unansweredChains"):
            raise HarnessError(f"the page is incomplete: {page.get('error') or page['unansweredChains']}")
        transfers += page.get("transfers", [])
        if not page.get("nextPageToken"):
            break
        request["pageToken"] = page["nextPageToken"]
    expected_count = TRANSFER_COUNTS[1]
    summary = (
        f"expected the {expected_count} unclaimed transfers of chain 1; got {len(transfers)} and no next_page_token"
    )
    return len(transfers) == expected_count, summary


run_test(test_page_token, Deployment)
