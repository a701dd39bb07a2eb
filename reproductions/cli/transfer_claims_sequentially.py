"""At the fixed cadence, `transfer` takes one 10 s epoch for each output that it has to claim itself.

Four outputs are below the destination's minimum. The control sets no minimum.
"""

import time

from devnet import ALICE_KEY, Devnet, run_main

OUTPUT_COUNT = 4


def run_test(is_control):
    with Devnet(chain_count=2) as devnet:
        recipient = devnet.create_wallet("recipient.key")
        if not is_control:
            devnet.run_checked("policy", "set", "--chain", 1, "--key", ALICE_KEY, "--minimum", "DEV0=5")
        devnet.run_checked("devnet", "down")
        for config in devnet.directory.glob(".devnet/nodes/chain-1-*/node.toml"):
            config.write_text(config.read_text() + '\n[chain]\nepoch_cadence = "fixed"\n')
        devnet.start_nodes()
        outputs = ["--output", f"1,{recipient},DEV0,1"] * OUTPUT_COUNT
        started_at = time.monotonic()
        report = devnet.run_checked("transfer", "--key", ALICE_KEY, "--chain", 0, *outputs)
        epoch_count = len({output["destination_height"] for output in report["outputs"]})
        return epoch_count <= 2, (
            f"expected {OUTPUT_COUNT} credits in at most 2 epochs, got {epoch_count} epochs "
            f"in {time.monotonic() - started_at:.0f} s"
        )


run_main(run_test, __doc__)
