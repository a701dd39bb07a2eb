"""An output file replaces a gateway's TLS key if that file starts with the certificate.

The gateway serves TLS from the combined file. The control puts the key first. Needs openssl.
"""

import subprocess

from harness.devnet import Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict


def test_output_replaces_pem_key(network: Devnet) -> Verdict:
    network.create(chain_count=1)
    command = (
        "openssl req -x509 -newkey ed25519 -nodes -keyout key.pem -out certificate.pem -subj /CN=gateway "
        "-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
    )
    subprocess.run(command.split(), cwd=network.directory, check=True, capture_output=True)
    names = ["key.pem", "certificate.pem"] if IS_CONTROL else ["certificate.pem", "key.pem"]
    path = network.directory / "gateway.pem"
    path.write_text("".join((network.directory / name).read_text() for name in names))
    path.chmod(0o600)
    tls_url = network.status["gateways"][1].replace("http:", "https:")
    network.run_checked("devnet", "down")
    with open(network.directory / ".devnet/nodes/gateway-1/node.toml", "a") as config:
        config.write(f'\n[gateway]\ntls_certificate_file = "{path}"\ntls_key_file = "{path}"\n')
    network.start()
    network.run_checked("--url", tls_url, "--ca-file", "certificate.pem", "certificate", "--chain", 0)
    result = network.run_command("witness", "--chain", 0, "--height", 1, "--output-file", path)
    has_key = b"PRIVATE KEY" in path.read_bytes()
    return has_key, f"expected DATA_EXISTS, got {result.describe_outcome()} with has_key={has_key}"


run_test(test_output_replaces_pem_key, Devnet)
