"""`reconcile` says `balanced` without an export of a chain that has certified credits and a mint.

The directory keeps `chain-2-to-0.pending` from a day on which that member had not started. The member then runs, and is
closed. `export --chain` refreshes the other chains' files. The control deletes the stale marker.
"""

import signal

from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict


def test_reconcile_trusts_stale_marker(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    alice = network.status["wallets"][0]["address"]
    replicas = [f"--replica=127.0.0.1:{20000 + index},127.0.0.1:{21000 + index}" for index in range(3)]
    network.run_checked("member", "request", "--token-authority", alice, *replicas)
    network.run_checked("operator", "admit-chain", "member/request.toml", "--output-file", "admission.bin")
    first = network.run_command("--timeout-seconds", 3, "export", "--all-chains", "--output-directory", "exports")
    if first.report.get("failed_chains") != [2]:
        raise HarnessError(f"expected failed_chains [2], got {first}")
    network.run_checked("member", "install", "admission.bin", "--network", network.network_id)
    bundle = next((network.directory / "member/hosts").iterdir())
    host = network.start_command("host", "run", "--bundle", bundle, "--data-directory", "member-data")
    try:
        network.run_checked("member", "init")
        network.fund_wallet(alice, chain=2, issuer=0, amount=3)
        network.run_checked("token", "create", "--key", ALICE_KEY, "--chain", 2, "--index", 0, "--amount", "9base")
        network.run_checked("operator", "close-chain", 2)
    finally:
        host.send_signal(signal.SIGINT)
        host.communicate(timeout=30)
    for chain in (0, 1):
        network.run_checked("export", "--chain", chain, "--output-file", f"exports/chain-{chain}-from-1.export")
    if IS_CONTROL:
        (network.directory / "exports/chain-2-to-0.pending").unlink()
    result = network.run_command("reconcile", "exports")
    print(result.report["supply"][0])
    return result.exit_code == 8, (
        f"expected exit code 8 without an export of chain 2, got {result.report['result']} with {result.describe_outcome()}"
    )


run_test(test_reconcile_trusts_stale_marker, Devnet)
