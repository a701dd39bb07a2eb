"""SEC-16: while one gateway is down, the TypeScript deposit feed does not stop after its API key is revoked.

With --control both gateways run.
"""

import os
import time
from pathlib import Path

from harness.keyed_gateways import KeyedDevnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log
from harness.waiting import poll_until

TIMEOUT_SECONDS = 80  # above the SDK's default timeout of a call


def test_feed(network: KeyedDevnet) -> Verdict:
    network.create(chain_count=2)
    network.require_api_keys({"bank": "1"})
    (network.directory / "wallets.txt").write_text(network.wallets[0].address + "\n")
    script = Path(os.environ["BUTTONWOOD_CHECKOUT"]) / "sdk/typescript/dist/examples/deposit-feed.js"
    arguments = ["node", script, *(f"--url=http://{address}" for address in network.gateways), "--chain", 1]
    arguments += ["--network", network.network_id, "--wallets-file", "wallets.txt", "--journal-file", "deposits.jsonl"]
    feed = network.start_process([*arguments, "--api-key-file", "bank.api-key"], network.directory / "feed.log")
    if not IS_CONTROL:
        network.get_node("gateway-1").stop()
    time.sleep(8)
    if feed.poll() is not None:
        raise HarnessError(f"the feed exited before the revocation: {network.read_log('feed.log')}")
    network.revoke_api_key("bank")
    poll_until(lambda: feed.poll() is not None, TIMEOUT_SECONDS, 0.2)
    log(network.read_log("feed.log")[-500:])
    return feed.poll() is not None, f"expected an exit within {TIMEOUT_SECONDS} s; got exit code {feed.poll()}"


run_test(test_feed, KeyedDevnet)
