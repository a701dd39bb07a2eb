"""P5: on a low disk, a source is stopped for good by claims that the object store has taken off that disk.

One replica of chain 1 has a 2 GiB disk with 100 MiB left, of which another file then takes 20. Chain 0 sends chain 1
90,000 exits, 1,500 a second. `--no-store` has no object store. With `--control` the disk is not low.
"""

import sys
import time

from harness.api import describe_outcome
from harness.client import TOKEN
from harness.deployment import LARGE_BALANCE, Deployment
from harness.disk_images import fill_disk, get_available_mib, mount_image
from harness.object_store_mock import ObjectStoreMock
from harness.protocol import AUTOMATIC, Output
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import poll_until

SETTINGS = (
    "[settings.chain]\nseal_delay_ms = 0\n[settings.chain.replication]\nflush_interval_bytes = 65536\n"
    "min_flush_interval_ms = 1000\noffload_delay_ms = 1000\nmin_segment_bytes = 65536\n"
)
NODE, WITHDRAWAL_COUNT, OUTPUT_COUNT = "chain-1-replica-2", 900, 100


def test_offloaded_claims_stop_source(network: Deployment) -> Verdict:
    store = ObjectStoreMock()
    settings = "" if "--no-store" in sys.argv else SETTINGS + store.build_topology_table(network.directory, 3)
    network.generate(chain_count=3, settings=settings, initial_balance=LARGE_BALANCE)
    disk = mount_image(network, "disk", [network.get_node(NODE)], 2048)
    network.start(is_supervised=False)
    for remaining_mib in () if IS_CONTROL else (100, 80):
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
    poll_until(lambda: get_claim_count() >= expected_count, 60, 1)
    log_state()
    log(network.list_problems(), describe_outcome(network.submit_operation(network.sign_withdrawal(1, 2, 1), 5)))
    count = get_claim_count()
    return count >= expected_count, f"expected {expected_count} claims within 60 s of the last exit, got {count}"


run_test(test_offloaded_claims_stop_source, Deployment)
