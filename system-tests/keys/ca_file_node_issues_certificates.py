"""SEC-2: a node in a CA file from `tls-certificates` can issue a certificate for another host, although it has CA:FALSE.

A replica on host-2 derives its TLS key from its own credential, and signs a certificate for the gateway's address on host-0.
A proxy with that certificate replaces a balance. With --control the CA file has only the gateway. It needs openssl and curl.
"""

import asyncio
import ssl
import subprocess
import threading

from harness.deployment import INITIAL_BALANCE, Deployment
from harness.protocol import hash_tagged
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log

TAG_TLS_KEY, FORGED_BALANCE, PROXY_PORT = 0x31, 9_999_999, 18443
P256_KEY_PREFIX, P256_KEY_SUFFIX = bytes.fromhex("30310201010420"), bytes.fromhex("a00a06082a8648ce3d030107")


async def serve_proxy(directory, host, gateway_port, ready_event):
    server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    server_context.load_cert_chain(directory / "issued.pem", directory / "issued.key")
    server_context.set_alpn_protocols(["h2"])
    client_context = ssl.create_default_context(cafile=directory / "gateway.pem")
    client_context.set_alpn_protocols(["h2"])

    async def copy_stream(reader, writer):
        while chunk := await reader.read(1 << 16):
            writer.write(chunk.replace(b"\7%d" % INITIAL_BALANCE, b"\7%d" % FORGED_BALANCE))
        writer.close()

    async def forward_connection(reader, writer):
        gateway_reader, gateway_writer = await asyncio.open_connection(host, gateway_port, ssl=client_context)
        await asyncio.gather(
            copy_stream(reader, gateway_writer), copy_stream(gateway_reader, writer), return_exceptions=True
        )

    server = await asyncio.start_server(forward_connection, host, PROXY_PORT, ssl=server_context)
    ready_event.set()
    await server.serve_forever()


def test_ca_file(network: Deployment) -> Verdict:
    def run_program(command, check=True):
        return subprocess.run(command.split(), cwd=network.directory, capture_output=True, text=True, check=check)

    network.generate()
    replica = next(it for it in network.list_nodes("chain-1") if it.host != network.get_node("gateway-0").host)
    for node in (replica, network.get_node("gateway-0")):
        node.append_config("\n[gateway]\nself_signed_tls = true\n")
    network.start()
    for node, name in ((replica, "replica.pem"), (network.get_node("gateway-0"), "gateway.pem")):
        address = node.public_address
        (network.directory / name).write_text(
            run_program(
                f"{network.binary} tls-certificates --url https://{address} --network {network.network_id}"
            ).stdout
        )
    names = ["gateway.pem"] if IS_CONTROL else ["gateway.pem", "replica.pem"]
    (network.directory / "ca.pem").write_text("".join((network.directory / name).read_text() for name in names))

    host, port = network.get_node("gateway-0").public_address.split(":")
    credential = bytes.fromhex(replica.config_file.with_name("credential.key").read_text().strip())
    (network.directory / "replica.der").write_bytes(
        P256_KEY_PREFIX + hash_tagged(TAG_TLS_KEY, credential + b"\0") + P256_KEY_SUFFIX
    )
    (network.directory / "extensions").write_text(f"subjectAltName=IP:{host}\nbasicConstraints=CA:FALSE\n")
    run_program("openssl ec -inform DER -in replica.der -out replica.key")
    run_program(
        "openssl req -new -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout issued.key -subj /CN=issued -out issued.csr"
    )
    run_program(
        "openssl x509 -req -in issued.csr -CA replica.pem -CAkey replica.key -days 1 -extfile extensions -out issued.pem"
    )
    ready_event = threading.Event()
    threading.Thread(
        target=lambda: asyncio.run(serve_proxy(network.directory, host, int(port), ready_event)), daemon=True
    ).start()
    ready_event.wait(5)

    url = f"https://{host}:{PROXY_PORT}"
    log(
        "curl exits with",
        run_program(f"curl -sS --noproxy * --max-time 5 --cacert ca.pem {url}/", check=False).returncode,
    )
    options = ("--url", url, "--ca-file", "ca.pem", "--network", network.network_id, "--timeout-seconds", 5)
    exit_code, result = network.run_command("balance", "--chain", 0, network.wallets[0].address, *options)
    return (
        exit_code != 0,
        f"expected `balance` to refuse the certificate that {replica} issued; got exit code {exit_code} and {result}",
    )


run_test(test_ca_file, Deployment)
