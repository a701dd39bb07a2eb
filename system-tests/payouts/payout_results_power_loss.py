"""After a power loss early in a payout, the results file calls its paid rows `unpaid`.

The file is on an ext4 loop image. A dry run writes it, and the real run replaces it and pays.
A copy of the mounted image then stands for the disk after a power loss. The control syncs the
directory before the copy.
"""

import os
import shutil
import subprocess
from contextlib import contextmanager

from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict
from harness.waiting import wait_until

ROW_COUNT = 10
IMAGE_BYTES = 32 << 20
RESULTS_FILE = "disk/payouts.default.results.csv"


@contextmanager
def mount_image(image, directory):
    subprocess.run(["mount", "-o", "loop", image, directory], check=True)
    try:
        yield
    finally:
        subprocess.run(["umount", directory], check=True)


def sync_directory(directory):
    descriptor = os.open(directory, os.O_RDONLY)
    os.fsync(descriptor)
    os.close(descriptor)


def test_payout_results_power_loss(network: Devnet) -> Verdict:
    network.create(chain_count=3)
    recipient = network.create_wallet("recipient.key")
    disk, image, copy = (network.directory / name for name in ("disk", "image", "copy"))
    disk.mkdir()
    image.write_bytes(bytes(IMAGE_BYTES))
    subprocess.run(["mkfs.ext4", "-q", image], check=True)
    with mount_image(image, disk):
        rows = [(1, recipient, "DEV0", 1)] * (ROW_COUNT - 1) + [(2, recipient, "DEV0", 1)]
        network.write_payout_file("disk/payouts.csv", rows)
        command = ["transfer", "--key", ALICE_KEY, "--chain", 0, "--file", "disk/payouts.csv"]
        network.run_checked(*command, "--dry-run")
        # Stands for the seconds that pass between a dry run and the real one.
        sync_directory(disk)
        # The run then waits for its last row's credit.
        network.run_checked("operator", "pause-chain", 2)
        process = network.start_command(*command)
        wait_until(lambda: network.query_balance(1, recipient, "DEV0") > 0, 60, "the credits")
        process.kill()
        process.wait()
        if IS_CONTROL:
            sync_directory(disk)
        shutil.copyfile(image, copy)
    with mount_image(copy, disk):
        counts = network.count_statuses(RESULTS_FILE)
    credit_count = network.query_balance(1, recipient, "DEV0") // 10**6
    return "unpaid" not in counts, (
        f"expected no `unpaid` row with {credit_count} of {ROW_COUNT} rows credited, got {counts}"
    )


run_test(test_payout_results_power_loss, Devnet)
