"""P1, P4, REP-6: an unreadable sector that holds no record makes a start discard the whole log segment.

Default settings. The last sector of a follower's active log segment, far behind its last record, is unreadable. The replica
reports no damage and stays ready. The other follower is stopped for the last epochs. The leader then loses its disk, and
the first follower restarts. With --control that sector holds random bytes instead, and is readable.
With --two-sectors no disk is lost: the leader has such a sector too. With --restart-first the follower has
already restarted once with that sector, and has caught up. It needs root.
"""

import os
import shutil
import sys
import time

from faulty_disk import FaultyDisk
from harness import IS_CONTROL, Cluster, HarnessError, log, run_test, wait_until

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


def test_unused_sector():
    with Cluster() as cluster:
        replicas = cluster.list_replicas("chain-0")
        first_index = replicas[0].config["chain"]["replication"]["preferred_leader"]
        leader, follower, lagging_replica = (replicas[(first_index + it) % 3] for it in range(3))
        disks = {}
        for node in [follower, leader] if HAS_TWO_SECTORS else [follower]:
            disks[node] = FaultyDisk(node.state_directory)
            cluster.cleanups.append(disks[node].close)
        cluster.start()
        for node, disk in disks.items():
            damage_unused_sector(node, disk)
        if "--restart-first" in sys.argv:
            follower.stop()
            follower.start()
            cluster.wait_until_ready()
        time.sleep(15)
        log(f"/readyz after 15 s: {[node.fetch_readiness()[0] for node in replicas]}")
        lagging_replica.stop()
        exit_ = cluster.submit_operation(cluster.sign_withdrawal(1))[0]["receipt"]["exits"][0]
        claim = {name: exit_[name] for name in ("destination", "source", "position")}
        wait_until(lambda: (cluster.call("IsClaimed", claim)[0] or {}).get("claimed"), 10, "the credit")
        for node in (leader, follower):
            node.stop()
        if not HAS_TWO_SECTORS:
            shutil.rmtree(leader.data_directory)
        for node in replicas:
            node.start()
        response, error = cluster.call_until_final("IsClaimed", claim, 20)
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


run_test(test_unused_sector)
