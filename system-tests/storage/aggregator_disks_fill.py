"""ISO-11: the aggregator's three disks fill under load. Transfers must settle once, soon after space returns.

`--all-nodes` puts every node of a host on its disk. `--no-exits` also requires that no process has exited.
`--control` fills no disk.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness.deployment import LARGE_BALANCE, Deployment
from harness.disk_images import fill_disk, get_available_mib, mount_image
from harness.hosts import HOSTS
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import poll_until

FULL_SECONDS = 60


def test_aggregator_disks_fill(network: Deployment) -> Verdict:
    network.generate(initial_balance=LARGE_BALANCE)
    nodes = network.list_nodes("" if "--all-nodes" in sys.argv else "aggregator")
    disks = [mount_image(network, host, [node for node in nodes if node.host == host], 512) for host in HOSTS]
    network.start()
    receipt_times, end = [], time.time() + FULL_SECONDS + 8

    def send_transfers():
        while time.time() < end:
            result = network.submit_operation(network.sign_withdrawal(0, 1, 1), FULL_SECONDS + 60)
            if "error" in result:
                return log(result)
            receipt_times.append(time.time())

    with ThreadPoolExecutor(2) as executor:
        for _ in range(2):
            executor.submit(send_transfers)
        time.sleep(3)
        for _ in range(FULL_SECONDS):
            for disk in [] if IS_CONTROL else disks:
                fill_disk(disk, 0)
            time.sleep(1)
        log(
            f"MiB left: {list(map(get_available_mib, disks))}; the last receipt is {time.time() - receipt_times[-1]:.1f} s old"
        )
        for disk in disks:
            (disk / "filler").unlink(missing_ok=True)
        freed_at = time.time()
    delay = min((it - freed_at for it in receipt_times if it > freed_at), default=float("inf"))
    crashes = network.list_crashes()
    log(len(crashes), "lines of panics or failed starts:", *sorted({line[:260] for line in crashes})[:12])
    poll_until(lambda: network.get_balance_or_error(1, 1, 5) == LARGE_BALANCE + len(receipt_times), 20)
    balance = network.get_balance_or_error(1, 1, 5)
    exit_code, result = network.run_command("deploy", "wait", "--timeout-seconds", 25)
    log("`deploy wait`:", exit_code, str(result)[:900])
    if crashes and "--no-exits" in sys.argv:
        return False, f"expected no process to exit; got {len(crashes)} lines of panics or failed starts"
    return delay < 20 and balance == LARGE_BALANCE + len(receipt_times) and exit_code == 0, (
        f"expected a receipt within 20 s of space returning and a balance of {LARGE_BALANCE + len(receipt_times)}, "
        f"got {delay:.1f} s and {balance}; `deploy wait` exited with {exit_code}"
    )


run_test(test_aggregator_disks_fill, Deployment)
