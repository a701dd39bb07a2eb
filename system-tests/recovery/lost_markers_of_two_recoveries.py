"""ARC-1, ARC-5, L217: after two recoveries, the remedy that `assemble-backup` names for lost markers loses no transfer.

The network is recovered twice. The store loses both markers under branches/, and every disk is lost. The operator
creates each marker that an error names. With --control the store loses only the newer marker.
"""

import json
import re
import urllib.request

from harness.archive_site import ArchivedDeployment
from harness.deployment import INITIAL_BALANCE
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log

TRANSFER_COUNT = 5
ROOT = "/buckets/history/network/archiver"
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def call_filer(network: ArchivedDeployment, method: str, path: str, body: bytes | None = None) -> bytes:
    url = f"http://127.0.0.1:{network.store_ports[2]}{path}"
    request = urllib.request.Request(url, body, {"Accept": "application/json"}, method=method)
    with OPENER.open(request, timeout=10) as response:
        return bytes(response.read())


def test_lost_markers(network: ArchivedDeployment) -> Verdict:
    network.create_with_archive(2, "[settings.archiver]\nbase_interval_seconds = 5\n")
    for name in ("first", "second"):
        network.destroy_disks()
        network.assemble_backup(name)
        network.accept_loss(network.restore_hosts(name))
        network.send_transfers(0, 1, TRANSFER_COUNT)
        network.wait_for_archived_cut()
    network.destroy_disks()
    markers = sorted(it["FullPath"] for it in json.loads(call_filer(network, "GET", f"{ROOT}/branches/"))["Entries"])
    log("markers:", markers)
    for path in markers[-1:] if IS_CONTROL else markers:
        call_filer(network, "DELETE", path)
    error_count = 0
    while (result := network.assemble_backup("third")).exit_code != 0:
        log(result.report)
        error_count += 1
        match = re.search(r"create the object archiver/(\S+)", json.dumps(result.report))
        if not match or error_count > len(markers):
            return False, f"expected a backup; got exit code {result.exit_code} after {error_count} errors"
        call_filer(network, "PUT", f"{ROOT}/{match[1]}", b"marker")
    log("accept-loss:", network.accept_loss(network.restore_hosts("third")))
    credit_count = network.get_balance(1, 1) - INITIAL_BALANCE
    summary = f"expected {2 * TRANSFER_COUNT} credits; got {credit_count} after {error_count} named markers"
    return credit_count == 2 * TRANSFER_COUNT, summary


run_test(test_lost_markers, ArchivedDeployment)
