"""REC-6, REC-7: `deploy verify-backup --deployment` exits 0 for a backup that `host restore` refuses.

The aggregator's key is rotated after the backup. With --control it is rotated before the backup.
"""

from harness.deployment import Deployment
from harness.hosts import HOSTS
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log


def rotate_aggregator_key(network: Deployment):
    public_key = network.add_key("aggregator")
    for name in HOSTS:
        network.copy_bundle(name)
    network.run_operator("rotate-key", "aggregator", "--public-key", public_key)
    network.send_transfers(0, 1, 1)


def test_verification(network: Deployment) -> Verdict:
    network.create()
    if IS_CONTROL:
        rotate_aggregator_key(network)
    network.run_checked("deploy", "backup", "--output-directory", "backup")
    if not IS_CONTROL:
        rotate_aggregator_key(network)
    verify_code, result = network.run_command("deploy", "verify-backup", "backup", "--deployment", network.deployment)
    log("verify-backup:", verify_code, result)
    network.stop_hosts()
    network.delete_data(HOSTS[0])
    network.copy_bundle(HOSTS[0])
    restore_code, result = network.restore_host(HOSTS[0], "backup")
    log("host restore:", restore_code, result)
    return (
        verify_code == restore_code,
        f"expected `verify-backup` and `host restore` to agree; got the exit codes {verify_code} and {restore_code}",
    )


run_test(test_verification, Deployment)
