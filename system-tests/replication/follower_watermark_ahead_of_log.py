"""REP-10: a crashed follower with an intact disk stays behind the restart gate beside a dead peer.

Default settings, supervised hosts. A follower's disk takes SYNC_SECONDS for a flush, so it hears of commits before it has
written those entries. Under load its process is killed, and the leader's host dies at the same moment. The same supervisor
restarts the follower. With --control the load ends 2 s before both faults. With --plain-disk no disk is delayed.
"""

import os
import signal
import sys
import time

from harness.api import split_result
from harness.deployment import INFO_LOG_FILTER, LARGE_BALANCE, Deployment
from harness.faulty_disk import FaultyDisk
from harness.loads import WithdrawalLoad
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import poll_until

SYNC_SECONDS = float(os.environ.get("SYNC_SECONDS", 0.3))
GROUP = os.environ.get("GROUP", "aggregator")
ROUND_COUNT = int(os.environ.get("ROUND_COUNT", 6))
OUTPUT_COUNT = int(os.environ.get("OUTPUT_COUNT", 20))


def test_watermark(network: Deployment) -> Verdict:
    network.generate(chain_count=3, initial_balance=LARGE_BALANCE, log_filter=INFO_LOG_FILTER)
    network.pin_gateway("gateway-0")
    replicas, disks = network.list_replicas(GROUP), {}
    for node in [] if "--plain-disk" in sys.argv else replicas[1:]:
        disks[node] = FaultyDisk(node.state_directory)
        network.cleanups.append(disks[node].close)
    network.start()
    network.wait_until_ready()
    for round_number in range(1, ROUND_COUNT + 1):
        leader, _, follower = network.wait_for_leader(GROUP)
        gateways = [it for it in network.list_nodes("gateway") if it.host != leader.host]
        network.pinned_gateway = gateways[0].public_address
        for node, disk in disks.items():
            disk.set_mode(f"slow {SYNC_SECONDS}" if node is follower else "healthy")
        load = WithdrawalLoad(network, chains=(0, 1, 2) * 3, output_counts=(OUTPUT_COUNT,))
        time.sleep(2)
        if IS_CONTROL:
            load.stop()
            time.sleep(2)
        process = follower.get_process()
        leader.send_signal(signal.SIGKILL)
        process.kill()
        network.kill_host(leader.host)
        load.stop(0)
        time.sleep(0.5)
        if not poll_until(lambda: network.find_leader(GROUP), 25, 0.05):
            _, error = split_result(network.submit_operation(network.sign_random_withdrawal(0), 1))
            log(f"roles {[node.fetch_role() for node in replicas]}; a new withdrawal gets {error}")
            readiness = follower.fetch_readiness()
            network.start_host(leader.host)
            log(
                f"a leader after the dead host returned: {bool(poll_until(lambda: network.find_leader(GROUP), 20, 0.05))}"
            )
            return (
                False,
                f"expected a leader of {GROUP}; got none for 25 s in round {round_number}, and /readyz {readiness}",
            )
        network.start_host(leader.host)
        network.wait_until_ready()
        log(f"round {round_number} recovered")
    return True, f"expected a leader of {GROUP} beside the dead host; got one in all {ROUND_COUNT} rounds"


run_test(test_watermark, Deployment)
