"""API-19, API-2: after `operator resume-chain` has returned, nodes that missed its push give final errors for the chain.

Chain 1 is closed. The operator's machine cannot connect to chain 0's replicas or to one gateway while it reopens chain 1.
All nodes reach each other throughout. `--control` leaves the operator's connections alone.
The cadence is fixed unless `--adaptive` is given, at which only the gateway's error shows.
"""

import asyncio
import sys

from reproduction import TOKEN, Network, run_scenario
from client import encode_base64
from network_faults import OPERATOR_MARK, match_connections
from protocol import AUTOMATIC, Output


async def reopen_chain(network: Network, is_control: bool) -> tuple[bool, str]:
    cluster, client, wallet = network.cluster, network.client, network.wallet.address
    stale_gateway, gateway, _ = cluster.list_nodes("gateway")
    stale_address, address = (node.read_config()["public_listen_address"] for node in (stale_gateway, gateway))
    errors = []
    for _ in range(3):
        await network.run_operator_command("close-chain", 1)
        await asyncio.sleep(1)
        nodes = [] if is_control else [stale_gateway, *cluster.list_nodes("chain-0-")]
        async with network.faults.apply_rules(
            [f"{match_connections(OPERATOR_MARK, node)} reject with tcp reset" for node in nodes]
        ):
            result = await network.run_operator_command("resume-chain", 1)
        print("resume-chain:", str(result)[:300])
        status = (await client.call(address, "GetNetworkStatus", {})).response
        assert status["chains"][1]["active"], status
        request = {
            "encoded": encode_base64((await network.sign_outputs(0, Output(1, wallet, TOKEN, 5, AUTOMATIC))).encode())
        }
        withdrawal = await client.call(address, "Submit", request)
        page = (await client.call(stale_address, "FindWallet", {"wallet": wallet})).response
        print("GetNetworkStatus has chain 1 active; then Submit:", withdrawal.error or "receipt", "; FindWallet:", page)
        errors += [("Submit", withdrawal.error)] if withdrawal.error else []
        errors += [("FindWallet", item["error"]) for item in page.get("unansweredChains", [])]
    codes = [f"{method} {error['code']}" for method, error in errors if not error["retriable"]]
    return not codes, f"expected no final error about the reopened chain in 3 rounds; got {codes}"


run_scenario(reopen_chain, cadence="adaptive" if "--adaptive" in sys.argv else "fixed")
