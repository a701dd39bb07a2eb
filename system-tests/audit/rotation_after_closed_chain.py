"""After a routine rotation of the aggregator's key, a network with a retired chain never reconciles.

Chain 1 is closed, audited up to its last epoch, and its replicas are stopped. The daily job of
docs/audit.md is `balanced`. The operator then rotates the aggregator's key. Every later daily job is
`incomplete`, and its advice, `export --all-chains`, cannot help. The control rotates no key.
"""

import os
import signal

from harness.devnet import Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict


def run_daily_job(network: Devnet, day):
    network.run_checked("export", "--all-chains", "--state", "state", "--output-directory", day)
    return network.run_command("reconcile", day, "--state", "state")


def test_rotation_after_closed_chain(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    network.fund_wallet(network.create_wallet("recipient.key"), chain=0, issuer=1, amount=5)
    network.run_checked("operator", "close-chain", 1)
    network.run_checked("--timeout-seconds", 15, "export", "--chain", 1, "--output-file", "closed-1.export")
    network.run_checked("audit", "closed-1.export", "--state", "state")
    process_ids = network.list_replica_process_ids("chain-1")
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
    try:
        if (result := run_daily_job(network, "day-1")).exit_code != 0:
            raise HarnessError(f"the job before the rotation failed: {result.report}")
        if not IS_CONTROL:
            key = network.run_checked("add-key", "aggregator", "--key-file", "next.key")["public_key"]
            network.run_checked("operator", "rotate-key", "aggregator", "--public-key", key)
        results = [run_daily_job(network, day) for day in ("day-2", "day-3")]
        results.append(network.run_command("audit", "closed-1.export", "--state", "state"))
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)
    print(*(result.report.get("error") for result in results), sep="\n")
    return all(result.exit_code == 0 for result in results), (
        f"expected exit code 0 from two daily jobs and from the audit of the closed chain's honest export, "
        f"got {[result.describe_outcome() for result in results]}"
    )


run_test(test_rotation_after_closed_chain, Devnet)
