"""F12: slow subscribers of a busy chain delay no other client, and the gateway returns their memory.

SUBSCRIBER_COUNT clients read a history of 300,000 exits at 64 KiB/s each. Another client meanwhile reads 3,000 balances twice a
second. With --control the subscribers start at the chain's head, so they have no backlog.
"""

import asyncio
import os
import time

from harness.client import RECIPIENTS
from harness.deployment import INFO_LOG_FILTER, LARGE_BALANCE, Deployment
from harness.loads import SettlementProbe
from harness.runner import run_test
from harness.subscribers import Subscribers, pay_rows
from harness.verdict import IS_CONTROL, Verdict, log, summarize_violations
from harness.waiting import poll_until

ROW_COUNT = 300_000
SUBSCRIBER_COUNT = int(os.environ.get("SUBSCRIBER_COUNT", 130))
READ_SECONDS = 40
MAX_REFUSAL_SECONDS = 10
MAX_RETAINED_MIB = 256


def read_balances(network: Deployment) -> tuple[list[dict | None], float]:
    """Returns each call's error or None, and the longest time without a success."""
    errors, longest_seconds, start_time = [], 0.0, time.monotonic()
    success_time = start_time
    while time.monotonic() - start_time < READ_SECONDS:
        errors.append(network.call("GetBalances", {"chain": 1, "wallets": RECIPIENTS}).get("error"))
        longest_seconds = max(longest_seconds, time.monotonic() - success_time)
        success_time = success_time if errors[-1] else time.monotonic()
        time.sleep(0.5)
    return errors, round(longest_seconds, 1)


async def run_subscribers(network: Deployment, from_height: int) -> tuple[list[dict | None], float]:
    subscribers = Subscribers(network)
    reading = asyncio.create_task(asyncio.to_thread(read_balances, network))
    for index in range(SUBSCRIBER_COUNT):
        subscribers.add_subscriber(index, from_height, pause_seconds=1)
        await asyncio.sleep(0.01)
    result = await reading
    await subscribers.stop()
    log(f"the subscribers read {subscribers.byte_count >> 20} MiB, with errors {dict(subscribers.errors)}")
    return result


def test_slow_subscribers(network: Deployment) -> Verdict:
    network.generate(initial_balance=LARGE_BALANCE, log_filter=INFO_LOG_FILTER)
    network.pin_gateway("gateway-0")
    network.start(is_supervised=False)
    network.wait_until_ready()
    last_height = pay_rows(network, ROW_COUNT)
    probe, gateway = SettlementProbe(network), network.get_node("gateway-0")
    errors, longest_seconds = asyncio.run(run_subscribers(network, last_height + 1 if IS_CONTROL else 1))
    probe.stop()
    poll_until(lambda: gateway.read_memory_mib("VmRSS") <= MAX_RETAINED_MIB, 45, 1)
    refusals, retained_mib = [it["message"] for it in errors if it], gateway.read_memory_mib("VmRSS")
    violations = [f"no read succeeded for {longest_seconds} s: {refusals[-1:]}"] * (
        longest_seconds > MAX_REFUSAL_SECONDS
    )
    violations += probe.list_late_transfers() + [f"the gateway kept {retained_mib} MiB"] * (
        retained_mib > MAX_RETAINED_MIB
    )
    details = (
        f"with {len(refusals)} of {len(errors)} reads refused, a gateway peak of {gateway.read_memory_mib()} MiB and then "
        f"{retained_mib} MiB, and {probe.format_durations()}"
    )
    return summarize_violations(violations, f"another client's reads within {MAX_REFUSAL_SECONDS} s", details)


run_test(test_slow_subscribers, Deployment)
