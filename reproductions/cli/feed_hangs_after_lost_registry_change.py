"""A running deposit feed never reports a recovery, and never continues, if that recovery has lost a registry change.

The operator recovers with the copy of `deployment` that it made with the backup. A quota change and one deposit follow
the cut. The feed must exit with HISTORY_CHANGED. The control changes no quota.
"""

import os
import shutil
import subprocess
import time

from devnet import Devnet, run_main, wait_until

OBSERVATION_SECONDS = 130


def run_test(is_control):
    with Devnet(chain_count=2) as devnet:
        recipient = devnet.create_wallet("recipient.key")
        (devnet.directory / "wallets.txt").write_text(recipient)
        journal, log = devnet.directory / "deposits.jsonl", devnet.directory / "feed.log"
        command = [
            "node", os.environ["BUTTONWOOD_CHECKOUT"] + "/sdk/typescript/dist/examples/deposit-feed.js",
            "--url", devnet.status["gateways"][0], "--network", devnet.status["network"], "--chain", "1",
            "--wallets-file", "wallets.txt", "--journal-file", journal,
        ]  # fmt: skip
        feed = subprocess.Popen(command, cwd=devnet.directory, stderr=log.open("w"))
        devnet.processes.append(feed)
        devnet.run_checked("deploy", "backup", "--deployment", ".devnet", "--output-directory", "backup")
        ignored = shutil.ignore_patterns("data", "*.sock", "*.lock")
        shutil.copytree(devnet.directory / ".devnet", devnet.directory / "deployment-copy", ignore=ignored)
        if not is_control:
            devnet.run_checked("operator", "set-quota", 0, "--exits-per-second", 5000)
        devnet.fund_wallet(recipient, chain=1, issuer=0, amount=7)
        wait_until(lambda: journal.exists() and "7000000" in journal.read_text(), "the deposit in the journal")

        devnet.run_checked("devnet", "down")
        shutil.rmtree(devnet.directory / ".devnet")
        (devnet.directory / "deployment-copy").rename(devnet.directory / ".devnet")
        devnet.restart_nodes(loses_disks=True)
        devnet.fund_wallet(recipient, chain=1, issuer=0, amount=9)
        deadline = time.monotonic() + OBSERVATION_SECONDS
        while feed.poll() is None and time.monotonic() < deadline:
            time.sleep(0.5)
        print(log.read_text(), "balance:", devnet.get_balance(1, recipient, "DEV0"))
        has_reported = "HISTORY_CHANGED" in log.read_text()
        return has_reported, (
            f"expected HISTORY_CHANGED for the voided deposit within {OBSERVATION_SECONDS} s, "
            f"got {'that' if has_reported else 'none'}, with the feed's exit code {feed.poll()}"
        )


run_main(run_test, __doc__)
