"""A devnet whose nodes run as child processes, in a private network namespace."""

import base64
import http.client
import json
import os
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

BINARY_DIRECTORY = Path(os.environ["BUTTONWOOD_BINARY_DIRECTORY"])
BINARY = str(BINARY_DIRECTORY / "buttonwood")
IS_CONTROL = "--control" in sys.argv
FIRST_GROUP_ID = 41000


class HarnessError(Exception):
    """A step of the set-up failed."""


def log(*values):
    print(time.strftime("%H:%M:%S"), *values, flush=True)


def wait_until(condition, timeout_seconds, interval_seconds=0.1):
    """Returns the seconds until `condition()` was true, or None after `timeout_seconds`."""
    started_at = time.monotonic()
    while not condition():
        if time.monotonic() - started_at > timeout_seconds:
            return None
        time.sleep(interval_seconds)
    return time.monotonic() - started_at


def require(condition, description, timeout_seconds=30):
    if wait_until(condition, timeout_seconds) is None:
        raise HarnessError(f"timeout after {timeout_seconds} s: {description}")


def send_request(address, path, body=None, timeout_seconds=20):
    """Returns the HTTP status, or 0 without a response, and the body."""
    connection = http.client.HTTPConnection(address, timeout=timeout_seconds)
    try:
        connection.request("GET" if body is None else "POST", path, body, {"content-type": "application/json"})
        response = connection.getresponse()
        return response.status, response.read().decode()
    except (OSError, http.client.HTTPException) as error:
        return 0, repr(error)
    finally:
        connection.close()


class Network:
    def __init__(self):
        self.directory = Path(tempfile.mkdtemp(prefix="buttonwood-"))
        self.nodes_directory = self.directory / ".devnet" / "nodes"
        self.processes = {}

    def start(self, chain_count, settings=None):
        """`settings` maps a prefix of node names to text that is appended to their node.toml."""
        self.network_id = self.run_checked("devnet", "up", "--chains", chain_count)["network"]
        self.run_checked("devnet", "down")
        self.configs = {}
        for path in sorted(self.nodes_directory.glob("*/node.toml")):
            for prefix, text in (settings or {}).items():
                if path.parent.name.startswith(prefix):
                    path.write_text(path.read_text() + text)
            self.configs[path.parent.name] = tomllib.loads(path.read_text())
        self.key_file = self.directory / ".devnet" / "wallets" / "alice.key"
        self.alice = Wallet(bytes.fromhex(self.key_file.read_text().strip()))
        for name in self.configs:
            self.start_node(name)
        require(lambda: all(self.get_readiness(name)[0] == 200 for name in self.configs), "every node is ready")

    def get_group_id(self, name):
        """Each node has its own Unix group, by which the firewall rules match its sockets."""
        return FIRST_GROUP_ID + list(self.configs).index(name)

    def start_node(self, name):
        with (self.nodes_directory / name / "node.log").open("a") as log_file:
            self.processes[name] = subprocess.Popen(
                [BINARY, "node", "--config", self.nodes_directory / name / "node.toml"],
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                group=self.get_group_id(name),
            )

    def signal_node(self, name, signal_number):
        self.processes[name].send_signal(signal_number)
        if signal_number in (signal.SIGKILL, signal.SIGTERM):
            self.processes[name].wait()

    def block_connections(self, pairs):
        """Drops the packets that each pair's first node sends to the node port of its second."""
        rules = ["add table inet faults", "add chain inet faults output { type filter hook output priority 0; }"]
        rules += ["add chain inet faults input { type filter hook input priority 0; }"]
        rules += ["add rule inet faults input meta mark 7 drop"]
        for client, server in pairs:
            port = self.configs[server]["listen_address"].split(":")[1]
            rules.append(
                f"add rule inet faults output meta skgid {self.get_group_id(client)} tcp dport {port} meta mark set 7"
            )
        subprocess.run(["nft", "-f", "-"], input="\n".join(rules) + "\n", text=True, check=True)

    def unblock_connections(self):
        subprocess.run(["nft", "delete table inet faults"], stderr=subprocess.DEVNULL)

    def close(self):
        for process in self.processes.values():
            process.kill()
            process.wait()
        self.run_command("devnet", "down")
        shutil.rmtree(self.directory, ignore_errors=True)

    def run_command(self, *arguments):
        """Returns the exit code and the last JSON line."""
        if arguments[0] != "devnet" and not {"--deployment", "--url"} & set(arguments):
            arguments += ("--deployment", ".devnet")
        result = subprocess.run(
            [BINARY, "--json", *map(str, arguments)], cwd=self.directory, capture_output=True, text=True
        )
        lines = result.stdout.splitlines()
        return result.returncode, json.loads(lines[-1]) if lines else {"stderr": result.stderr}

    def run_checked(self, *arguments):
        exit_code, result = self.run_command(*arguments)
        if exit_code != 0:
            raise HarnessError(f"{arguments} exited with {exit_code}: {result}")
        return result

    def call_api(self, method, request, node="gateway-0", timeout_seconds=20):
        """Returns the response, or {"error": {"code": ..., "message": ...}}."""
        address = self.configs[node]["public_listen_address"]
        status, body = send_request(
            address, f"/buttonwood.v1.Buttonwood/{method}", json.dumps(request), timeout_seconds
        )
        if status == 0:
            return {"error": {"code": "NO_RESPONSE", "message": body, "retriable": True}}
        response = json.loads(body)
        if status == 200:
            return response
        return {"error": response["details"][0]["debug"] if "details" in response else {**response, "retriable": True}}

    def get_readiness(self, name):
        return send_request(self.configs[name]["monitoring_listen_address"], "/readyz", timeout_seconds=3)

    def get_metrics(self, name):
        _, body = send_request(self.configs[name]["monitoring_listen_address"], "/metrics", timeout_seconds=0.5)
        rows = [line.rsplit(" ", 1) for line in body.splitlines() if line.startswith("buttonwood_")]
        return {series: float(value) for series, value in rows}

    def list_nodes(self, prefix):
        return [name for name in self.configs if name.startswith(prefix)]

    def find_leader(self, group):
        names = self.list_nodes(f"{group}-replica")
        return next(
            (name for name in names if self.get_metrics(name).get('buttonwood_raft_role{state="leader"}')), None
        )

    def sign_withdrawal(self, chain, outputs, lifetime_seconds=300):
        """Returns a request for Submit. `outputs` are (destination, recipient, token, amount[, claim_mode])."""
        outputs = tuple(Output(*(*output, AUTOMATIC)[:5]) for output in outputs)
        time_ms = int(time.time() * 1000)
        transfer_id = f"{time_ms:012x}{os.urandom(10).hex()}"
        valid_until_ms = time_ms + lifetime_seconds * 1000
        operation = self.alice.sign_operation(
            bytes.fromhex(self.network_id), chain, transfer_id, valid_until_ms, outputs
        )
        return transfer_id, {"encoded": base64.b64encode(operation.encode()).decode()}

    def withdraw(self, chain, outputs):
        """Returns the transfer id once the withdrawal is certified."""
        transfer_id, operation = self.sign_withdrawal(chain, outputs)
        for _ in range(100):
            response = self.call_api("Submit", operation)
            if "error" not in response:
                return transfer_id
            if not response["error"].get("retriable"):
                break
            time.sleep(0.2)
        raise HarnessError(f"the withdrawal on chain {chain} failed: {response}")

    def get_balance(self, chain, wallet, token):
        """Returns None if the call fails."""
        response = self.call_api("GetBalances", {"chain": chain, "wallets": [wallet], "token": token})
        if "error" in response:
            return None
        return sum(int(balance["amount"]) for balance in response["wallets"][0].get("balances", []))

    def admit_external_chain(self, name):
        """Admits a chain that runs other software. Returns its id and its key file."""
        self.run_checked("member", "request", "--ledger-hash", "0" * 64, "--deployment", name)
        result = self.run_checked("operator", "admit-chain", f"{name}/request.toml", "--output-file", f"{name}.bin")
        return result["chain"], next((self.directory / name / "keys").glob("*.key"))


def run_test(test):
    """Runs `test(network)`, which returns whether the bug showed and the last line of output."""
    if not os.environ.get("BUTTONWOOD_IN_NAMESPACE"):
        os.environ["BUTTONWOOD_IN_NAMESPACE"] = "1"
        os.execvp(
            "unshare", ["unshare", "-n", "sh", "-c", 'ip link set lo up && exec "$@"', "sh", sys.executable, *sys.argv]
        )
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    network = Network()
    try:
        has_bug, summary = test(network)
        exit_code = int(has_bug)
    except Exception as error:
        traceback.print_exc()
        exit_code, summary = 2, f"the harness failed: {error}"
    finally:
        network.close()
    print(summary, flush=True)
    os._exit(exit_code)
