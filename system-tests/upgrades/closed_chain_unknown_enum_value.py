"""UPG-2, UPG-4: after `operator close-chain`, a sender's listing has a `waiting_for` value that release 0.1.0 lacks.

That release's Rust client refuses the whole page, as released_client_after_close_chain.py shows with its executable.
The wallet has one unclaimed manual exit to each of chains 1 and 2. The operator closes chain 1, or with --control pauses it.
"""

import re
from pathlib import Path

from harness.api import encode_operation
from harness.deployment import Deployment
from harness.protocol import MANUAL
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict
from harness.waiting import poll_until

SCHEMA_FILE = Path(__file__).resolve().parents[2] / "fixtures/0.1.0/schema.txt"
TIMEOUT_SECONDS = 30


def test_listing(network: Deployment) -> Verdict:
    released_values = set(re.findall(r"^api enum \S+\.WaitingFor (\w+)", SCHEMA_FILE.read_text(), re.MULTILINE))
    network.create(chain_count=3)
    for destination in (1, 2):
        network.call_checked("Submit", encode_operation(network.sign_withdrawal(0, destination, 500, MANUAL)))

    def list_transfers():
        request = {"chain": 0, "wallet": network.wallets[0].address, "role": "WALLET_ROLE_SENDER"}
        return network.call_checked("ListUnclaimedTransfers", request).get("transfers", [])

    def list_unknown_values():
        return sorted({transfer["waitingFor"] for transfer in list_transfers()} - released_values)

    if not poll_until(lambda: len(list_transfers()) == 2, TIMEOUT_SECONDS) or list_unknown_values():
        raise HarnessError(f"expected 2 transfers with values of {SCHEMA_FILE}, got {list_transfers()}")
    network.run_operator("pause-chain" if IS_CONTROL else "close-chain", 1)
    unknown_values = poll_until(list_unknown_values, TIMEOUT_SECONDS)
    return (
        not unknown_values,
        f"expected only waiting_for values of release 0.1.0; got the unknown values {unknown_values}",
    )


run_test(test_listing, Deployment)
