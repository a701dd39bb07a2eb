"""One stalled destination keeps `transfer` from claiming its exit on a healthy destination.

The output to chain 1 is below that chain's minimum, so the command has to claim it. The replicas of
chain 2 get SIGSTOP. The control pays the same outputs from a payout file, with the same fault.
"""

import os
import signal

from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict


def test_transfer_stalled_destination(network: Devnet) -> Verdict:
    network.create(chain_count=3)
    recipient = network.create_wallet("recipient.key")
    network.run_checked("policy", "set", "--chain", 1, "--key", ALICE_KEY, "--minimum", "DEV0=10")
    process_ids = network.list_replica_process_ids("chain-2")
    network.write_payout_file("payouts.csv", [(chain, recipient, "DEV0", 1) for chain in (1, 2)])
    outputs = ["--output", f"1,{recipient},DEV0,1", "--output", f"2,{recipient},DEV0,1"]
    outputs += ["--id", "1" * 32]
    if not IS_CONTROL:
        # No withdrawal is sent to a stalled chain, so the run below repeats this one.
        network.run_checked("transfer", "--key", ALICE_KEY, "--chain", 0, *outputs, "--no-wait")
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
    result = network.run_command(
        "--timeout-seconds", 20, "transfer", "--key", ALICE_KEY, "--chain", 0,
        *(["--file", "payouts.csv"] if IS_CONTROL else outputs),
    )  # fmt: skip
    print(result.report.get("error"))
    credit = network.query_balance(1, recipient, "DEV0")
    for process_id in process_ids:
        os.kill(process_id, signal.SIGCONT)
    return credit == 10**6, (
        f"expected 1000000 base units credited on the healthy chain 1, got {credit} and {result.describe_outcome()}"
    )


run_test(test_transfer_stalled_destination, Devnet)
