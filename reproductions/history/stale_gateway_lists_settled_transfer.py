"""API-2: a gateway that missed `resume-chain` lists a transfer that was sent and settled afterwards as unclaimed.

The operator's machine cannot connect to one gateway while it reopens chain 1. All nodes reach each other. `--control`
lets it connect.
"""

import asyncio

from reproduction import TOKEN, Network, run_scenario
from client import encode_base64
from network_faults import OPERATOR_MARK, match_connections
from protocol import AUTOMATIC, Output
from workload import build_status_request


async def reopen_chain(network: Network, is_control: bool) -> tuple[bool, str]:
    gateways, client, wrong_count = network.cluster.list_nodes("gateway"), network.client, 0
    stale_address, other_address, _ = (node.read_config()["public_listen_address"] for node in gateways)
    rules = [] if is_control else [f"{match_connections(OPERATOR_MARK, gateways[0])} reject with tcp reset"]
    request = {"chain": 0, "wallet": network.wallet.address, "role": "WALLET_ROLE_SENDER"}
    for _ in range(3):
        await network.run_operator_command("close-chain", 1)
        async with network.faults.apply_rules(rules):
            await network.run_operator_command("resume-chain", 1)
        operation = await network.sign_outputs(0, Output(1, network.wallet.address, TOKEN, 5, AUTOMATIC))
        assert (await client.call(other_address, "Submit", {"encoded": encode_base64(operation.encode())})).response
        query = build_status_request(operation)
        while (await client.call(stale_address, "GetTransferStatus", query)).response["stage"] != "STAGE_SETTLED":
            await asyncio.sleep(0.02)
        start, causes = network.history.get_time(), []
        while transfers := (await client.call(stale_address, "ListUnclaimedTransfers", request)).response.get(
            "transfers"
        ):
            causes = [transfer["waitingFor"] for transfer in transfers]
            if network.history.get_time() > start + 20:
                break
            await asyncio.sleep(0.1)
        print(f"STAGE_SETTLED, then the same gateway lists {causes} for {network.history.get_time() - start:.1f} s")
        wrong_count += bool(causes)
    return not wrong_count, f"expected no unclaimed transfer; got some in {wrong_count} of 3 rounds"


run_scenario(reopen_chain)
