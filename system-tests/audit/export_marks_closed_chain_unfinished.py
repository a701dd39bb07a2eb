"""A successful `export --all-chains` leaves a `.partial` file that no run can finish.

Chain 1 is exported up to its last epoch and closed, and its replicas are stopped. `export
--all-chains` skips it with exit code 0, but has created `chain-1-from-1.export.partial`. `reconcile`
of that directory and the complete export of chain 1 then lists chain 1 as missing. The control
leaves the replicas running.
"""

import os
import signal

from harness.devnet import Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict


def test_export_marks_closed_chain_unfinished(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    network.fund_wallet(network.create_wallet("recipient.key"), chain=0, issuer=1, amount=5)
    network.run_checked("operator", "close-chain", 1)
    network.run_checked("--timeout-seconds", 15, "export", "--chain", 1, "--output-file", "closed-1.export")
    process_ids = [] if IS_CONTROL else network.list_replica_process_ids("chain-1")
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
    try:
        network.run_checked("export", "--all-chains", "--output-directory", "exports")
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)
    result = network.run_command("reconcile", "exports", "closed-1.export")
    print(result.report.get("error"))
    return result.exit_code == 0, (
        f"expected `balanced` with a complete export of each chain, got {result.describe_outcome()}, "
        f"missing_chains={result.report.get('missing_chains')} and the files "
        f"{sorted(os.listdir(network.directory / 'exports'))}"
    )


run_test(test_export_marks_closed_chain_unfinished, Devnet)
