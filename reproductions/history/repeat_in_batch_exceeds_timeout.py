"""API-9, BRF-2: at the fixed cadence, a batch of three operations times out if one repeats an old transfer id.

No fault. The batch is [an old operation of wallet A, a new one of A, a new one of B], sent early in a slot.
`--control` sends a new operation of A instead of the old one.
"""

import asyncio

from reproduction import TOKEN, Network, run_scenario
from client import encode_base64
from protocol import MANUAL, Output, Wallet, format_address


async def submit_batch(network: Network, is_control: bool) -> tuple[bool, str]:
    wallet = Wallet(network.random.randbytes(32))
    output = Output(0, wallet.address, TOKEN, 100, "")
    old_operation = await network.sign_outputs(0, output)
    assert (await network.submit_operation(old_operation)).response
    leader = await network.wait_for_leader("chain-0")
    outputs = [Output(1, format_address(network.random.randbytes(20)), TOKEN, 1, MANUAL) for _ in range(1000)]
    while not any(leader.state_directory.glob("data/state/*/ids-*")):  # Until the old id is flushed.
        await asyncio.gather(*[network.submit_operation(await network.sign_outputs(0, *outputs)) for _ in range(12)])
    operations = [
        await network.sign_outputs(0, output) if is_control else old_operation,
        await network.sign_outputs(0, output),
        wallet.sign_operation(
            bytes.fromhex(network.history.network_id), 0, "00" * 16, old_operation.valid_until_ms, (output,)
        ),
    ]
    request = {"operations": [{"encoded": encode_base64(operation.encode())} for operation in operations]}
    call = await network.client.call(network.client.choose_gateway(), "SubmitBatch", request)
    outcomes = [result.get("error", {}).get("code", "receipt") for result in call.response["results"]]
    return outcomes == ["receipt"] * 3, f"expected three receipts; got {outcomes} after {call.end - call.start:.1f} s"


run_scenario(submit_batch, cadence="fixed")
