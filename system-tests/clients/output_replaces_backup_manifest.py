"""An output file replaces `manifest.bin` of a network backup, which then restores nothing.

The control names `chain-0.backup` of the same backup.
"""

from harness.devnet import Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict


def test_output_replaces_backup_manifest(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    network.run_checked("deploy", "backup", "--deployment", ".devnet", "--output-directory", "backup")
    path = "backup/chain-0.backup" if IS_CONTROL else "backup/manifest.bin"
    result = network.run_command("witness", "--chain", 0, "--height", 1, "--output-file", path)
    verification = network.run_command("deploy", "verify-backup", "backup", "--network", network.network_id)
    return result.exit_code == 2 and verification.exit_code == 0, (
        f"expected DATA_EXISTS for {path} and a valid backup, got {result.describe_outcome()}, "
        f"and {verification.describe_outcome()} from verify-backup"
    )


run_test(test_output_replaces_backup_manifest, Devnet)
