"""REP-5, BRF-2, OPS-4: a sequencer whose disk stalls in a read keeps leading, and its chain stops for the whole stall.

Default settings. Chain 0 has 150,000 wallets and takes batches of 200 transfers. Its leader's tables are evicted from
the page cache, as on a host whose data exceeds its memory. Then the leader's block device stops answering for 30 s.
With --control the tables stay in the page cache, so the first stalled request is a log write.
"""

import os
import random
import threading
import time
from contextlib import suppress

from harness.api import encode_operation, split_result
from harness.client import TOKEN
from harness.deployment import INFO_LOG_FILTER, LARGE_BALANCE, Deployment
from harness.faulty_disk import FaultyDisk
from harness.protocol import LOCAL, Output, format_address
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log
from harness.waiting import wait_until

STALL_SECONDS = 30
RECIPIENTS = [format_address(os.urandom(20)) for _ in range(150_000)]


def evict_from_page_cache(directory):
    for path in directory.rglob("*"):
        with suppress(OSError), open(path, "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def submit_batches(network: Deployment, receipt_times, is_stopped):
    while not is_stopped.is_set():
        operations = []
        for recipient in random.sample(RECIPIENTS, 200):
            signed = random.choice(network.wallets).sign_operation(
                bytes.fromhex(network.network_id),
                0,
                os.urandom(16).hex(),
                int(time.time() + 300) * 1000,
                (Output(0, recipient, TOKEN, 1, LOCAL),),
            )
            operations.append(encode_operation(signed))
        response, _ = split_result(network.call("SubmitBatch", {"operations": operations}, timeout_seconds=3))
        if response and all("error" not in result for result in response["results"]):
            receipt_times.append(time.monotonic())


def test_stalled_read(network: Deployment) -> Verdict:
    network.generate(
        extra_allocations=[f"0,{address},{TOKEN},5" for address in RECIPIENTS],
        initial_balance=LARGE_BALANCE,
        log_filter=INFO_LOG_FILTER,
    )
    network.pin_gateway("gateway-0")
    replicas = network.list_replicas("chain-0")
    leader = network.get_preferred_leader("chain-0")
    disk = FaultyDisk(leader.state_directory)
    network.cleanups.append(disk.close)
    network.start(is_supervised=False)
    network.wait_until_ready()
    receipt_times, is_stopped = [], threading.Event()
    threading.Thread(target=submit_batches, args=(network, receipt_times, is_stopped), daemon=True).start()
    wait_until(lambda: leader.fetch_metrics().get("raft_flushed_index"), 60, "the leader's first flush")
    wait_until(lambda: leader.fetch_role() == "leader", 60, "the preferred leader")
    time.sleep(2 + random.random())
    if not IS_CONTROL:
        evict_from_page_cache(leader.data_directory / "state")
    if leader.fetch_role() != "leader" or time.monotonic() - receipt_times[-1] > 2:
        raise HarnessError("the chain was not settling under its preferred leader before the stall")
    try:
        disk.set_mode("stalled")
        start_time = time.monotonic()
        log(f"stalled the disk of {leader.name} after {len(receipt_times)} batches")
        while time.monotonic() < start_time + STALL_SECONDS:
            time.sleep(5)
            batch_count = sum(it > start_time for it in receipt_times)
            log(
                f"{batch_count} batches; roles {[it.fetch_role() for it in replicas]}; /readyz {leader.fetch_readiness()}"
            )
        times = [start_time, *(it for it in receipt_times if it > start_time), time.monotonic()]
        role = leader.fetch_role()
    finally:
        is_stopped.set()
        disk.set_mode("healthy")
    gap = max(later - earlier for earlier, later in zip(times, times[1:]))
    return gap < 10, (
        f"expected a handover and receipts within 10 s; got a longest gap of {gap:.1f} s in a stall of "
        f"{STALL_SECONDS} s, at whose end the stalled replica was {role}"
    )


run_test(test_stalled_read, Deployment)
