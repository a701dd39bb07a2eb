"""Delays the request of a `pause-chain` that exits with 4 until a later `resume-chain` has succeeded.

The first command's connections to the aggregator pass through a proxy. With --control the proxy discards the request.
With --copy the second command runs in another copy of `deployment`.
"""

import shutil
import socket
import subprocess
import sys
import threading
import tomllib
from contextlib import suppress

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict
from harness.waiting import poll_until

# Marks the sockets of the first command for the firewall.
GROUP_ID = 4242
# Of an `UpdateRegistry` in a TLS record. The handshake's records and the other requests are smaller or larger.
UPDATE_RECORD_SIZES = range(95, 125)
APPLICATION_DATA = 23


class DelayingProxy:
    """Forwards to `target`, but withholds each registry update and all that follows it on that connection."""

    def __init__(self, target: tuple[str, int]) -> None:
        self.target, self.listener = target, socket.create_server(("127.0.0.1", 0))
        self.withheld_records: list[tuple[socket.socket, bytes, threading.Event]] = []
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        while True:
            client, server, reply_event = (
                self.listener.accept()[0],
                socket.create_connection(self.target),
                threading.Event(),
            )
            for forward in (self.forward_requests, self.forward_replies):
                threading.Thread(target=forward, args=(client, server, reply_event), daemon=True).start()

    def forward_requests(self, client: socket.socket, server: socket.socket, reply_event: threading.Event) -> None:
        with suppress(OSError), client.makefile("rb") as reader:
            while header := reader.read(5):
                record = header + reader.read(int.from_bytes(header[3:]))
                if header[0] == APPLICATION_DATA and len(record) in UPDATE_RECORD_SIZES:
                    self.withheld_records.append((server, record, reply_event))
                    return
                server.sendall(record)

    def forward_replies(self, client: socket.socket, server: socket.socket, reply_event: threading.Event) -> None:
        with suppress(OSError):
            while data := server.recv(65536):
                reply_event.set()
                with suppress(OSError):
                    client.sendall(data)


def start_proxies(network: Deployment) -> list[DelayingProxy]:
    proxies, rules = [], ""
    for path in network.deployment.glob("hosts/*/nodes/aggregator-*/node.toml"):
        host, port = tomllib.loads(path.read_text())["listen_address"].split(":")
        proxies.append(DelayingProxy((host, int(port))))
        proxy_port = proxies[-1].listener.getsockname()[1]
        rules += f"meta skgid {GROUP_ID} ip daddr {host} tcp dport {port} dnat to 127.0.0.1:{proxy_port}\n"
    script = f"table ip delay {{\nchain output {{\ntype nat hook output priority -100\n{rules}}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=script.encode(), check=True)
    return proxies


def test_delayed_update(network: Deployment) -> Verdict:
    network.create()
    resume_directory = network.deployment
    if "--copy" in sys.argv:
        resume_directory = shutil.copytree(network.deployment, network.deployment.with_name("copy"))
    proxies = start_proxies(network)
    arguments: list = ["operator", "pause-chain", "1", "--deployment", network.deployment, "--timeout-seconds", "3"]

    def pause_chain() -> list[tuple[socket.socket, bytes, threading.Event]]:
        exit_code = subprocess.run([network.binary, *arguments], group=GROUP_ID, check=False).returncode
        if exit_code != 4:
            raise HarnessError(f"`pause-chain` exited with {exit_code}")
        return [entry for proxy in proxies for entry in proxy.withheld_records]

    # On a loaded machine, the command can time out at an earlier step.
    if not (withheld_records := poll_until(pause_chain, 90)):
        raise HarnessError("`pause-chain` has sent no update")
    network.run_checked("operator", "resume-chain", 1, "--deployment", resume_directory)
    if not IS_CONTROL:
        for server, record, reply_event in withheld_records:
            reply_event.clear()
            with suppress(OSError):
                server.sendall(record)
        poll_until(lambda: any(reply_event.is_set() for _, _, reply_event in withheld_records), 30)
    is_active = network.run_operator("registry")["chains"][1]["is_active"]
    return is_active, f"expected chain 1 to be active after `resume-chain`; got is_active = {is_active}"


run_test(test_delayed_update, Deployment)
