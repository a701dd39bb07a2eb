"""BRF-2, ISO-10: one broken link, between a source's sequencer and one relayer, delays automatic transfers beyond 10 s.

Chain 0 pays chain 1 twice a second. The link between chain 0's sequencer and each relayer is cut in turn, and the cut is
kept for 45 s at the relayer that chain 1 uses. Two other relayers reach both chains. `--control` cuts nothing.
"""

import asyncio

from reproduction import TOKEN, Network, run_scenario
from network_faults import build_one_way_rules
from protocol import AUTOMATIC, Output

CUT_SECONDS = 45


async def measure_transfer(network: Network) -> float:
    """Returns the seconds from the withdrawal's receipt until the credit."""
    operation = await network.sign_outputs(0, Output(1, network.wallet.address, TOKEN, 5, AUTOMATIC))
    position = (await network.submit_operation(operation)).response["receipt"]["exits"][0]["position"]
    start = network.history.get_time()
    while not (await network.fetch_response("IsClaimed", {"destination": 1, "source": 0, "position": position}))[
        "claimed"
    ]:
        await asyncio.sleep(0.2)
    return network.history.get_time() - start


async def cut_each_link(network: Network, is_control: bool) -> tuple[bool, str]:
    await asyncio.sleep(22)  # The preferred replicas take over within this time.
    transfers = []
    for relayer in network.cluster.list_nodes("relayer"):
        sequencer = await network.wait_for_leader("chain-0")
        rules = build_one_way_rules(sequencer, relayer) + build_one_way_rules(relayer, sequencer)
        async with network.faults.apply_rules([] if is_control else rules):
            tasks = []
            while len(tasks) < (6 if tasks and tasks[0].done() and tasks[0].result() < 2 else 2 * CUT_SECONDS):
                tasks.append(asyncio.create_task(measure_transfer(network)))
                await asyncio.sleep(0.5)
        durations = await asyncio.gather(*tasks)
        print(f"{relayer.name}, seconds of every fourth transfer:", [round(value, 1) for value in durations[::4]])
        transfers += durations
    late_count = sum(duration > 10 for duration in transfers)
    return (
        not late_count,
        f"expected every credit within 10 s; got {late_count} of {len(transfers)} later, up to {max(transfers):.1f} s",
    )


run_scenario(cut_each_link)
