"""REC-9, REC-11: each `host restore` restores the later backup and prints its cut, but `accept-loss` takes the earlier one.

The hosts run, halted, on the earlier backup. On each in turn the operator does what DATA_EXISTS and step 4 say: stop the
host, move its data away, restore the later backup, start it. Each restored replica renames its directory and copies its
peers. With --control all three hosts are stopped before the first is restored again.
"""

import time

from harness.deployment import INITIAL_BALANCE, Deployment
from harness.hosts import HOSTS
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log


def test_rolling_restore(network: Deployment) -> Verdict:
    network.create()
    network.run_checked("deploy", "backup", "--output-directory", "earlier")
    network.send_transfers(0, 1, 20)
    network.run_checked("deploy", "backup", "--output-directory", "later")
    public_key = network.restore_network("earlier")
    time.sleep(6)
    if IS_CONTROL:
        network.stop_hosts()
    for name in HOSTS:
        network.stop_hosts([name])
        log("before the data is removed:", str(network.restore_host(name, "later"))[:700])
        network.delete_data(name)
        exit_code, report = network.restore_host(name, "later")
        log("host restore later on", name, exit_code, report)
        if exit_code != 0:
            raise HarnessError(f"`host restore later` on {name} exited with {exit_code}")
        network.start_host(name)
        time.sleep(6)
    log("renamed directories:", len(list(network.directory.glob("machines/*/data/*/*.diverged-*"))))
    options = ("--public-key", public_key, "--deployment", network.deployment, "--timeout-seconds", 30)
    exit_code, loss = network.run_command("operator", "accept-loss", *options)
    if exit_code != 0:
        return not IS_CONTROL, f"`accept-loss` refuses with the exit code {exit_code}: {loss}"
    network.run_checked("deploy", "wait")
    credit_count = network.get_balance(1, 1) - INITIAL_BALANCE
    log("verify-backup:", network.run_command("deploy", "verify-backup", "later", "--deployment", network.deployment))
    return credit_count == 20, (
        f"expected the printed cut {report['cut_sequence']} and its 20 credits; "
        f"got the cut {loss['cut_sequence']} and {credit_count} credits"
    )


run_test(test_rolling_restore, Deployment)
