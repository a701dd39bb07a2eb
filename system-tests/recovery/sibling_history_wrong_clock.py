"""P1, P4: one wrong clock makes the history that `accept-loss` has discarded win over the current one.

The network is upgraded from 0.2.0 (with --two-recoveries, recovered once instead), and then recovered from the backup of
the upgrade's step 2. By default the clock of host-2 is an hour behind during that recovery, and the original disks
of the other two hosts return. With --one-disk the clock of host-0 is an hour ahead during the upgrade, only its disk
returns, and the operator does what the status says. With --control every clock is right.
"""

import os
import shutil
import signal
import struct
import sys
import time

from harness.deployment import INITIAL_BALANCE, Deployment
from harness.hosts import HOSTS
from harness.preload import build_preload_library
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import poll_until
from harness.workspace import get_binary, get_released_binary

CHAIN, LOST_COUNT, KEPT_COUNT, OFFSET_SECONDS = 1, 20, 5, 3600
IS_ONE_DISK = "--one-disk" in sys.argv


def install_clock_offsets(network: Deployment):
    """Returns the dictionary of the wall clock offsets in seconds, by host, with which hosts start from now on."""
    library, offsets, start_host = build_preload_library(network.directory), {}, network.start_host

    def start_host_with_offset(name, prefix=()):
        path = network.directory / f"clock-{name}"
        path.write_bytes(struct.pack("<qq", 0, offsets.get(name, 0)))
        os.environ.update(LD_PRELOAD=library, CLOCK_OFFSET_FILE=str(path))
        start_host(name)
        del os.environ["LD_PRELOAD"]

    network.start_host = start_host_with_offset
    return offsets


def test_late_return(network: Deployment) -> Verdict:
    offsets, offset_seconds = install_clock_offsets(network), 0 if IS_CONTROL else OFFSET_SECONDS
    returning_hosts = HOSTS[:1] if IS_ONE_DISK else HOSTS[:2]
    if "--two-recoveries" not in sys.argv:
        network.binary = get_released_binary("0.2.0")
    network.create()
    network.run_checked("deploy", "backup", "--output-directory", "backup")
    network.binary = get_binary()
    offsets["host-0"] = offset_seconds * IS_ONE_DISK
    if "--two-recoveries" in sys.argv:
        network.recover_network("backup")
    else:
        network.restart_hosts()
        network.run_checked("deploy", "wait")
    network.send_transfers(0, CHAIN, LOST_COUNT)
    network.stop_hosts(signal_number=signal.SIGKILL)
    for name in returning_hosts:
        shutil.copytree(network.get_host_path(name, "data"), network.directory / f"original-{name}")
    offsets.update({"host-0": 0, "host-2": -offset_seconds * (not IS_ONE_DISK)})
    log("recovery:", network.recover_network("backup"))
    network.send_transfers(0, CHAIN, KEPT_COUNT)

    offsets.clear()
    network.stop_hosts()
    for name in returning_hosts:
        shutil.rmtree(network.get_host_path(name, "data"))
        (network.directory / f"original-{name}").rename(network.get_host_path(name, "data"))
    network.restart_hosts()
    balances, expected = [], INITIAL_BALANCE + KEPT_COUNT

    def read_balance():
        balances.append(network.get_balance_or_error(CHAIN, 1, 2))
        return isinstance(balances[-1], int)

    poll_until(read_balance, 20, 0.05)
    statuses = network.get_replica_statuses(CHAIN)
    log("replicas:", [(network.get_node(it["node"]).host, it.get("role")) for it in statuses if "node" in it])
    log("a withdrawal:", str(network.submit_operation(network.sign_withdrawal(0, CHAIN, 1), 10))[:200])
    if not IS_ONE_DISK:
        has_leader = any(status.get("role", "").startswith("leader") for status in statuses)
        holds = not has_leader and not isinstance(balances[-1], int)
        return holds, f"expected a stopped group; got has_leader={has_leader} and {balances[-1]}, certified {expected}"
    if balances[-1] != expected:
        log("the other two replicas do not run:", balances[-1])
        roles = " ".join(status.get("role", "") for status in statuses)
        if "an accepted recovery has discarded" in roles:
            network.stop_hosts()
            for name in HOSTS[1:]:
                network.get_host_path(name, "data").rename(network.directory / f"moved-{name}")
            network.restart_hosts()
            time.sleep(10)
            log(
                "after moving the named data away:",
                network.get_balance_or_error(CHAIN, 1, 5),
                network.describe_replicas(CHAIN),
            )
    return balances[
        -1
    ] == expected, f"expected the other two replicas to serve the balance {expected}; got {balances[-1]}"


run_test(test_late_return, Deployment)
