"""Sparse ext4 images for single nodes, and a load of withdrawals with many outputs."""

import os
import shutil
import subprocess
import threading
import time

from network import TOKEN, describe_outcome, encode_operation
from protocol import AUTOMATIC, Output, format_address

MIB = 1 << 20


def mount_image(network, name, nodes, size_mib):
    """Mounts a new image, binds a directory of it to each of `nodes`' state directories, and returns the mount point."""
    image, mount_point = network.directory / f"{name}.img", network.directory / name
    with image.open("wb") as file:
        file.truncate(size_mib * MIB)
    subprocess.run(["mkfs.ext4", "-q", "-m", "0", image], check=True)

    def mount(option, source, target):
        target.mkdir(parents=True)
        subprocess.run(["mount", "-o", option, source, target], check=True)
        network.cleanups.insert(0, lambda: subprocess.run(["umount", "--lazy", target]))

    mount("loop", image, mount_point)
    for node in nodes:
        (mount_point / node).mkdir()
        mount("bind", mount_point / node, network.locate_node(node)[2])
    return mount_point


def get_available_mib(mount_point):
    return round(shutil.disk_usage(mount_point).free / MIB, 1)


def fill_disk(mount_point, remaining_mib):
    with (mount_point / "filler").open("ab") as file:
        for step in (64 * MIB, MIB, 4096):
            while shutil.disk_usage(mount_point).free - step >= remaining_mib * MIB:
                try:
                    os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, step)
                except OSError:
                    break


class ExitLoad(threading.Thread):
    """Sends withdrawals of 1,000 outputs of 1 unit to new wallets, at up to `exits_per_second`."""

    def __init__(self, network, source, destination, exits_per_second):
        super().__init__(daemon=True)
        self.network, self.source, self.destination, self.exits_per_second = (
            network,
            source,
            destination,
            exits_per_second,
        )
        self.is_running, self.exit_count, self.last_outcome = True, 0, None
        self.start()

    def run(self):
        while self.is_running:
            next_time = time.time() + 1000 / self.exits_per_second
            outputs = [
                Output(self.destination, format_address(os.urandom(20)), TOKEN, 1, AUTOMATIC) for _ in range(1000)
            ]
            operation = self.network.sign_operation(self.network.wallets[2], self.source, outputs)
            self.last_outcome = describe_outcome(self.network.call("Submit", encode_operation(operation)))
            self.exit_count += 1000 * (self.last_outcome == "a receipt")
            time.sleep(max(0, next_time - time.time()))

    def stop(self):
        self.is_running = False
        self.join()
