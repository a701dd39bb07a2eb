"""REP-6, API-21, REP-12: one unreadable sector in the archive is never repaired, although both peers have the block.

Default settings. One sector of the sequencer's archive returns EIO until it is overwritten, as a latent sector error
does. A client asks for the claim proof of an exit there.
With --control the same 4 KiB are zeroed instead, and stay readable. It needs root.
"""

import time

from faulty_disk import FaultyDisk
from harness import IS_CONTROL, Cluster, HarnessError, Load, log, poll_until, run_test, wait_until
from protocol import MANUAL

DAMAGED_OFFSET = 8192
REPAIR_TIMEOUT_SECONDS = 70


def test_bad_sector():
    with Cluster() as cluster:
        replicas = cluster.list_replicas("chain-0")
        leader = replicas[replicas[0].config["chain"]["replication"]["preferred_leader"]]
        disk = FaultyDisk(leader.state_directory)
        cluster.cleanups.append(disk.close)
        cluster.start()
        cluster.submit_operation(cluster.sign_withdrawal(0, 500, MANUAL))
        request = {"source": 0, "position": 0}
        expected_proof = cluster.call_until_final("GetClaimProof", request)[0]["proof"]
        load = Load(cluster)
        wait_until(lambda: leader.fetch_metrics().get("raft_flushed_index"), 60, "the leader's first flush")
        load.stop()
        if leader.fetch_role() != "leader":
            raise HarnessError("the preferred replica does not lead")
        archive = leader.data_directory / "state/generation-0/archive-00000000"
        if IS_CONTROL:
            with archive.open("r+b") as file:
                file.seek(DAMAGED_OFFSET)
                file.write(bytes(4096))
        else:
            disk.add_bad_sector(archive, DAMAGED_OFFSET)
        start_time = time.monotonic()
        if cluster.call("GetClaimProof", request)[0] and "repaired damage" not in leader.read_log():
            raise HarnessError("the call does not read the damaged sector")
        response, error = cluster.call_until_final("GetClaimProof", request, REPAIR_TIMEOUT_SECONDS)
        duration = time.monotonic() - start_time
        is_ready = poll_until(leader.is_ready, 3)
        failures = [line for line in leader.read_log().splitlines() if "cannot copy archive blocks" in line]
        log(f"{len(failures)} failed repairs; the last: {failures[-1:]}")
        log(f"roles {[node.fetch_role() for node in replicas]}; /readyz {leader.fetch_readiness()}")
        has_held = bool(response and response["proof"] == expected_proof and is_ready)
        return (
            has_held,
            f"expected a repair and the same proof; got {'both' if has_held else error} after {duration:.0f} s",
        )


run_test(test_bad_sector)
