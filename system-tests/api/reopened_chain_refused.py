"""API-19, API-2: after `operator resume-chain` has returned, nodes that missed its push give final errors for the chain.

Chain 1 is closed. The operator's machine cannot connect to chain 0's replicas or to one gateway while it reopens chain 1.
All nodes reach each other throughout. `--control` leaves the operator's connections alone.
The cadence is fixed unless `--adaptive` is given, at which only the gateway's error shows.
"""

import sys
import time

from harness.api import encode_operation
from harness.deployment import Deployment
from harness.firewall import apply_rules, build_operator_rules
from harness.partitions import generate_separate_hosts
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log


def test_reopened_chain(network: Deployment) -> Verdict:
    generate_separate_hosts(network, "adaptive" if "--adaptive" in sys.argv else "fixed")
    network.start()
    stale_gateway, gateway, _ = network.list_nodes("gateway")
    rules = build_operator_rules([] if IS_CONTROL else [stale_gateway, *network.list_replicas("chain-0")])
    errors = []
    for _ in range(3):
        network.retry_operator("close-chain", 1)
        time.sleep(1)
        with apply_rules(rules):
            log("resume-chain:", str(network.retry_operator("resume-chain", 1))[:300])
        status = network.call("GetNetworkStatus", {}, gateway.public_address)
        assert status["chains"][1]["active"], status
        result = network.call("Submit", encode_operation(network.sign_withdrawal(0, 1, 5)), gateway.public_address)
        page = network.call("FindWallet", {"wallet": network.wallets[0].address}, stale_gateway.public_address)
        assert "error" not in page, page
        log("GetNetworkStatus has chain 1 active; then Submit:", result.get("error", "receipt"), "; FindWallet:", page)
        errors += [("Submit", result["error"])] if "error" in result else []
        errors += [("FindWallet", item["error"]) for item in page.get("unansweredChains", [])]
    codes = [f"{method} {error['code']}" for method, error in errors if not error["retriable"]]
    return not codes, f"expected no final error about the reopened chain in 3 rounds; got {codes}"


run_test(test_reopened_chain, Deployment)
