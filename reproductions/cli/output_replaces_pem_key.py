"""An output file replaces a gateway's TLS key if that file starts with the certificate.

The gateway serves TLS from the combined file. The control puts the key first. Needs openssl.
"""

import subprocess

from devnet import Devnet, run_main


def run_test(is_control):
    with Devnet(chain_count=1) as devnet:
        command = (
            "openssl req -x509 -newkey ed25519 -nodes -keyout key.pem -out certificate.pem -subj /CN=gateway "
            "-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
        )
        subprocess.run(command.split(), cwd=devnet.directory, check=True, capture_output=True)
        names = ["key.pem", "certificate.pem"] if is_control else ["certificate.pem", "key.pem"]
        path = devnet.directory / "gateway.pem"
        path.write_text("".join((devnet.directory / name).read_text() for name in names))
        path.chmod(0o600)
        tls_url = devnet.status["gateways"][1].replace("http:", "https:")
        devnet.run_checked("devnet", "down")
        with open(devnet.directory / ".devnet/nodes/gateway-1/node.toml", "a") as config:
            config.write(f'\n[gateway]\ntls_certificate_file = "{path}"\ntls_key_file = "{path}"\n')
        devnet.start_nodes()
        devnet.run_checked("--url", tls_url, "--ca-file", "certificate.pem", "certificate", "--chain", 0)
        result = devnet.run_command("witness", "--chain", 0, "--height", 1, "--output-file", path)
        has_key = b"PRIVATE KEY" in path.read_bytes()
        return has_key, f"expected DATA_EXISTS, got {result.describe_outcome()} with has_key={has_key}"


run_main(run_test, __doc__)
