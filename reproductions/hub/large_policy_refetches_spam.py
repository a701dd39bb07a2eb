"""P6, ISO-8, OPS-20: with over 4,096 accepted tokens, a chain downloads the same spam for ever, and misses a held exit.

Chain 0 accepts 4,097 tokens, of the 10,000 that a policy may hold, but neither DEV1 nor DEV2. Chain 1 sends it 34,000
exits of DEV1, and then one of DEV2. Chain 0 then accepts DEV2. With --control, its list has at most 4,096 tokens.
"""

import base64
import os
import struct

from harness import IS_CONTROL, HarnessError, log, require, run_test, wait_until
from nacl.signing import SigningKey
from protocol import build_statement, encode_token, format_address, hash_tagged

TAG_POLICY_UPDATE = 0x27
OWN_TOKEN_COUNT = 4095 if IS_CONTROL else 4097
SPAM_WITHDRAWAL_COUNT, OUTPUT_COUNT = 34, 1000
TIMEOUT_SECONDS = 30  # five rescans


def set_accepted_tokens(network, version, tokens):
    """Sets the policy of chain 0. `tokens` ascend."""
    policy = (
        struct.pack("<IQIBI", 0, version, 0, 1, len(tokens))
        + b"".join(map(encode_token, tokens))
        + struct.pack("<I", 0)
    )
    statement = build_statement(
        TAG_POLICY_UPDATE, bytes.fromhex(network.network_id), hash_tagged(TAG_POLICY_UPDATE, policy)
    )
    signature = SigningKey(bytes.fromhex(network.key_file.read_text().strip())).sign(statement).signature
    update = b"\0" + network.alice.public_key + policy + signature
    response = network.call_api("SetClaimPolicy", {"update": base64.b64encode(update).decode()})
    if "error" in response:
        raise HarnessError(f"SetClaimPolicy failed: {response}")


def count_delivered_bytes(network):
    return sum(
        network.get_metrics(name)["buttonwood_relayer_delivered_bytes_total"] for name in network.list_nodes("relayer")
    )


def test_large_policy(network):
    network.start(3)
    tokens = [f"0:{index}" for index in range(OWN_TOKEN_COUNT)]
    set_accepted_tokens(network, 1, tokens)
    sender, recipient = network.alice.address, format_address(os.urandom(20))
    for chain in (0, 2):
        network.withdraw(chain, [(1, sender, f"{chain}:0", 1000)])
        require(lambda: network.get_balance(1, sender, f"{chain}:0"), f"chain 1 has credited token {chain}:0")
    for _ in range(SPAM_WITHDRAWAL_COUNT):
        network.withdraw(1, [(0, sender, "1:0", 1)] * OUTPUT_COUNT)
    transfer_id = network.withdraw(1, [(0, recipient, "2:0", 500)])
    network.withdraw(1, [(0, recipient, "0:0", 7)])
    require(lambda: network.get_balance(0, recipient, "0:0") == 7, "a later exit of an accepted token is credited")

    set_accepted_tokens(network, 2, [*tokens, "2:0"])
    initial_bytes = count_delivered_bytes(network)
    seconds = wait_until(lambda: network.get_balance(0, recipient, "2:0") == 500, TIMEOUT_SECONDS)
    megabytes = (count_delivered_bytes(network) - initial_bytes) / 1e6
    status = network.call_api("GetTransferStatus", {"source": 1, "sender": sender, "transferId": transfer_id})
    log(
        f"{status.get('stage')}, {status.get('waitingFor')}; `status --check` exits with {network.run_command('status', '--check')[0]}"
    )
    result = "no credit" if seconds is None else f"the credit after {seconds:.1f} s"
    return seconds is None or megabytes > 1, (
        f"expected the allowed exit to be credited within {TIMEOUT_SECONDS} s, and no spam to be delivered; got {result}, "
        f"{initial_bytes / 1e6:.1f} MB of deliveries, and {megabytes:.1f} MB more without any new exit"
    )


run_test(test_large_policy)
