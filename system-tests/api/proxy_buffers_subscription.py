"""API-8, BRF-2: a subscriber behind nginx's `proxy_pass` learns of a credit within 2 s of a direct subscriber.

nginx buffers responses by default, and before release 1.29.7 it speaks HTTP/1.0 to the gateway by default.
With --control it has `proxy_buffering off`. It needs `nginx`.
"""

import os
import threading
import time

from harness.api import build_claim_request, read_subscription
from harness.deployment import INFO_LOG_FILTER, LARGE_BALANCE, Deployment
from harness.nginx_proxy import HTTP_LOCATION, TRUSTED_PROXY_SETTINGS, NginxProxy
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log, summarize_violations
from harness.waiting import poll_until, wait_until

HTTP_VERSION = os.environ.get("PROXY_HTTP_VERSION", "1.0")
MAX_EXTRA_SECONDS = 2
TRANSFER_COUNT = 4


def record_epochs(address: str, arrival_times: dict[int, float]) -> None:
    """Records when each height arrives. The request has the form that the SDKs send."""
    request = {"chain": 1, "fromHeight": 1, "encodedOnly": True}
    for message in read_subscription(address, "SubscribeCredits", request, timeout_seconds=60):
        for height in range(1, int(message.get("nextHeight", 0))):
            arrival_times.setdefault(height, time.monotonic())


def test_buffered_subscription(network: Deployment) -> Verdict:
    network.generate(settings=TRUSTED_PROXY_SETTINGS, initial_balance=LARGE_BALANCE, log_filter=INFO_LOG_FILTER)
    network.pin_gateway("gateway-0")
    network.start(is_supervised=False)
    network.wait_until_ready()
    directives = f"{HTTP_LOCATION} proxy_http_version {HTTP_VERSION};" + ("proxy_buffering off;" if IS_CONTROL else "")
    proxy = NginxProxy(network, "", directives)
    direct_times, proxied_times, delays = {}, {}, []
    for arguments in ((network.pinned_gateway, direct_times), (proxy.address, proxied_times)):
        threading.Thread(target=record_epochs, args=arguments, daemon=True).start()
    for _ in range(TRANSFER_COUNT):
        claim = build_claim_request(network.submit_operation(network.sign_random_withdrawal(0)))
        receipt = wait_until(lambda: network.call_until_final("IsClaimed", claim).get("receipt"), 10, "the credit")
        height = int(receipt["certificate"]["header"]["height"])
        poll_until(lambda: height in proxied_times and height in direct_times, 40, 0.05)
        delays.append(round(proxied_times.get(height, time.monotonic()) - direct_times[height], 1))
        log(f"the credit of height {height} arrived {delays[-1]} s later through nginx")
    violations = [f"{it} s" for it in delays if it > MAX_EXTRA_SECONDS]
    return summarize_violations(
        violations, f"at most {MAX_EXTRA_SECONDS} s more through nginx", f"with delays {delays}"
    )


run_test(test_buffered_subscription, Deployment)
