"""API-2: FindWallet with include_incoming omits a certified, unclaimed transfer behind many later exits of its source.

Chain 0 sends the wallet one manual exit to chain 1, and then 60,000 to other wallets. The search reads a
bounded share of the wallet's index bucket, which with 300 chains covers about 250,000 exits. With two chains it covers far
more, so the other wallets are chosen from the same bucket. With --control they are from other buckets.
"""

import itertools
import struct

from harness.devnet import Devnet
from harness.protocol import MANUAL, Output, format_address
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict
from harness.waiting import wait_until

WITHDRAWAL_COUNT, OUTPUT_COUNT = 60, 1000
DESTINATION, BUCKET_BITS = 1, 10
XXH3_SECRET = struct.unpack("<4Q", bytes.fromhex("b8fe6c3923a44bbe7c01812cf721ad1cded46de9839097db7240a4a4b7b3671f"))


def compute_bucket(address):
    """Returns the high bits of the index tag, which is the low half of the XXH3-64 hash of a 24-byte key."""
    first, second, third = struct.unpack("<3Q", address + DESTINATION.to_bytes(4, "big"))
    words = [word ^ secret for word, secret in zip((first, second, second, third), XXH3_SECRET)]
    products = (words[0] * words[1], words[2] * words[3])
    state = (24 * 0x9E3779B185EBCA87 + sum(product ^ product >> 64 for product in products)) % 2**64
    state = (state ^ state >> 37) * 0x165667919E3779F9 % 2**64
    tag = (state ^ state >> 32) % 2**32
    return tag >> (32 - BUCKET_BITS)


def test_old_transfer(network: Devnet) -> Verdict:
    network.create_unsupervised(2)
    addresses = (number.to_bytes(20, "big") for number in itertools.count(1))
    recipient_address = next(addresses)
    recipient, bucket = format_address(recipient_address), compute_bucket(recipient_address)
    other_addresses = (address for address in addresses if (compute_bucket(address) == bucket) != IS_CONTROL)
    outputs = [
        Output(DESTINATION, format_address(next(other_addresses)), "0:0", 1, MANUAL) for _ in range(OUTPUT_COUNT)
    ]

    def find_incoming_chains():
        responses = []

        def fetch_complete_response():
            responses.append(network.call("FindWallet", {"wallet": recipient, "includeIncoming": True}))
            return "error" not in responses[-1] and not responses[-1].get("unansweredChains")

        wait_until(fetch_complete_response, 30, "every chain answers FindWallet", 0.1)
        return responses[-1].get("incomingChains", [])

    network.withdraw(0, [Output(DESTINATION, recipient, "0:0", 1, MANUAL)])
    wait_until(lambda: find_incoming_chains() == [DESTINATION], 30, "FindWallet reports the new transfer", 0.1)
    for _ in range(WITHDRAWAL_COUNT):
        network.withdraw(0, outputs)
    chains = find_incoming_chains()
    return chains == [DESTINATION], (
        f"expected incoming_chains [{DESTINATION}] after {WITHDRAWAL_COUNT * OUTPUT_COUNT} later exits; "
        f"got {chains} and no unanswered chain"
    )


run_test(test_old_transfer, Devnet)
