"""A temporary directory, and the commands and other processes that run in it."""

import json
import os
import subprocess
import tempfile
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

from harness.api import Json
from harness.verdict import HarnessError, log

MAX_COMMAND_SECONDS = 170  # above the commands' default `--timeout-seconds`


class _ExitCodeAndReport(NamedTuple):
    exit_code: int
    report: Json


class CommandResult(_ExitCodeAndReport):
    """Unpacks to the exit code and the fields of the JSON output."""

    stderr = ""

    def describe_outcome(self) -> str:
        error = self.report.get("error")
        suffix = f" {error['code']} (retriable={error['retriable']})" if error else ""
        return f"exit code {self.exit_code}{suffix}"


def get_binary() -> str:
    """Returns the `buttonwood` executable under test."""
    return str(Path(os.environ["BUTTONWOOD_BINARY_DIRECTORY"]).resolve() / "buttonwood")


def get_release_directory(version: str) -> Path:
    """Returns the directory with that release's executable, and its tree in `source`."""
    directory = Path(os.environ["BUTTONWOOD_RELEASES_DIRECTORY"]).resolve() / version
    if not (directory / "buttonwood").exists():
        raise HarnessError(f"{directory} has no executable; run scripts/build-earlier-releases")
    return directory


def get_released_binary(version: str) -> str:
    return str(get_release_directory(version) / "buttonwood")


def describe_error(report: Json) -> str:
    error = report.get("error", {})
    return f"{error.get('code')}: {error.get('message')}" if error else "no error"


def collect_result(process: "subprocess.Popen[str]", timeout_seconds: float = MAX_COMMAND_SECONDS) -> CommandResult:
    stdout, stderr = process.communicate(timeout=timeout_seconds)
    report: Json = {}
    for line in stdout.splitlines():
        with suppress(ValueError):
            report.update(json.loads(line))
    result = CommandResult(process.returncode, report or {"stdout": stdout[-600:], "stderr": stderr[-600:]})
    result.stderr = stderr
    return result


class Workspace:
    def __init__(self) -> None:
        self.directory = Path(tempfile.mkdtemp(prefix="buttonwood-")).resolve()
        self.binary = get_binary()
        """The executable of later commands and nodes. A case changes it to upgrade the network."""
        self.command_timeout_seconds: int | None = None
        """The default of `timeout_seconds` in `run_command`."""
        self.processes: list[Any] = []
        """The case's own processes, which `close` kills."""
        self.cleanups: list[Callable[[], object]] = []
        """`close` calls these in reverse order, after every process has ended."""
        self._started_processes: list[subprocess.Popen[str]] = []

    def start_process(
        self,
        arguments: Sequence[object],
        log_file: Path | None = None,
        group_id: int | None = None,
        environment: Mapping[str, str] | None = None,
    ) -> "subprocess.Popen[str]":
        """The output goes to `log_file`, or else to pipes. Firewall rules match sockets by `group_id`."""
        inherited = {name: value for name, value in os.environ.items() if not name.startswith("BUTTONWOOD_")}
        output = os.open(log_file, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644) if log_file else subprocess.PIPE
        try:
            process = subprocess.Popen(
                list(map(str, arguments)),
                cwd=self.directory,
                env={**inherited, **(environment or {})},
                group=group_id,
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                text=True,
            )
        finally:
            if log_file:
                os.close(output)
        self._started_processes.append(process)
        return process

    def start_command(self, *arguments: object) -> "subprocess.Popen[str]":
        """Starts a command for `collect_result`."""
        return self.start_process([self.binary, "--json", *arguments])

    def start_logged_command(
        self, log_name: str, *arguments: object, group_id: int | None = None
    ) -> "subprocess.Popen[str]":
        """Starts a command whose text output `read_log` returns."""
        return self.start_process([self.binary, *arguments], self.directory / log_name, group_id)

    def read_log(self, log_name: str) -> str:
        return (self.directory / log_name).read_text()

    def run_command(
        self,
        *arguments: object,
        timeout_seconds: int | None = None,
        binary: str | None = None,
        prefix: Sequence[object] = (),
        max_seconds: float = MAX_COMMAND_SECONDS,
    ) -> CommandResult:
        """`timeout_seconds` is the command's own option. After `max_seconds` the case ends without a verdict."""
        timeout_seconds = timeout_seconds or self.command_timeout_seconds
        options = ["--json", *(["--timeout-seconds", timeout_seconds] if timeout_seconds else [])]
        result = collect_result(self.start_process([*prefix, binary or self.binary, *options, *arguments]), max_seconds)
        if result.exit_code != 0:
            log(f"`{' '.join(map(str, arguments))[:90]}`: {result.exit_code}, {describe_error(result.report)[:400]}")
        return result

    def run_checked(self, *arguments: object, **options: Any) -> Json:
        """Like `run_command`, for a set-up step."""
        exit_code, report = self.run_command(*arguments, **options)
        if exit_code != 0:
            raise HarnessError(f"`{' '.join(map(str, arguments))}` exited with {exit_code}: {report}")
        return report

    def close(self) -> None:
        processes = [*self.processes, *self._started_processes]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()
        for cleanup in reversed(self.cleanups):
            cleanup()
