"""A payout that waits for its credits during a recovery does not pay its voided rows again, and calls them `settled` or `sent`.

Its polls get no proof, so its registry never shows the new aggregator key. Stopped relayers keep the credits pending until the loss. The control restarts the network without a recovery.
"""

import os
import signal
import time
from pathlib import Path

from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict
from harness.workspace import collect_result

ROW_COUNT = 30


def test_payout_waits_through_recovery(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    recipient = network.create_wallet("recipient.key")
    network.write_payout_file("rows.csv", [(chain, recipient, "DEV0", "1base") for chain in (0, 1)] * (ROW_COUNT // 2))
    network.run_checked("deploy", "backup", "--deployment", ".devnet", "--output-directory", "backup")
    time.sleep(1)
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            if f"{network.directory}/.devnet/nodes/relayer-".encode() in path.read_bytes():
                os.kill(int(path.parent.name), signal.SIGSTOP)
        except OSError:
            continue
    run = network.start_command("transfer", "--key", ALICE_KEY, "--chain", 0, "--file", "rows.csv", "--name", "a")
    time.sleep(2)
    network.restart(loses_disks=not IS_CONTROL)
    started_at = time.monotonic()
    result = collect_result(run)
    print(result.report, result.stderr[-600:], time.monotonic() - started_at)
    balance = sum(network.query_balance(chain, recipient, "DEV0") for chain in (0, 1))
    return balance == ROW_COUNT, (
        f"expected {ROW_COUNT} payments, got {balance}, {result.describe_outcome()} and the statuses "
        f"{network.count_statuses('rows.a.results.csv')}"
    )


run_test(test_payout_waits_through_recovery, Devnet)
