"""ISO-11: each restart of a replica lets a chain that the disk guard has stopped grow again, although no space was freed.

One replica of chain 0 has a 2 GiB disk with 60 MiB left. `--control` waits instead of restarting it.
"""

import signal
import time

from harness.deployment import LARGE_BALANCE, Deployment
from harness.disk_images import fill_disk, get_available_mib, mount_image
from harness.loads import ExitLoad
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log
from harness.waiting import poll_until

NODE = "chain-0-replica-1"
RESTART_COUNT = 3


def test_restart_renews_disk_allowance(network: Deployment) -> Verdict:
    network.generate(initial_balance=LARGE_BALANCE)
    disk = mount_image(network, "disk", [network.get_node(NODE)], 2048)
    network.start(is_supervised=False)
    fill_disk(disk, 60)
    time.sleep(3)
    load = ExitLoad(network, 0, 1, 16000)

    def wait_for_stop():
        if not poll_until(lambda: load.last_outcome == "CHAIN_STOPPED", 70):
            raise HarnessError(
                f"chain 0 did not stop: {load.last_outcome}, {load.exit_count} exits, {get_available_mib(disk)} MiB left"
            )
        log(f"CHAIN_STOPPED after {load.exit_count} exits, with {get_available_mib(disk)} MiB left")

    wait_for_stop()
    first_exit_count, first_available_mib, resume_count = load.exit_count, get_available_mib(disk), 0
    for _ in range(RESTART_COUNT):
        if not IS_CONTROL:
            network.signal_nodes([network.get_node(NODE)], signal.SIGTERM)
            network.get_node(NODE).start()
        if poll_until(lambda: load.last_outcome == "a receipt", 15):
            resume_count += 1
            wait_for_stop()
    load.stop()
    return not resume_count, (
        f"expected chain 0 to stay stopped, got {resume_count} resumptions, {load.exit_count - first_exit_count} more exits, "
        f"and {get_available_mib(disk)} MiB left instead of {first_available_mib}"
    )


run_test(test_restart_renews_disk_allowance, Deployment)
