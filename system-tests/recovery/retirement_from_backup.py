"""docs/retirement.md: a gone chain is retired "with only a backup", which has its last credit but not its last empty epoch.

With --control the chain is closed before the backup, so that the backup has its last epoch.
With --archive the chain is restored from the log archive, as it was before the chain's last epochs.
"""

import sys
import time

from harness.archive_site import ArchivedDeployment
from harness.client import TOKEN
from harness.protocol import MANUAL, Output
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.workspace import describe_error

IDLE_SECONDS = 8  # An idle chain certifies an epoch every 3 s.
USES_ARCHIVE = "--archive" in sys.argv
RETIRED_CHAIN, RETIREMENT_FILE = 2, "2.retirement"


def test_retirement(network: ArchivedDeployment) -> Verdict:
    (network.create_with_archive if USES_ARCHIVE else network.create)(3)
    network.send_transfers(0, RETIRED_CHAIN, 2)
    network.withdraw(0, [Output(RETIRED_CHAIN, network.wallets[1].address, TOKEN, 500, MANUAL)])
    initial_balance = network.get_balance(0, 0)
    time.sleep(IDLE_SECONDS)
    if IS_CONTROL:
        network.run_operator("close-chain", RETIRED_CHAIN)
    if USES_ARCHIVE:
        network.wait_for_archived_cut()
        network.run_checked("deploy", "extract-chain", "--chain", RETIRED_CHAIN, "--output-file", "2.backup")
    else:
        config_file = network.locate_node(network.wait_for_leader(f"chain-{RETIRED_CHAIN}")[0].name).config_file
        network.run_checked("backup", "--config", config_file, "--output-file", "2.backup")
    time.sleep(IDLE_SECONDS)
    network.stop_chain(RETIRED_CHAIN)
    network.run_operator("close-chain", RETIRED_CHAIN)
    network.restore_chain(RETIRED_CHAIN, "2.backup")
    time.sleep(IDLE_SECONDS)
    log(network.describe_replicas(RETIRED_CHAIN))
    deployment = ("--deployment", network.deployment)
    arguments = ("export", "--chain", RETIRED_CHAIN, "--output-file", "2.export", "--to-height", 3)
    export_code = network.run_command(*arguments, *deployment, timeout_seconds=10).exit_code
    retirement_arguments = ("export-retirement", "--chain", RETIRED_CHAIN, "--output-file", RETIREMENT_FILE)
    result = network.run_command(*retirement_arguments, *deployment, timeout_seconds=15)
    if result.exit_code == 0:
        options = ("--retirement-file", RETIREMENT_FILE, "--strand-balances", "--force")
        network.run_operator("retire-chain", RETIRED_CHAIN, *options)
    refunded_amount = network.get_balance(0, 0) - initial_balance
    return (
        refunded_amount == 500 and export_code == 0,
        f"expected a refund of 500 and an export; got {refunded_amount} after {describe_error(result.report)}, "
        f"and the exit code {export_code}",
    )


run_test(test_retirement, ArchivedDeployment)
