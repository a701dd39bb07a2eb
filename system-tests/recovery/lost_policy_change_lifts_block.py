"""S202: a chain that returns from a backup without its last policy changes credits an exit of a blocked source.

The chain is paused, so no certified epoch follows the changes. The argument names the procedure: `log` for a rebuild from
the backup's log, or `restore` for a restore of all three replicas. With --replay the authority then sets the block again,
and anyone repeats the lost update that had lifted it. With --control the backup follows the changes.
"""

import sys

from harness.archive_site import ArchivedDeployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, format_summary, log

PROCEDURE, BLOCKED_SOURCE, CHAIN = sys.argv[1], 0, 1
OPTIONS = ("--chain", CHAIN, "--deployment", "deployment")


def test_lost_policy(network: ArchivedDeployment) -> Verdict:
    network.create(2)
    network.run_operator("pause-chain", CHAIN)
    network.run_checked("deploy", "backup", "--output-directory", "before")
    # Versions 1 and 3 block the source, and version 2 accepts it.
    updates = [network.sign_policy(CHAIN, it, blocked_sources=[BLOCKED_SOURCE] * (it % 2)) for it in (1, 2, 3)]
    for update in updates:
        network.call_checked("SetClaimPolicy", update)
    network.run_checked("deploy", "backup", "--output-directory", "after")

    network.stop_chain(CHAIN)
    file = f"{'after' if IS_CONTROL else 'before'}/chain-{CHAIN}.backup"
    if PROCEDURE == "log":
        if network.rebuild_chain(CHAIN, "rebuilt", "--backup", file).exit_code != 0:
            raise HarnessError("`rebuild` has failed")
        file = "rebuilt"
    network.restore_chain(CHAIN, file)
    network.run_operator("resume-chain", CHAIN)
    network.run_checked("deploy", "wait")
    if "--replay" in sys.argv:
        rules = ("--accept-listed", "--block", BLOCKED_SOURCE)
        log(network.run_checked("policy", "set", *OPTIONS, "--key", "wallet-0.key", *rules))
        log("the repeat of version 2:", network.call_until_final("SetClaimPolicy", updates[1]))

    result = network.submit_operation(network.sign_withdrawal(BLOCKED_SOURCE, CHAIN, 5))
    is_credited = network.poll_for_credit(result, 10)
    blocked_sources = network.run_checked("policy", "show", *OPTIONS)["blocked_sources"]
    actual = f"blocked_sources = {blocked_sources} and is_credited = {is_credited}"
    return not is_credited, format_summary(f"the exit of the blocked chain {BLOCKED_SOURCE} to wait", actual)


run_test(test_lost_policy, ArchivedDeployment)
