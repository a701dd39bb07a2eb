"""ARC-1, ARC-2: a retired chain that is gone does not move a later recovery's cut back to before its loss.

Chain 2 certifies epochs while the archiver is paused, and loses all disks, so it cannot be rebuilt (H130). It is retired
from its exports. With --control the archive has the chain's last epoch. Further arguments go to `assemble-backup`.
"""

import signal
import sys
import time

from harness.archive_site import ArchivedDeployment
from harness.client import TOKEN
from harness.protocol import MANUAL, Output
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log

SHORT_RETENTION = "[settings.archiver]\nbase_interval_seconds = 10\nretention_seconds = 10\n"
AGE_SECONDS = 45
RETIRED_CHAIN, RETIREMENT_FILE = 2, "2.retirement"


def test_later_recovery(network: ArchivedDeployment) -> Verdict:
    network.create_with_archive(3, SHORT_RETENTION)
    network.send_transfers(0, RETIRED_CHAIN, 2)
    network.withdraw(0, [Output(RETIRED_CHAIN, network.wallets[1].address, TOKEN, 5, MANUAL)])
    network.wait_for_archived_cut()
    archiver = network.get_node("archiver").get_process()
    if not IS_CONTROL:
        archiver.send_signal(signal.SIGSTOP)
    network.send_transfers(0, RETIRED_CHAIN, 2)
    network.run_checked("export", "--chain", RETIRED_CHAIN, "--output-file", "2.export", "--deployment", "deployment")
    network.stop_chain(RETIRED_CHAIN)
    if not IS_CONTROL:
        archiver.kill()
    network.run_operator("close-chain", RETIRED_CHAIN)
    log(
        network.run_command(
            "export-retirement",
            "--chain",
            RETIRED_CHAIN,
            "--output-file",
            RETIREMENT_FILE,
            "2.export",
            "--deployment",
            "deployment",
        )
    )
    network.run_command("deploy", "backup", "--output-directory", "backup-after-close", timeout_seconds=10)
    options = ("--retirement-file", RETIREMENT_FILE, "--backup-directory", "backup-after-close", "--strand-balances")
    log(network.run_operator("retire-chain", RETIRED_CHAIN, *options))
    deadline = time.monotonic() + AGE_SECONDS
    while time.monotonic() < deadline:
        network.send_transfers(0, 1, 1)
        time.sleep(0.5)
    expected_balance = network.get_balance(1, 1)
    time.sleep(3)
    log("archive:", network.get_archive_status())
    network.destroy_disks()
    exit_code, report = network.assemble_backup("assembled", *sys.argv[1 + IS_CONTROL :])
    network.run_operator("accept-loss", "--public-key", network.restore_hosts("assembled", (0, 8)))
    lost_count = expected_balance - network.get_balance(1, 1)
    chosen = next(choice for choice in report["choices"] if choice["is_chosen"])
    return lost_count == 0, f"expected no lost credit; got {lost_count}, exit code {exit_code} and the choice {chosen}"


run_test(test_later_recovery, ArchivedDeployment)
