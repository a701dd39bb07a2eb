"""ARC-1, ARC-5: a recovery uses or names a branch of the log archive whose marker the store has lost.

The network is recovered once, and settles transfers. The store loses the marker under branches/, and every disk is lost.
With --control the store loses the branch's oldest log object instead.
"""

import json
import re
import time
import urllib.request

from harness.archive_site import ArchivedDeployment
from harness.deployment import INITIAL_BALANCE
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log

TRANSFER_COUNT = 10
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def call_filer(network: ArchivedDeployment, method: str, path: str, body: bytes | None = None) -> bytes:
    url = f"http://127.0.0.1:{network.store_ports[2]}{path}"
    request = urllib.request.Request(url, body, {"Accept": "application/json"}, method=method)
    with OPENER.open(request, timeout=10) as response:
        return bytes(response.read())


def list_paths(network: ArchivedDeployment, directory: str) -> list[str]:
    return sorted(entry["FullPath"] for entry in json.loads(call_filer(network, "GET", f"{directory}/"))["Entries"])


def test_lost_marker(network: ArchivedDeployment) -> Verdict:
    root = "/buckets/history/network/archiver"
    network.create_with_archive(2, "[settings.archiver]\nbase_interval_seconds = 5\n")
    network.destroy_disks()
    network.assemble_backup("first")
    network.accept_loss(network.restore_hosts("first"))
    for _ in range(TRANSFER_COUNT):
        network.send_transfers(0, 1, 1)
        time.sleep(1)
    log("status:", network.wait_for_archived_cut())
    branch = next(path for path in list_paths(network, root) if "history-" in path)
    lost_path = list_paths(network, f"{branch}/log" if IS_CONTROL else f"{root}/branches")[0]
    call_filer(network, "DELETE", lost_path)
    network.destroy_disks()
    result = network.assemble_backup("second")
    if match := re.search(r"create the object archiver/(\S+)", json.dumps(result.report)):
        log("creating the marker that the error names:", match[1])
        call_filer(network, "PUT", f"{root}/{match[1]}", b"marker")
        network.assemble_backup("second")
    log("accept-loss:", network.accept_loss(network.restore_hosts("second")))
    credit_count = network.get_balance(1, 1) - INITIAL_BALANCE
    return credit_count == TRANSFER_COUNT, f"expected {TRANSFER_COUNT} credits; got {credit_count}"


run_test(test_lost_marker, ArchivedDeployment)
