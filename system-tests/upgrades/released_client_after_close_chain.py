"""UPG-2, UPG-4: after `operator close-chain`, release 0.1.0's `unclaimed --role sender` fails for good.

The wallet has one settled transfer to chain 1, and one unclaimed manual exit to chain 2. The operator closes chain 1.
With --control it only pauses chain 1.
"""

from harness.deployment import Deployment
from harness.hosts import HOSTS
from harness.protocol import MANUAL
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.workspace import get_released_binary


def test_listing(network: Deployment) -> Verdict:
    new_binary, released_binary = network.binary, get_released_binary("0.1.0")
    network.binary = released_binary
    network.create(chain_count=3)
    network.send_transfers(0, 1, 1)
    network.submit_operation(network.sign_withdrawal(0, 2, 500, MANUAL))["receipt"]
    network.binary = new_binary
    network.restart_hosts(HOSTS)
    network.run_checked("deploy", "wait")
    network.run_operator("pause-chain" if IS_CONTROL else "close-chain", 1)

    arguments = ("unclaimed", "--chain", 0, network.wallets[0].address, "--role", "sender")
    arguments += ("--url", f"http://{network.gateways[0]}", "--network", network.network_id, "--timeout-seconds", 15)
    log("this release:", network.run_command(*arguments))
    exit_code, result = network.run_command(*arguments, binary=released_binary)
    is_listed = any(transfer["destination"] == 2 for transfer in result.get("transfers", []))
    return is_listed, f"expected 0.1.0's command to list the exit to chain 2; got exit code {exit_code} and {result}"


run_test(test_listing, Deployment)
