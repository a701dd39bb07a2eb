"""The archiver continues the log archive of a53b9efc: on its bases, and after a recovery in a branch of it.

Transfers settle before and after the upgrade, and every disk is then lost twice. With --control there is no upgrade.
"""

from harness.archive_site import ArchivedDeployment
from harness.deployment import INITIAL_BALANCE
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict
from harness.workspace import get_binary, get_released_binary

TRANSFER_COUNT = 10


def test_archive(network: ArchivedDeployment) -> Verdict:
    network.binary = get_binary() if IS_CONTROL else get_released_binary("a53b9efc")
    network.create_with_archive()
    network.send_transfers(0, 1, TRANSFER_COUNT)
    network.wait_for_archived_cut()
    network.stop_hosts()
    network.binary = get_binary()
    for host in network.hosts:
        network.start_host(host)
    network.run_checked("deploy", "wait")
    credit_counts, unusable = [], []
    for directory in ("first", "second"):
        network.send_transfers(0, 1, TRANSFER_COUNT)
        network.wait_for_archived_cut()
        network.destroy_disks()
        unusable += network.run_checked("deploy", "assemble-backup", "--output-directory", directory)["unusable"]
        network.accept_loss(network.restore_hosts(directory))
        credit_counts.append(network.get_balance(1, 1) - INITIAL_BALANCE)
    expected = [2 * TRANSFER_COUNT, 3 * TRANSFER_COUNT]
    return (
        credit_counts == expected and not unusable,
        f"expected {expected} credits after the recoveries; got {credit_counts}, and unusable {unusable}",
    )


run_test(test_archive, ArchivedDeployment)
