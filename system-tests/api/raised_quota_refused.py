"""API-19: after `operator set-quota` has raised a quota, a chain that missed its push refuses a withdrawal for good.

The cadence is fixed. The operator's machine cannot connect to chain 0's replicas. `--control` lets it connect.
"""

import time

from harness.client import TOKEN
from harness.deployment import Deployment
from harness.firewall import apply_rules, build_operator_rules
from harness.partitions import MAX_CALL_SECONDS, generate_separate_hosts
from harness.protocol import MANUAL, Output
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log


def test_raised_quota(network: Deployment) -> Verdict:
    generate_separate_hosts(network, "fixed")
    network.start()
    rules, codes = build_operator_rules([] if IS_CONTROL else network.list_replicas("chain-0")), []
    for _ in range(3):
        network.retry_operator("set-quota", 0, "--exits-per-second=5", "--burst-seconds=1")
        time.sleep(1)
        with apply_rules(rules):
            network.retry_operator("set-quota", 0, "--exits-per-second=1000", "--burst-seconds=1")
        assert network.call_checked("GetNetworkStatus", {})["chains"][0]["quotaExitsPerSecond"] == 1000
        outputs = [Output(1, network.wallets[0].address, TOKEN, 5, MANUAL)] * 10
        result = network.submit_operation(network.sign_operation(network.wallets[0], 0, outputs), MAX_CALL_SECONDS)
        log("GetNetworkStatus has 1,000 exits a second; then Submit of 10 outputs:", result.get("error", "receipt"))
        codes += [result["error"]["code"]] if "error" in result else []
    return not codes, f"expected a receipt in each of 3 rounds; got the final errors {codes}"


run_test(test_raised_quota, Deployment)
