"""`reconcile` and `audit` accept epochs that a retired aggregator key signed after its retirement.

A copy of the stopped devnet continues under the old key, and pays a wallet on chain 1. The original
rotates the aggregator's key, and never has that payment. The auditor gets chain 0 of the original,
whose registry has the rotation, and chain 1 of the copy. The control first audits the original's
chain 1 too, so that the state of the same chain has the rotation.
"""

import shutil
import time

from devnet import ALICE_KEY, Devnet, run_main

FORGED_PAYMENT_COUNT = 40


def export_chain(devnet, chain, name, *options):
    return devnet.run_checked("export", "--chain", chain, "--output-file", name, *options)


def run_test(is_control):
    with Devnet(chain_count=2) as devnet:
        recipient = devnet.create_wallet("recipient.key")
        common_height = devnet.run_checked("certificate", "--chain", 1)["height"]
        devnet.run_checked("devnet", "down")
        current, original = devnet.directory / ".devnet", devnet.directory / "original"
        shutil.copytree(current, original)

        devnet.start_nodes()
        for _ in range(FORGED_PAYMENT_COUNT):
            devnet.run_checked(
                "transfer", "--key", ALICE_KEY, "--chain", 1, "--to", recipient,
                "--token", "DEV1", "--amount", 1000,
            )  # fmt: skip
        devnet.run_checked("token", "mint", "--key", ALICE_KEY, "--chain", 1, "--index", 0, "--amount", 777)
        export_chain(devnet, 1, "forged-1.export")
        devnet.run_checked("devnet", "down")

        shutil.rmtree(current)
        original.rename(current)
        devnet.start_nodes()
        key = devnet.run_checked("add-key", "aggregator", "--key-file", "next.key")["public_key"]
        devnet.run_checked("operator", "rotate-key", "aggregator", "--public-key", key)
        time.sleep(1)
        export_chain(devnet, 0, "honest-0.export")
        export_chain(devnet, 1, "honest-1.export", "--to-height", common_height)

        known_files = ["honest-0.export", *(["honest-1.export"] if is_control else [])]
        for name in known_files:
            devnet.run_checked("audit", name, "--state", "state")
        result = devnet.run_command("reconcile", "honest-0.export", "forged-1.export", "--state", "state")
        print(result.report)
        files = ["honest-1.export", "forged-1.export"][:: 1 if is_control else -1]
        audit = devnet.run_command("audit", *files)
        print(audit.report)
        return result.exit_code == 6 and audit.exit_code == 6, (
            f"expected exit code 6 from both, got {result.describe_outcome()} with result "
            f"{result.report.get('result')} from reconcile, and {audit.describe_outcome()} from "
            f"audit {' '.join(files)}"
        )


run_main(run_test, __doc__)
