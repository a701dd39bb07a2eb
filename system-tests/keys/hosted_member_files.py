"""SEC-7: `deploy apply` trusts a hosted member's directory.

By default a replica's directory has a relative symbolic link to a dummy file in the test deployment's `operator` directory.
With --edited-config its node.toml names another chain's dummy object store credential, and a mock endpoint on loopback.
With --control the directory is as `member install` wrote it.
"""

import http.server
import os
import sys
import threading

from harness.client import TOKEN
from harness.deployment import Deployment
from harness.hosts import ADDRESS_PREFIX
from harness.protocol import AUTOMATIC, Output, format_address
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import poll_until

DUMMY_TEXT = "DUMMY" + os.urandom(8).hex().upper()


def start_mock_store(requests):
    class Handler(http.server.BaseHTTPRequestHandler):
        def record_request(self):
            requests.append(f"{self.command} {self.path} {self.headers.get('authorization')}")
            self.send_error(503)

        do_GET = do_PUT = do_HEAD = record_request

        def log_message(self, *_):
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f'[object_store]\nendpoint = "http://127.0.0.1:{server.server_port}"\nregion = "test"\nbucket = "history"\n'


def test_hosted_member(network: Deployment) -> Verdict:
    edits_config, member_requests, settings = "--edited-config" in sys.argv, [], ""
    if edits_config:
        (network.directory / "credentials").mkdir()
        for group in ("aggregator", "chain-0", "chain-1"):
            path = network.directory / "credentials" / f"{group}.toml"
            path.write_text(f'access_key_id = "{DUMMY_TEXT}-{group}"\nsecret_access_key = "dummy"\n')
            path.chmod(0o600)
        settings = start_mock_store([]) + 'prefix = "main"\ncredentials_directory = "credentials"\n'
    network.has_controller = True
    network.create(settings=settings)
    replicas = [f"--replica={ADDRESS_PREFIX}{suffix}:7000,{ADDRESS_PREFIX}{suffix}:10000" for suffix in (11, 12, 13)]
    network.run_checked("member", "request", *replicas, "--token-authority", network.wallets[0].address)
    chain = network.run_operator("admit-chain", "member/request.toml", "--output-file", "member.bin")["chain"]
    network.run_checked("member", "install", "member.bin", "--network", network.network_id)

    dummy_file = network.deployment / "operator" / "dummy.key"
    dummy_file.write_text(DUMMY_TEXT)
    dummy_file.chmod(0o600)
    for config_file in [] if IS_CONTROL else network.directory.glob("member/hosts/*/nodes/*/node.toml"):
        if edits_config:
            neighbor = next(it for it in network.list_nodes("chain-0") if it.host[-1] == config_file.parent.name[-1])
            credential_file = f"../{neighbor}/object-store.key"
            text = "\n[chain.replication]\noffload_delay_ms = 1000\nmin_segment_bytes = 1\nflush_interval_bytes = 1\nmin_flush_interval_ms = 0\n"
            text += (
                start_mock_store(member_requests) + f'prefix = "main/chain-0"\ncredential_file = "{credential_file}"\n'
            )
            config_file.write_text(config_file.read_text().split("[chain.replication]")[0] + text)
        else:
            (config_file.parent / "notes.txt").symlink_to(os.path.relpath(dummy_file, config_file.parent))
    topology = network.directory / "topology.toml"
    topology.write_text('hosted_members = ["member"]\n' + topology.read_text().replace(settings, ""))
    exit_code, result = network.run_command("deploy", "apply", "topology.toml", "--timeout-seconds", 20)
    log("deploy apply:", exit_code, result)
    log(
        "the installed object_store table:",
        network.get_node(f"chain-{chain}-replica-0").config.get("object_store") if exit_code == 0 else None,
    )
    if edits_config:
        outputs = [Output(chain, format_address(os.urandom(20)), TOKEN, 1, AUTOMATIC) for _ in range(1000)]
        for _ in range(20):
            network.submit_operation(network.sign_operation(network.wallets[0], 0, outputs))["receipt"]
        leaks = poll_until(lambda: [it for it in member_requests if DUMMY_TEXT in it][:1], 40)
    else:
        paths = [path for path in network.directory.glob("machines/*/bundle/**/*") if path.is_file()]
        leaks = [str(path.relative_to(network.directory)) for path in paths if DUMMY_TEXT.encode() in path.read_bytes()]
    return not leaks, f"expected the dummy secret to stay where it was; got exit code {exit_code} and copies in {leaks}"


run_test(test_hosted_member, Deployment)
