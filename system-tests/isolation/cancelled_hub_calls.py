"""P5, ISO-1: one member's cancelled SubmitHeaders calls block a gateway's connection to the aggregator.

The network has the fixed cadence. A member that runs other software sends gateway-0 36 signed
SubmitHeaders calls a second (the limit is 100), of 128 kB each, and closes each connection after 10 ms.
It never has more than one call open. With --control, it waits for each response instead.
With CLOSE_CHAIN=1, the operator closes the member's chain first.
"""

import base64
import json
import os
import socket
import struct
import threading
import time

from nacl.signing import SigningKey

from harness.devnet import ALICE_KEY, Devnet
from harness.protocol import build_statement, hash_tagged
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log

CALLS_PER_SECOND = 36
# The first calls are slower, so that they do not empty the aggregator's bucket of headers_per_second.
INITIAL_CALLS_PER_SECOND, INITIAL_SECONDS = 20, 3
SUBMIT_HEADERS, TAG_HUB_REQUEST, TAG_HUB_AUTHORIZATION = 2, 0x25, 0x26
SIGNED_HEADER_BYTES, ATTESTATION_BYTES = 368, 70


def build_payload(chain):
    """Returns 7 consecutive headers with 255 attestations each. All but their chain and height is zero."""
    attestations = struct.pack("<I", 255) + bytes(255 * ATTESTATION_BYTES)
    headers = [
        struct.pack("<IQ", chain, height).ljust(SIGNED_HEADER_BYTES, b"\0") + attestations for height in range(1, 8)
    ]
    return struct.pack("<I", len(headers)) + b"".join(headers)


def send_calls(network: Devnet, gateway, chain, key, stop_event):
    payload = build_payload(chain)
    request_hash = hash_tagged(TAG_HUB_REQUEST, struct.pack("<BI", SUBMIT_HEADERS, len(payload)) + payload)
    payload_text = base64.b64encode(payload).decode()
    host, port = gateway.public_address.split(":")
    started_at = time.monotonic()
    while not stop_event.is_set():
        is_initial = time.monotonic() < started_at + INITIAL_SECONDS
        next_call_at = time.monotonic() + 1 / (INITIAL_CALLS_PER_SECOND if is_initial else CALLS_PER_SECOND)
        signed_fields = struct.pack("<IQ", chain, int(time.time() * 1000)) + os.urandom(8) + request_hash
        digest = hash_tagged(TAG_HUB_AUTHORIZATION, signed_fields)
        signature = key.sign(
            build_statement(TAG_HUB_AUTHORIZATION, bytes.fromhex(network.network_id), digest)
        ).signature
        body = json.dumps(
            {"authorization": base64.b64encode(signed_fields + signature).decode(), "payload": payload_text}
        )
        with socket.create_connection((host, int(port))) as connection:
            connection.sendall(
                (
                    f"POST /buttonwood.v1.Buttonwood/SubmitHeaders HTTP/1.1\r\nhost: {host}\r\n"
                    f"content-type: application/json\r\ncontent-length: {len(body)}\r\n\r\n{body}"
                ).encode()
            )
            connection.settimeout(10 if IS_CONTROL else 0.01)
            try:
                connection.recv(4096)
            except TimeoutError:
                pass
        time.sleep(max(0, next_call_at - time.monotonic()))


def test_cancelled_calls(network: Devnet) -> Verdict:
    # These are the settings that `deploy generate` writes for epoch_cadence = "fixed".
    network.create_unsupervised(
        2,
        {"chain": '[chain]\nepoch_cadence = "fixed"\n', "aggregator": "[aggregator]\nsubmission_interval_ms = 1000\n"},
    )
    chain, key_file = network.admit_external_chain("member")
    key, stop_event = SigningKey(bytes.fromhex(key_file.read_text().strip())), threading.Event()
    if os.environ.get("CLOSE_CHAIN"):
        network.run_checked("operator", "close-chain", chain)
    sender = threading.Thread(target=send_calls, args=(network, "gateway-0", chain, key, stop_event), daemon=True)
    sender.start()
    time.sleep(25)

    missing_count = unready_count = 0
    for _ in range(3):
        missing_count += "checkpoint" not in network.call("GetNetworkInfo", {})
        unready_count += network.get_node("gateway-0").fetch_monitoring_page("/readyz")[0] != 200
        started_at = time.monotonic()
        error = network.call("GetNetworkStatus", {}).get("error")
        log(f"GetNetworkStatus took {time.monotonic() - started_at:.2f} s", error or "")
    started_at = time.monotonic()
    exit_code, result = network.run_command(
        "transfer",
        "--key",
        ALICE_KEY,
        "--chain",
        0,
        "--destination",
        1,
        "--to",
        network.wallets[0].address,
        "--token",
        "DEV0",
        "--amount",
        1,
        "--url",
        "http://" + network.get_node("gateway-0").public_address,
    )
    log(
        f"`transfer` from chain 0 to chain 1 took {time.monotonic() - started_at:.1f} s:",
        result.get("error", "settled"),
    )
    stop_event.set()
    sender.join()
    return not (missing_count or exit_code), (
        "expected a transfer between two other chains to settle through gateway-0, and a checkpoint from GetNetworkInfo; "
        f"got exit code {exit_code}, {missing_count} of 3 responses without a checkpoint, and {unready_count} of 3 /readyz failures"
    )


run_test(test_cancelled_calls, Devnet)
