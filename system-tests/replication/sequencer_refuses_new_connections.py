"""REP-5, MON-3: a leader's node port refuses new connections, and then the gateways restart one at a time.

The leader is chain 0's sequencer. `--no-restart` keeps the gateways' connections. `--control` only restarts the gateways.
"""

import signal
import sys
import time

from harness.deployment import Deployment
from harness.firewall import add_rules, build_refusal_rule
from harness.partitions import observe_cut, start_separate_nodes
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log


def test_sequencer_refuses_new_connections(network: Deployment) -> Verdict:
    start_separate_nodes(network)
    leader = network.wait_for_leader("chain-0")[0]
    log("leader before the cut:", leader)
    if not IS_CONTROL:
        add_rules([build_refusal_rule(leader)])
    for gateway in [] if "--no-restart" in sys.argv else network.list_nodes("gateway"):
        network.signal_nodes([gateway], signal.SIGTERM)
        gateway.start()
        time.sleep(1)
    return observe_cut(network, "chain-0", [(0, 1), (1, 2)])


run_test(test_sequencer_refuses_new_connections, Deployment)
