"""No command exports a closed chain whose replicas all run, so `reconcile` never balances again.

`export --all-chains` skips it, and `export --chain` times out, also with --to-height of a certified
epoch. `export --chain` of a paused chain times out too. The control closes no chain.
"""

import time

from harness.devnet import Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict

# Longer than the interval at which an idle chain seals an epoch.
IDLE_EPOCH_WAIT_SECONDS = 5


def test_export_closed_chain(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    network.fund_wallet(network.create_wallet("recipient.key"), chain=0, issuer=1, amount=5)
    height = network.run_checked("certificate", "--chain", 1)["height"]
    if not IS_CONTROL:
        network.run_checked("operator", "close-chain", 1)
    time.sleep(IDLE_EPOCH_WAIT_SECONDS)
    network.run_checked("export", "--all-chains", "--output-directory", "exports")
    command = ["--timeout-seconds", 25, "export", "--chain", 1]
    command += ["--output-file", "exports/chain-1.export"]
    bounded = network.run_command(*command, "--to-height", height)
    latest = network.run_command(*command)
    print(latest.report)
    reconciliation = network.run_command("reconcile", "exports")
    print(reconciliation.report.get("error"))
    return bounded.exit_code == latest.exit_code == reconciliation.exit_code == 0, (
        f"expected exit code 0 three times, got {latest.describe_outcome()} from export "
        f"--chain 1, {bounded.describe_outcome()} with --to-height {height}, and "
        f"{reconciliation.describe_outcome()} from reconcile"
    )


run_test(test_export_closed_chain, Devnet)
