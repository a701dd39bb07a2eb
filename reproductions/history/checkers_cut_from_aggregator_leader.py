"""REP-5, BRF-2: the aggregator's leader keeps leading while it alone cannot reach the checkers, and no credit is certified.

Packets between the aggregator's leader and the checkers are dropped for 60 s. Every other link works, and both
aggregator followers reach all checkers. `--control` cuts a follower instead. With `--one-link`, the attestation
threshold is 3 of 3 and only one checker is cut.
"""

import asyncio
import sys

from reproduction import TOKEN, Network, run_scenario
from cluster import HOST_ROLES
from network_faults import build_one_way_rules
from protocol import AUTOMATIC, Output

CUT_SECONDS = 60
HOST_ROLES[:] = [["chain"]] * 3 + [["aggregator"]] * 3 + [["checker"]] * 3 + [["gateway", "relayer"]] * 3


async def cut_checkers(network: Network, is_control: bool) -> tuple[bool, str]:
    list_nodes, get_time = network.cluster.list_nodes, network.history.get_time
    checkers = list_nodes("checker")
    if "--one-link" in sys.argv:
        await network.run_operator_command("set-threshold", 3)
        checkers = checkers[:1]
    await asyncio.sleep(5)
    leader = await network.wait_for_leader("aggregator")
    target = next(node for node in list_nodes("aggregator") if (node == leader) != is_control)
    rules = [
        rule for node in checkers for rule in build_one_way_rules(target, node) + build_one_way_rules(node, target)
    ]
    async with network.faults.apply_rules(rules):
        await asyncio.sleep(2)
        operation = await network.sign_outputs(0, Output(1, network.wallet.address, TOKEN, 5, AUTOMATIC))
        assert (await network.submit_operation(operation)).response
        start = get_time()
        while get_time() < start + CUT_SECONDS:
            status = (await network.fetch_response("GetNetworkStatus", {}))["chains"][1]
            if int(status["totalClaims"]):
                break
            await asyncio.sleep(0.2)
        duration = get_time() - start
        print(
            "chain 1:", {name: value for name, value in status.items() if name in ("totalClaims", "lagMs", "problems")}
        )
        print("checkers' /readyz:", [(await network.cluster.fetch_monitoring(node, "readyz"))[0] for node in checkers])
        print("aggregator leader:", leader.name, "then", (await network.wait_for_leader("aggregator")).name)
    outcome = "credited" if int(status["totalClaims"]) else "still not credited"
    return duration <= 10, f"expected a credit within 10 s; {outcome} after {duration:.1f} s"


run_scenario(cut_checkers)
