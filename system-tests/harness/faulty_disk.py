"""An ext4 file system on a loop device, whose backing file is served from memory over FUSE.

The disk can stall every request, fail every request with EIO, delay flushes, lose its volatile write cache, or
have a bad sector. As on a real drive, such a sector cannot be read until it has been overwritten.
"""

import ctypes
import errno
import fcntl
import mmap
import os
import random
import select
import struct
import subprocess
import sys
import time
from pathlib import Path

DISK_BYTES = 1 << 30
GETATTR, OPEN, READ, WRITE, STATFS, RELEASE, FSYNC, FLUSH, INIT = 3, 14, 15, 16, 17, 18, 20, 25, 26
FIBMAP = 1
OPCODES_WITHOUT_REPLY = (2, 36, 42)


def serve_backing_file(path: str) -> None:
    """Takes a mode from each line of standard input, until that is closed."""
    device = os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={device},rootmode=100000,user_id=0,group_id=0".encode()
    if ctypes.CDLL(None).mount(b"faulty-disk", path.encode(), b"fuse", 0, options) != 0:
        sys.exit("cannot mount FUSE")
    contents, mode = mmap.mmap(-1, DISK_BYTES, mmap.MAP_PRIVATE), "healthy"
    deferred_requests: list[bytes] = []
    flushed_pages: dict[int, bytes] = {}  # the contents at the last flush, of each page that was written since
    bad_offsets: set[int] = set()
    unwritable_ranges: list[tuple[int, ...]] = []
    print("mounted", flush=True)

    def answer_request(request: bytes) -> int:
        _, opcode, unique = struct.unpack_from("<IIQ", request)
        error, body = 0, b""
        if opcode in (READ, WRITE, FSYNC) and mode == "failing":
            error = errno.EIO
        elif opcode == INIT:
            body = struct.pack("<IIIIHHIIH", 7, 31, 0, 1 << 5, 16, 12, 128 << 10, 1, 0).ljust(64, b"\0")
        elif opcode == GETATTR:
            body = struct.pack(
                "<QII6Q10I", 3600, 0, 0, 1, DISK_BYTES, DISK_BYTES // 512, *[0] * 6, 0o100600, 1, *[0] * 5
            )
        elif opcode == OPEN:
            body = struct.pack("<QII", 0, 1, 0)  # FOPEN_DIRECT_IO
        elif opcode in (READ, WRITE):
            _, offset, length = struct.unpack_from("<QQI", request, 40)
            covered_offsets = {it for it in bad_offsets if offset <= it < offset + length}
            if opcode == READ and covered_offsets:
                return os.write(device, struct.pack("<IiQ", 16, -errno.EIO, unique))
            if opcode == WRITE and any(start < offset + length and offset < end for start, end in unwritable_ranges):
                return os.write(device, struct.pack("<IiQ", 16, -errno.EIO, unique))
            if opcode == WRITE:
                bad_offsets.difference_update(covered_offsets)
                for start in range(offset // 4096 * 4096, offset + length, 4096):
                    flushed_pages.setdefault(start, contents[start : start + 4096])
                contents[offset : offset + length] = request[80 : 80 + length]
            body = contents[offset : offset + length] if opcode == READ else struct.pack("<II", length, 0)
        elif opcode == FSYNC:
            time.sleep(float(mode.split()[1]) if mode.startswith("slow") else 0)
            flushed_pages.clear()
        elif opcode == STATFS:
            body = bytes(80)
        elif opcode not in (RELEASE, FLUSH):
            error = errno.ENOSYS
        return os.write(device, struct.pack("<IiQ", 16 + len(body), -error, unique) + body)

    while True:
        readable, _, _ = select.select([device, 0], [], [])
        if 0 in readable:
            if not (mode := os.read(0, 100).decode().strip()):
                return
            if mode.startswith("bad_sector"):
                bad_offsets.add(int(mode.split()[1]))
            if mode.startswith("unwritable"):
                unwritable_ranges.append(tuple(map(int, mode.split()[1:])))
            if mode == "readable":
                bad_offsets.clear()
            if mode == "healthy":
                unwritable_ranges.clear()
            if mode == "power_loss":
                for start in random.sample(list(flushed_pages), random.randint(0, len(flushed_pages))):
                    contents[start : start + 4096] = flushed_pages[start]
                flushed_pages.clear()
                mode = "failing"
            print(mode, flush=True)
        if device in readable:
            try:
                request = os.read(device, 256 << 10)
            except OSError:
                return
            opcode = struct.unpack_from("<I", request, 4)[0]
            if opcode in (READ, WRITE, FSYNC):
                deferred_requests.append(request)
            elif opcode not in OPCODES_WITHOUT_REPLY:
                answer_request(request)
        while deferred_requests and mode != "stalled":
            answer_request(deferred_requests.pop(0))


def run_program(*arguments: object) -> str:
    return subprocess.run(list(map(str, arguments)), check=True, capture_output=True, text=True).stdout.strip()


class FaultyDisk:
    def __init__(self, mount_point: Path) -> None:
        self.mount_point, self.backing_file = mount_point, Path(f"{mount_point}.image")
        mount_point.mkdir(parents=True, exist_ok=True)
        self.backing_file.touch()
        arguments = [sys.executable, "-P", __file__, str(self.backing_file)]
        self.server = subprocess.Popen(arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        assert self.server.stdin and self.server.stdout
        self._commands, self._replies = self.server.stdin, self.server.stdout
        self._replies.readline()
        self.loop_device = run_program("losetup", "--find", "--show", self.backing_file)
        run_program("mkfs.ext4", "-q", "-E", "nodiscard,assume_storage_prezeroed=1", self.loop_device)
        self.mount_file_system()

    def mount_file_system(self) -> None:
        run_program("mount", "-o", "noatime", self.loop_device, self.mount_point)

    def unmount_file_system(self) -> None:
        for _ in range(50):
            if subprocess.run(["umount", self.mount_point], capture_output=True).returncode == 0:
                return
            time.sleep(0.1)

    def set_mode(self, mode: str) -> None:
        """`mode` is "healthy", "stalled", "failing", "slow SECONDS" or "power_loss", which also starts "failing"."""
        print(mode, file=self._commands, flush=True)
        self._replies.readline()

    def add_bad_sector(self, path: Path, offset: int) -> None:
        """Makes the sector at `offset` of the synced file at `path` unreadable, and evicts the file's cached pages."""
        with open(path, "rb") as file:
            os.fsync(file.fileno())
            (block,) = struct.unpack("i", fcntl.ioctl(file, FIBMAP, struct.pack("i", offset // 4096)))
            self.set_mode(f"bad_sector {block * 4096}")
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def clear_bad_sectors(self) -> None:
        """Ends a transient read error."""
        self.set_mode("readable")

    def fail_writes(self, path: Path, offset: int) -> None:
        """Fails each write of the block at `offset` of the file at `path`, until the mode is "healthy"."""
        with open(path, "rb") as file:
            (block,) = struct.unpack("i", fcntl.ioctl(file, FIBMAP, struct.pack("i", offset // 4096)))
        if block == 0:
            raise ValueError(f"offset {offset} of {path.name} has no block")
        self.set_mode(f"unwritable {block * 4096} {(block + 1) * 4096}")

    def close(self) -> None:
        self.set_mode("healthy")
        self.unmount_file_system()
        run_program("losetup", "--detach", self.loop_device)
        run_program("umount", "--lazy", self.backing_file)
        self._commands.close()
        self.server.wait()


if __name__ == "__main__":
    serve_backing_file(sys.argv[1])
