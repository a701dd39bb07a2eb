"""An output file replaces `manifest.bin` of a network backup, which then restores nothing.

The control names `chain-0.backup` of the same backup.
"""

from devnet import Devnet, run_main


def run_test(is_control):
    with Devnet(chain_count=2) as devnet:
        devnet.run_checked("deploy", "backup", "--deployment", ".devnet", "--output-directory", "backup")
        path = "backup/chain-0.backup" if is_control else "backup/manifest.bin"
        result = devnet.run_command("witness", "--chain", 0, "--height", 1, "--output-file", path)
        verification = devnet.run_command("deploy", "verify-backup", "backup", "--network", devnet.status["network"])
        return result.exit_code == 2 and verification.exit_code == 0, (
            f"expected DATA_EXISTS for {path} and a valid backup, got {result.describe_outcome()}, "
            f"and {verification.describe_outcome()} from verify-backup"
        )


run_main(run_test, __doc__)
