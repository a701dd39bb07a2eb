"""A recovery or rebuild gives the newest state that its sources hold, or fails and names the cause.

The command runs once for each of its file accesses, and that access fails. It has an older backup to fall back on, and `rebuild`
an export too. With --rebuild the command is `rebuild`, and with --disk the newest source is a disk. --stride N fails only every Nth access.
With --control no access fails.
"""

import errno
import itertools
import json
import os
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

from harness.api import Json
from harness.archive_site import ArchivedDeployment
from harness.preload import build_preload_library
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log

IS_REBUILD, HAS_DISK = "--rebuild" in sys.argv, "--disk" in sys.argv
STRIDE = int(sys.argv[sys.argv.index("--stride") + 1]) if "--stride" in sys.argv else 1
ERROR_NUMBERS = (errno.ENOSPC, errno.EIO, errno.EMFILE)
COMPARED_FIELDS = ("cut_sequence", "failed_chains", "sources", "source", "exported_epoch_count", "unusable")
BATCH_SIZE = 32


def prepare_command(network: ArchivedDeployment) -> list[object]:
    """Leaves the sources under `io`, and returns the command without its output's path."""
    root = network.directory / "io"
    root.mkdir()
    network.create()
    network.run_checked("deploy", "backup", "--output-directory", root / "old")
    network.send_transfers(0, 1, 5)
    network.run_operator("pause-chain", 0)
    network.run_checked("deploy", "backup", "--output-directory", root / "new")
    if IS_REBUILD:
        network.run_checked("export", "--chain", 0, "--output-file", root / "export", "--deployment", "deployment")
        network.stop_chain(0)
        disk, config = network.directory / "lost/chain-0-replica-0", network.list_stopped_configs(0)[0]
        command = ["rebuild", "--config", config, "--export", root / "export"]
    else:
        network.destroy_disks(surviving_hosts=network.hosts[:1])
        disk, command = network.directory / "survivors" / network.hosts[0], ["deploy", "assemble-backup"]
    newest = ["--disk", disk.rename(root / "disk")] if HAS_DISK else ["--backup", root / "new"]
    return [*command, "--backup", root / "old", *newest, "--output-file" if IS_REBUILD else "--output-directory"]


def test_failures(network: ArchivedDeployment) -> Verdict:
    command, library = prepare_command(network), build_preload_library(network.directory, "fail_nth_io")

    def run_with_failure(number: int) -> tuple[str | None, int, Json]:
        """Returns the failed access, if the command has that many, with the exit code and the report."""
        directory = network.directory / "io" / f"run-{number}"
        directory.mkdir()
        variables = {
            "LD_PRELOAD": library,
            "FAILED_IO_PREFIX": str(directory.parent),
            "FAILED_IO_NUMBER": str(number),
            "FAILED_IO_ERRNO": str(ERROR_NUMBERS[number // STRIDE % len(ERROR_NUMBERS)]),
            "FAILED_IO_REPORT": str(directory / "failed"),
        }
        arguments = [str(it) for it in (network.binary, "--json", *command, directory / "output")]
        result = subprocess.run(arguments, cwd=network.directory, env=os.environ | variables, capture_output=True)
        access = (directory / "failed").read_text() if (directory / "failed").exists() else None
        shutil.rmtree(directory)
        return access, result.returncode, json.loads(result.stdout or "{}") | {"stderr": result.stderr.decode()}

    _, exit_code, expected = run_with_failure(0)
    if exit_code != 0 or expected["unusable"] or expected.get("exported_epoch_count"):
        raise HarnessError(f"without a failure, the command exits with {exit_code}: {expected}")
    violations, failure_count = [], 0
    # A disk is locked while it is copied.
    with ThreadPoolExecutor(1 if HAS_DISK else len(os.sched_getaffinity(0))) as pool:
        for first in [] if IS_CONTROL else itertools.count(STRIDE, STRIDE * BATCH_SIZE):
            numbers = range(first, first + STRIDE * BATCH_SIZE, STRIDE)
            results = [result for result in pool.map(run_with_failure, numbers) if result[0]]
            for access, exit_code, report in results:
                is_same = exit_code == 0 and all(report.get(it) == expected.get(it) for it in COMPARED_FIELDS)
                # Exit code 6 says that the sources are damaged, and 8 that the backup is written.
                if not is_same and (exit_code in (0, 6, 8) or "os error" not in str(report)):
                    violations.append(f"{access}: exit code {exit_code}")
                    log(violations[-1], str(report)[:600])
            failure_count += len(results)
            if not results:
                break
    if failure_count * STRIDE < 100 and not IS_CONTROL:
        raise HarnessError(f"only {failure_count} accesses have failed")
    return not violations, (
        f"expected the same result or an IO error for each of {failure_count} failed accesses; "
        f"got {len(violations)} others: {violations[:3]}"
    )


run_test(test_failures, ArchivedDeployment)
