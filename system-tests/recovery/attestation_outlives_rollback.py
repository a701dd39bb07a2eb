"""P2: an attestation from before a raw rollback of every disk certifies a claim under a lost checkpoint.

The example chain credits a withdrawal. A proxy delays its SubmitHeaders call until all hosts have returned to copies of
their disks from before that withdrawal. With --control the copies are from after it.
"""

import base64
import contextlib
import queue
import shutil
import socket
import struct
import subprocess
import threading

from harness.api import describe_outcome
from harness.client import TOKEN
from harness.deployment import INITIAL_BALANCE, Deployment
from harness.hosts import HOSTS
from harness.protocol import hash_tagged
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict

AMOUNT = 900_000
SUBMIT_HEADERS, TAG_HUB_REQUEST = 2, 0x25
HTTP2_PREFACE_BYTES, FRAME_HEADER_BYTES = 24, 9


def decode_submission(frame_body: bytes) -> dict[str, str] | None:
    """Returns the JSON form of a frame body that is the HubRequest of a SubmitHeaders call."""
    authorization, payload = frame_body[2:118], frame_body[121:]
    if hash_tagged(TAG_HUB_REQUEST, struct.pack("<BI", SUBMIT_HEADERS, len(payload)) + payload) not in authorization:
        return None
    return {"authorization": base64.b64encode(authorization).decode(), "payload": base64.b64encode(payload).decode()}


def forward_replies(server: socket.socket, client: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := server.recv(65536):
            client.sendall(data)


def forward_requests(client: socket.socket, gateway: str, submissions: queue.Queue) -> None:
    host, port = gateway.split(":")
    server, reader = socket.create_connection((host, int(port))), client.makefile("rb")
    threading.Thread(target=forward_replies, args=(server, client), daemon=True).start()
    with contextlib.suppress(OSError):
        server.sendall(reader.read(HTTP2_PREFACE_BYTES))
        while header := reader.read(FRAME_HEADER_BYTES):
            body = reader.read(int.from_bytes(header[:3]))
            if submission := decode_submission(body):
                submissions.put(submission)
            else:
                server.sendall(header + body)


def run_proxy(listener: socket.socket, gateway: str, submissions: queue.Queue) -> None:
    while True:
        arguments = (listener.accept()[0], gateway, submissions)
        threading.Thread(target=forward_requests, args=arguments, daemon=True).start()


def copy_disks(network: Deployment, source: str, destination: str) -> None:
    network.stop_hosts()
    for name in HOSTS:
        shutil.rmtree(network.get_host_path(name, destination), ignore_errors=True)
        shutil.copytree(network.get_host_path(name, source), network.get_host_path(name, destination))
        network.start_host(name)
    network.call_checked("GetNetworkStatus", {})


def test_rollback(network: Deployment) -> Verdict:
    network.create(chain_count=1)
    network.run_checked("member", "request", "--ledger-hash", "0" * 64, "--deployment", "member")
    chain = network.run_operator("admit-chain", "member/request.toml", "--output-file", "member.bin")["chain"]

    def build_command(gateway: str) -> list[str]:
        return [
            f"{network.binary}-example-chain", "--url", f"http://{gateway}", "--network", network.network_id,
            "--chain", str(chain), "--key-file", str(next(network.directory.glob("member/keys/*.key"))),
            "--data-directory", str(network.directory / "example-data"), "balance", TOKEN,
        ]  # fmt: skip

    if not IS_CONTROL:
        copy_disks(network, "data", "copy")
    network.submit_operation(network.sign_withdrawal(0, chain, AMOUNT))["receipt"]
    if IS_CONTROL:
        copy_disks(network, "data", "copy")
    network.get_balance(0, 0)

    listener, submissions = socket.create_server(("127.0.0.1", 0)), queue.Queue()
    threading.Thread(target=run_proxy, args=(listener, network.gateways[0], submissions), daemon=True).start()
    example = subprocess.Popen(build_command(f"127.0.0.1:{listener.getsockname()[1]}"))
    network.processes.append(example)
    submission = submissions.get(timeout=60)
    example.kill()

    copy_disks(network, "copy", "data")
    # One attempt, because a gateway admits each nonce once.
    result = network.call("SubmitHeaders", submission)
    if "error" in result and "checked again" not in result["error"]["message"]:
        raise HarnessError(f"SubmitHeaders failed for an unrelated reason: {result}")
    credited_amount = 0 if "error" in result else AMOUNT
    if IS_CONTROL:
        # The chain has its witness checked again.
        output = subprocess.run(build_command(network.gateways[0]), capture_output=True, text=True, timeout=90)
        if str(AMOUNT) not in output.stdout:
            raise HarnessError(f"the example chain did not credit {AMOUNT}: {output}")
        credited_amount = AMOUNT
    created_amount = network.get_balance(0, 0) + credited_amount - INITIAL_BALANCE
    return created_amount == 0, (
        f"expected 0 created units; got {describe_outcome(result)} for the header, and {created_amount} created units"
    )


run_test(test_rollback, Deployment)
