"""REP-6, API-21, REP-12: one unreadable sector in the archive is never repaired, although both peers have the block.

Default settings. One sector of the sequencer's archive returns EIO until it is overwritten, as a latent sector error
does. A client asks for the claim proofs of the exits there.
With --control the same 4 KiB are zeroed instead, and stay readable.
"""

import time

from harness.deployment import INFO_LOG_FILTER, LARGE_BALANCE, Deployment
from harness.faulty_disk import FaultyDisk
from harness.loads import WithdrawalLoad
from harness.protocol import MANUAL
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log
from harness.waiting import poll_until, wait_until

DAMAGED_OFFSET = 8192
REPAIR_TIMEOUT_SECONDS = 70


def test_bad_sector(network: Deployment) -> Verdict:
    network.generate(initial_balance=LARGE_BALANCE, log_filter=INFO_LOG_FILTER)
    network.pin_gateway("gateway-0")
    replicas = network.list_replicas("chain-0")
    leader = network.get_preferred_leader("chain-0")
    disk = FaultyDisk(leader.state_directory)
    network.cleanups.append(disk.close)
    network.start(is_supervised=False)
    network.wait_until_ready()
    network.submit_operation(network.sign_random_withdrawal(0, 500, MANUAL))
    requests = [{"source": 0, "position": position} for position in range(0, 500, 10)]
    expected_proofs = [network.call_checked("GetClaimProof", request)["proof"] for request in requests]
    load = WithdrawalLoad(network)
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
    # A proof needs only the blocks of its own rows, so the call for some position must meet the sector.
    has_failed = any("error" in network.call("GetClaimProof", request) for request in requests)
    if not has_failed and "repaired damage" not in leader.read_log():
        raise HarnessError("no call reads the damaged sector")
    results = [
        network.call_until_final("GetClaimProof", it, max(1, start_time + REPAIR_TIMEOUT_SECONDS - time.monotonic()))
        for it in requests
    ]
    error = next((result["error"] for result in results if "error" in result), None)
    duration = time.monotonic() - start_time
    is_ready = poll_until(leader.is_ready, 3, 0.05)
    failures = [line for line in leader.read_log().splitlines() if "cannot copy archive blocks" in line]
    log(f"{len(failures)} failed repairs; the last: {failures[-1:]}")
    log(f"roles {[node.fetch_role() for node in replicas]}; /readyz {leader.fetch_readiness()}")
    has_held = [result.get("proof") for result in results] == expected_proofs and is_ready
    return (
        has_held,
        f"expected a repair and the same proofs; got {'both' if has_held else error} after {duration:.0f} s",
    )


run_test(test_bad_sector, Deployment)
