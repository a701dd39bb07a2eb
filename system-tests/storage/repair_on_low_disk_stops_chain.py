"""ISO-11, REP-6: the repair of one follower on a disk with 5% left stops its chain, although the chain has not grown.

The follower's 1 GiB disk is filled to 50 MiB by another file. It is killed, its `state` directory is deleted, and it is
restarted. `--archive` deletes only its archive. `--empty` deletes its whole data. `--control` restarts it undamaged.
"""

import shutil
import signal
import sys
import time

from harness.api import describe_outcome
from harness.deployment import LARGE_BALANCE, Deployment
from harness.disk_images import fill_disk, get_available_mib, mount_image
from harness.loads import ExitLoad
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log
from harness.waiting import poll_until

NODE = "chain-0-replica-1"
EXIT_COUNT = 300_000


def test_repair_on_low_disk_stops_chain(network: Deployment) -> Verdict:
    network.generate(initial_balance=LARGE_BALANCE)
    disk = mount_image(network, "disk", [network.get_node(NODE)], 1024)
    network.start(is_supervised=False)
    load = ExitLoad(network, 0, 1, 16000)
    if not poll_until(lambda: load.exit_count >= EXIT_COUNT, 100):
        raise HarnessError(f"only {load.exit_count} exits: {load.last_outcome}")
    load.stop()
    time.sleep(12)
    fill_disk(disk, 50)
    time.sleep(3)
    network.send_transfers(0, 1, 3)
    log(f"leader {network.wait_for_leader('chain-0')[0]}; transfers settle with {get_available_mib(disk)} MiB left")
    network.signal_nodes([network.get_node(NODE)], signal.SIGKILL)
    data = network.get_node(NODE).data_directory
    if not IS_CONTROL and "--archive" in sys.argv:
        for path in data.glob("state/*/archive-*"):
            path.unlink()
    elif not IS_CONTROL:
        shutil.rmtree(data if "--empty" in sys.argv else data / "state")
    network.get_node(NODE).start()
    time.sleep(10)
    result = network.submit_operation(network.sign_withdrawal(0, 1, 1), 45)
    log(result.get("error"), network.describe_replicas(0))
    return "error" not in result, (
        f"expected a receipt after the repair of {NODE}, got {describe_outcome(result)} "
        f"with {get_available_mib(disk)} MiB left"
    )


run_test(test_repair_on_low_disk_stops_chain, Deployment)
