"""`export --all-chains` exits 0 without a chain, and names it nowhere, if that chain is reopened during the export.

The closed chain's replicas are stopped when the export starts. The control reopens it afterwards.
"""

import os
import signal
import time

import psutil

from harness.devnet import Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict
from harness.workspace import collect_result


def test_export_omits_reopened_chain(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    network.run_checked("operator", "close-chain", 1)
    prefix = str(network.directory / ".devnet/nodes/chain-1-")
    children = psutil.Process(network.status["supervisor_pid"]).children()
    replicas = [child for child in children if any(word.startswith(prefix) for word in child.cmdline())]
    try:
        for replica in replicas:
            os.kill(replica.pid, signal.SIGSTOP)
        process = network.start_command("export", "--all-chains", "--output-directory", "exports")
        if not IS_CONTROL:
            time.sleep(0.8)
            network.start_command("operator", "resume-chain", 1)
        result = collect_result(process)
    finally:
        for replica in replicas:
            os.kill(replica.pid, signal.SIGCONT)
    report = result.report
    print(report)
    exported = [row["chain"] for row in report["exports"]]
    named = sorted({*exported, *report.get("closed_chains", []), *report.get("failed_chains", [])})
    return named == [0, 1], (
        f"expected chains [0, 1] in exports, closed_chains or failed_chains, got {named} with {result.describe_outcome()}"
    )


run_test(test_export_omits_reopened_chain, Devnet)
