"""API-19: after `operator set-quota` has raised a quota, a chain that missed its push refuses a withdrawal for good.

The cadence is fixed. The operator's machine cannot connect to chain 0's replicas. `--control` lets it connect.
"""

import asyncio

from reproduction import TOKEN, Network, run_scenario
from network_faults import OPERATOR_MARK, match_connections
from protocol import MANUAL, Output


async def raise_quota(network: Network, is_control: bool) -> tuple[bool, str]:
    nodes, codes = [] if is_control else network.cluster.list_nodes("chain-0-"), []
    rules = [f"{match_connections(OPERATOR_MARK, node)} reject with tcp reset" for node in nodes]
    for _ in range(3):
        await network.run_operator_command("set-quota", 0, "--exits-per-second=5", "--burst-seconds=1")
        await asyncio.sleep(1)
        async with network.faults.apply_rules(rules):
            await network.run_operator_command("set-quota", 0, "--exits-per-second=1000", "--burst-seconds=1")
        assert (await network.fetch_response("GetNetworkStatus", {}))["chains"][0]["quotaExitsPerSecond"] == 1000
        outputs = [Output(1, network.wallet.address, TOKEN, 5, MANUAL)] * 10
        call = await network.submit_operation(await network.sign_outputs(0, *outputs))
        print("GetNetworkStatus has 1,000 exits a second; then Submit of 10 outputs:", call.error or "receipt")
        codes += [call.error["code"]] if call.error else []
    return not codes, f"expected a receipt in each of 3 rounds; got the final errors {codes}"


run_scenario(raise_quota, cadence="fixed")
