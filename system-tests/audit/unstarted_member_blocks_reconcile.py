"""A member that was admitted, never started and then closed keeps `reconcile` incomplete for good.

Its certified height is 0 and it holds nothing, but `export --all-chains` skips it, and `reconcile` demands its
export. The control admits no chain.
"""

from harness.devnet import Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict


def test_unstarted_member_blocks_reconcile(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    if not IS_CONTROL:
        request = ["member", "request", "--token-authority", network.create_wallet("authority.key")]
        for host in ("127.0.0.2", "127.0.0.3", "127.0.0.4"):
            request += ["--replica", f"{host}:7000,{host}:8000"]
        network.run_checked(*request)
        network.run_checked("operator", "admit-chain", "member/request.toml", "--output-file", "admission.bin")
        network.run_checked("operator", "close-chain", 2)
    network.run_checked("export", "--all-chains", "--output-directory", "exports")
    result = network.run_command("reconcile", "exports")
    return result.exit_code == 0, f"expected a balanced reconciliation, got {result.describe_outcome()}"


run_test(test_unstarted_member_blocks_reconcile, Devnet)
