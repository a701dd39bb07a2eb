"""`export --all-chains` exits 0 without a chain, and names it nowhere, if that chain is reopened during the export.

The closed chain's replicas are stopped when the export starts. The control reopens it afterwards.
"""

import os
import signal
import time

import psutil
from devnet import Devnet, collect_result, run_main


def run_test(is_control):
    with Devnet(chain_count=2) as devnet:
        devnet.run_checked("operator", "close-chain", 1)
        prefix = str(devnet.directory / ".devnet/nodes/chain-1-")
        children = psutil.Process(devnet.status["supervisor_pid"]).children()
        replicas = [child for child in children if any(word.startswith(prefix) for word in child.cmdline())]
        try:
            for replica in replicas:
                os.kill(replica.pid, signal.SIGSTOP)
            process = devnet.start_command("export", "--all-chains", "--output-directory", "exports")
            if not is_control:
                time.sleep(0.8)
                devnet.start_command("operator", "resume-chain", 1)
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


run_main(run_test, __doc__)
