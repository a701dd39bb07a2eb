"""ISO-1: one source's unclaimed exits must not delay the listing of another source's.

Chain 0 sends a wallet on chain 2 10,000 manual exits of 1 unit, and chain 1 sends it one. The wallet reads 5 pages of its
unclaimed transfers. With --control chain 0 sends 10.
"""

import os
import time

from harness.api import split_result
from harness.client import TOKEN
from harness.deployment import INFO_LOG_FILTER, LARGE_BALANCE, Deployment
from harness.protocol import MANUAL, Output
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict

MAX_PAGE_COUNT = 5


def test_listing(network: Deployment) -> Verdict:
    network.generate(chain_count=3, initial_balance=LARGE_BALANCE, log_filter=INFO_LOG_FILTER)
    network.pin_gateway("gateway-0")
    network.start(is_supervised=False)
    network.wait_until_ready()
    sender, recipient = network.wallets[0], network.wallets[1].address
    for source, output_count in [(1, 1), *[(0, 1 if IS_CONTROL else 1000)] * 10]:
        outputs = (Output(2, recipient, TOKEN, 1, MANUAL),) * output_count
        valid_until_ms = int(time.time() * 1000) + 1_800_000
        operation = sender.sign_operation(
            bytes.fromhex(network.network_id), source, os.urandom(16).hex(), valid_until_ms, outputs
        )
        if error := network.submit_operation(operation, 120).get("error"):
            raise HarnessError(f"a withdrawal failed: {error}")

    def list_sources(filters: dict[str, int]) -> set[int]:
        request = {"chain": 2, "wallet": recipient, "role": "WALLET_ROLE_RECIPIENT", "pageSize": 1000, **filters}
        sources, page_count, deadline = set(), 0, time.monotonic() + 120
        while page_count < MAX_PAGE_COUNT:
            response, error = split_result(network.call_until_final("ListUnclaimedTransfers", request, 120))
            if error or time.monotonic() > deadline:
                raise HarnessError(f"no complete page: {error or response.get('unansweredChains')}")
            if response.get("unansweredChains"):
                continue
            sources |= {it["exit"].get("source", 0) for it in response.get("transfers", [])}
            if not response.get("nextPageToken"):
                break
            request["pageToken"], page_count = response["nextPageToken"], page_count + 1
        return sources

    if list_sources({"otherChain": 1}) != {1}:
        raise HarnessError("other_chain 1 does not list that source's exit")
    sources = sorted(list_sources({}))
    return sources == [0, 1], f"expected sources [0, 1] within {MAX_PAGE_COUNT} pages; got {sources}"


run_test(test_listing, Deployment)
