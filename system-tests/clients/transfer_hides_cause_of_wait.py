"""A `transfer` that times out does not say that its destination is paused or closed, as release 0.3.0 did.

The destination is paused. With --closed it is also closed while the transfer waits.
With --control it is not paused, and the transfer settles.
"""

import sys
import time

from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.workspace import collect_result


def test_report(network: Devnet) -> Verdict:
    network.create(2)
    if not IS_CONTROL:
        network.run_checked("operator", "pause-chain", 1)
    alice = network.wallets[0].address
    payment = ("--destination", 1, "--to", alice, "--token", "DEV0", "--amount", 1)
    process = network.start_command("--timeout-seconds", 25, "transfer", "--key", ALICE_KEY, "--chain", 0, *payment)
    time.sleep(3)
    if "--closed" in sys.argv:
        network.run_checked("operator", "close-chain", 1)
    report = collect_result(process).report
    if IS_CONTROL:
        return report["stage"] == "settled", f"expected a settled transfer; got {report['stage']}"
    status = network.run_checked("transfer-status", "--chain", 0, "--sender", alice, "--id", report["transfer_id"])
    log("transfer-status:", status["outputs"][0]["stage"], status["outputs"][0]["waiting_for"])
    text = f"{report['outputs'][0]['waiting_for']}; {report['error']['message']}"
    return "paused" in text or "closed" in text, f"expected the report to name the pause or the closure; got {text}"


run_test(test_report, Devnet)
