"""At the fixed cadence, `transfer` takes one 10 s epoch for each output that it has to claim itself.

Four outputs are below the destination's minimum. The control sets no minimum.
"""

import time

from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict

OUTPUT_COUNT = 4


def test_transfer_claims_sequentially(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    recipient = network.create_wallet("recipient.key")
    if not IS_CONTROL:
        network.run_checked("policy", "set", "--chain", 1, "--key", ALICE_KEY, "--minimum", "DEV0=5")
    network.run_checked("devnet", "down")
    for config in network.directory.glob(".devnet/nodes/chain-1-*/node.toml"):
        config.write_text(config.read_text() + '\n[chain]\nepoch_cadence = "fixed"\n')
    network.start()
    outputs = ["--output", f"1,{recipient},DEV0,1"] * OUTPUT_COUNT
    started_at = time.monotonic()
    report = network.run_checked("transfer", "--key", ALICE_KEY, "--chain", 0, *outputs)
    epoch_count = len({output["destination_height"] for output in report["outputs"]})
    return epoch_count <= 2, (
        f"expected {OUTPUT_COUNT} credits in at most 2 epochs, got {epoch_count} epochs "
        f"in {time.monotonic() - started_at:.0f} s"
    )


run_test(test_transfer_claims_sequentially, Devnet)
