"""A three-host deployment on loopback addresses, a Connect/JSON client, and a load generator."""

import base64
import http.client
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
import traceback
from contextlib import suppress
from pathlib import Path

import psutil
from protocol import AUTOMATIC, Output, Wallet, format_address

BINARY = str(Path(os.environ.get("BUTTONWOOD_BINARY_DIRECTORY", "target/release")).resolve() / "buttonwood")
TOKEN = "0:0"
INITIAL_BALANCE = 10**15
IS_CONTROL = "--control" in sys.argv


class HarnessError(Exception):
    """The set-up failed, so the run has no verdict."""


def log(message):
    print(time.strftime("%H:%M:%S"), message, flush=True)


def poll_until(condition, timeout_seconds, interval_seconds=0.05):
    """Returns the first true value of `condition`, or None after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        if value := condition():
            return value
        time.sleep(interval_seconds)
    return None


def wait_until(condition, timeout_seconds, description):
    if value := poll_until(condition, timeout_seconds):
        return value
    raise HarnessError(f"timeout of {timeout_seconds} s while waiting for {description}")


def send_request(address, method, path, body=None, timeout_seconds=21):
    connection = http.client.HTTPConnection(address, timeout=timeout_seconds)
    try:
        connection.request(method, path, body, {"content-type": "application/json"})
        reply = connection.getresponse()
        return reply.status, reply.read().decode()
    except (OSError, http.client.HTTPException) as error:
        return 0, type(error).__name__
    finally:
        connection.close()


def call_api(address, method, request, timeout_seconds=21):
    """Returns (response, None) or (None, error)."""
    path = f"/buttonwood.v1.Buttonwood/{method}"
    status, text = send_request(address, "POST", path, json.dumps(request), timeout_seconds)
    if status == 0:
        return None, {"code": "NO_REPLY", "message": text, "retriable": True}
    body = json.loads(text)
    if status == 200:
        return body, None
    for detail in body.get("details", []):
        if detail["type"] == "buttonwood.v1.Error":
            return None, detail["debug"]
    return None, {"code": f"RPC_{body.get('code')}", "message": body.get("message", ""), "retriable": True}


class Node:
    def __init__(self, cluster, host, config_file):
        self.cluster, self.host, self.config_file = cluster, host, config_file
        self.name = config_file.parent.name
        self.config = tomllib.loads(config_file.read_text())
        self.public_address = self.config.get("public_listen_address")
        self.state_directory = cluster.directory / "machines" / host / "data" / self.name
        self.data_directory = self.state_directory / "data"
        self.log_file = cluster.directory / "machines" / host / "logs" / self.name / "node.log"
        self.process = None

    def start(self):
        """Starts the node without a supervisor."""
        self.state_directory.mkdir(parents=True, exist_ok=True)
        self.log_file.parent.mkdir(parents=True, exist_ok=True)
        arguments = [BINARY, "node", "--config", self.config_file, "--state-directory", self.state_directory]
        with self.log_file.open("a") as output:
            self.process = psutil.Popen(arguments, stdin=subprocess.DEVNULL, stdout=output, stderr=output)

    def find_process(self):
        if supervisor := self.cluster.supervisors.get(self.host):
            for process in supervisor.children():
                with suppress(psutil.Error):
                    if f"/{self.name}/node.toml" in " ".join(process.cmdline()):
                        return process
            return None
        return self.process if self.process and self.process.poll() is None else None

    def send_signal(self, number):
        if process := self.find_process():
            with suppress(psutil.NoSuchProcess):
                process.send_signal(number)

    def stop(self, number=signal.SIGKILL):
        self.send_signal(number)
        if self.process:
            self.process.wait()

    def fetch_metrics(self):
        status, text = send_request(self.config["monitoring_listen_address"], "GET", "/metrics", timeout_seconds=0.5)
        lines = [line.rsplit(" ", 1) for line in text.splitlines() if status == 200 and line[:1] not in "#"]
        return {name.removeprefix("buttonwood_"): float(value) for name, value in lines}

    def fetch_role(self):
        roles = [name for name, value in self.fetch_metrics().items() if name.startswith("raft_role") and value]
        return roles[0].split('"')[1] if roles else "down"

    def fetch_readiness(self):
        return send_request(self.config["monitoring_listen_address"], "GET", "/readyz", timeout_seconds=1)

    def is_ready(self):
        return self.fetch_readiness()[0] == 200

    def read_log(self):
        return self.log_file.read_text(errors="replace") if self.log_file.exists() else ""


class Cluster:
    def __init__(self, chain_count=2, topology_tables="", log_filter="info,openraft=off", extra_allocations=()):
        self.directory = Path(tempfile.mkdtemp(prefix="reports-")).resolve()
        self.chain_count, self.supervisors, self.nodes, self.cleanups = chain_count, {}, {}, []
        self.wallets = [Wallet(bytes([index + 1]) * 32) for index in range(8)]
        first_port = self._reserve_ports()
        rows = [
            f"{chain},{it.address},{TOKEN},{INITIAL_BALANCE}" for chain in range(chain_count) for it in self.wallets
        ]
        (self.directory / "allocations.csv").write_text(
            "\n".join(["chain,address,token,base_units", *rows, *extra_allocations, ""])
        )
        text = f'chain_count = {chain_count}\nallocations_file = "allocations.csv"\n{topology_tables}\n'
        text += f'[tokens."{TOKEN}"]\nsymbol = "GOLD"\ndecimals = 0\n'
        for index in range(3):
            text += (
                f'[[hosts]]\nname = "host-{index}"\nzone = "zone-{index}"\naddress = "127.0.41.{index + 1}"\n'
                f'listen_address = "127.0.41.{index + 1}"\nfirst_port = {first_port}\n'
                f"first_public_port = {first_port + 150}\nfirst_monitoring_port = {first_port + 300}\n"
            )
        (self.directory / "topology.toml").write_text(text)
        exit_code, output = self.run_command("deploy", "generate", "topology.toml")
        if exit_code != 0:
            raise HarnessError(f"`deploy generate` failed: {output}")
        self.network_id = bytes.fromhex(json.loads(output)["network"])
        for path in sorted(self.directory.glob("deployment/hosts/*/nodes/*/node.toml")):
            path.write_text(f'log_filter = "{log_filter}"\n{path.read_text()}')
            self.nodes[path.parent.name] = Node(self, path.parts[-4], path)
        self.gateway = self.nodes["gateway-0"].public_address

    def _reserve_ports(self):
        for port in range(21000, 30000, 500):
            with suppress(OSError):
                self._port_socket = socket.create_server(("127.0.41.1", port))
                return port + 1
        raise HarnessError("no port range from 21000 to 30000 is free")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for host in list(self.supervisors):
            self.stop_host(host)
        for node in self.nodes.values():
            node.stop()
        for cleanup in reversed(self.cleanups):
            cleanup()
        if output_directory := os.environ.get("LOG_OUTPUT_DIRECTORY"):
            os.makedirs(output_directory, exist_ok=True)
            for node in self.nodes.values():
                Path(output_directory, f"{node.name}.log").write_text(node.read_log())
        shutil.rmtree(self.directory, ignore_errors=True)

    def run_command(self, *arguments, timeout_seconds=90):
        words = [BINARY, "--json", *map(str, arguments)]
        result = subprocess.run(words, cwd=self.directory, capture_output=True, text=True, timeout=timeout_seconds)
        return result.returncode, (result.stdout.strip().splitlines() or [result.stderr])[-1]

    def start_host(self, host, command_prefix=()):
        machine = self.directory / "machines" / host
        machine.mkdir(parents=True, exist_ok=True)
        arguments = [*command_prefix, BINARY, "host", "run", "--bundle", self.directory / "deployment/hosts" / host]
        arguments += ["--data-directory", machine / "data", "--log-directory", machine / "logs"]
        with (machine / "supervisor.log").open("a") as output:
            self.supervisors[host] = psutil.Popen(arguments, stdin=subprocess.DEVNULL, stdout=output, stderr=output)

    def stop_host(self, host):
        supervisor = self.supervisors.pop(host)
        processes = [supervisor, *supervisor.children()]
        for process in processes:
            with suppress(psutil.NoSuchProcess):
                process.kill()
        psutil.wait_procs(processes, timeout=1)

    def start(self, is_supervised=False):
        for host in sorted({node.host for node in self.nodes.values()}) if is_supervised else []:
            self.start_host(host)
        for node in [] if is_supervised else self.nodes.values():
            node.start()
        wait_until(lambda: self.run_command("deploy", "init")[0] == 0, 60, "`deploy init`")
        self.wait_until_ready()

    def wait_until_ready(self, timeout_seconds=60):
        wait_until(lambda: all(node.is_ready() for node in self.nodes.values()), timeout_seconds, "all nodes' /readyz")

    def list_replicas(self, group):
        return [self.nodes[f"{group}-replica-{index}"] for index in range(3)]

    def find_leader(self, group):
        return next((node for node in self.list_replicas(group) if node.fetch_role() == "leader"), None)

    def wait_for_leader(self, group):
        """Returns the leader, followed by the two followers."""
        leader = wait_until(lambda: self.find_leader(group), 30, f"a leader of {group}")
        return [leader, *(node for node in self.list_replicas(group) if node is not leader)]

    def call(self, method, request, timeout_seconds=21):
        return call_api(self.gateway, method, request, timeout_seconds)

    def call_until_final(self, method, request, timeout_seconds=30):
        """Repeats the call after each retriable error, and returns the last result."""
        deadline = time.monotonic() + timeout_seconds
        while True:
            response, error = self.call(method, request)
            if error is None or not error.get("retriable") or time.monotonic() > deadline:
                return response, error
            time.sleep(0.1)

    def sign_withdrawal(self, chain, output_count=1, claim_mode=AUTOMATIC, wallet=None, destination=None):
        """Pays 1 unit to each of `output_count` random addresses."""
        destination = (chain + 1) % self.chain_count if destination is None else destination
        outputs = [Output(destination, random.choice(RECIPIENTS), TOKEN, 1, claim_mode) for _ in range(output_count)]
        wallet, valid_until_ms = wallet or random.choice(self.wallets), int(time.time() * 1000) + 1_800_000
        return wallet.sign_operation(self.network_id, chain, os.urandom(16).hex(), valid_until_ms, tuple(outputs))

    def submit_operation(self, operation, timeout_seconds=30):
        request = {"encoded": base64.b64encode(operation.encode()).decode()}
        return self.call_until_final("Submit", request, timeout_seconds)


RECIPIENTS = [format_address(random.Random(index).randbytes(20)) for index in range(3000)]


class Load:
    """Submits withdrawals from `chains` on background threads, and keeps each receipt's encoding."""

    def __init__(self, cluster, chains=(0,), output_counts=(100,), pause_seconds=0.02):
        self.receipts, self.errors, self._is_stopped = [], [], False
        arguments = [(cluster, chain, output_counts, pause_seconds) for chain in chains]
        self._threads = [threading.Thread(target=self._submit_forever, args=it, daemon=True) for it in arguments]
        for thread in self._threads:
            thread.start()

    def _submit_forever(self, cluster, chain, output_counts, pause_seconds):
        while not self._is_stopped:
            operation = cluster.sign_withdrawal(chain, random.choice(output_counts))
            response, error = cluster.submit_operation(operation)
            if response:
                self.receipts.append((operation, response["receipt"]["encoded"], time.monotonic()))
            else:
                self.errors.append((operation, error))
            time.sleep(pause_seconds * random.uniform(0.5, 1.5))

    def stop(self, timeout_seconds=40):
        self._is_stopped = True
        for thread in self._threads:
            thread.join(timeout_seconds)


def build_receipt_request(operation):
    return {"source": operation.chain, "sender": operation.sender, "transferId": operation.transfer_id}


def flip_bit(path, offset, mask=1):
    with open(path, "r+b") as file:
        file.seek(offset)
        byte = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([byte ^ mask]))


def run_test(test):
    """`test` returns (has_promise_held, summary). Exits 0 if it held, 1 if not, and 2 after a harness failure."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        has_promise_held, summary = test()
    except Exception as error:
        traceback.print_exc()
        print(f"harness failure: {error}")
        sys.exit(2)
    print(summary, flush=True)
    sys.exit(0 if has_promise_held else 1)
