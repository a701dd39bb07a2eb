"""BRF-2, P5: at the fixed cadence, lowering a quota leaves an honest chain's accepted automatic transfers uncredited.

The sequencer has admitted 300 outputs into its draft under the old quota. The operator lowers the burst to 200 before the
slot ends, so the whole epoch is over quota. With --control, the operator waits for the receipts first.
"""

import asyncio

from reproduction import TOKEN, Network, run_scenario
from protocol import AUTOMATIC, Output
from workload import build_status_request


async def lower_quota(network: Network, is_control: bool) -> tuple[bool, str]:
    output = Output(1, network.wallet.address, TOKEN, 1, AUTOMATIC)
    await network.submit_operation(await network.sign_outputs(0, output))  # Returns at the start of a slot.
    operations = [await network.sign_outputs(0, *[output] * 10) for _ in range(30)]
    submissions = asyncio.gather(*map(network.submit_operation, operations))
    await (submissions if is_control else asyncio.sleep(2))
    await network.run_operator_command("set-quota", 0, "--exits-per-second=10", "--burst-seconds=20")
    assert all(call.response for call in await submissions)
    await asyncio.sleep(35)
    statuses = [await network.fetch_response("GetTransferStatus", build_status_request(item)) for item in operations]
    waits = [status["waitingFor"] for status in statuses if status["stage"] != "STAGE_SETTLED"]
    exit_code, _ = await network.cluster.run_command("status", "--check", "--deployment=deployment")
    return not waits, (
        f"expected 30 automatic transfers to settle; 35 s after their receipts {len(waits)} wait for {set(waits)}, "
        f"and `status --check` exits with {exit_code}"
    )


run_scenario(lower_quota, cadence="fixed")
