"""REC-9, REC-11: `host restore` prints a backup's `cut_time` and exits 0, but keeps replicas of an earlier backup.

The operator restores the earlier backup, notices before starting any host, and repeats the command with the later
one. `accept-loss` then discards the later backup's transfers for good. With --control only the later one is restored.
"""

import signal
import time

from harness.deployment import INITIAL_BALANCE, Deployment
from harness.hosts import HOSTS
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log


def test_repeated_restore(network: Deployment) -> Verdict:
    network.create()
    network.run_checked("deploy", "backup", "--output-directory", "earlier")
    network.send_transfers(0, 1, 20)
    time.sleep(1)  # `cut_time` has a resolution of 1 s.
    network.run_checked("deploy", "backup", "--output-directory", "later")
    network.stop_hosts(signal_number=signal.SIGKILL)
    public_key = network.add_key("aggregator")
    for name in HOSTS:
        network.delete_data(name)
        network.copy_bundle(name)
        if not IS_CONTROL and network.restore_host(name, "earlier")[0] != 0:
            raise HarnessError(f"`host restore earlier` failed on {name}")
    for name in HOSTS:
        exit_code, report = network.restore_host(name, "later")
        log("host restore later:", exit_code, report)
        if exit_code != 0:
            return not IS_CONTROL, f"`host restore` refuses the later backup with the exit code {exit_code}"
        network.start_host(name)
    loss = network.run_operator("accept-loss", "--public-key", public_key)
    network.run_checked("deploy", "wait")
    credit_count = network.get_balance(1, 1) - INITIAL_BALANCE
    return credit_count == 20, (
        f"expected the printed cut {report['cut_sequence']} and its 20 credits; "
        f"got the cut {loss['cut_sequence']} and {credit_count} credits"
    )


run_test(test_repeated_restore, Deployment)
