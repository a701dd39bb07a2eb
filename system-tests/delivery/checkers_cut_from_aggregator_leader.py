"""REP-5, BRF-2: the aggregator's leader keeps leading while it alone cannot reach the checkers, and no credit is certified.

Packets between the aggregator's leader and the checkers are dropped for 60 s. Every other link works, and both
aggregator followers reach all checkers. `--control` cuts a follower instead. With `--one-link`, the attestation
threshold is 3 of 3 and only one checker is cut.
"""

import sys
import time

from harness.client import TOKEN
from harness.deployment import Deployment
from harness.firewall import apply_rules, build_link_rules
from harness.partitions import MAX_CALL_SECONDS, generate_separate_hosts
from harness.protocol import Output
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import measure_wait

CUT_SECONDS = 60
HOST_ROLES = [["chain"]] * 3 + [["aggregator"]] * 3 + [["checker"]] * 3 + [["gateway", "relayer"]] * 3


def test_cut_checkers(network: Deployment) -> Verdict:
    generate_separate_hosts(network, host_roles=HOST_ROLES)
    network.start()
    checkers = network.list_nodes("checker")
    if "--one-link" in sys.argv:
        network.retry_operator("set-threshold", 3)
        checkers = checkers[:1]
    time.sleep(5)
    leader, follower, _ = network.wait_for_leader("aggregator")

    def fetch_status():
        return network.call_checked("GetNetworkStatus", {}, MAX_CALL_SECONDS)["chains"][1]

    with apply_rules(rule for node in checkers for rule in build_link_rules(follower if IS_CONTROL else leader, node)):
        time.sleep(2)
        network.withdraw(0, [Output(1, network.wallets[0].address, TOKEN, 5)])
        duration = measure_wait(lambda: int(fetch_status()["totalClaims"]), CUT_SECONDS, 0.2)
        log("chain 1:", {key: it for key, it in fetch_status().items() if key in ("totalClaims", "lagMs", "problems")})
        log("checkers' /readyz:", [node.fetch_readiness()[0] for node in checkers])
        log("aggregator leader:", leader, "then", network.wait_for_leader("aggregator")[0])
    outcome = f"none in {CUT_SECONDS} s" if duration is None else f"one after {duration:.1f} s"
    return duration is not None and duration <= 10, f"expected a credit within 10 s; got {outcome}"


run_test(test_cut_checkers, Deployment)
