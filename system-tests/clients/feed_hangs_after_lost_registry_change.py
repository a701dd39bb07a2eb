"""A running deposit feed never reports a recovery, and never continues, if that recovery has lost a registry change.

The operator recovers with the copy of `deployment` that it made with the backup. A quota change and one deposit follow
the cut. The feed must exit with HISTORY_CHANGED. The control changes no quota.
"""

import os
import shutil
import subprocess
import time

from harness.devnet import Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict
from harness.waiting import wait_until

OBSERVATION_SECONDS = 130


def test_feed_hangs_after_lost_registry_change(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    recipient = network.create_wallet("recipient.key")
    (network.directory / "wallets.txt").write_text(recipient)
    journal, log = network.directory / "deposits.jsonl", network.directory / "feed.log"
    command = [
        "node", os.environ["BUTTONWOOD_CHECKOUT"] + "/sdk/typescript/dist/examples/deposit-feed.js",
        "--url", network.status["gateways"][0], "--network", network.network_id, "--chain", "1",
        "--wallets-file", "wallets.txt", "--journal-file", journal,
    ]  # fmt: skip
    feed = subprocess.Popen(command, cwd=network.directory, stderr=log.open("w"))
    network.processes.append(feed)
    network.run_checked("deploy", "backup", "--deployment", ".devnet", "--output-directory", "backup")
    ignored = shutil.ignore_patterns("data", "*.sock", "*.lock")
    shutil.copytree(network.directory / ".devnet", network.directory / "deployment-copy", ignore=ignored)
    if not IS_CONTROL:
        network.run_checked("operator", "set-quota", 0, "--exits-per-second", 5000)
    network.fund_wallet(recipient, chain=1, issuer=0, amount=7)
    wait_until(lambda: journal.exists() and "7000000" in journal.read_text(), 60, "the deposit in the journal")

    network.run_checked("devnet", "down")
    shutil.rmtree(network.directory / ".devnet")
    (network.directory / "deployment-copy").rename(network.directory / ".devnet")
    network.restart(loses_disks=True)
    network.fund_wallet(recipient, chain=1, issuer=0, amount=9)
    deadline = time.monotonic() + OBSERVATION_SECONDS
    while feed.poll() is None and time.monotonic() < deadline:
        time.sleep(0.5)
    print(log.read_text(), "balance:", network.query_balance(1, recipient, "DEV0"))
    has_reported = "HISTORY_CHANGED" in log.read_text()
    return has_reported, (
        f"expected HISTORY_CHANGED for the voided deposit within {OBSERVATION_SECONDS} s, "
        f"got {'that' if has_reported else 'none'}, with the feed's exit code {feed.poll()}"
    )


run_test(test_feed_hangs_after_lost_registry_change, Devnet)
