"""REP-8, REP-6, P1: a replica whose `tables` directory is missing discards its intact Raft log and archive.

One follower is stopped for the last second of the load, as in a rolling restart. The other two replicas then stop,
and lose state/generation-0/tables. No log file is touched. All three start again.
With --control only the table files in that directory are deleted, which the replicas detect as damage.
"""

import shutil
import time

from harness import IS_CONTROL, Cluster, Load, build_receipt_request, log, run_test, wait_until

# These only shorten the time until the first log segment is recycled, which is about 80 s with the defaults.
SETTINGS = "[settings.chain.replication]\nmin_flush_interval_ms = 1000\nretained_log_bytes = 1000000\n"


def test_deleted_tables():
    with Cluster(topology_tables=SETTINGS) as cluster:
        cluster.start()
        replicas = cluster.list_replicas("chain-0")
        load = Load(cluster, chains=(0, 0, 0, 1), output_counts=(200,))
        first_segment = "log/00000000000000000000.log"
        wait_until(lambda: not any((it.data_directory / first_segment).exists() for it in replicas), 90, "a log purge")
        load.stop()
        time.sleep(2)
        leader, follower, intact_replica = cluster.wait_for_leader("chain-0")
        intact_replica.stop()
        withdrawal = cluster.sign_withdrawal(0)
        receipt, _ = cluster.submit_operation(withdrawal)
        exit_ = cluster.submit_operation(cluster.sign_withdrawal(1))[0]["receipt"]["exits"][0]
        claim = {name: exit_[name] for name in ("destination", "source", "position")}
        wait_until(lambda: (cluster.call("IsClaimed", claim)[0] or {}).get("claimed"), 10, "the credit")
        log(
            f"acknowledged: a withdrawal at height {receipt['receipt']['certificate']['header']['height']}, and {claim}"
        )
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
        claimed, claim_error = cluster.call_until_final("IsClaimed", claim, 30)
        found, error = cluster.call_until_final("GetReceipt", build_receipt_request(withdrawal), 2)
        for node in (leader, follower):
            for line in node.read_log().splitlines():
                if "ignored log entries" in line or "is damaged" in line:
                    log(f"{node.name}: {line[:260]}")
        has_held = bool(claimed and claimed["claimed"] and found and found["encoded"] == receipt["receipt"]["encoded"])
        result = "both" if has_held else claim_error or error or claimed
        return has_held, f"expected the acknowledged credit and receipt after the rebuild; got {result}"


run_test(test_deleted_tables)
