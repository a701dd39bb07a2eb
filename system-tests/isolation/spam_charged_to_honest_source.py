"""P5, ISO-11: on a low disk, one source's spam is charged to another source whose earlier claims take no space.

One replica of chain 1 has a 1 GiB disk with 100 MiB left, of which another file then takes 15. Chain 0 sends chain 1
360,000 exits, which the object store takes off that disk, and then only one for each probe. Chain 2 then sends exits
to new wallets, within its quota. Expected: only chain 2's claims stop. With `--control` chain 0 sends no earlier exits,
and with `--no-spam` chain 2 sends none. `--fast` has 540,000 earlier exits and 18,000 spam exits a second.
"""

import os
import sys
import time

from harness.api import describe_outcome
from harness.client import TOKEN
from harness.deployment import LARGE_BALANCE, Deployment
from harness.disk_images import fill_disk, get_available_mib, mount_image
from harness.loads import ExitLoad
from harness.object_store_mock import ObjectStoreMock
from harness.protocol import AUTOMATIC, Output
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log
from harness.waiting import poll_until

SETTINGS = (
    "[settings.chain]\nseal_delay_ms = 0\n[settings.chain.replication]\nflush_interval_bytes = 65536\n"
    "min_flush_interval_ms = 1000\noffload_delay_ms = 1000\nmin_segment_bytes = 65536\n"
)
IS_FAST = "--fast" in sys.argv
NODE, OUTPUT_COUNT, EXITS_PER_SECOND = "chain-1-replica-2", 100, 3600
WITHDRAWAL_COUNT, SPAM_EXITS_PER_SECOND = (5400, 18000) if IS_FAST else (3600, 8000)


def test_spam_charged_to_honest_source(network: Deployment) -> Verdict:
    store = ObjectStoreMock()
    network.generate(
        chain_count=3,
        settings=SETTINGS + store.build_topology_table(network.directory, 3),
        initial_balance=LARGE_BALANCE,
    )
    disk = mount_image(network, "disk", [network.get_node(NODE)], 1024)
    if not os.path.ismount(disk):
        raise HarnessError(f"{disk} is not mounted")
    network.start(is_supervised=False)
    for remaining_mib in (100, 85):
        fill_disk(disk, remaining_mib)
        time.sleep(3)

    def get_claim_count():
        return int(network.call_checked("GetNetworkStatus", {})["chains"][1].get("totalClaims", 0))

    def probe_chain():
        """Returns whether a transfer from chain 0 is credited within 8 s, and the outcome of chain 1's own withdrawal."""
        balance = network.get_balance(1, 1)
        network.submit_operation(network.sign_withdrawal(0, 1, 1))
        is_credited = poll_until(lambda: network.get_balance(1, 1) > balance, 8)
        outcome = describe_outcome(network.submit_operation(network.sign_withdrawal(1, 2, 1), 2))
        log(
            f"{get_claim_count()} claims, {get_available_mib(disk)} MiB left, {is_credited=}, own withdrawal: {outcome}"
        )
        return is_credited, outcome

    outputs = [Output(1, network.wallets[3].address, TOKEN, 1, AUTOMATIC)] * OUTPUT_COUNT
    start_time = time.time()
    for index in range(0 if IS_CONTROL else WITHDRAWAL_COUNT):
        if index % 400 == 0:
            log(f"{get_claim_count()} claims, {get_available_mib(disk)} MiB left")
        result = network.submit_operation(network.sign_operation(network.wallets[2], 0, outputs))
        assert "error" not in result, result
        time.sleep(max(0, start_time + index * OUTPUT_COUNT / EXITS_PER_SECOND - time.time()))
    time.sleep(5)
    if probe_chain() != (True, "a receipt"):
        raise HarnessError("chain 1 is already limited before the spam")
    load = None if "--no-spam" in sys.argv else ExitLoad(network, 2, 1, SPAM_EXITS_PER_SECOND)
    time.sleep(25)
    if load:
        load.stop()
        log(f"the spam ends after {load.exit_count} exits")
    for _ in range(3):
        is_credited, outcome = probe_chain()
    log(network.list_problems())
    return is_credited and outcome == "a receipt", (
        f"expected chain 0's transfer credited and a receipt on chain 1 after the spam, got {is_credited=} and {outcome}"
    )


run_test(test_spam_charged_to_honest_source, Deployment)
