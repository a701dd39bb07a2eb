"""API-2, API-16: FindWallet drops a destination from incoming_chains while a later exit to the wallet is uncertified.

No fault is needed. A wallet has one certified, unclaimed exit from chain 0 to chain 1. Further payments to it follow,
while FindWallet is polled. `--control` sends those payments to another wallet.
"""

import asyncio

from reproduction import TOKEN, Network, run_scenario
from protocol import MANUAL, Output, Wallet


async def poll_during_payments(network: Network, is_control: bool) -> tuple[bool, str]:
    recipient, other = (Wallet(network.random.randbytes(32)).address for _ in range(2))
    request = {"wallet": recipient, "includeIncoming": True}

    async def send_payments(wallet: str, count: int) -> None:
        for _ in range(count):
            call = await network.submit_operation(await network.sign_outputs(0, Output(1, wallet, TOKEN, 5, MANUAL)))
            assert call.response, call.error

    await send_payments(recipient, 1)
    assert await network.fetch_response("FindWallet", request) == {"incomingChains": [1]}
    payments, pages = asyncio.create_task(send_payments(other if is_control else recipient, 100)), []
    while not payments.done():
        pages.append(await network.fetch_response("FindWallet", request))
        await asyncio.sleep(0.003)
    await payments
    wrong_pages = [page for page in pages if "incomingChains" not in page and "unansweredChains" not in page]
    return not wrong_pages, (
        f"expected incomingChains [1] in all {len(pages)} answers; got {len(wrong_pages)} without it, such as {wrong_pages[:1]}"
    )


run_scenario(poll_during_payments)
