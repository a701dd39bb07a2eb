"""A started payout never pays its rows to healthy chains once another destination is closed.

The first run executes its markers, and loses its connection before any row. Chain 2 is then closed. Each
rerun exits with code 4 and pays nothing, although a closed destination "holds up no payment to another
chain". The control closes no chain.
"""

import socket
import threading
from contextlib import suppress
from urllib.parse import urlparse

from harness.devnet import ALICE_KEY, Devnet
from harness.protocol import encode_address
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict


def start_proxy(gateway_url, dropped_bytes):
    """Returns the URL of a proxy that closes each connection whose client sends `dropped_bytes`."""
    listener = socket.create_server(("127.0.0.1", 0))

    def copy_bytes(source, destination):
        with suppress(OSError):
            while (data := source.recv(1 << 16)) and dropped_bytes not in data:
                destination.sendall(data)
            destination.shutdown(socket.SHUT_RDWR)

    def accept_connections():
        while True:
            client, server = listener.accept()[0], socket.create_connection(("127.0.0.1", urlparse(gateway_url).port))
            for arguments in ((client, server), (server, client)):
                threading.Thread(target=copy_bytes, args=arguments, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


def test_started_payout_blocked_by_closed_chain(network: Devnet) -> Verdict:
    network.create(chain_count=3)
    recipient = network.create_wallet("recipient.key")
    network.write_payout_file("rows.csv", [(1, recipient, "DEV0", 5), (2, recipient, "DEV0", 5)])
    command = ["--timeout-seconds", 5, "transfer", "--key", ALICE_KEY, "--chain", 0]
    command += ["--file", "rows.csv", "--name", "january"]
    url = start_proxy(network.status["gateways"][0], encode_address(recipient))
    if (first := network.run_command("--url", url, *command)).exit_code != 4:
        raise HarnessError(f"expected exit code 4, got {first.describe_outcome()}")
    if not IS_CONTROL:
        network.run_checked("operator", "close-chain", 2)
    rerun = network.run_command(*command)
    if not rerun.report["earlier_run_started_at"]:
        raise HarnessError("the first run executed no marker")
    balance = network.query_balance(1, recipient, "DEV0")
    return (
        balance > 0,
        f"expected the row to chain 1 to be paid, got {rerun.describe_outcome()} and the balance {balance}",
    )


run_test(test_started_payout_blocked_by_closed_chain, Devnet)
