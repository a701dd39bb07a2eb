"""`--ca-file` refuses a self-signed certificate that was renewed with the same key and name.

docs/gateway.md lets a self-signed certificate with `CA:FALSE` be its own CA file, and says to renew by
replacing the files. The clients' file is still valid. The control renews nothing. Needs openssl.
"""

import shutil
import ssl
import subprocess
from contextlib import suppress
from urllib.parse import urlsplit

from harness.devnet import Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict
from harness.waiting import wait_until


def issue_certificate(network: Devnet, day_count):
    subprocess.run(
        ["openssl", "req", "-x509", "-key", "key.pem", "-out", "certificate.pem", "-days", str(day_count),
         "-subj", "/CN=gateway", "-addext", "subjectAltName=IP:127.0.0.1", "-addext", "basicConstraints=CA:FALSE"],
        cwd=network.directory, check=True,
    )  # fmt: skip


def wait_for_certificate(network: Devnet, url):
    expected = ssl.PEM_cert_to_DER_cert((network.directory / "certificate.pem").read_text())

    def is_served():
        with suppress(OSError):
            served = ssl.get_server_certificate(("127.0.0.1", urlsplit(url).port), timeout=5)
            return ssl.PEM_cert_to_DER_cert(served) == expected

    wait_until(is_served, 60, "the gateway to serve certificate.pem")


def test_ca_file_refuses_renewed_certificate(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    command = ["openssl", "genpkey", "-algorithm", "EC", "-pkeyopt", "ec_paramgen_curve:P-256", "-out", "key.pem"]
    subprocess.run(command, cwd=network.directory, check=True)
    issue_certificate(network, day_count=30)
    shutil.copy(network.directory / "certificate.pem", network.directory / "ca.pem")
    with open(network.directory / ".devnet/nodes/gateway-1/node.toml", "a") as config:
        config.write(f'\n[gateway]\ntls_certificate_file = "{network.directory}/certificate.pem"\n')
        config.write(f'tls_key_file = "{network.directory}/key.pem"\n')
    network.get_node("gateway-1").get_process().kill()
    url = network.status["gateways"][1].replace("http:", "https:")
    command = ["token", "list", "--url", url, "--ca-file", "ca.pem"]
    wait_for_certificate(network, url)
    network.run_checked(*command)
    if not IS_CONTROL:
        issue_certificate(network, day_count=365)
        wait_for_certificate(network, url)
    result = network.run_command(*command)
    print(result.report.get("error"))
    return result.exit_code == 0, f"expected exit code 0 with the earlier CA file, got {result.describe_outcome()}"


run_test(test_ca_file_refuses_renewed_certificate, Devnet)
