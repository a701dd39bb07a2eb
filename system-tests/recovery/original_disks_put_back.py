"""P1, P4: putting the original disks back before `accept-loss`, as docs/recovery.md allows, loses certified credits.

All hosts lose power, and the disks of two are unavailable. The operator runs steps 1 to 4 of the recovery, gets the
two disks back, and puts them and the third aggregator directory back instead of accepting the loss.
With --one-disk-lost all three disks are unavailable at first, two return, and the third host keeps its restored data.
With --control the hosts are restored too, but are not started before the original disks return.
"""

import shutil
import signal
import sys

from harness.deployment import Deployment
from harness.hosts import HOSTS
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log
from harness.waiting import poll_until

CHAIN = 1


def test_put_back(network: Deployment) -> Verdict:
    network.create()
    network.run_checked("deploy", "backup", "--output-directory", "backup")
    network.send_transfers(0, CHAIN, 20)
    log_directories = [network.get_node(f"chain-{CHAIN}-replica-{index}").data_directory / "log" for index in range(3)]
    # The leader sends its slower follower a batch every 500 ms. The power loss falls between two of them.
    for _ in range(100):
        network.send_transfers(0, CHAIN, 1)
        expected_balance = network.get_balance(CHAIN, 1)
        write_times = [max(path.stat().st_mtime for path in directory.iterdir()) for directory in log_directories]
        if 0.05 < max(write_times) - min(write_times) < 0.3:
            break
    else:
        raise HarnessError("no follower lagged in 100 transfers")
    network.stop_hosts(signal_number=signal.SIGKILL)
    log("the certified balance at the power loss:", expected_balance)
    surviving_host = network.get_node(f"chain-{CHAIN}-replica-{write_times.index(min(write_times))}").host

    moved_paths = [network.get_host_path(name, "data") for name in HOSTS if name != surviving_host]
    moved_paths += network.get_host_path(surviving_host, "data").glob("aggregator-*")
    if "--one-disk-lost" in sys.argv:
        moved_paths = [network.get_host_path(name, "data") for name in HOSTS]
    for index, path in enumerate(moved_paths):
        path.rename(network.directory / f"original-{index}")
    network.add_key("aggregator")
    for name in HOSTS:
        network.copy_bundle(name)
        log(name, "host restore:", network.restore_host(name, "backup"))
        if not IS_CONTROL:
            network.start_host(name)
    if not IS_CONTROL:
        poll_until(lambda: "accept-loss" in str(network.describe_replicas(CHAIN)), 30)
        log("halted:", network.describe_replicas(CHAIN))

    network.stop_hosts()
    for index, path in enumerate(moved_paths[:2] if "--one-disk-lost" in sys.argv else moved_paths):
        shutil.rmtree(path)
        (network.directory / f"original-{index}").rename(path)
    for name in HOSTS:
        network.start_host(name)
    balance = network.get_balance_or_error(CHAIN, 1, 25)
    log("on the original disks:", network.describe_replicas(CHAIN))
    if balance != expected_balance:
        network.restart_hosts()
        balance = network.get_balance_or_error(CHAIN, 1, 20)
        log("after another restart:", network.describe_replicas(CHAIN), network.list_crashes()[:2])
    return (
        balance == expected_balance,
        f"expected the certified balance {expected_balance} on the original disks; got {balance}",
    )


run_test(test_put_back, Deployment)
