"""ISO-12, RET-2: a backlog of returns stops once no gateway runs.

Chain 0 sends 30,000 returnable exits below chain 1's minimum, with an accepted one after each 99. Both gateways are then
killed, and chain 0's metrics count its credits, which are all returns. With --control no exit is accepted.
"""

import time

from harness.devnet import ALICE_KEY, Devnet
from harness.flagged_operations import FlaggedOutput, encode_withdrawal, submit_action
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict
from harness.waiting import poll_until

WITHDRAWAL_COUNT, MINIMUM, TIMEOUT_SECONDS = 30, 2, 75


def test_returns_without_any_gateway(network: Devnet) -> Verdict:
    network.create_unsupervised(2)
    sender = network.wallets[0].address
    network.run_checked("policy", "set", "--chain", 1, "--key", ALICE_KEY, "--minimum", f"DEV0={MINIMUM}base")
    amounts = ([1] * 99 + [1 if IS_CONTROL else MINIMUM]) * 10
    refused_count = WITHDRAWAL_COUNT * amounts.count(1)
    action = encode_withdrawal([FlaggedOutput(1, sender, "0:0", amount, is_returnable=True) for amount in amounts])
    for _ in range(WITHDRAWAL_COUNT):
        submit_action(network, 0, action)
        time.sleep(0.1)
    time.sleep(3)  # The accepted exits are acknowledged meanwhile.
    for gateway in network.list_nodes("gateway"):
        gateway.stop()

    def count_unreturned_exits() -> int:
        metrics = (replica.fetch_metrics(5) for replica in network.list_replicas("chain-0"))
        return refused_count - sum(int(it.get("chain_credits_total", 0)) for it in metrics)

    poll_until(lambda: count_unreturned_exits() == 0, TIMEOUT_SECONDS, 1)
    unreturned_count = count_unreturned_exits()
    return unreturned_count == 0, (
        f"expected every refused exit to be returned within {TIMEOUT_SECONDS} s; got {unreturned_count} unreturned"
    )


run_test(test_returns_without_any_gateway, Devnet)
