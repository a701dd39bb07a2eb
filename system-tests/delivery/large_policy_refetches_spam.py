"""P6, ISO-8, OPS-20: with over 4,096 accepted tokens, a chain downloads the same spam for ever, and misses a held exit.

Chain 0 accepts 4,097 tokens, of the 10,000 that a policy may hold, but neither DEV1 nor DEV2. Chain 1 sends it 34,000
exits of DEV1, and then one of DEV2. Chain 0 then accepts DEV2. With --control, its list has at most 4,096 tokens.
"""

import os

from harness.devnet import Devnet
from harness.protocol import Output, format_address
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import measure_wait, wait_until

OWN_TOKEN_COUNT = 4095 if IS_CONTROL else 4097
SPAM_WITHDRAWAL_COUNT, OUTPUT_COUNT = 34, 1000
TIMEOUT_SECONDS = 30  # five rescans


def set_accepted_tokens(network: Devnet, version, tokens):
    """Sets the policy of chain 0. `tokens` ascend."""
    network.call_checked("SetClaimPolicy", network.sign_policy(0, version, accepted_tokens=tokens))


def count_delivered_bytes(network: Devnet):
    return sum(node.fetch_metrics()["relayer_delivered_bytes_total"] for node in network.list_nodes("relayer"))


def test_large_policy(network: Devnet) -> Verdict:
    network.create_unsupervised(3)
    tokens = [f"0:{index}" for index in range(OWN_TOKEN_COUNT)]
    set_accepted_tokens(network, 1, tokens)
    sender, recipient = network.wallets[0].address, format_address(os.urandom(20))
    for chain in (0, 2):
        network.withdraw(chain, [Output(1, sender, f"{chain}:0", 1000)])
        wait_until(
            lambda: network.try_get_balance(1, sender, f"{chain}:0"), 30, f"chain 1 has credited token {chain}:0", 0.1
        )
    for _ in range(SPAM_WITHDRAWAL_COUNT):
        network.withdraw(1, [Output(0, sender, "1:0", 1)] * OUTPUT_COUNT)
    transfer_id = network.withdraw(1, [Output(0, recipient, "2:0", 500)]).transfer_id
    network.withdraw(1, [Output(0, recipient, "0:0", 7)])
    wait_until(
        lambda: network.try_get_balance(0, recipient, "0:0") == 7,
        30,
        "a later exit of an accepted token is credited",
        0.1,
    )

    set_accepted_tokens(network, 2, [*tokens, "2:0"])
    initial_bytes = count_delivered_bytes(network)
    seconds = measure_wait(lambda: network.try_get_balance(0, recipient, "2:0") == 500, TIMEOUT_SECONDS)
    megabytes = (count_delivered_bytes(network) - initial_bytes) / 1e6
    status = network.call("GetTransferStatus", {"source": 1, "sender": sender, "transferId": transfer_id})
    log(
        f"{status.get('stage')}, {status.get('waitingFor')}; `status --check` exits with {network.run_command('status', '--check')[0]}"
    )
    result = "no credit" if seconds is None else f"the credit after {seconds:.1f} s"
    return (seconds is not None and megabytes <= 1), (
        f"expected the allowed exit to be credited within {TIMEOUT_SECONDS} s, and no spam to be delivered; got {result}, "
        f"{initial_bytes / 1e6:.1f} MB of deliveries, and {megabytes:.1f} MB more without any new exit"
    )


run_test(test_large_policy, Devnet)
