"""H123: a sequencer hands over if its host loses every large packet to and from the other hosts.

That host's loopback works, and it runs a gateway. A withdrawal of 100 outputs goes through another host's gateway.
With --control the host of a follower has the fault.
"""

import subprocess
import time

from harness.api import describe_outcome
from harness.deployment import Deployment
from harness.firewall import apply_rules, assign_group_ids, build_link_rules, mark_connections
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, format_summary
from harness.waiting import wait_until

GROUP = "chain-0"
MAX_PACKET_BYTES, IDLE_SECONDS, TIMEOUT_SECONDS = 4_000, 20, 30


def test_large_packet_loss(network: Deployment) -> Verdict:
    subprocess.run(["ip", "link", "set", "lo", "mtu", "9000", "up"], check=True)
    network.generate(2)
    nodes = network.list_nodes()
    assign_group_ids(nodes)
    mark_connections(node.group_id for node in nodes if node.group_id)
    network.start(is_supervised=False)
    sequencer = network.get_preferred_leader(GROUP)
    wait_until(lambda: sequencer.fetch_role() == "leader", 60, "the preferred leader")
    follower_host, gateway_host = (host for host in network.hosts if host != sequencer.host)
    faulty_host = follower_host if IS_CONTROL else sequencer.host
    network.pin_gateway(next(node.name for node in network.list_nodes("gateway-") if node.host == gateway_host))
    links = [(local, remote) for local in nodes for remote in nodes if local.host == faulty_host != remote.host]
    statement = f"meta length > {MAX_PACKET_BYTES} drop"
    with apply_rules(rule for link in links for rule in build_link_rules(*link, statement)):
        time.sleep(IDLE_SECONDS)
        result = network.submit_operation(network.sign_random_withdrawal(0, 100), TIMEOUT_SECONDS)
        actual = f"{describe_outcome(result)}, with the earlier sequencer as {sequencer.fetch_role()}"
    return "receipt" in result, format_summary(f"a receipt within {TIMEOUT_SECONDS} s", actual)


run_test(test_large_packet_loss, Deployment)
