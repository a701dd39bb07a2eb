"""REC-6, REC-7: `verify-backup --deployment` and `host restore` accept a backup whose cut a recovery has voided.

A quota changes between two backups. The recovery uses the earlier one and the copy of `deployment` from that time,
so its rotation gets the registry version of the later backup. With --control no quota changes.
"""

import shutil

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log


def test_void_backup(network: Deployment) -> Verdict:
    network.create()
    network.run_checked("deploy", "backup", "--output-directory", "earlier")
    shutil.copytree(network.deployment, network.directory / "deployment-copy")
    if not IS_CONTROL:
        network.run_operator("set-quota", 0, "--exits-per-second", 5000)
    network.send_transfers(0, 1, 3)
    network.run_checked("deploy", "backup", "--output-directory", "later")
    shutil.rmtree(network.deployment)
    (network.directory / "deployment-copy").rename(network.deployment)
    network.recover_network("earlier")
    exit_code, result = network.run_command("deploy", "verify-backup", "later", "--deployment", network.deployment)
    log("verify-backup:", exit_code, result)
    if exit_code == 0:
        public_key = network.restore_network("later")
        options = ("--deployment", network.deployment, "--timeout-seconds", 15)
        log("accept-loss:", network.run_command("operator", "accept-loss", "--public-key", public_key, *options))
        log("balance:", network.get_balance_or_error(1, 1, 5), "crashes:", network.list_crashes()[:3])
    return exit_code == 6, f"expected exit code 6 from `verify-backup` for the void cut; got {exit_code}"


run_test(test_void_backup, Deployment)
