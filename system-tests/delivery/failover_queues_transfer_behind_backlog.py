"""ISO-9: transfers that are in flight when the destination's sequencer fails wait for the whole backlog.

Chain 1 unblocks a backlog of 60,000 exits, which it credits at the quota of 1,000 a second. Ten new transfers a second
are sent, and chain 1's sequencer is paused once, or with `--kill` killed. `--control` pauses a follower instead. `--fixed` selects that cadence.
"""

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness.client import TOKEN
from harness.deployment import Deployment
from harness.partitions import generate_separate_hosts, wait_for_settlement
from harness.protocol import Output
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log

CADENCE, DEADLINE_SECONDS = ("fixed", 30) if "--fixed" in sys.argv else ("adaptive", 10)
WITHDRAWAL_COUNT, TRANSFER_COUNT = 60, 160


def test_failover(network: Deployment) -> Verdict:
    generate_separate_hosts(network, CADENCE)
    network.start()
    output = Output(1, network.wallets[0].address, TOKEN, 1)
    network.call_checked("SetClaimPolicy", network.sign_policy(1, 1, blocked_sources=[0]))
    with ThreadPoolExecutor(WITHDRAWAL_COUNT) as executor:
        list(executor.map(lambda _: network.withdraw(0, [output] * 1000), range(WITHDRAWAL_COUNT)))
    network.retry_operator("set-quota", 0, "--exits-per-second", 1000, "--burst-seconds", 1)
    time.sleep(7)
    network.call_checked("SetClaimPolicy", network.sign_policy(1, 2))
    start_time, futures = time.monotonic(), []
    process = network.wait_for_leader("chain-1")[1 if IS_CONTROL else 0].get_process()

    def settle_transfer():
        send_time = time.monotonic()
        wait_for_settlement(network, network.withdraw(0, [output]), 1)
        return round(send_time - start_time, 1), round(time.monotonic() - send_time, 1)

    with ThreadPoolExecutor(TRANSFER_COUNT) as executor:
        for index in range(TRANSFER_COUNT):
            futures.append(executor.submit(settle_transfer))
            if index == TRANSFER_COUNT // 2:
                process.send_signal(signal.SIGKILL if "--kill" in sys.argv else signal.SIGSTOP)
            time.sleep(0.1)
        log("claims:", network.call_checked("GetNetworkStatus", {})["chains"][1]["totalClaims"])
    results = [future.result() for future in futures]
    late_results = [result for result in results if result[1] > DEADLINE_SECONDS]
    log("late transfers, as (time sent, duration):", late_results[:3], "...", late_results[3:][-2:])
    return not late_results, (
        f"expected {TRANSFER_COUNT} new transfers within {DEADLINE_SECONDS} s each; {len(late_results)} were late, "
        f"the longest took {max(duration for _, duration in results)} s"
    )


run_test(test_failover, Deployment)
