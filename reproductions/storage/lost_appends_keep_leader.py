"""BRF-2, OPS-4: a leader whose full-size packets are dropped commits nothing, but keeps leading.

Default settings. Every packet of over 1,400 bytes that chain 0's leader sends is dropped for 30 s, as in an MTU black
hole. With --control all of its packets are dropped. It needs root and nft, and makes its own network namespace.
"""

import ctypes
import os
import subprocess
import time

from harness import IS_CONTROL, Cluster, HarnessError, Load, log, run_test, wait_until

CLONE_NEWNET = 0x40000000
LEADER_GROUP_ID = 50001
FAULT_SECONDS = 30


def test_lost_appends():
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        raise HarnessError("cannot create a network namespace")
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500", "up"], check=True)
    with Cluster() as cluster:
        replicas = cluster.list_replicas("chain-0")
        leader = replicas[replicas[0].config["chain"]["replication"]["preferred_leader"]]
        start_node = leader.start

        def start_in_own_group():
            group_id = os.getgid()
            os.setgid(LEADER_GROUP_ID)
            start_node()
            os.setgid(group_id)

        leader.start = start_in_own_group
        cluster.start()
        load = Load(cluster)
        wait_until(lambda: leader.fetch_role() == "leader" and len(load.receipts) > 30, 60, "the preferred leader")
        rule = f"meta skgid {LEADER_GROUP_ID} meta length > {0 if IS_CONTROL else 1400} meta mark set 1"
        rules = (
            f"table ip faults {{\nchain sent {{ type filter hook output priority 0; {rule}; }}\n"
            "chain received { type filter hook input priority 0; meta mark 1 drop; }\n}\n"
        )
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        start_time = time.monotonic()
        time.sleep(FAULT_SECONDS)
        times = [start_time, *(it[2] for it in load.receipts if it[2] > start_time), time.monotonic()]
        terms = [node.fetch_metrics().get("raft_term") for node in replicas if node is not leader]
        log(f"the leader's /readyz: {leader.fetch_readiness()}")
        subprocess.run(["nft", "delete", "table", "ip", "faults"], check=True)
        load.stop(1)
        gap = max(later - earlier for earlier, later in zip(times, times[1:]))
        return (
            gap < 10,
            f"expected receipts within 10 s; got a longest gap of {gap:.1f} s, with the followers in terms {terms}",
        )


run_test(test_lost_appends)
