"""OPS-16, OPS-20, P5, MON-3: after `list-token`, a waiting transfer is not credited while another source has many gaps.

Chain 1 has a minimum for token 0:0. One wallet of chain 0 sends it 20 withdrawals whose outputs are
alternately below and at that minimum. Chain 2 sends it one transfer of an unlisted token and then one
of a listed token. 60 s later the operator lists the token. With --control, all of chain 0's outputs meet the minimum.
"""

import os
import time

from harness.devnet import ALICE_KEY, Devnet
from harness.protocol import Output, format_address
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import measure_wait, wait_until

TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", 90))


def test_held_exit(network: Devnet) -> Verdict:
    network.create_unsupervised(3)
    recipient = format_address(os.urandom(20))
    network.run_checked("policy", "set", "--chain", 1, "--key", ALICE_KEY, "--minimum", "DEV0=2base")
    network.run_checked(
        "token",
        "create",
        "--chain",
        2,
        "--key",
        ALICE_KEY,
        "--index",
        1,
        "--amount",
        "1000base",
        "--cap",
        "1000base",
    )
    amounts = [2, 2] if IS_CONTROL else [1, 2]
    for _ in range(20):
        network.withdraw(0, [Output(1, recipient, "0:0", amount) for amount in amounts * 500])
    transfer_id = network.withdraw(2, [Output(1, recipient, "2:1", 500)]).transfer_id
    network.withdraw(2, [Output(1, recipient, "2:0", 7)])
    wait_until(
        lambda: network.try_get_balance(1, recipient, "2:0") == 7,
        30,
        "the transfer of the listed token is credited",
        0.1,
    )

    time.sleep(60)  # A gap is "recent" for three rescan rounds, of 4 to 6 s each, or up to 20 s on a busy machine.
    network.run_checked("operator", "list-token", "2:1", "--symbol", "NEW", "--decimals", 0)
    delay = measure_wait(lambda: network.try_get_balance(1, recipient, "2:1") == 500, TIMEOUT_SECONDS, 0.5)
    request = {"source": 2, "sender": network.wallets[0].address, "transferId": transfer_id}
    status = network.call("GetTransferStatus", request)
    log("transfer:", status.get("stage"), [output.get("waitingFor") for output in status.get("outputs", [])])
    exit_code, _ = network.run_command("status", "--check")
    age = network.get_node("gateway-0").fetch_metrics()["delivery_oldest_exit_age_seconds"]
    got = f"no credit after {TIMEOUT_SECONDS} s" if delay is None else f"a credit after {delay:.1f} s"
    return delay is not None, (
        f"expected the waiting transfer to be credited by the next rescans; got {got}, "
        f"with `status --check` exit code {exit_code} and oldest_exit_age_seconds {age}"
    )


run_test(test_held_exit, Devnet)
