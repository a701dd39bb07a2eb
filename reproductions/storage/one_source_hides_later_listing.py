"""ISO-1: one source's unclaimed exits must not delay the listing of another source's.

Chain 0 sends a wallet on chain 2 10,000 manual exits of 1 unit, and chain 1 sends it one. The wallet reads 5 pages of its
unclaimed transfers. With --control chain 0 sends 10.
"""

import os
import time

from harness import IS_CONTROL, TOKEN, Cluster, HarnessError, run_test
from protocol import MANUAL, Output

MAX_PAGE_COUNT = 5


def test_listing() -> tuple[bool, str]:
    with Cluster(chain_count=3) as cluster:
        cluster.start()
        sender, recipient = cluster.wallets[0], cluster.wallets[1].address
        for source, output_count in [(1, 1), *[(0, 1 if IS_CONTROL else 1000)] * 10]:
            outputs = (Output(2, recipient, TOKEN, 1, MANUAL),) * output_count
            valid_until_ms = int(time.time() * 1000) + 1_800_000
            operation = sender.sign_operation(cluster.network_id, source, os.urandom(16).hex(), valid_until_ms, outputs)
            if error := cluster.submit_operation(operation, 120)[1]:
                raise HarnessError(f"a withdrawal failed: {error}")

        def list_sources(filters: dict[str, int]) -> set[int]:
            request = {"chain": 2, "wallet": recipient, "role": "WALLET_ROLE_RECIPIENT", "pageSize": 1000, **filters}
            sources, page_count, deadline = set(), 0, time.monotonic() + 120
            while page_count < MAX_PAGE_COUNT:
                response, error = cluster.call_until_final("ListUnclaimedTransfers", request, 120)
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


run_test(test_listing)
