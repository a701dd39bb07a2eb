"""A repeat with --id gets the final REFUSED_BY_POLICY, and that transfer id executes afterwards.

A TCP proxy delays the first run's operation, so that run exits with code 4. The destination then
blocks the source. The repeat that the first run asks for exits with code 3, without asking the
source to record a refusal. The delayed bytes then arrive. The control is refused by the source
instead, for the balance, which is restored before the bytes arrive.
"""

import socket
import threading
import time
from contextlib import suppress
from urllib.parse import urlparse

from devnet import ALICE_KEY, Devnet, HarnessError, run_main

TRANSFER_ID = "0123456789abcdef0123456789abcdef"


class DelayingProxy:
    """Holds back a connection's client bytes, from those with TRANSFER_ID, until `release` is set."""

    def __init__(self, gateway_url):
        self.target = ("127.0.0.1", urlparse(gateway_url).port)
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        self.release = threading.Event()
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client, server = self.listener.accept()[0], socket.create_connection(self.target)
            for arguments in ((client, server, True), (server, client, False)):
                threading.Thread(target=self.copy_bytes, args=arguments, daemon=True).start()

    def copy_bytes(self, source, destination, is_from_client):
        with suppress(OSError):
            while data := source.recv(1 << 16):
                is_delayed = is_from_client and bytes.fromhex(TRANSFER_ID) in data
                if is_delayed:
                    self.release.wait()
                destination.sendall(data)
                if is_delayed:
                    # The client sent its next bytes later too.
                    time.sleep(0.2)
            destination.shutdown(socket.SHUT_WR)


def run_test(is_control):
    with Devnet(chain_count=2) as devnet:
        sender = devnet.create_wallet("sender.key")
        recipient = devnet.create_wallet("recipient.key")
        devnet.fund_wallet(sender, chain=0, issuer=0, amount=100)
        proxy = DelayingProxy(devnet.status["gateways"][0])
        command = ["transfer", "--key", "sender.key", "--chain", 0, "--to", recipient]
        command += ["--token", "DEV0", "--amount", 100]
        withdrawal = [*command, "--destination", 1, "--id", TRANSFER_ID]
        first = devnet.run_command("--url", proxy.url, "--timeout-seconds", 3, *withdrawal)
        if first.exit_code != 4:
            raise HarnessError(f"expected exit code 4, got {first.describe_outcome()}")

        policy_command = ["policy", "set", "--chain", 1, "--key", ALICE_KEY]
        if is_control:
            devnet.run_checked(*command)
        else:
            devnet.run_checked(*policy_command, "--block", 0)
        repeat = devnet.run_command(*withdrawal)
        print(repeat.report)
        if is_control:
            devnet.fund_wallet(sender, chain=0, issuer=0, amount=100)

        proxy.release.set()
        time.sleep(3)
        stage = devnet.run_checked("transfer-status", "--chain", 0, "--sender", sender, "--id", TRANSFER_ID)["stage"]
        debit = 100 * 10**6 - devnet.get_balance(0, sender, "DEV0")
        return repeat.exit_code != 3 or stage == "unknown", (
            f"expected no execution after exit code 3, got {repeat.describe_outcome()} and then "
            f"stage {stage} with {debit} base units debited"
        )


run_main(run_test, __doc__)
