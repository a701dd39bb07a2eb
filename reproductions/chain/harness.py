"""A three-host deployment on loopback, a Connect/JSON client and operation signing, from docs/protocol.md."""

import base64
import hashlib
import http.client
import json
import os
import random
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
import traceback
from contextlib import suppress
from functools import cache
from pathlib import Path

import psutil
from nacl.signing import SigningKey

MAX_AMOUNT = 2**128 - 1
AUTOMATIC, MANUAL = 0, 1
BECH32_ALPHABET = "qpzry9x8gf2tvdw0s3jn54khce6mua7l"
BECH32_GENERATORS = (0x3B6A57B2, 0x26508E6D, 0x1EA119FA, 0x3D4233DD, 0x2A1462B3)


class HarnessError(Exception):
    """A set-up step failed, so the run has no verdict."""


class CallError(Exception):
    def __init__(self, detail):
        super().__init__(str(detail))
        self.code, self.is_retriable = detail["code"], detail.get("retriable", True)


def hash_tagged(tag, value):
    return hashlib.sha256(bytes([tag]) + value).digest()


def encode_base64(data):
    return base64.b64encode(data).decode()


@cache
def format_address(address):
    number = int.from_bytes(address, "big")
    digits = [number >> shift & 31 for shift in range(155, -1, -5)]
    checksum = 1
    for digit in [*(byte >> 5 for byte in b"bw"), 0, *(byte & 31 for byte in b"bw"), *digits, *[0] * 6]:
        top_bits = checksum >> 25
        checksum = (checksum & 0x1FFFFFF) << 5 ^ digit
        for bit, generator in enumerate(BECH32_GENERATORS):
            if top_bits >> bit & 1:
                checksum ^= generator
    digits += [(checksum ^ 0x2BC830A3) >> shift & 31 for shift in range(25, -1, -5)]
    return "bw1" + "".join(BECH32_ALPHABET[digit] for digit in digits)


def encode_payee(recipient, token, amount):
    return recipient + struct.pack("<II", *token) + amount.to_bytes(16, "little")


def encode_withdrawal(outputs):
    """Each output is (destination, recipient, token, amount, claim_mode)."""
    return struct.pack("<BI", 0, len(outputs)) + b"".join(
        struct.pack("<I", destination) + encode_payee(recipient, token, amount) + bytes([mode])
        for destination, recipient, token, amount, mode in outputs
    )


def encode_transfer(recipient, token, amount):
    return b"\1" + encode_payee(recipient, token, amount)


def encode_creation(recipient, index, amount, cap):
    return b"\2" + recipient + struct.pack("<BI", 0, index) + amount.to_bytes(16, "little") + cap.to_bytes(16, "little")


def encode_mint(recipient, index, amount):
    return b"\2" + recipient + struct.pack("<BI", 1, index) + amount.to_bytes(16, "little")


def get_time_ms():
    return int(time.time() * 1000)


class Wallet:
    def __init__(self, name):
        self.key = SigningKey(hashlib.sha256(str(name).encode()).digest())
        self.signer = b"\0" + bytes(self.key.verify_key)
        self.address = hash_tagged(0x1A, self.signer)[:20]
        self.text = format_address(self.address)

    def sign_statement(self, network_id, tag, value):
        return self.key.sign(b"buttonwood" + bytes([tag]) + network_id + hash_tagged(tag, value)).signature

    def sign_operation(self, network_id, chain, action, transfer_id=None, valid_until_ms=None):
        """Returns the canonical SignedOperation."""
        identity = self.signer + struct.pack("<I", chain) + (transfer_id or os.urandom(16))
        expiry = struct.pack("<Q", get_time_ms() + 300_000 if valid_until_ms is None else valid_until_ms)
        signature = self.sign_statement(network_id, 0x22, hash_tagged(0x1B, identity + action) + expiry)
        return identity + expiry + action + signature

    def sign_policy(self, network_id, chain, version, blocked=(), accepted=None, minimums=()):
        """Returns the canonical PolicyUpdate."""
        policy = struct.pack(f"<IQI{len(blocked)}I", chain, version, len(blocked), *sorted(blocked))
        if accepted is None:
            policy += b"\0"
        else:
            policy += struct.pack("<BI", 1, len(accepted)) + b"".join(
                struct.pack("<II", *it) for it in sorted(accepted)
            )
        policy += struct.pack("<I", len(minimums))
        policy += b"".join(
            struct.pack("<II", *token) + amount.to_bytes(16, "little") for token, amount in sorted(minimums)
        )
        return self.signer + policy + self.sign_statement(network_id, 0x27, policy)


AUTHORITY = Wallet("authority")


class Cluster:
    """`allocations` are (chain, wallet, token, amount). `settings` is TOML for the topology file.

    With `group_ids`, each host's processes run under its own group id, which a packet filter can match.
    """

    def __init__(self, chain_count, allocations, settings="", group_ids=(None, None, None)):
        self.group_ids = group_ids
        self.binary = str(Path(os.environ["BUTTONWOOD_BINARY_DIRECTORY"]) / "buttonwood")
        self.chain_count, self.allocations, self.settings = chain_count, allocations, settings
        self.supervisors, self.connections = [], threading.local()

    def __enter__(self):
        self.directory = Path(tempfile.mkdtemp(prefix="buttonwood-"))
        try:
            self.start_network()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.stop_hosts()
        shutil.rmtree(self.directory, ignore_errors=True)

    def stop_hosts(self):
        processes = []
        for supervisor in self.supervisors:
            with suppress(psutil.Error):
                processes += [supervisor, *supervisor.children(recursive=True)]
        for process in processes:
            with suppress(psutil.Error):
                process.kill()
        psutil.wait_procs(processes, timeout=3)
        self.supervisors = []

    def run_command(self, *arguments, timeout=170):
        """Returns the exit code and the JSON output."""
        result = subprocess.run(
            [self.binary, "--json", *map(str, arguments)],
            cwd=self.directory,
            capture_output=True,
            text=True,
            timeout=timeout,
        )
        lines = result.stdout.splitlines()
        return result.returncode, json.loads(lines[-1]) if lines else {"stderr": result.stderr[-2000:]}

    def run_required_command(self, *arguments):
        exit_code, output = self.run_command(*arguments)
        if exit_code != 0:
            raise HarnessError(f"{arguments} exited with {exit_code}: {output}")
        return output

    def start_network(self):
        rows = [
            f"{chain},{wallet.text},{token[0]}:{token[1]},{amount}" for chain, wallet, token, amount in self.allocations
        ]
        (self.directory / "allocations.csv").write_text("\n".join(["chain,address,token,base_units", *rows]) + "\n")
        text = f'chain_count = {self.chain_count}\nallocations_file = "allocations.csv"\n'
        text += f'token_authority = "{AUTHORITY.text}"\n{self.settings}\n'
        for index, token in enumerate(sorted({row[2] for row in self.allocations})):
            text += f'[tokens."{token[0]}:{token[1]}"]\nsymbol = "T{index}"\ndecimals = 0\n'
        prefix = f"127.{random.SystemRandom().randint(1, 250)}.{random.SystemRandom().randint(1, 250)}"
        for index in range(3):
            text += f'[[hosts]]\nname = "host-{index}"\nzone = "zone-{index}"\n'
            text += f'address = "{prefix}.{index + 1}"\nlisten_address = "{prefix}.{index + 1}"\n'
        (self.directory / "topology.toml").write_text(text)
        self.network_id = bytes.fromhex(self.run_required_command("deploy", "generate", "topology.toml")["network"])
        paths = sorted(self.directory.glob("deployment/hosts/*/nodes/*/node.toml"))
        self.configs = {path.parent.name: tomllib.loads(path.read_text()) for path in paths}
        self.gateways = [it["public_listen_address"] for name, it in self.configs.items() if name.startswith("gateway")]
        self.start_hosts()
        self.run_required_command("deploy", "init")

    def start_hosts(self):
        for index in range(3):
            arguments = [self.binary, "host", "run", "--bundle", self.directory / f"deployment/hosts/host-{index}"]
            arguments += [
                "--data-directory",
                self.directory / f"data-{index}",
                "--log-directory",
                self.directory / f"logs-{index}",
            ]
            with open(self.directory / f"supervisor-{index}.log", "a") as log:
                options = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log, "group": self.group_ids[index]}
                self.supervisors.append(psutil.Popen(arguments, **options))

    def find_process(self, node):
        for supervisor in self.supervisors:
            for process in supervisor.children():
                with suppress(psutil.Error):
                    if f"/{node}/node.toml" in " ".join(process.cmdline()):
                        return process
        return None

    def find_sequencer(self, chain):
        return self.call_until_final("GetReplicaStatus", chain=chain)["status"]["node"]

    def list_panics(self):
        """Returns the lines of node logs that are not JSON."""
        return [
            f"{path.parent.name}: {line}"
            for path in self.directory.glob("logs-*/*/node.log*")
            for line in path.read_text(errors="replace").splitlines()
            if line and not line.startswith("{")
        ]

    def call(self, method, target=None, **request):
        target = target or self.gateways[0]
        connection = vars(self.connections).pop(target, None) or http.client.HTTPConnection(target, timeout=25)
        try:
            connection.request(
                "POST",
                f"/buttonwood.v1.Buttonwood/{method}",
                json.dumps(request).encode(),
                {"content-type": "application/json"},
            )
            response = connection.getresponse()
            body = json.loads(response.read())
        except (OSError, http.client.HTTPException) as error:
            raise CallError({"code": "NO_REPLY", "message": repr(error)}) from None
        vars(self.connections)[target] = connection
        if response.status != 200:
            details = body.get("details")
            raise CallError(details[0]["debug"] if details else body)
        return body

    def call_until_final(self, method, timeout=40, **request):
        deadline = time.monotonic() + timeout
        while True:
            try:
                return self.call(method, **request)
            except CallError as error:
                if not error.is_retriable or time.monotonic() > deadline:
                    raise
                time.sleep(0.1)

    def submit_operations(self, operations, timeout=40, **options):
        """Returns one result for each operation. Resends those with a retriable error until the timeout."""
        results, pending, deadline = [None] * len(operations), list(range(len(operations))), time.monotonic() + timeout
        while True:
            encoded = [{"encoded": encode_base64(operations[index])} for index in pending]
            for index, result in zip(
                pending, self.call_until_final("SubmitBatch", operations=encoded, **options)["results"]
            ):
                results[index] = result
            pending = [index for index in pending if results[index].get("error", {}).get("retriable")]
            if not pending or time.monotonic() > deadline:
                return results
            time.sleep(0.1)

    def list_items(self, method, field, **request):
        """Returns the items of every page."""
        items = []
        while True:
            page = self.call_until_final(method, **request)
            if page.get("unansweredChains"):
                raise HarnessError(f"{method} has unanswered chains: {page['unansweredChains']}")
            items += page.get(field, [])
            if not page.get("nextPageToken"):
                return items
            request["pageToken"] = page["nextPageToken"]

    def get_balance(self, chain, wallet, token):
        reply = self.call_until_final("GetBalances", chain=chain, wallets=[wallet.text], token=f"{token[0]}:{token[1]}")
        return sum(int(it["amount"]) for it in reply["wallets"][0].get("balances", []))

    def get_client_options(self):
        return ["--url", f"http://{self.gateways[0]}", "--network", self.network_id.hex()]


def wait_until(condition, timeout):
    deadline = time.monotonic() + timeout
    while not (is_met := condition()) and time.monotonic() < deadline:
        time.sleep(0.05)
    return is_met


def run_main(check):
    """`check(is_control)` returns (holds, summary). Exits 0 if the promise holds, 1 if not, 2 on a harness failure."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        holds, summary = check("--control" in sys.argv)
    except Exception as error:
        traceback.print_exc()
        print(f"harness failure: {error}")
        sys.exit(2)
    print(summary)
    sys.exit(0 if holds else 1)
