"""A three-host deployment on loopback addresses, driven only by the documented commands and the public API."""

import base64
import http.client
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
import traceback
from pathlib import Path

from protocol import AUTOMATIC, Output, Wallet

TOKEN = "0:0"
INITIAL_BALANCE = 1_000_000
HOSTS = ("host-0", "host-1", "host-2")
START_TIME = time.time()


class HarnessError(Exception):
    """A step that is not under test has failed."""


def log(*values):
    print(f"[{time.time() - START_TIME:6.1f}]", *values, flush=True)


def get_binary(variable="BUTTONWOOD_BINARY_DIRECTORY"):
    return str(Path(os.environ[variable]) / "buttonwood")


def wait_until(condition, timeout_seconds, interval_seconds=0.2):
    """Returns the first truthy result of `condition`, or its last result after `timeout_seconds`."""
    deadline = time.time() + timeout_seconds
    while not (result := condition()) and time.time() < deadline:
        time.sleep(interval_seconds)
    return result


class Network:
    def __init__(self, directory):
        self.directory, self.binary = Path(directory), get_binary()
        self.deployment = self.directory / "deployment"
        self.address_prefix = f"127.{random.randrange(40, 250)}.{random.randrange(250)}."
        self.supervisors, self.other_processes = {}, []
        self.wallets = [Wallet(bytes([index + 1]) * 32) for index in range(8)]

    def run_command(self, *arguments, binary=None, timeout_seconds=150):
        """Returns the exit code and the last line of JSON output."""
        words = [binary or self.binary, "--json", *map(str, arguments)]
        process = subprocess.run(words, cwd=self.directory, capture_output=True, text=True, timeout=timeout_seconds)
        try:
            return process.returncode, json.loads(process.stdout.splitlines()[-1])
        except (IndexError, ValueError):
            return process.returncode, {"stdout": process.stdout[-600:], "stderr": process.stderr[-600:]}

    def run_checked(self, *arguments, **options):
        exit_code, result = self.run_command(*arguments, **options)
        if exit_code != 0:
            raise HarnessError(f"`{' '.join(map(str, arguments))}` exited with {exit_code}: {result}")
        return result

    def run_operator(self, *arguments):
        return self.run_checked("operator", *arguments, "--deployment", self.deployment)

    def create(self, chain_count=2, settings="", top_level=""):
        rows = [
            f"{chain},{wallet.address},{TOKEN},{INITIAL_BALANCE}"
            for chain in range(chain_count)
            for wallet in self.wallets
        ]
        (self.directory / "allocations.csv").write_text("chain,address,token,base_units\n" + "\n".join(rows) + "\n")
        text = f'chain_count = {chain_count}\nallocations_file = "allocations.csv"\n{top_level}'
        text += f'token_authority = "{self.wallets[0].address}"\n{settings}\n[tokens."{TOKEN}"]\nsymbol = "GOLD"\ndecimals = 0\n'
        for index, name in enumerate(HOSTS):
            address = f"{self.address_prefix}{index + 1}"
            text += f'[[hosts]]\nname = "{name}"\nzone = "zone-{index}"\naddress = "{address}"\nlisten_address = "{address}"\n'
        (self.directory / "topology.toml").write_text(text)
        for index in range(len(self.wallets)):
            path = self.directory / f"wallet-{index}.key"
            path.write_text((bytes([index + 1]) * 32).hex() + "\n")
            path.chmod(0o600)
        self.chain_count = chain_count
        self.network_id = self.run_checked("deploy", "generate", "topology.toml")["network"]
        configs = [
            tomllib.loads(path.read_text())
            for path in sorted(self.deployment.glob("hosts/*/nodes/gateway-*/node.toml"))
        ]
        self.gateways = [config["public_listen_address"] for config in configs]
        for name in HOSTS:
            self.copy_bundle(name)
            self.start_host(name)
        self.run_checked("deploy", "init")
        self.run_checked("deploy", "wait")

    def get_host_path(self, name, child):
        return self.directory / "machines" / name / child

    def copy_bundle(self, name, deployment=None):
        shutil.copytree(
            (deployment or self.deployment) / "hosts" / name, self.get_host_path(name, "bundle"), dirs_exist_ok=True
        )

    def start_host(self, name):
        arguments = [self.binary, "host", "run"]
        for option, child in (("--bundle", "bundle"), ("--data-directory", "data"), ("--log-directory", "logs")):
            arguments += [option, self.get_host_path(name, child)]
        with self.get_host_path(name, "supervisor.log").open("a") as log_file:
            self.supervisors[name] = subprocess.Popen(
                arguments, stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file
            )

    def stop_hosts(self, names=HOSTS, signal_number=signal.SIGTERM):
        processes = [self.supervisors.pop(name) for name in list(names) if name in self.supervisors]
        for process in processes:
            process.send_signal(signal_number)
        for process in processes:
            process.wait()
        if signal_number == signal.SIGKILL:
            time.sleep(0.5)  # The nodes exit after their supervisor.

    def delete_data(self, name, pattern="*"):
        for path in self.get_host_path(name, "data").glob(pattern):
            shutil.rmtree(path) if path.is_dir() else path.unlink()

    def restore_host(self, name, backup_directory):
        bundle, data = self.get_host_path(name, "bundle"), self.get_host_path(name, "data")
        return self.run_command("host", "restore", backup_directory, "--bundle", bundle, "--data-directory", data)

    def add_key(self, holder, deployment=None):
        key_file = f"key-{random.getrandbits(32)}.key"
        return self.run_checked(
            "add-key", holder, "--key-file", key_file, "--deployment", deployment or self.deployment
        )["public_key"]

    def restore_network(self, backup_directory, lost_hosts=HOSTS):
        """Runs steps 1 to 4 of docs/recovery.md after `lost_hosts` have lost their disks. Returns the next key."""
        self.stop_hosts(signal_number=signal.SIGKILL)
        public_key = self.add_key("aggregator")
        for name in HOSTS:
            self.delete_data(name, "*" if name in lost_hosts else "aggregator-*")
            self.copy_bundle(name)
            exit_code, result = self.restore_host(name, backup_directory)
            if exit_code != 0:
                raise HarnessError(f"`host restore` on {name} exited with {exit_code}: {result}")
            self.start_host(name)
        return public_key

    def recover_network(self, backup_directory, lost_hosts=HOSTS):
        """Runs steps 1 to 5 of docs/recovery.md."""
        result = self.run_operator("accept-loss", "--public-key", self.restore_network(backup_directory, lost_hosts))
        self.run_checked("deploy", "wait")
        return result

    def admit_member(self, directory_name="member", first_suffix=11):
        """Admits and starts a member's chain. Returns its id and its hosts' names."""
        member, addresses = (
            self.directory / directory_name,
            [f"{self.address_prefix}{first_suffix + index}" for index in range(3)],
        )
        replicas = [f"--replica={address}:7000,{address}:10000" for address in addresses]
        self.run_checked(
            "member", "request", *replicas, "--token-authority", self.wallets[0].address, "--deployment", member
        )
        chain = self.run_operator("admit-chain", member / "request.toml", "--output-file", f"{directory_name}.bin")[
            "chain"
        ]
        self.run_checked(
            "member", "install", f"{directory_name}.bin", "--network", self.network_id, "--deployment", member
        )
        names = [f"at-{address}" for address in addresses]
        for name in names:
            self.copy_bundle(name, member)
            self.start_host(name)
        self.run_checked("member", "init", "--deployment", member)
        return chain, names

    def locate_node(self, node):
        """Returns the node's host, configuration file and state directory."""
        config_file = next(self.directory.glob(f"machines/*/bundle/nodes/{node}/node.toml"))
        host = config_file.parents[3].name
        return host, config_file, self.get_host_path(host, "data") / node

    def call(self, method, request, target=None, timeout_seconds=20):
        """Returns the response, or {"error": ...}."""
        connection = http.client.HTTPConnection(target or random.choice(self.gateways), timeout=timeout_seconds)
        try:
            connection.request(
                "POST", f"/buttonwood.v1.Buttonwood/{method}", json.dumps(request), {"content-type": "application/json"}
            )
            reply = connection.getresponse()
            body = json.loads(reply.read())
            if reply.status == 200:
                return body
            return {"error": body["details"][0]["debug"] if body.get("details") else {**body, "retriable": True}}
        except (OSError, http.client.HTTPException, ValueError) as error:
            return {"error": {"code": "NO_REPLY", "message": repr(error), "retriable": True}}
        finally:
            connection.close()

    def call_until_final(self, method, request, timeout_seconds=30):
        """Repeats a call while its error is retriable, for at most `timeout_seconds`."""
        deadline = time.time() + timeout_seconds
        while True:
            result = self.call(method, request, timeout_seconds=min(20, timeout_seconds))
            if not result.get("error", {}).get("retriable") or time.time() > deadline:
                return result
            time.sleep(0.1)

    def call_checked(self, method, request):
        result = self.call_until_final(method, request)
        if "error" in result:
            raise HarnessError(f"{method} failed: {result['error']}")
        return result

    def sign_operation(self, wallet, chain, outputs, transfer_id=None, lifetime_ms=1_800_000):
        valid_until_ms = int(time.time() * 1000) + lifetime_ms
        return wallet.sign_operation(
            bytes.fromhex(self.network_id), chain, transfer_id or os.urandom(16).hex(), valid_until_ms, tuple(outputs)
        )

    def sign_withdrawal(self, source, destination, amount, claim_mode=AUTOMATIC):
        """Signs a withdrawal from wallet 0 to wallet 1."""
        return self.sign_operation(
            self.wallets[0], source, [Output(destination, self.wallets[1].address, TOKEN, amount, claim_mode)]
        )

    def submit_operation(self, operation, timeout_seconds=30):
        return self.call_until_final("Submit", encode_operation(operation), timeout_seconds)

    def get_balance(self, chain, wallet_index):
        result = self.call_checked(
            "GetBalances", {"chain": chain, "wallets": [self.wallets[wallet_index].address], "token": TOKEN}
        )
        return sum(int(balance["amount"]) for balance in result["wallets"][0].get("balances", []))

    def send_transfers(self, source, destination, count):
        """Sends `count` transfers of 1 unit, and waits until all are credited."""
        expected_balance = self.get_balance(destination, 1) + count
        for _ in range(count):
            if "error" in (result := self.submit_operation(self.sign_withdrawal(source, destination, 1))):
                raise HarnessError(f"a withdrawal on chain {source} failed: {result['error']}")
        if not wait_until(lambda: self.get_balance(destination, 1) == expected_balance, 30, 0.01):
            raise HarnessError(f"{count} transfers to chain {destination} were not credited within 30 s")

    def get_balance_or_error(self, chain, wallet_index, timeout_seconds):
        request = {"chain": chain, "wallets": [self.wallets[wallet_index].address], "token": TOKEN}
        result = self.call_until_final("GetBalances", request, timeout_seconds)
        if "error" in result:
            return f"{result['error']['code']} ({result['error']['message']})"
        return sum(int(balance["amount"]) for balance in result["wallets"][0].get("balances", []))

    def restart_hosts(self, names=HOSTS, signal_number=signal.SIGTERM):
        self.stop_hosts(names, signal_number)
        for name in names:
            self.start_host(name)

    def describe_replicas(self, chain):
        fields = ("role", "committedHeight", "problem", "error")
        return [[status[field] for field in fields if field in status] for status in self.get_replica_statuses(chain)]

    def get_replica_statuses(self, chain):
        results = [
            self.call("GetReplicaStatus", {"chain": chain, "replicaIndex": index}, timeout_seconds=3)
            for index in range(3)
        ]
        return [result.get("status", result) for result in results]

    def reconcile_supply(self):
        output_directory = f"exports-{random.getrandbits(32)}"
        self.run_checked(
            "export", "--all-chains", "--output-directory", output_directory, "--deployment", self.deployment
        )
        return self.run_command("reconcile", output_directory, "--network", self.network_id)

    def list_crashes(self):
        """Returns the plain-text lines of node logs, which only a panic or a failed start writes."""
        paths = sorted(self.directory.glob("machines/*/logs/*/node.log"))
        return [
            f"{path.parent.name}: {line}"
            for path in paths
            for line in path.read_text(errors="replace").splitlines()
            if line and line[0] != "{"
        ]

    def close(self):
        self.stop_hosts(list(self.supervisors), signal.SIGKILL)
        for process in self.other_processes:
            process.kill()
            process.wait()


def encode_operation(operation):
    return {"encoded": base64.b64encode(operation.encode()).decode()}


def run_test(test):
    """Runs `test(network, is_control)`, which returns whether the promise holds and the last line to print."""
    directory = tempfile.mkdtemp(prefix="buttonwood-")
    network = Network(directory)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        holds, message = test(network, "--control" in sys.argv)
        exit_code = 0 if holds else 1
    except Exception as error:
        traceback.print_exc()
        print("\n".join(network.list_crashes()[:10]))
        exit_code, message = 2, f"expected the harness to complete, got {error!r}"
    finally:
        network.close()
        log("kept", directory) if "--keep" in sys.argv else shutil.rmtree(directory, ignore_errors=True)
    print(message, flush=True)
    os._exit(exit_code)
