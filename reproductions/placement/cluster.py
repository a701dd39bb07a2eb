"""Runs a multi-host deployment on loopback addresses, only through the `buttonwood` command."""

import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from contextlib import suppress
from pathlib import Path

BINARY = str(Path(os.environ["BUTTONWOOD_BINARY_DIRECTORY"]) / "buttonwood")
START_TIME = time.monotonic()


class HarnessError(Exception):
    """A step that is not under test has failed."""


def log_message(message):
    print(f"[{time.monotonic() - START_TIME:6.1f}] {message}", flush=True)


def wait_until(predicate, timeout_seconds, description=None, interval_seconds=0.05):
    """Returns whether `predicate` held in time. With a `description`, a timeout is a HarnessError."""
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        if time.monotonic() > deadline:
            if description:
                raise HarnessError(f"timeout of {timeout_seconds} s while waiting for {description}")
            return False
        time.sleep(interval_seconds)
    return True


def list_bundle_nodes(bundle):
    return sorted(path.parent.name for path in Path(bundle).glob("nodes/*/node.toml"))


def get_error_message(result):
    error = result.get("error", {})
    return f"{error.get('code')}: {error.get('message')}" if error else "no error"


class Cluster:
    """The operator's directory, and one machine (bundle copy, data, supervisor) for each started host."""

    def __init__(self):
        self.directory = Path(tempfile.mkdtemp(prefix="placement-"))
        self.deployment = self.directory / "deployment"
        self.address_prefix = f"127.{random.randint(32, 250)}.{random.randint(1, 250)}."
        self.addresses = {}
        self.supervisors = {}
        self.group_ids = {}  # By machine, the Unix group by which a firewall rule selects its sockets.
        self.processes = []
        self.chain_count = 2
        self.has_controller = True
        self.wallet_address = None

    def get_address(self, host):
        return self.addresses.setdefault(host, f"{self.address_prefix}{len(self.addresses) + 1}")

    def write_topology(self, hosts, top_level="", tables="", host_keys=None, name="topology.toml"):
        """`host_keys` maps a host's name to the keys that override its defaults."""
        text = f'chain_count = {self.chain_count}\nallocations_file = "allocations.csv"\n{top_level}\n'
        if self.has_controller:
            text += f'controller_address = "{self.address_prefix}250:6000"\n'
        text += f'[tokens."0:0"]\nsymbol = "GOLD"\ndecimals = 0\n{tables}\n'
        for host in hosts:
            address = self.get_address(host)
            keys = {"name": host, "zone": host, "address": address, "listen_address": address}
            keys.update((host_keys or {}).get(host, {}))
            text += "[[hosts]]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items())
        (self.directory / name).write_text(text)

    def run_command(self, *arguments, timeout_seconds=30, prefix=(), is_logged=True):
        """Returns the exit code and the last line of JSON."""
        words = [str(argument) for argument in arguments]
        process = subprocess.run(
            [*prefix, BINARY, "--json", "--timeout-seconds", str(timeout_seconds), *words],
            cwd=self.directory,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=170,
        )
        result = {}
        for line in process.stdout.splitlines():
            with suppress(ValueError):
                result.update(json.loads(line))
        result["standard_error"] = process.stderr
        if is_logged:
            detail = f" {get_error_message(result)[:400]}" if process.returncode else ""
            log_message(f"`{' '.join(words)[:90]}` exited with {process.returncode}{detail}")
        return process.returncode, result

    def require_success(self, *arguments, **options):
        exit_code, result = self.run_command(*arguments, **options)
        if exit_code != 0:
            raise HarnessError(f"{arguments} exited with {exit_code}: {result}")
        return result

    def start_command(self, log_name, *arguments, group_id=None):
        with (self.directory / log_name).open("a") as log_file:
            process = subprocess.Popen(
                [BINARY, *map(str, arguments)],
                cwd=self.directory,
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                group=group_id,
            )
        self.processes.append(process)
        return process

    def read_log(self, log_name):
        return (self.directory / log_name).read_text()

    def generate_network(self, hosts, **topology):
        key_path = self.directory / "wallet.key"
        key_path.write_text(os.urandom(32).hex() + "\n")
        key_path.chmod(0o600)
        self.wallet_address = self.require_success("address", key_path, is_logged=False)["address"]
        rows = "".join(f"{chain},{self.wallet_address},0:0,1000000\n" for chain in range(self.chain_count))
        (self.directory / "allocations.csv").write_text("chain,address,token,base_units\n" + rows)
        self.write_topology(hosts, **topology)
        self.network_id = self.require_success("deploy", "generate", "topology.toml")["network"]

    def start_network(self, hosts, **topology):
        self.generate_network(hosts, **topology)
        for host in hosts:
            self.copy_bundle(host)
            self.start_machine(host)
        self.require_success("deploy", "init", timeout_seconds=60)
        self.require_success("deploy", "wait", timeout_seconds=60)

    def get_machine_directory(self, machine):
        return self.directory / "machines" / machine

    def copy_bundle(self, host, machine=None, deployment=None, subdirectory="."):
        """Copies as `rsync -a` does: each file atomically, and without deleting any."""
        source = (deployment or self.deployment) / "hosts" / host
        target = self.get_machine_directory(machine or host)
        (target / "bundle" / "nodes").mkdir(parents=True, exist_ok=True)
        files = [path for path in (source / subdirectory).rglob("*") if path.is_file()]
        for path in sorted(files, key=lambda path: path.name == "node.toml"):
            destination = target / "bundle" / path.relative_to(source)
            destination.parent.mkdir(parents=True, exist_ok=True)
            Path(shutil.copy(path, target / "copy.partial")).replace(destination)

    def start_machine(self, machine):
        directory = self.get_machine_directory(machine)
        self.supervisors[machine] = self.start_command(
            f"supervisor-{machine}.log",
            "host",
            "run",
            "--bundle",
            directory / "bundle",
            "--data-directory",
            directory / "data",
            "--log-directory",
            directory / "logs",
            group_id=self.group_ids.get(machine),
        )

    def list_process_ids(self, machine):
        """Maps each running node of `machine` to the process id that `host status` prints."""
        data_directory = self.get_machine_directory(machine) / "data"
        _, result = self.run_command("host", "status", "--data-directory", data_directory, is_logged=False)
        return {node["node"]: node["pid"] for node in result.get("nodes", []) if node["pid"]}

    def stop_machine(self, machine, signal_number=signal.SIGKILL):
        supervisor = self.supervisors.pop(machine)
        supervisor.send_signal(signal_number)
        supervisor.wait()

    def list_planned_nodes(self, host):
        return list_bundle_nodes(self.deployment / "hosts" / host)

    def list_installed_nodes(self, machine):
        return list_bundle_nodes(self.get_machine_directory(machine) / "bundle")

    def find_host(self, node):
        return next(path.parents[2].name for path in self.deployment.glob(f"hosts/*/nodes/{node}/node.toml"))

    def start_member(self, machines):
        """Admits a chain whose member runs one replica on each of `machines`, and returns its id."""
        replicas = [f"--replica={address}:7000,{address}:10000" for address in map(self.get_address, machines)]
        self.require_success("member", "request", "--token-authority", self.wallet_address, *replicas)
        options = ("--output-file", "admission.bin", "--deployment", "deployment")
        chain = self.require_success("operator", "admit-chain", "member/request.toml", *options)["chain"]
        self.require_success("member", "install", "admission.bin", "--network", self.network_id)
        for machine in machines:
            self.copy_bundle(f"at-{self.get_address(machine)}", machine, self.directory / "member")
            self.start_machine(machine)
        self.require_success("member", "init")
        return chain

    def send_transfer(self, source=0, destination=1, timeout_seconds=15, deployment=None):
        """Returns whether a cross-chain transfer settled."""
        exit_code, result = self.run_command(
            "transfer",
            "--deployment",
            deployment or self.deployment,
            "--key",
            "wallet.key",
            "--chain",
            source,
            "--destination",
            destination,
            "--to",
            self.wallet_address,
            "--token",
            "0:0",
            "--amount",
            1,
            timeout_seconds=timeout_seconds,
            is_logged=False,
        )
        outcome = "settled" if exit_code == 0 else f"exited with {exit_code} {get_error_message(result)[:200]}"
        log_message(f"transfer from chain {source} to chain {destination} {outcome}")
        return exit_code == 0

    def close(self):
        for process in self.processes:
            process.kill()
            process.wait()
        time.sleep(0.5)
        if os.environ.get("KEEP_DIRECTORY"):
            log_message(f"kept {self.directory}")
        else:
            shutil.rmtree(self.directory, ignore_errors=True)


def run_scenario(scenario):
    """`scenario(cluster, is_control)` returns (has_bug, expected, got)."""
    cluster = Cluster()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        has_bug, expected, got = scenario(cluster, "--control" in sys.argv)
        exit_code, summary = int(has_bug), f"{'BUG' if has_bug else 'OK'}: expected {expected}; got {got}"
    except Exception as error:
        traceback.print_exc()
        exit_code, summary = 2, f"HARNESS FAILURE: expected the set-up to succeed; got {error!r}"
    finally:
        cluster.close()
    print(summary, flush=True)
    sys.exit(exit_code)
