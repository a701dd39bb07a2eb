"""REC-8: after a rotation of the aggregator's key, the only backup and the current `deployment` recover nothing.

With --control a checker's key is rotated instead.
"""

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log


def test_rotation(network: Deployment) -> Verdict:
    network.create()
    network.send_transfers(0, 1, 3)
    network.run_checked("deploy", "backup", "--output-directory", "backup")
    holder = "checker-0" if IS_CONTROL else "aggregator"
    public_key = network.add_key(holder)
    for name in list(network.supervisors):
        network.copy_bundle(name)
    log("rotate-key:", network.run_operator("rotate-key", holder, "--public-key", public_key))
    exit_code, _ = network.run_command(
        "deploy", "verify-backup", "backup", "--network", network.network_id, "--deployment", network.deployment
    )
    log("verify-backup exits with", exit_code)
    try:
        network.recover_network("backup")
    except HarnessError as error:
        if "BACKUP_INVALID" not in str(error):
            raise
        return False, f"expected a recovery from the only backup; got: {error}"
    return True, f"expected a recovery from the only backup; got one, with the balance {network.get_balance(1, 1)}"


run_test(test_rotation, Deployment)
