"""A false candidate in the transfer id index lets a later operation of one SubmitBatch spend an earlier one's balance.

60 wallets use 1,024 transfer ids. After a flush, 9 other wallets, whose addresses have the same first 14 bits, each use those
ids in triples: a funding of 1 unit, a first payment of it with the shared id, and a second one with a random id.
In request order the second always fails. With --control the 9 wallets have other address prefixes.
"""

import os
import time

from harness.api import describe_outcome, encode_operation
from harness.client import TOKEN
from harness.deployment import Deployment
from harness.protocol import LOCAL, Output, Wallet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log

# The largest set with one 14-bit address prefix among the seeds below 650,000.
SEEDS = [
    8780,
    10038,
    18447,
    19726,
    39816,
    63528,
    64903,
    69235,
    76542,
    76980,
    80081,
    89257,
    120746,
    128006,
    139589,
    149784,
    152764,
    162185,
    170046,
    187689,
    197431,
    215391,
    230309,
    232819,
    234455,
    237440,
    263514,
    271858,
    279971,
    287790,
    303349,
    319000,
    329092,
    349312,
    357428,
    365664,
    366260,
    366327,
    379243,
    394972,
    395654,
    406105,
    423314,
    436333,
    436825,
    436860,
    437806,
    444661,
    448676,
    455599,
    456161,
    462420,
    474570,
    538683,
    548240,
    556189,
    558055,
    559606,
    564301,
    587278,
    599473,
    599652,
    631950,
    641217,
    642792,
    645895,
    647269,
    648142,
    648581,
]
ID_COUNT, BATCH_SIZE = 1024, 900


def test_order(network: Deployment) -> Verdict:
    network.create()
    wallets = [Wallet(seed.to_bytes(32, "little")) for seed in SEEDS]
    earlier_senders, later_senders = (
        wallets[:60],
        [Wallet(os.urandom(32)) for _ in range(9)] if IS_CONTROL else wallets[60:],
    )
    funder, payee, transfer_ids = (
        network.wallets[0],
        network.wallets[1],
        [f"{index + 1:032x}" for index in range(ID_COUNT)],
    )

    def sign_payment(sender, recipient, amount=1, transfer_id=None):
        return encode_operation(
            network.sign_operation(sender, 0, [Output(0, recipient.address, TOKEN, amount, LOCAL)], transfer_id)
        )

    def submit_batch(operations):
        response = network.call_checked("SubmitBatch", {"operations": operations, "encodedOnly": True})
        return [describe_outcome(result) for result in response["results"]]

    submit_batch([sign_payment(funder, sender, ID_COUNT) for sender in earlier_senders])
    for sender in earlier_senders:
        if (earlier_outcomes := set(submit_batch([sign_payment(sender, payee, 1, it) for it in transfer_ids]))) != {
            "a receipt"
        }:
            raise HarnessError(f"the earlier operations got {earlier_outcomes}")
    time.sleep(12)  # The default min_flush_interval_ms is 10,000.

    operations = []
    for transfer_id in transfer_ids:
        for sender in later_senders:
            operations += [
                sign_payment(funder, sender),
                sign_payment(sender, payee, 1, transfer_id),
                sign_payment(sender, payee),
            ]
    outcomes = [
        it
        for start in range(0, len(operations), BATCH_SIZE)
        for it in submit_batch(operations[start : start + BATCH_SIZE])
    ]
    triples = [outcomes[start : start + 3] for start in range(0, len(outcomes), 3)]
    unexpected = {
        index: it for index, it in enumerate(triples) if it != ["a receipt", "a receipt", "INSUFFICIENT_BALANCE"]
    }
    log(list(unexpected.items())[:5])
    overtaken_count = list(unexpected.values()).count(["a receipt", "INSUFFICIENT_BALANCE", "a receipt"])
    if unexpected and not overtaken_count:
        raise HarnessError(f"{len(unexpected)} triples had other outcomes")
    return (
        overtaken_count == 0,
        f"expected the first payment to execute in all {len(triples)} triples; got the second instead in {overtaken_count}",
    )


run_test(test_order, Deployment)
