"""CLI-17, UPG-4: a dry run calls rows `unpaid` that an operation of release 0.2.0's killed run then pays.

A proxy delays the run's first rows by some seconds, and the run is killed. The dry run uses another
gateway. With --control the killed run is of the current release, and its rows are `unknown`.
"""

import contextlib
import socket
import subprocess
import threading
import time

from harness.deployment import INITIAL_BALANCE, Deployment
from harness.protocol import encode_address
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log
from harness.waiting import poll_until
from harness.workspace import get_binary, get_released_binary

ROW_COUNT = 3000


def test_dry_run(network: Deployment) -> Verdict:
    network.create(top_level="protocol_version = 1")
    recipient = network.wallets[1].address
    (network.directory / "rows.csv").write_text(
        "destination,recipient,token,amount\n" + f"1,{recipient},GOLD,1\n" * ROW_COUNT
    )
    arguments = ["transfer", "--network", network.network_id, "--key", "wallet-0.key", "--chain", "0"]
    arguments += ["--file", "rows.csv", "--name", "january"]
    binary = get_binary() if IS_CONTROL else get_released_binary("0.2.0")
    listener, held_chunks, is_released = socket.create_server(("127.0.0.1", 0)), [], threading.Event()

    def forward_bytes(source, target, is_request):
        """Delays a connection's requests from the first that names the recipient until `is_released`."""
        with contextlib.suppress(OSError):
            while chunk := source.recv(1 << 20):
                if is_request and chunk.count(encode_address(recipient)) > 10 and not is_released.is_set():
                    held_chunks.append(chunk)
                    is_released.wait()
                with contextlib.suppress(OSError):
                    target.sendall(chunk)

    def accept_connections():
        host, port = network.gateways[0].split(":")
        while True:
            client, server = listener.accept()[0], socket.create_connection((host, int(port)))
            for pair in ((client, server, True), (server, client, False)):
                threading.Thread(target=forward_bytes, args=pair, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    url = f"http://127.0.0.1:{listener.getsockname()[1]}"
    run = subprocess.Popen([binary, *arguments, "--url", url], cwd=network.directory, stderr=subprocess.DEVNULL)
    network.processes.append(run)
    if not poll_until(lambda: held_chunks, 60):
        raise HarnessError("the run has sent no row within 60 s")
    time.sleep(0.3)
    run.kill()
    report = network.run_checked(*arguments, "--url", f"http://{network.gateways[1]}", "--dry-run")
    log({key: value for key, value in report.items() if key.endswith("_count")})
    is_released.set()
    time.sleep(5)
    paid_count = INITIAL_BALANCE - network.get_balance(0, 0)
    return (
        paid_count + report["unpaid_count"] <= ROW_COUNT,
        f"expected no `unpaid` row to be paid; got {report['unpaid_count']} of {ROW_COUNT} unpaid, and then {paid_count} paid",
    )


run_test(test_dry_run, Deployment)
