"""REP-8, REP-6, P1, P4: two aggregator replicas without `tables` discard their intact logs, and the group signs again.

One aggregator follower is stopped for two seconds, as in a rolling restart. The other two replicas then stop, and lose
state/generation-0/tables. No log file is touched, and every chain keeps running. All three start again.
With --control only the table files in that directory are deleted, which the replicas detect as damage.
"""

import shutil
import threading
import time

from harness.api import split_result
from harness.deployment import INFO_LOG_FILTER, LARGE_BALANCE, Deployment
from harness.loads import WithdrawalLoad
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import wait_until

# These only shorten the time until the first log segment is recycled.
SETTINGS = """[settings.aggregator.replication]
flush_interval_bytes = 100000
min_flush_interval_ms = 1000
retained_log_bytes = 50000
"""


def record_checkpoints(network: Deployment, checkpoints, is_stopped):
    while not is_stopped.wait(0.003):
        response = network.call("GetNetworkInfo", {})
        if "checkpoint" in response:
            checkpoints[int(response["checkpoint"]["sequence"])] = (
                response["encodedCheckpoint"],
                response["checkpoint"],
            )


def test_aggregator_without_tables(network: Deployment) -> Verdict:
    network.generate(chain_count=4, settings=SETTINGS, initial_balance=LARGE_BALANCE, log_filter=INFO_LOG_FILTER)
    network.pin_gateway("gateway-0")
    network.start(is_supervised=False)
    network.wait_until_ready()
    replicas = network.list_replicas("aggregator")
    load = WithdrawalLoad(network, chains=(0, 1, 2, 3) * 2, output_counts=(1,), pause_seconds=0.005)
    first_segment = "log/00000000000000000000.log"
    wait_until(lambda: not any((it.data_directory / first_segment).exists() for it in replicas), 120, "a log purge")
    load.stop()
    leader, follower, lagging_replica = network.wait_for_leader("aggregator")
    old_checkpoints, new_checkpoints, is_stopped = {}, {}, threading.Event()
    recorder = threading.Thread(target=record_checkpoints, args=(network, old_checkpoints, is_stopped), daemon=True)
    recorder.start()
    time.sleep(1)
    lagging_replica.stop()
    time.sleep(2)
    claim = network.settle_random_transfer(1)
    is_stopped.set()
    recorder.join()
    log(f"acknowledged {claim}; the latest checkpoint is {max(old_checkpoints)}")
    for node in (leader, follower):
        node.stop()
    stop_time_ms = time.time() * 1000
    for node in (leader, follower):
        (tables,) = node.data_directory.glob("state/generation-*/tables")
        if IS_CONTROL:
            for path in (tables / "tables").iterdir():
                path.unlink()
        else:
            shutil.rmtree(tables)
    is_stopped = threading.Event()
    threading.Thread(target=record_checkpoints, args=(network, new_checkpoints, is_stopped), daemon=True).start()
    for node in replicas:
        node.start()
    time.sleep(10)
    receipt, error = split_result(network.submit_operation(network.sign_random_withdrawal(0), 10))
    is_stopped.set()
    numbers = sorted(old_checkpoints.keys() & new_checkpoints.keys())
    forked_numbers = [it for it in numbers if old_checkpoints[it][0] != new_checkpoints[it][0]]
    log(f"checkpoints after the restart: {sorted(new_checkpoints)}; the replicas stopped at {stop_time_ms:.0f} ms")
    for number in forked_numbers[:1]:
        log(f"before: {old_checkpoints[number][1]}")
        log(f"after:  {new_checkpoints[number][1]}")
    log(f"problems: {network.call('GetNetworkStatus', {}).get('problems')}")
    log(f"IsClaimed: {str(network.call('IsClaimed', claim))[:300]}")
    return bool(receipt) and not forked_numbers, (
        "expected one signed checkpoint for each number, and a receipt for a new withdrawal; "
        f"got two for the numbers {forked_numbers}, and {'a receipt' if receipt else error}"
    )


run_test(test_aggregator_without_tables, Deployment)
