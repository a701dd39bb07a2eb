"""A repeat with --id exits with code 3, INSUFFICIENT_BALANCE, and the transfer executes afterwards.

Each process signs with the latest checkpoint's time plus its own running time. Two runs that read the
same checkpoint can therefore sign in descending order, and the second run's recorded refusal does
not cover the first signing. The first run has a link with 150 ms of latency, which then delays its operation,
and is interrupted. The wallet is short until a deposit arrives. The control waits for a later
checkpoint before the repeat.
"""

import json
import signal
import time
import urllib.request

from harness.delaying_proxy import DelayingProxy
from harness.devnet import Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict
from harness.waiting import wait_until

TRANSFER_ID = "0123456789abcdef0123456789abcdef"


def get_checkpoint_time_ms(url):
    request = urllib.request.Request(
        f"{url}/buttonwood.v1.Buttonwood/GetNetworkInfo", b"{}", {"content-type": "application/json"}
    )
    return int(json.load(urllib.request.urlopen(request, timeout=5))["checkpoint"]["timeMs"])


def wait_for_checkpoint(url):
    """Returns right after a checkpoint that is over 1 s later than the current one."""
    time_ms = get_checkpoint_time_ms(url)
    wait_until(lambda: get_checkpoint_time_ms(url) > time_ms + 1000, 60, "a later checkpoint")


def test_repeat_signs_earlier_time(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    url = network.status["gateways"][0]
    recipient = network.create_wallet("recipient.key")
    for attempt in range(5):
        sender = network.create_wallet(f"sender-{attempt}.key")
        slow_link, fast_link = DelayingProxy(url, TRANSFER_ID, 0.15), DelayingProxy(url, TRANSFER_ID)
        fast_link.release.set()
        command = ["transfer", "--key", f"sender-{attempt}.key", "--chain", 0, "--to", recipient]
        command += ["--token", "DEV0", "--amount", 100, "--destination", 1, "--id", TRANSFER_ID]
        wait_for_checkpoint(url)
        first = network.start_command("--url", slow_link.url, *command)
        wait_until(lambda: slow_link.valid_until_ms, 60, "the first signing", interval_seconds=0.005)
        first.send_signal(signal.SIGTERM)
        first.wait()
        if IS_CONTROL:
            wait_for_checkpoint(url)
        repeat = network.run_command("--url", fast_link.url, *command)
        if repeat.exit_code == 0:
            raise HarnessError("the repeat was paid from an empty wallet")
        print(f"the repeat's valid_until_ms minus the first: {fast_link.valid_until_ms - slow_link.valid_until_ms}")
        network.fund_wallet(sender, chain=0, issuer=0, amount=100)
        slow_link.release.set()
        time.sleep(2)
        status = network.run_checked("transfer-status", "--chain", 0, "--sender", sender, "--id", TRANSFER_ID)
        has_held = repeat.exit_code != 3 or status["stage"] == "unknown"
        if not has_held:
            break
    return has_held, (
        f"expected no execution after exit code 3, got {repeat.describe_outcome()} and then "
        f"stage {status['stage']} in attempt {attempt + 1}"
    )


run_test(test_repeat_signs_earlier_time, Devnet)
