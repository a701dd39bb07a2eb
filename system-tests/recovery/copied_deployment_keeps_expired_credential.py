"""ARC-1, docs/object-store.md: a recovery uses the credentials in `credentials_directory`, also from a copy of `deployment`.

The credentials are renewed, the old ones expire, and every disk is lost. The operator brings `deployment` back with `cp -r`.
With --control that is `cp -a`.
"""

import shutil
import signal
import subprocess
import time
from urllib.parse import parse_qs, urlparse

from harness.deployment import Deployment
from harness.object_store_mock import ObjectStoreMock, RequestHandler
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, format_summary
from harness.workspace import describe_error

VALID_TOKENS = {"first", "second"}


class TokenCheckingHandler(RequestHandler):
    """Also lists and deletes objects, as the archiver needs."""

    def inject_failure(self) -> bool:
        is_expired = self.headers.get("x-amz-security-token") not in VALID_TOKENS
        if is_expired:
            self.send_reply(400, b"<Error><Code>ExpiredToken</Code></Error>")
        return is_expired

    def do_DELETE(self) -> None:
        if not self.inject_failure():
            self.server.objects.pop(self.path, None)
            self.send_reply(204)

    def do_GET(self) -> None:
        query = parse_qs(urlparse(self.path).query)
        if "list-type" not in query:
            super().do_GET()
        elif not self.inject_failure():
            entries = "".join(
                f"<Contents><Key>{path.removeprefix('/history/')}</Key><Size>{len(contents)}</Size>"
                "<LastModified>2027-01-01T00:00:00Z</LastModified></Contents>"
                for path, contents in sorted(self.server.objects.copy().items())
                if path.startswith(f"/history/{query['prefix'][0]}")
            )
            self.send_reply(200, f"<ListBucketResult>{entries}</ListBucketResult>".encode())


def replace_credentials(network: Deployment, pattern: str, session_token: str) -> None:
    for path in network.directory.glob(pattern):
        path.write_text(f'access_key_id = "test"\nsecret_access_key = "test"\nsession_token = "{session_token}"\n')


def test_recovery(network: Deployment) -> Verdict:
    store, credentials = ObjectStoreMock(), network.directory / "credentials"
    store.RequestHandlerClass = TokenCheckingHandler
    credentials.mkdir()
    table = store.build_topology_table(credentials, 2)
    shutil.copy2(credentials / "aggregator.toml", credentials / "archiver.toml")
    replace_credentials(network, "credentials/*", "first")
    network.create(2, settings=table)
    replace_credentials(network, "credentials/*", "second")
    replace_credentials(network, "machines/*/bundle/nodes/*/object-store.key", "second")
    VALID_TOKENS.remove("first")
    network.send_transfers(0, 1, 5)
    expected_balance = network.get_balance(1, 1)
    time.sleep(4)
    network.stop_hosts(signal_number=signal.SIGKILL)
    for host in network.hosts:
        network.delete_data(host)

    saved = network.deployment.rename(network.directory / "saved-deployment")
    subprocess.run(["cp", "-a" if IS_CONTROL else "-r", saved, network.deployment], check=True)

    expected = f"a recovery with the balance {expected_balance}"
    exit_code, report = network.run_command("deploy", "assemble-backup", "--output-directory", "assembled")
    if exit_code != 0:
        return False, format_summary(expected, f"assemble-backup exited with {exit_code}, {describe_error(report)}")
    network.recover_network("assembled")
    balance = network.get_balance(1, 1)
    return balance == expected_balance, format_summary(expected, str(balance))


run_test(test_recovery, Deployment)
