"""After a power loss early in a payout, the results file calls its paid rows `unpaid`.

The file is on an ext4 loop image. A dry run writes it, and the real run replaces it and pays.
A copy of the mounted image then stands for the disk after a power loss. The control syncs the
directory before the copy. Needs root, mkfs.ext4 and a loop device.
"""

import os
import shutil
import subprocess
from contextlib import contextmanager

from devnet import ALICE_KEY, Devnet, run_main, wait_until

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


def run_test(is_control):
    with Devnet(chain_count=3) as devnet:
        recipient = devnet.create_wallet("recipient.key")
        disk, image, copy = (devnet.directory / name for name in ("disk", "image", "copy"))
        disk.mkdir()
        image.write_bytes(bytes(IMAGE_BYTES))
        subprocess.run(["mkfs.ext4", "-q", image], check=True)
        with mount_image(image, disk):
            rows = [(1, recipient, "DEV0", 1)] * (ROW_COUNT - 1) + [(2, recipient, "DEV0", 1)]
            devnet.write_payout_file("disk/payouts.csv", rows)
            command = ["transfer", "--key", ALICE_KEY, "--chain", 0, "--file", "disk/payouts.csv"]
            devnet.run_checked(*command, "--dry-run")
            # Stands for the seconds that pass between a dry run and the real one.
            sync_directory(disk)
            # The run then waits for its last row's credit.
            devnet.run_checked("operator", "pause-chain", 2)
            process = devnet.start_command(*command)
            wait_until(lambda: devnet.get_balance(1, recipient, "DEV0") > 0, "the credits")
            process.kill()
            process.wait()
            if is_control:
                sync_directory(disk)
            shutil.copyfile(image, copy)
        with mount_image(copy, disk):
            counts = devnet.count_statuses(RESULTS_FILE)
        credit_count = devnet.get_balance(1, recipient, "DEV0") // 10**6
        return "unpaid" not in counts, (
            f"expected no `unpaid` row with {credit_count} of {ROW_COUNT} rows credited, got {counts}"
        )


run_main(run_test, __doc__)
