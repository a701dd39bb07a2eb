"""REC-6, REC-8: `verify-backup --deployment` passes although no aggregator replica there has the key that signs the cut.

The copy of `deployment` precedes a rotation of the aggregator's key, and the backup follows it. The command looks up the
cut's key in the copy's old registry. With --control the copy follows the rotation.
"""

import shutil

from harness.deployment import Deployment
from harness.hosts import HOSTS
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log


def test_verification(network: Deployment) -> Verdict:
    network.create()
    copy = network.directory / "deployment-copy"
    if not IS_CONTROL:
        shutil.copytree(network.deployment, copy)
    public_key = network.add_key("aggregator")
    for name in HOSTS:
        network.copy_bundle(name)
    network.run_operator("rotate-key", "aggregator", "--public-key", public_key)
    network.send_transfers(0, 1, 1)
    if IS_CONTROL:
        shutil.copytree(network.deployment, copy)
    network.run_checked("deploy", "backup", "--output-directory", "backup")
    verify_code, result = network.run_command("deploy", "verify-backup", "backup", "--deployment", copy)
    log("verify-backup:", verify_code, result)
    if verify_code != 0:
        return not IS_CONTROL, f"`verify-backup` refuses the copy with the exit code {verify_code}"

    network.stop_hosts()
    for path in (network.deployment, network.directory / "machines"):
        shutil.rmtree(path)
    copy.rename(network.deployment)
    options = ("--public-key", network.restore_network("backup"), "--deployment", network.deployment)
    accept_code, result = network.run_command("operator", "accept-loss", *options, "--timeout-seconds", 20)
    return (
        accept_code == 0,
        f"expected a recovery from the verified backup; `accept-loss` exits {accept_code}: {result}",
    )


run_test(test_verification, Deployment)
