"""`reconcile` and `audit` accept epochs that a retired aggregator key signed after its retirement.

A copy of the stopped devnet continues under the old key, and pays a wallet on chain 1. The original
rotates the aggregator's key, and never has that payment. The auditor gets chain 0 of the original,
whose registry has the rotation, and chain 1 of the copy. The control first audits the original's
chain 1 too, so that the state of the same chain has the rotation.
"""

import shutil
import time

from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict

FORGED_PAYMENT_COUNT = 40


def export_chain(network: Devnet, chain, name, *options):
    return network.run_checked("export", "--chain", chain, "--output-file", name, *options)


def test_reconcile_retired_key(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    recipient = network.create_wallet("recipient.key")
    common_height = network.run_checked("certificate", "--chain", 1)["height"]
    network.run_checked("devnet", "down")
    current, original = network.directory / ".devnet", network.directory / "original"
    shutil.copytree(current, original)

    network.start()
    for _ in range(FORGED_PAYMENT_COUNT):
        network.run_checked(
            "transfer", "--key", ALICE_KEY, "--chain", 1, "--to", recipient,
            "--token", "DEV1", "--amount", 1000,
        )  # fmt: skip
    network.run_checked("token", "mint", "--key", ALICE_KEY, "--chain", 1, "--index", 0, "--amount", 777)
    export_chain(network, 1, "forged-1.export")
    network.run_checked("devnet", "down")

    shutil.rmtree(current)
    original.rename(current)
    network.start()
    key = network.run_checked("add-key", "aggregator", "--key-file", "next.key")["public_key"]
    network.run_checked("operator", "rotate-key", "aggregator", "--public-key", key)
    time.sleep(1)
    export_chain(network, 0, "honest-0.export")
    export_chain(network, 1, "honest-1.export", "--to-height", common_height)

    known_files = ["honest-0.export", *(["honest-1.export"] if IS_CONTROL else [])]
    for name in known_files:
        network.run_checked("audit", name, "--state", "state")
    result = network.run_command("reconcile", "honest-0.export", "forged-1.export", "--state", "state")
    print(result.report)
    files = ["honest-1.export", "forged-1.export"][:: 1 if IS_CONTROL else -1]
    audit = network.run_command("audit", *files)
    print(audit.report)
    return result.exit_code == 6 and audit.exit_code == 6, (
        f"expected exit code 6 from both, got {result.describe_outcome()} with result "
        f"{result.report.get('result')} from reconcile, and {audit.describe_outcome()} from "
        f"audit {' '.join(files)}"
    )


run_test(test_reconcile_retired_key, Devnet)
