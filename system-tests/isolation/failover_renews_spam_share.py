"""P5, ISO-11: each new sequencer gives a stopped spam source a new share of a low disk, until the honest chain stops.

One replica of chain 1 has a 2 GiB disk with 100 MiB left, and chain 0 sends it 8,000 exits a second. Chain 1's sequencer is
restarted after 30, 42 and 54 s. Its own withdrawal is tried for 25 s after the spam. `--no-restart` restarts nothing, and
fails less often. `--control` sends no spam.
"""

import signal
import sys
import time

from harness.api import describe_outcome
from harness.deployment import LARGE_BALANCE, Deployment
from harness.disk_images import fill_disk, get_available_mib, mount_image
from harness.loads import ExitLoad
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log


def test_failover_renews_spam_share(network: Deployment) -> Verdict:
    network.generate(chain_count=3, initial_balance=LARGE_BALANCE)
    disk = mount_image(network, "disk", [network.get_node("chain-1-replica-2")], 2048)
    network.start(is_supervised=False)
    fill_disk(disk, 100)
    time.sleep(3)
    load = None if IS_CONTROL else ExitLoad(network, 0, 1, 8000)
    time.sleep(30)

    def send_withdrawal(timeout_seconds):
        outcome = describe_outcome(network.submit_operation(network.sign_withdrawal(1, 2, 1), timeout_seconds))
        claim_count = network.call_checked("GetNetworkStatus", {})["chains"][1]["totalClaims"]
        log(f"{outcome}, {claim_count} claims, {get_available_mib(disk)} MiB left")
        return outcome

    for _ in range(3):
        send_withdrawal(1)
        if "--no-restart" not in sys.argv:
            network.signal_nodes([leader := network.wait_for_leader("chain-1")[0]], signal.SIGTERM)
            leader.start()
        time.sleep(12)
    if load:
        load.stop()
    outcome = send_withdrawal(25)
    return outcome == "a receipt", f"expected a receipt on chain 1 after the spam, got {outcome}"


run_test(test_failover_renews_spam_share, Deployment)
