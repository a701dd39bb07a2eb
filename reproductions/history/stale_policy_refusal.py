"""API-6, P4: a deposed sequencer answers the claim of an acknowledged exit with a final REFUSED_BY_POLICY.

Chain 1 blocks source 0. Its sequencer and one gateway are cut off from its other replicas, as with a zone. The new
sequencer unblocks the source, and acknowledges the claim. The client then repeats the claim at the cut-off gateway.
`--control` cuts nothing.
"""

import asyncio

from reproduction import TOKEN, Network, run_scenario
from network_faults import build_one_way_rules
from protocol import MANUAL, Output

ROUND_COUNT = 5


async def run_round(network: Network, version: int, is_control: bool) -> list[str]:
    await network.set_blocked_sources(1, version, [0])
    operation = await network.sign_outputs(0, Output(1, network.wallet.address, TOKEN, 5, MANUAL))
    position = (await network.submit_operation(operation)).response["receipt"]["exits"][0]["position"]
    request = {"proof": (await network.fetch_response("GetClaimProof", {"source": 0, "position": position}))["proof"]}
    sequencer = await network.wait_for_leader("chain-1")
    gateway, client = network.cluster.list_nodes("gateway")[0], network.client
    address = gateway.read_config()["public_listen_address"]
    client.gateways = [other for other in client.gateways if other != address]
    query = {"destination": 1, "source": 0, "position": position}
    await asyncio.gather(*(client.call(target, "IsClaimed", query) for target in [address, *client.gateways]))
    others = [node for prefix in ("chain-1-", "gateway") for node in network.cluster.list_nodes(prefix)]
    pairs = [(node, other) for node in (sequencer, gateway) for other in others if other not in (sequencer, gateway)]
    rules = [rule for pair in pairs for rule in build_one_way_rules(*pair) + build_one_way_rules(*pair[::-1])]
    async with network.faults.apply_rules([] if is_control else rules):
        await network.set_blocked_sources(1, version + 1, [])
        result = (await network.fetch_response("Claim", request))["results"][0]
        assert "receipt" in result, result
        claim, is_claimed = (
            await client.call(address, "Claim", request),
            await client.call(address, "IsClaimed", query, 2),
        )
    result = {"error": claim.error} if claim.error else claim.response["results"][0]
    error = result.get("error")
    print(
        f"position {position} has a receipt; then Claim: {error or 'receipt'}; IsClaimed: {is_claimed.error or 'claimed'}"
    )
    await asyncio.sleep(4)
    return [error["code"]] if error and not error["retriable"] else []


async def run_rounds(network: Network, is_control: bool) -> tuple[bool, str]:
    codes = [code for index in range(ROUND_COUNT) for code in await run_round(network, 1 + 2 * index, is_control)]
    return not codes, (
        "expected the first receipt or a retriable error for each repeat of an acknowledged claim; "
        f"got {len(codes)} final errors in {ROUND_COUNT} rounds: {sorted(set(codes))}"
    )


run_scenario(run_rounds)
