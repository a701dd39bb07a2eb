"""REP-6: a replica that starts with a damaged manifest does not reuse its archive, so its rebuild can fail for ever.

Default settings, with a higher exit quota. A follower has an archive of 265 MiB, on a disk with 220 MiB free, which is
over a third of its size. While it is stopped, one bit of its tables' manifest flips. With --control the bit flips in a
run of the transfer id index instead, which the same rebuild repairs.
"""

import os
import random
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from harness.api import encode_operation
from harness.client import TOKEN
from harness.damage import flip_bit
from harness.deployment import INFO_LOG_FILTER, LARGE_BALANCE, Deployment
from harness.protocol import MANUAL, Operation, Output, format_address
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log
from harness.waiting import poll_until

ARCHIVE_BYTES = 265 << 20
FREE_BYTES = 220 << 20
QUOTA = "[quota]\nexits_per_second = 1000000\nburst_seconds = 20\n"


def fill_archive(network: Deployment, generation):
    deadline = time.monotonic() + 90
    outputs = tuple(
        Output(1, format_address(os.urandom(20)), TOKEN, random.randrange(1, 10**8), MANUAL) for _ in range(1000)
    )
    action = Operation(b"", 0, "", 0, outputs)._encode_action()
    Operation._encode_action = lambda _: action  # Every operation of this script has the same outputs.

    def submit_batches(wallet):
        while sum(path.stat().st_size for path in generation.glob("archive-*")) < ARCHIVE_BYTES:
            if time.monotonic() > deadline:
                raise HarnessError("the archive has not reached ARCHIVE_BYTES within 90 s")
            operations = [
                wallet.sign_operation(
                    bytes.fromhex(network.network_id), 0, os.urandom(16).hex(), int(time.time() + 300) * 1000, outputs
                )
                for _ in range(10)
            ]
            operations = [encode_operation(it) for it in operations]
            network.call("SubmitBatch", {"operations": operations, "encodedOnly": True})

    with ThreadPoolExecutor(6) as executor:
        list(executor.map(submit_batches, network.wallets[:6]))


def test_rebuild_space(network: Deployment) -> Verdict:
    network.generate(settings=QUOTA, initial_balance=LARGE_BALANCE, log_filter=INFO_LOG_FILTER)
    network.pin_gateway("gateway-0")
    replicas = network.list_replicas("chain-0")
    node = replicas[(replicas[0].config["chain"]["replication"]["preferred_leader"] + 2) % 3]
    node.state_directory.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g", "tmpfs", node.state_directory], check=True)
    network.cleanups.append(lambda: subprocess.run(["umount", "--lazy", node.state_directory]))
    network.start(is_supervised=False)
    network.wait_until_ready()
    generation = node.data_directory / "state/generation-0"
    fill_archive(network, generation)
    last_index = node.fetch_metrics()["raft_last_log_index"]
    while any(it.fetch_metrics().get("raft_flushed_index", 0) < last_index for it in replicas):
        network.submit_operation(network.sign_random_withdrawal(0))
        time.sleep(0.1)
    time.sleep(1)
    node.stop()
    size_bytes = shutil.disk_usage(node.state_directory).used + FREE_BYTES
    subprocess.run(["mount", "-o", f"remount,size={size_bytes}", node.state_directory], check=True)
    log(f"{FREE_BYTES >> 20} of {size_bytes >> 20} MiB are free")
    flip_bit(max(generation.glob("ids-*")) if IS_CONTROL else generation / "tables/current", 12)
    node.start()
    free_byte_counts = []

    def is_repaired():
        free_byte_counts.append(shutil.disk_usage(node.state_directory).free)
        return node.fetch_metrics().get('storage_repairs_total{part="tables"}') and node.is_ready()

    has_held = bool(poll_until(is_repaired, 50, 0.05))
    failures = [line for line in node.read_log().splitlines() if "cannot copy" in line]
    log(f"{len(failures)} failed copies; the last: {failures[-1:]}")
    full_share = sum(count < 1 << 20 for count in free_byte_counts) / len(free_byte_counts)
    return has_held, (
        f"expected a repair within 50 s that reuses the archive; got role {node.fetch_role()}, "
        f"with the disk full for {full_share:.0%} of the time"
    )


run_test(test_rebuild_space, Deployment)
