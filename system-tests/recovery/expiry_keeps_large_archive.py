"""ARC-4: the expiry of an archive with over a page of objects deletes nothing that a cut needs.

Frequent bases fill SeaweedFS for longer than the retention, while the archiver is killed now and then. Every disk is then
lost, and the network recovers. With --control nothing is old enough to expire.
"""

import signal
import time

from harness.deployment import Deployment
from harness.runner import run_test
from harness.seaweed_server import SeaweedServer
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log

CHAIN_COUNT, RETENTION_SECONDS, DURATION_SECONDS, RESTART_SECONDS = 16, 360, 600, 130
PAGE_OBJECT_COUNT = 1000


def test_expiry(network: Deployment) -> Verdict:
    store = SeaweedServer(network, CHAIN_COUNT)
    retention_seconds = 3600 if IS_CONTROL else RETENTION_SECONDS
    settings = f"[settings.archiver]\nbase_interval_seconds = 5\nretention_seconds = {retention_seconds}\n"
    network.create(CHAIN_COUNT, settings=store.topology_table + settings)
    archiver, start_time = network.list_nodes("archiver")[0], time.monotonic()
    restart_time, damaged_count = start_time + RESTART_SECONDS, 0.0
    while time.monotonic() < start_time + DURATION_SECONDS:
        for source in range(0, CHAIN_COUNT, 2):
            network.send_transfers(source, source + 1, 1)
        if restart_time < time.monotonic() < start_time + DURATION_SECONDS - 60:
            damaged_count += archiver.fetch_metrics(3)["archiver_damaged_groups_total"]
            archiver.send_signal(signal.SIGKILL)
            restart_time += RESTART_SECONDS
    expected_balances = [network.get_balance(chain, 1) for chain in range(CHAIN_COUNT)]
    time.sleep(3)
    metrics = archiver.fetch_metrics(3)
    damaged_count += metrics["archiver_damaged_groups_total"]
    deleted_count, base_count = metrics["archiver_deleted_objects_total"], store.count_objects("archiver/base")
    log(f"{base_count} base parts, {store.count_objects('archiver/log')} log objects, {deleted_count:.0f} deleted")
    if base_count <= PAGE_OBJECT_COUNT or not (deleted_count or IS_CONTROL):
        raise HarnessError(f"expected a large archive with deletions; got {base_count} parts and {deleted_count}")
    network.stop_hosts(signal_number=signal.SIGKILL)
    for host in network.hosts:
        network.delete_data(host)

    report = network.run_checked("deploy", "assemble-backup", "--output-directory", "assembled")
    network.recover_network("assembled")
    balances = [network.get_balance(chain, 1) for chain in range(CHAIN_COUNT)]
    return (
        balances == expected_balances and not damaged_count and not report["unusable"],
        f"expected no damage and the balances {expected_balances}; "
        f"got {damaged_count:.0f} damaged groups, unusable {report['unusable']} and {balances}",
    )


run_test(test_expiry, Deployment)
