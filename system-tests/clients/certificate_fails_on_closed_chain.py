"""`certificate --chain C` never answers for a closed chain whose replicas run, although its export succeeds.

docs/audit.md tells an auditor to compare an audit's `height` and `header_hash` with that command. The control closes no chain.
"""

import time

from harness.devnet import Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict


def test_certificate_fails_on_closed_chain(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    if not IS_CONTROL:
        network.run_checked("operator", "close-chain", 1)
    time.sleep(6)
    network.run_checked("export", "--chain", 1, "--output-file", "chain-1.export")
    result = network.run_command("--timeout-seconds", 25, "certificate", "--chain", 1)
    print(result.report.get("error"))
    return result.exit_code == 0, f"expected the latest certificate, got {result.describe_outcome()}"


run_test(test_certificate_fails_on_closed_chain, Devnet)
