"""Starts a devnet in a temporary directory, and runs `buttonwood` commands against it."""

import argparse
import csv
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

ALICE_KEY = ".devnet/wallets/alice.key"


class HarnessError(Exception):
    """A step of the set-up failed, so the run says nothing about the promise."""


@dataclass
class CommandResult:
    exit_code: int
    report: dict
    stderr: str

    def describe_outcome(self):
        error = self.report.get("error")
        suffix = f" {error['code']} (retriable={error['retriable']})" if error else ""
        return f"exit code {self.exit_code}{suffix}"


def get_executable():
    return str(Path(os.environ["BUTTONWOOD_BINARY_DIRECTORY"]).resolve() / "buttonwood")


def wait_until(predicate, description, timeout_seconds=60, interval_seconds=0.05):
    deadline = time.monotonic() + timeout_seconds
    while not (value := predicate()):
        if time.monotonic() > deadline:
            raise HarnessError(f"timeout of {timeout_seconds} s while waiting for {description}")
        time.sleep(interval_seconds)
    return value


def collect_result(process, timeout_seconds=170):
    stdout, stderr = process.communicate(timeout=timeout_seconds)
    lines = stdout.splitlines()
    return CommandResult(process.returncode, json.loads(lines[-1]) if lines else {}, stderr)


class Devnet:
    def __init__(self, chain_count=3):
        self.chain_count = chain_count
        self.directory = Path(tempfile.mkdtemp(prefix="buttonwood-cli-"))
        self.processes = []

    def __enter__(self):
        try:
            self.start_nodes()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for process in self.processes:
            if process.poll() is None:
                process.kill()
                process.wait()
        self.run_command("devnet", "down")
        shutil.rmtree(self.directory, ignore_errors=True)

    def start_nodes(self):
        self.status = self.run_checked("devnet", "up", "--chains", self.chain_count)

    def restart_nodes(self, loses_disks: bool) -> None:
        """With `loses_disks`, recovers the network from the directory `backup`."""
        self.run_checked("devnet", "down")
        if loses_disks:
            for data_directory in self.directory.glob(".devnet/nodes/*/data"):
                shutil.rmtree(data_directory)
            next_key = self.run_checked("add-key", "aggregator", "--key-file", "next.key")["public_key"]
            self.run_checked("host", "restore", "backup", "--bundle", ".devnet", "--data-directory", ".devnet/nodes")
        self.start_nodes()
        if loses_disks:
            self.run_checked("operator", "accept-loss", "--public-key", next_key)

    def start_command(self, *arguments):
        environment = {name: value for name, value in os.environ.items() if not name.startswith("BUTTONWOOD_")}
        process = subprocess.Popen(
            [get_executable(), "--json", *map(str, arguments)],
            cwd=self.directory,
            env=environment,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )
        self.processes.append(process)
        return process

    def run_command(self, *arguments):
        return collect_result(self.start_command(*arguments))

    def run_checked(self, *arguments):
        result = self.run_command(*arguments)
        if result.exit_code != 0:
            raise HarnessError(f"{arguments} failed: {result.report} {result.stderr[-500:]}")
        return result.report

    def create_wallet(self, key_file):
        return self.run_checked("keygen", key_file, "--no-passphrase")["address"]

    def fund_wallet(self, address, chain, issuer, amount):
        """Pays `amount` of the token DEV`issuer` from Alice to `address` on `chain`."""
        self.run_checked(
            "transfer", "--key", ALICE_KEY, "--chain", issuer, "--destination", chain,
            "--to", address, "--token", f"DEV{issuer}", "--amount", amount,
        )  # fmt: skip

    def get_balance(self, chain, address, token):
        """Returns base units."""
        report = self.run_checked("balance", "--chain", chain, "--token", token, address)
        return int(report["balances"][0]["base_units"])

    def write_payout_file(self, name, rows):
        lines = ["destination,recipient,token,amount", *(",".join(map(str, row)) for row in rows)]
        (self.directory / name).write_text("\n".join(lines) + "\n")

    def read_results(self, name):
        with open(self.directory / name, encoding="utf-8-sig", newline="") as file:
            return list(csv.DictReader(file))

    def count_statuses(self, name):
        return dict(Counter(row["status"] for row in self.read_results(name)))


def run_main(run_test, description):
    """`run_test(is_control)` returns whether the promise held, and the last line to print."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--control", action="store_true", help="leave the trigger out")
    is_control = parser.parse_args().control
    try:
        has_held, summary = run_test(is_control)
    except Exception as error:
        traceback.print_exc()
        print(f"HARNESS FAILURE: expected a complete run, got {error!r}")
        sys.exit(2)
    print(f"{'PASS' if has_held else 'BUG'}: {summary}")
    sys.exit(0 if has_held else 1)
