"""BRF-2, OPS-4: a leader whose full-size packets are dropped commits nothing, but keeps leading.

Default settings. Every packet of over 1,400 bytes that chain 0's leader sends is dropped for 30 s, as in an MTU black
hole. With --control all of its packets are dropped.
"""

import subprocess
import time

from harness.deployment import INFO_LOG_FILTER, LARGE_BALANCE, Deployment
from harness.firewall import run_nft
from harness.loads import WithdrawalLoad
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import wait_until

LEADER_GROUP_ID = 50001
FAULT_SECONDS = 30


def test_lost_appends(network: Deployment) -> Verdict:
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500", "up"], check=True)
    network.generate(initial_balance=LARGE_BALANCE, log_filter=INFO_LOG_FILTER)
    network.pin_gateway("gateway-0")
    replicas = network.list_replicas("chain-0")
    leader = network.get_preferred_leader("chain-0")
    leader.group_id = LEADER_GROUP_ID
    network.start(is_supervised=False)
    network.wait_until_ready()
    load = WithdrawalLoad(network)
    wait_until(lambda: leader.fetch_role() == "leader" and len(load.receipts) > 30, 60, "the preferred leader")
    rule = f"meta skgid {LEADER_GROUP_ID} meta length > {0 if IS_CONTROL else 1400} meta mark set 1"
    rules = (
        f"table ip faults {{\nchain sent {{ type filter hook output priority 0; {rule}; }}\n"
        "chain received { type filter hook input priority 0; meta mark 1 drop; }\n}\n"
    )
    run_nft(rules)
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


run_test(test_lost_appends, Deployment)
