"""ISO-11, REP-6: the repair of one follower on a disk with 5% left stops its chain, although the chain has not grown.

The follower's 1 GiB disk is filled to 50 MiB by another file. It is killed, its `state` directory is deleted, and it is
restarted. `--archive` deletes only its archive. `--empty` deletes its whole data. `--control` restarts it undamaged.
"""

import shutil
import signal
import sys
import time

from disks import ExitLoad, fill_disk, get_available_mib, mount_image
from network import HarnessError, Network, describe_outcome, log, run_test, wait_until

NODE = "chain-0-replica-1"
EXIT_COUNT = 300_000


def repair_follower(network: Network, is_control: bool) -> tuple[bool, str]:
    network.generate()
    disk = mount_image(network, "disk", [NODE], 1024)
    network.start(is_supervised=False)
    load = ExitLoad(network, 0, 1, 16000)
    if not wait_until(lambda: load.exit_count >= EXIT_COUNT, 100):
        raise HarnessError(f"only {load.exit_count} exits: {load.last_outcome}")
    load.stop()
    time.sleep(12)
    fill_disk(disk, 50)
    time.sleep(3)
    network.send_transfers(0, 1, 3)
    log(f"leader {network.wait_for_leader('chain-0')[0]}; transfers settle with {get_available_mib(disk)} MiB left")
    network.signal_nodes([NODE], signal.SIGKILL)
    data = network.locate_node(NODE)[2] / "data"
    if not is_control and "--archive" in sys.argv:
        for path in data.glob("state/*/archive-*"):
            path.unlink()
    elif not is_control:
        shutil.rmtree(data if "--empty" in sys.argv else data / "state")
    network.start_node(NODE)
    time.sleep(10)
    result = network.submit_operation(network.sign_withdrawal(0, 1, 1), 45)
    log(result.get("error"), network.describe_replicas(0))
    return "error" not in result, (
        f"expected a receipt after the repair of {NODE}, got {describe_outcome(result)} "
        f"with {get_available_mib(disk)} MiB left"
    )


run_test(repair_follower)
