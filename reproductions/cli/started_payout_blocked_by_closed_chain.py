"""A started payout never pays its rows to healthy chains once another destination is closed.

The first run executes its markers, and loses its connection before any row. Chain 2 is then closed. Each
rerun exits with code 4 and pays nothing, although a closed destination "holds up no payment to another
chain". The control closes no chain.
"""

import socket
import sys
import threading
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlparse

from devnet import ALICE_KEY, Devnet, HarnessError, run_main

sys.path.append(str(Path(__file__).parent.parent))
from common.protocol import encode_address  # noqa: E402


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


def run_test(is_control):
    with Devnet() as devnet:
        recipient = devnet.create_wallet("recipient.key")
        devnet.write_payout_file("rows.csv", [(1, recipient, "DEV0", 5), (2, recipient, "DEV0", 5)])
        command = ["--timeout-seconds", 5, "transfer", "--key", ALICE_KEY, "--chain", 0]
        command += ["--file", "rows.csv", "--name", "january"]
        url = start_proxy(devnet.status["gateways"][0], encode_address(recipient))
        if (first := devnet.run_command("--url", url, *command)).exit_code != 4:
            raise HarnessError(f"expected exit code 4, got {first.describe_outcome()}")
        if not is_control:
            devnet.run_checked("operator", "close-chain", 2)
        rerun = devnet.run_command(*command)
        if not rerun.report["earlier_run_started_at"]:
            raise HarnessError("the first run executed no marker")
        balance = devnet.get_balance(1, recipient, "DEV0")
        return (
            balance > 0,
            f"expected the row to chain 1 to be paid, got {rerun.describe_outcome()} and the balance {balance}",
        )


run_main(run_test, __doc__)
