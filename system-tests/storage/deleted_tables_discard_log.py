"""REP-8, REP-6, P1: a replica whose `tables` directory is missing discards its intact Raft log and archive.

One follower is stopped for the last second of the load, as in a rolling restart. The other two replicas then stop,
and lose state/generation-0/tables. No log file is touched. All three start again.
With --control only the table files in that directory are deleted, which the replicas detect as damage.
"""

import shutil
import time

from harness.api import build_transfer_request, split_result
from harness.deployment import INFO_LOG_FILTER, LARGE_BALANCE, Deployment
from harness.loads import WithdrawalLoad
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import wait_until

# These only shorten the time until the first log segment is recycled, which is about 80 s with the defaults.
SETTINGS = "[settings.chain.replication]\nmin_flush_interval_ms = 1000\nretained_log_bytes = 1000000\n"


def test_deleted_tables(network: Deployment) -> Verdict:
    network.generate(settings=SETTINGS, initial_balance=LARGE_BALANCE, log_filter=INFO_LOG_FILTER)
    network.pin_gateway("gateway-0")
    network.start(is_supervised=False)
    network.wait_until_ready()
    replicas = network.list_replicas("chain-0")
    load = WithdrawalLoad(network, chains=(0, 0, 0, 1), output_counts=(200,))
    first_segment = "log/00000000000000000000.log"
    wait_until(lambda: not any((it.data_directory / first_segment).exists() for it in replicas), 90, "a log purge")
    load.stop()
    time.sleep(2)
    leader, follower, intact_replica = network.wait_for_leader("chain-0")
    intact_replica.stop()
    withdrawal = network.sign_random_withdrawal(0)
    receipt, _ = split_result(network.submit_operation(withdrawal))
    claim = network.settle_random_transfer(1)
    log(f"acknowledged: a withdrawal at height {receipt['receipt']['certificate']['header']['height']}, and {claim}")
    for node in (leader, follower):
        node.stop()
    for node in (leader, follower):
        (tables,) = node.data_directory.glob("state/generation-*/tables")
        if IS_CONTROL:
            for path in (tables / "tables").iterdir():
                path.unlink()
        else:
            shutil.rmtree(tables)
    for node in replicas:
        node.start()
    claimed, claim_error = split_result(network.call_until_final("IsClaimed", claim, 30))
    found, error = split_result(network.call_until_final("GetReceipt", build_transfer_request(withdrawal), 2))
    for node in (leader, follower):
        for line in node.read_log().splitlines():
            if "ignored log entries" in line or "is damaged" in line:
                log(f"{node.name}: {line[:260]}")
    has_held = bool(claimed and claimed["claimed"] and found and found["encoded"] == receipt["receipt"]["encoded"])
    result = "both" if has_held else claim_error or error or claimed
    return has_held, f"expected the acknowledged credit and receipt after the rebuild; got {result}"


run_test(test_deleted_tables, Deployment)
