"""API-5, A11: an operation overtakes an earlier one of its batch that got QUOTA_EXCEEDED, so the wrong one is refused for good.

A wallet holds 100. One batch withdraws 100 in 100 outputs, and then transfers 100 locally. In request order the withdrawal
executes and the transfer is refused. Another wallet has just used the chain's quota. The client resends the same batch
while it has a retriable error. `--control` leaves the quota unused.
"""

import asyncio

from reproduction import TOKEN, Network, run_scenario
from client import encode_base64
from protocol import AUTOMATIC, Output, Wallet


async def submit_batch(network: Network, is_control: bool) -> tuple[bool, str]:
    await network.run_operator_command("set-quota", 0, "--exits-per-second=20", "--burst-seconds=5")
    wallet, recipient = Wallet(network.random.randbytes(32)), network.wallet.address
    funding = await network.sign_outputs(0, Output(0, wallet.address, TOKEN, 100, ""))
    assert (await network.submit_operation(funding)).response
    outputs = (Output(1, recipient, TOKEN, 1, AUTOMATIC),) * 100
    network_id = bytes.fromhex(network.history.network_id)
    operations = [
        wallet.sign_operation(network_id, 0, network.random.randbytes(16).hex(), funding.valid_until_ms, item)
        for item in (outputs, (Output(0, recipient, TOKEN, 100, ""),))
    ]
    request = {"operations": [{"encoded": encode_base64(operation.encode())} for operation in operations]}
    if not is_control:
        assert (await network.submit_operation(await network.sign_outputs(0, *outputs))).response
    while True:
        errors = [
            result.get("error", {}) for result in (await network.fetch_response("SubmitBatch", request))["results"]
        ]
        print(outcomes := [error.get("code", "receipt") for error in errors])
        if not any(error.get("retriable") for error in errors):
            expected = ["receipt", "INSUFFICIENT_BALANCE"]
            return outcomes == expected, f"expected {expected}; got {outcomes}"
        await asyncio.sleep(2)


run_scenario(submit_batch)
