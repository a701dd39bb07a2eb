"""P5, P7, API-12, API-13, SDK-2: a lying destination makes the Rust SDK send an honest chain's calls to the member's server.

The member answers GetExitStatus with UNAVAILABLE and `sequencer = 0`. The honest gateway adds the member's public address,
and the SDK stores it as the route of the transfer's source. The member's public port then answers for chain 0. With
--control, the error has no `sequencer`. With --tls, the client uses https and pins the network id.
"""

import json
import multiprocessing
import signal
import socketserver
import ssl
import struct
import subprocess
import sys
import urllib.request
from contextlib import suppress

import h2.config
import h2.connection
import h2.events

from harness.devnet import ALICE_KEY, Devnet
from harness.lying_replica import (
    DEFAULT_POLICY,
    ERROR_SUFFIX,
    GET_CLAIM_POLICY,
    GET_EXIT_STATUS,
    MEMBER_ADDRESSES,
    OK,
    PROVE_CREDITS,
    admit_lying_member,
    load_identity,
    start_replicas,
)
from harness.network import PUBLIC_PORT
from harness.protocol import Output, build_statement, hash_tagged
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log

USES_TLS = "--tls" in sys.argv
TAG_TLS_CERTIFICATE = 0x30
MEMBER_PUBLIC_ADDRESS = (MEMBER_ADDRESSES[0], PUBLIC_PORT)
responses = {"GetTransferStatus": b"\x08\x02"}  # STAGE_EXPIRED
received_methods = multiprocessing.SimpleQueue()


def answer_call(variant, fields):
    if variant == GET_CLAIM_POLICY:
        return DEFAULT_POLICY
    if variant == PROVE_CREDITS:  # No position is credited.
        count = int.from_bytes(fields[4:8], "little")
        return OK + struct.pack(f"<BI{count}II", variant, count, *range(count), 0)
    if variant == GET_EXIT_STATUS and not IS_CONTROL:
        return b"\0\0" + bytes(4) + b"\1\0" + ERROR_SUFFIX


class PublicPort(socketserver.BaseRequestHandler):
    """Answers GetTransferStatus with STAGE_EXPIRED, and records the methods of all calls."""

    tls_context: ssl.SSLContext

    def handle(self):
        with suppress(OSError):
            stream = self.tls_context.wrap_socket(self.request, server_side=True) if USES_TLS else self.request
            connection = h2.connection.H2Connection(h2.config.H2Configuration(False, header_encoding="ascii"))
            connection.initiate_connection()
            stream.sendall(connection.data_to_send())
            while data := stream.recv(65536):
                for event in connection.receive_data(data):
                    if isinstance(event, h2.events.RequestReceived):
                        self.answer_request(connection, event.stream_id, dict(event.headers))
                stream.sendall(connection.data_to_send())

    def answer_request(self, connection, stream_id, headers):
        method, content_type = headers[":path"].rsplit("/")[-1], headers["content-type"]
        received_methods.put(method)
        if (response := responses.get(method)) is None:
            return connection.reset_stream(stream_id)
        connection.send_headers(stream_id, [(":status", "200"), ("content-type", content_type)])
        if "grpc" in content_type:
            connection.send_data(stream_id, struct.pack(">BI", 0, len(response)) + response)
            connection.send_headers(stream_id, [("grpc-status", "0")], end_stream=True)
        else:
            connection.send_data(stream_id, response, end_stream=True)


def encode_field(number, value):
    """Encodes a length-delimited protobuf field of under 16 KiB."""
    return bytes([number << 3 | 2, len(value) & 127 | 128, len(value) >> 7]) + value


def enable_tls(network: Devnet, config_file):
    """Gives the member a certificate that its own credential signs, and restarts gateway-1 with TLS."""
    address = network.get_node("gateway-0").public_address
    url = f"http://{address}/buttonwood.v1.Buttonwood/GetNetworkInfo"
    info = urllib.request.urlopen(urllib.request.Request(url, b"", {"content-type": "application/proto"})).read()
    command = (
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout tls.key -out tls.pem "
        f"-addext subjectAltName=IP:{MEMBER_PUBLIC_ADDRESS[0]} -addext basicConstraints=critical,CA:FALSE"
    )
    subprocess.run(
        [*command.split(), "-subj", "/CN=member replica"], cwd=network.directory, check=True, capture_output=True
    )
    certificate = ssl.PEM_cert_to_DER_cert((network.directory / "tls.pem").read_text())
    encoded, (_, key, record) = struct.pack("<I", len(certificate)) + certificate, load_identity(config_file)
    digest = hash_tagged(TAG_TLS_CERTIFICATE, encoded)
    signature = key.sign(build_statement(TAG_TLS_CERTIFICATE, bytes.fromhex(network.network_id), digest)).signature
    responses["GetTlsCertificate"] = encode_field(1, encoded + signature + record) + encode_field(2, info)
    PublicPort.tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    PublicPort.tls_context.load_cert_chain(network.directory / "tls.pem", network.directory / "tls.key")
    PublicPort.tls_context.set_alpn_protocols(["h2"])
    network.get_node("gateway-1").append_config("\n[gateway]\nself_signed_tls = true\n")
    network.signal_nodes([network.get_node("gateway-1")], signal.SIGKILL)
    network.get_node("gateway-1").start()
    return f"https://{network.get_node('gateway-1').public_address}"


def take_methods():
    methods = set()
    while not received_methods.empty():
        methods.add(received_methods.get())
    return sorted(methods)


def test_route(network: Devnet) -> Verdict:
    network.create_unsupervised(2)
    member, config_files = admit_lying_member(network)
    processes = start_replicas(config_files, answer_call)
    gateway_url = f"http://{network.get_node('gateway-0').public_address}"
    if USES_TLS:
        gateway_url = enable_tls(network, config_files[0])
    server = socketserver.ThreadingTCPServer(MEMBER_PUBLIC_ADDRESS, PublicPort)
    processes.append(multiprocessing.Process(target=server.serve_forever, daemon=True))
    processes[-1].start()
    alice = network.wallets[0].address

    def run_client(*arguments):
        """The command knows only the honest gateway. Returns the exit code, which is 124 after 12 s, and the output."""
        command = [
            "timeout",
            "12",
            network.binary,
            "--json",
            *arguments,
            "--url",
            gateway_url,
            "--network",
            network.network_id,
        ]
        result = subprocess.run(list(map(str, command)), cwd=network.directory, capture_output=True, text=True)
        return result.returncode, json.loads(result.stdout or "{}")

    try:
        initial_balance = network.get_balance(0, 0)
        transfer_id = network.withdraw(0, [Output(1, alice, "0:0", 700), Output(member, alice, "0:0", 1)]).transfer_id
        exit_code, status = run_client("transfer-status", "--chain", 0, "--sender", alice, "--id", transfer_id)
        debit = initial_balance - network.get_balance(0, 0)
        log(f"debit {debit}; `transfer-status` exits with {exit_code}: {status}; the member got {take_methods()}")
        # The quota stretches the payout, so that it still submits after its first status call.
        network.run_checked("operator", "set-quota", 0, "--exits-per-second=200", "--burst-seconds=5")
        rows = [f"{member},{alice},DEV0,1base"] * 2 + [f"1,{alice},DEV0,{index}base" for index in range(1, 2500)]
        (network.directory / "first.csv").write_text("\n".join(["destination,address,token,amount", *rows]))
        run_client("transfer", "--key", ALICE_KEY, "--chain", 0, "--file", "first.csv")
        payout_methods = take_methods()
        log(f"during a payout from chain 0, the member got {payout_methods}")
    finally:
        for process in processes:
            process.kill()
    return status.get("stage") != "expired", (
        f"expected no final status of chain 0 from the member; a withdrawal that debited {debit} has the stage "
        f"{status.get('stage')} with exit code {exit_code}, and a payout sent the member {payout_methods}"
    )


run_test(test_route, Devnet)
