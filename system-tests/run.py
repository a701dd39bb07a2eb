#!/usr/bin/env python3
"""Runs the cases of cases.tsv, each in its own network and mount namespaces. README.md has the set-up.

Exits with 0 only if every selected script has its expected result: an open bug shows its symptom,
and the promise holds for a fixed bug and for every control.
"""

import argparse
import concurrent.futures
import csv
import os
import re
import shlex
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

TEST_DIRECTORY = Path(__file__).resolve().parent
TIMEOUT_PREFIX = ["timeout", "--signal=INT", "--kill-after=60", "900"]
NAMESPACE_PREFIX = ["unshare", "--net", "--mount", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
ENVIRONMENT = {
    **os.environ,
    "BUTTONWOOD_IN_NAMESPACE": "1",
    "PYTHONDONTWRITEBYTECODE": "1",
    "PYTHONPATH": str(TEST_DIRECTORY),
}


@dataclass(frozen=True)
class Case:
    bug_id: str
    command: str
    runs_in_ci: bool
    symptom: str
    """A regular expression for the script's last line while the bug is open. Empty once it is fixed."""

    def list_selectors(self) -> set[str]:
        return {self.bug_id, self.bug_id[0], self.command.partition("/")[0], self.command.split()[0], self.command}


def read_cases(path: Path) -> list[Case]:
    with path.open(newline="") as cases_file:
        rows = csv.DictReader(cases_file, delimiter="\t", quoting=csv.QUOTE_NONE, restval="")
        return [Case(row["id"], row["command"], {"yes": True, "no": False}[row["ci"]], row["symptom"]) for row in rows]


def build_arguments(script: str, *arguments: str) -> list[str]:
    interpreter = {".py": [sys.executable, "-P"], ".mjs": ["node"]}[Path(script).suffix]
    return [*NAMESPACE_PREFIX, *interpreter, str(TEST_DIRECTORY / script), *arguments]


def run_case(case: Case, is_control: bool, log_directory: Path) -> bool:
    """Prints the verdict of one script with its last line, and returns whether it is the expected one."""
    command = f"{case.command} --control" if is_control else case.command
    log_path = log_directory / (re.sub(r"\W+", "_", f"{case.bug_id} {command}") + ".log")
    start_time = time.monotonic()
    with log_path.open("w") as log_file:
        exit_code = subprocess.call(
            [*TIMEOUT_PREFIX, *build_arguments(*shlex.split(command))],
            stdin=subprocess.DEVNULL,
            stdout=log_file,
            stderr=subprocess.STDOUT,
            env=ENVIRONMENT,
        )
    output = log_path.read_text(errors="replace").strip()
    # An uncaught Python exception also exits with 1.
    has_traceback = "Traceback (most recent call last)" in output
    verdict = "HOLDS" if exit_code == 0 else "BUG" if exit_code == 1 and not has_traceback else "ERROR"
    last_line = output.rpartition("\n")[2]
    if case.symptom and not is_control:
        expected = f"BUG with /{case.symptom}/"
        is_expected = verdict == "BUG" and re.search(case.symptom, last_line) is not None
    else:
        expected = "HOLDS"
        is_expected = verdict == expected
    report = f"{verdict} {case.bug_id} {command} ({time.monotonic() - start_time:.0f} s): {last_line[:400]}"
    print(f"ok {report}" if is_expected else f"FAILED {report}\nexpected {expected}\n{output[-3000:]}", flush=True)
    return is_expected


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "selectors", nargs="*", help="ids such as L1, sections such as L, areas, scripts or commands; default: all"
    )
    parser.add_argument("--ci", action="store_true", help="runs only the cases whose ci column is yes")
    parser.add_argument("--control", action="store_true", help="leaves each trigger out")
    parser.add_argument("--jobs", type=int, default=6, help="default: %(default)s")
    parser.add_argument("--log-directory", type=Path, help="default: a new temporary directory")
    parser.add_argument("--cases-file", type=Path, default=TEST_DIRECTORY / "cases.tsv", help="default: cases.tsv")
    parser.add_argument(
        "--script", nargs=argparse.REMAINDER, help="runs one script with these arguments, and shows its output"
    )
    arguments = parser.parse_args()
    if arguments.script:
        os.execvpe(NAMESPACE_PREFIX[0], build_arguments(*arguments.script), ENVIRONMENT)
    cases = [case for case in read_cases(arguments.cases_file) if case.runs_in_ci or not arguments.ci]
    selectors = set(arguments.selectors)
    if unknown_selectors := selectors.difference(*(case.list_selectors() for case in cases)):
        parser.error(f"cases.tsv has no script for {sorted(unknown_selectors)}")
    cases = [case for case in cases if not selectors or selectors & case.list_selectors()]
    log_directory = arguments.log_directory or Path(tempfile.mkdtemp(prefix="system-tests-"))
    log_directory.mkdir(parents=True, exist_ok=True)
    print(f"logs: {log_directory}", flush=True)
    with concurrent.futures.ThreadPoolExecutor(arguments.jobs) as executor:
        results = executor.map(lambda case: run_case(case, arguments.control, log_directory), cases)
        failed_commands = [case.command for case, is_expected in zip(cases, results, strict=True) if not is_expected]
    print(f"{len(cases)} scripts, {len(failed_commands)} with an unexpected result", *failed_commands, sep="\n")
    return 1 if failed_commands else 0


if __name__ == "__main__":
    sys.exit(main())
