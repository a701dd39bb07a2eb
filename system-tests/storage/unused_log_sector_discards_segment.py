"""P1, P4, REP-6: an unreadable sector that holds no record makes a start discard the whole log segment.

Default settings. The last sector of a follower's active log segment, far behind its last record, is unreadable. The replica
reports no damage and stays ready. The other follower is stopped for the last epochs. The leader then loses its disk, and
the first follower restarts. With --control that sector holds random bytes instead, and is readable.
With --two-sectors no disk is lost: the leader has such a sector too. With --restart-first the follower has
already restarted once with that sector, and has caught up.
"""

import os
import shutil
import sys
import time

from harness.api import split_result
from harness.deployment import INFO_LOG_FILTER, LARGE_BALANCE, Deployment
from harness.faulty_disk import FaultyDisk
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log

SECTOR_BYTES = 4096
HAS_TWO_SECTORS = "--two-sectors" in sys.argv


def damage_unused_sector(node, disk):
    (segment,) = node.data_directory.glob("log/*.log")
    contents = segment.read_bytes()
    used_bytes, offset = len(contents.rstrip(b"\0")), len(contents) - SECTOR_BYTES
    if used_bytes > offset // 4:
        raise HarnessError(f"the segment has {used_bytes} used bytes, expected at most {offset // 4}")
    log(f"{node.name}: the records end at offset {used_bytes}, and the damaged sector is at {offset}")
    if IS_CONTROL:
        with segment.open("r+b") as file:
            file.seek(offset)
            file.write(os.urandom(SECTOR_BYTES))
    else:
        disk.add_bad_sector(segment, offset)


def test_unused_sector(network: Deployment) -> Verdict:
    network.generate(initial_balance=LARGE_BALANCE, log_filter=INFO_LOG_FILTER)
    network.pin_gateway("gateway-0")
    replicas = network.list_replicas("chain-0")
    first_index = replicas[0].config["chain"]["replication"]["preferred_leader"]
    leader, follower, lagging_replica = (replicas[(first_index + it) % 3] for it in range(3))
    disks = {}
    for node in [follower, leader] if HAS_TWO_SECTORS else [follower]:
        disks[node] = FaultyDisk(node.state_directory)
        network.cleanups.append(disks[node].close)
    network.start(is_supervised=False)
    network.wait_until_ready()
    for node, disk in disks.items():
        damage_unused_sector(node, disk)
    if "--restart-first" in sys.argv:
        follower.stop()
        follower.start()
        network.wait_until_ready()
    time.sleep(15)
    log(f"/readyz after 15 s: {[node.fetch_readiness()[0] for node in replicas]}")
    lagging_replica.stop()
    claim = network.settle_random_transfer(1)
    for node in (leader, follower):
        node.stop()
    if not HAS_TWO_SECTORS:
        shutil.rmtree(leader.data_directory)
    for node in replicas:
        node.start()
    response, error = split_result(network.call_until_final("IsClaimed", claim, 20))
    for node in disks:
        for line in node.read_log().splitlines():
            if "ignored" in line:
                log(f"{node.name}: {line[:260]}")
        log(f"{node.name}: log files {sorted(it.name for it in node.data_directory.glob('log/*'))}")
    has_held = bool(response and response["claimed"])
    return (
        has_held,
        f"expected the acknowledged credit after the restart; got {'it' if has_held else error or response}",
    )


run_test(test_unused_sector, Deployment)
