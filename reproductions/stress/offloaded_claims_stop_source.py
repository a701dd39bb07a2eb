"""P5: on a low disk, a source is stopped for good by claims that the object store has taken off that disk.

One replica of chain 1 has a 2 GiB disk with 100 MiB left, of which another file then takes 20. Chain 0 sends chain 1
90,000 exits, 1,500 a second. `--no-store` has no object store. With `--control` the disk is not low.
"""

import sys
import time
from pathlib import Path

from disks import fill_disk, get_available_mib, mount_image
from network import TOKEN, describe_outcome, log, run_test, wait_until
from protocol import AUTOMATIC, Output

sys.path.append(str(Path(__file__).parents[1] / "storage"))
from object_store_mock import ObjectStoreMock

SETTINGS = (
    "[settings.chain]\nseal_delay_ms = 0\n[settings.chain.replication]\nflush_interval_bytes = 65536\n"
    "min_flush_interval_ms = 1000\noffload_delay_ms = 1000\nmin_segment_bytes = 65536\n"
)
NODE, WITHDRAWAL_COUNT, OUTPUT_COUNT = "chain-1-replica-2", 900, 100


def send_transfers(network, is_control):
    store = ObjectStoreMock()
    settings = "" if "--no-store" in sys.argv else SETTINGS + store.build_topology_table(network.directory, 3)
    network.generate(chain_count=3, settings=settings)
    disk = mount_image(network, "disk", [NODE], 2048)
    network.start(is_supervised=False)
    for remaining_mib in () if is_control else (100, 80):
        fill_disk(disk, remaining_mib)
        time.sleep(3)

    def get_claim_count():
        return int(network.call_checked("GetNetworkStatus", {})["chains"][1].get("totalClaims", 0))

    def log_state():
        paths = [path for path in (disk / NODE).rglob("*") if path.is_file()]
        sizes = {}
        for path in paths:
            name = "/".join(path.relative_to(disk / NODE).parts[:-1][:2])
            sizes[name] = sizes.get(name, 0) + (path.stat().st_blocks // 2 if path.exists() else 0)
        log(
            f"{get_claim_count()} claims, {get_available_mib(disk)} MiB left, {len(store.objects)} objects, KiB {sizes}"
        )

    outputs = [Output(1, network.wallets[3].address, TOKEN, 1, AUTOMATIC)] * OUTPUT_COUNT
    start_time = time.time()
    for index in range(WITHDRAWAL_COUNT):
        if index % 100 == 0:
            log_state()
        result = network.submit_operation(network.sign_operation(network.wallets[2], 0, outputs))
        assert "error" not in result, result
        time.sleep(max(0, start_time + index * OUTPUT_COUNT / 1500 - time.time()))
    expected_count = WITHDRAWAL_COUNT * OUTPUT_COUNT
    wait_until(lambda: get_claim_count() >= expected_count, 60, 1)
    log_state()
    log(network.list_problems(), describe_outcome(network.submit_operation(network.sign_withdrawal(1, 2, 1), 5)))
    count = get_claim_count()
    return count >= expected_count, f"expected {expected_count} claims within 60 s of the last exit, got {count}"


run_test(send_transfers)
