"""A rotation of the aggregator's key during `export --all-chains` gives a set that does not reconcile.

Chain 1 gets SIGSTOP, so that its download starts after the rotation, as that of any chain beyond the
first 48 can. The export exits 0. The control has the same delay, and rotates no key.
"""

import os
import signal

from harness.devnet import Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict
from harness.waiting import wait_until
from harness.workspace import collect_result


def test_rotation_during_export(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    network.fund_wallet(network.create_wallet("recipient.key"), chain=0, issuer=1, amount=5)
    key = network.run_checked("add-key", "aggregator", "--key-file", "next.key")["public_key"]
    initial_version = network.run_checked("status")["registry_version"]
    process_ids = network.list_replica_process_ids("chain-1")
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
    try:
        processes = [network.start_command("export", "--all-chains", "--output-directory", "exports")]
        partial = network.directory / "exports/chain-0-from-1.export.partial"
        wait_until(lambda: partial.exists() and partial.stat().st_size > 0, 60, "the download of chain 0")
        if not IS_CONTROL:
            processes.append(network.start_command("operator", "rotate-key", "aggregator", "--public-key", key))
            wait_until(lambda: network.run_checked("status")["registry_version"] > initial_version, 60, "the rotation")
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)
    for result in map(collect_result, processes):
        if result.exit_code != 0:
            raise HarnessError(f"the export or the rotation failed: {result.report}")
    result = network.run_command("reconcile", "exports")
    print(result.report.get("error"))
    return result.exit_code == 0, (
        f"expected `balanced` for the files of one successful export, got {result.describe_outcome()} and "
        f"retired_key_chains={result.report.get('retired_key_chains')}"
    )


run_test(test_rotation_during_export, Devnet)
