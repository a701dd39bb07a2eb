"""`certificate --chain C` never answers for a closed chain whose replicas run, although its export succeeds.

docs/audit.md tells an auditor to compare an audit's `height` and `header_hash` with that command. The control closes no chain.
"""

import time

from devnet import Devnet, run_main


def run_test(is_control):
    with Devnet(chain_count=2) as devnet:
        if not is_control:
            devnet.run_checked("operator", "close-chain", 1)
        time.sleep(6)
        devnet.run_checked("export", "--chain", 1, "--output-file", "chain-1.export")
        result = devnet.run_command("--timeout-seconds", 25, "certificate", "--chain", 1)
        print(result.report.get("error"))
        return result.exit_code == 0, f"expected the latest certificate, got {result.describe_outcome()}"


run_main(run_test, __doc__)
