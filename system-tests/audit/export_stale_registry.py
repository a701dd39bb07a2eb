"""With one of two gateways partitioned, `export` exits 0 with a file that `audit` refuses.

Gateway 0 is cut off from all other nodes, but clients reach it. The operator then changes a quota.
The export takes its epochs from gateway 1, and its registry from gateway 0. The control has the
partition, and changes the quota before it.
"""

import time

from harness.devnet import Devnet
from harness.firewall import isolate_gateway
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict

DEPLOYMENT = ["--deployment", ".devnet"]


def test_export_stale_registry(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    network.restart_unsupervised()
    network.run_checked(*DEPLOYMENT, "certificate", "--chain", 0)
    change = [*DEPLOYMENT, "operator", "set-quota", 1, "--exits-per-second", 30_000]
    if IS_CONTROL:
        network.run_checked(*change)
    isolate_gateway(network.get_node("gateway-0"))
    if not IS_CONTROL:
        network.run_checked(*change)
    # An idle chain certifies an epoch every 3 s.
    time.sleep(4)
    export = network.run_command(*DEPLOYMENT, "export", "--chain", 0, "--output-file", "chain-0.export")
    audit = network.run_command(*DEPLOYMENT, "audit", "chain-0.export")
    print(export.report, audit.report.get("error"), sep="\n")
    return audit.exit_code != 6, (
        f"expected an honest chain's export to pass, got {export.describe_outcome()} from "
        f"export and {audit.describe_outcome()} from audit"
    )


run_test(test_export_stale_registry, Devnet)
