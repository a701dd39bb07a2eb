"""Small ext4 file systems that a case can fill."""

import os
import shutil
import subprocess
from collections.abc import Iterable
from pathlib import Path

from harness.node import Node
from harness.workspace import Workspace

MIB = 1 << 20


def mount_image(workspace: Workspace, name: str, nodes: Iterable[Node], size_mib: int) -> Path:
    """Mounts a new image, binds a directory of it to each of `nodes`' state directories, and returns the mount point."""
    image, mount_point = workspace.directory / f"{name}.img", workspace.directory / name
    with image.open("wb") as file:
        file.truncate(size_mib * MIB)
    subprocess.run(["mkfs.ext4", "-q", "-m", "0", image], check=True)

    def mount(option: str, source: Path, target: Path) -> None:
        target.mkdir(parents=True)
        subprocess.run(["mount", "-o", option, source, target], check=True)
        workspace.cleanups.append(lambda: subprocess.run(["umount", "--lazy", target]))

    mount("loop", image, mount_point)
    for node in nodes:
        (mount_point / node.name).mkdir()
        mount("bind", mount_point / node.name, node.state_directory)
    return mount_point


def get_available_mib(mount_point: Path) -> float:
    return round(shutil.disk_usage(mount_point).free / MIB, 1)


def fill_disk(mount_point: Path, remaining_mib: int) -> None:
    with (mount_point / "filler").open("ab") as file:
        for step in (64 * MIB, MIB, 4096):
            while shutil.disk_usage(mount_point).free - step >= remaining_mib * MIB:
                try:
                    os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, step)
                except OSError:
                    break
