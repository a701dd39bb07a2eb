"""`--ca-file` refuses a self-signed certificate that was renewed with the same key and name.

docs/gateway.md lets a self-signed certificate with `CA:FALSE` be its own CA file, and says to renew by
replacing the files. The clients' file is still valid. The control renews nothing. Needs openssl.
"""

import os
import shutil
import signal
import ssl
import subprocess
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlsplit

from devnet import Devnet, run_main, wait_until


def issue_certificate(devnet, day_count):
    subprocess.run(
        ["openssl", "req", "-x509", "-key", "key.pem", "-out", "certificate.pem", "-days", str(day_count),
         "-subj", "/CN=gateway", "-addext", "subjectAltName=IP:127.0.0.1", "-addext", "basicConstraints=CA:FALSE"],
        cwd=devnet.directory, check=True,
    )  # fmt: skip


def wait_for_certificate(devnet, url):
    expected = ssl.PEM_cert_to_DER_cert((devnet.directory / "certificate.pem").read_text())

    def is_served():
        with suppress(OSError):
            served = ssl.get_server_certificate(("127.0.0.1", urlsplit(url).port), timeout=5)
            return ssl.PEM_cert_to_DER_cert(served) == expected

    wait_until(is_served, "the gateway to serve certificate.pem")


def run_test(is_control):
    with Devnet(chain_count=2) as devnet:
        command = ["openssl", "genpkey", "-algorithm", "EC", "-pkeyopt", "ec_paramgen_curve:P-256", "-out", "key.pem"]
        subprocess.run(command, cwd=devnet.directory, check=True)
        issue_certificate(devnet, day_count=30)
        shutil.copy(devnet.directory / "certificate.pem", devnet.directory / "ca.pem")
        with open(devnet.directory / ".devnet/nodes/gateway-1/node.toml", "a") as config:
            config.write(f'\n[gateway]\ntls_certificate_file = "{devnet.directory}/certificate.pem"\n')
            config.write(f'tls_key_file = "{devnet.directory}/key.pem"\n')
        tasks = Path(f"/proc/{devnet.status['supervisor_pid']}/task")
        for process_id in [int(pid) for path in tasks.glob("*/children") for pid in path.read_text().split()]:
            if "/gateway-1/" in Path(f"/proc/{process_id}/cmdline").read_text():
                os.kill(process_id, signal.SIGKILL)
        url = devnet.status["gateways"][1].replace("http:", "https:")
        command = ["token", "list", "--url", url, "--ca-file", "ca.pem"]
        wait_for_certificate(devnet, url)
        devnet.run_checked(*command)
        if not is_control:
            issue_certificate(devnet, day_count=365)
            wait_for_certificate(devnet, url)
        result = devnet.run_command(*command)
        print(result.report.get("error"))
        return result.exit_code == 0, f"expected exit code 0 with the earlier CA file, got {result.describe_outcome()}"


run_main(run_test, __doc__)
