"""OPS-15: a chain that missed the push of `close-chain` debits a withdrawal to the closed chain.

The cadence is fixed. The operator's machine cannot connect to chain 0's replicas, but all nodes reach each other. The
withdrawal is signed 3 s after the command has exited with 0. `--control` lets the operator connect.
"""

import asyncio

from reproduction import TOKEN, Network, run_scenario
from network_faults import OPERATOR_MARK, match_connections
from protocol import AUTOMATIC, Output


async def close_chain(network: Network, is_control: bool) -> tuple[bool, str]:
    nodes = [] if is_control else network.cluster.list_nodes("chain-0-")
    output = Output(1, network.wallet.address, TOKEN, 5, AUTOMATIC)
    assert (await network.submit_operation(await network.sign_outputs(0, output))).response  # A slot has just begun.
    async with network.faults.apply_rules(
        [f"{match_connections(OPERATOR_MARK, node)} reject with tcp reset" for node in nodes]
    ):
        await network.run_operator_command("close-chain", 1)
    await asyncio.sleep(3)
    call = await network.submit_operation(await network.sign_outputs(0, output))
    outcome = call.error["code"] if call.error else "a certified receipt"
    return outcome == "INVALID_DESTINATION", f"expected INVALID_DESTINATION; got {outcome}"


run_scenario(close_chain, cadence="fixed")
