"""API-1: a repeat of a `SetClaimPolicy` that has taken effect gets a final INVALID_ARGUMENT once a later version exists.

The update blocks chain 2. Another change, which keeps that block, precedes the repeat. With --control there is none.
"""

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict


def test_repeat(network: Deployment) -> Verdict:
    network.create(chain_count=3)
    options = ("--chain", 1, "--deployment", network.deployment)
    request = network.sign_policy(1, 1, blocked_sources=[2])
    network.call_checked("SetClaimPolicy", request)
    if not IS_CONTROL:
        network.run_checked("policy", "set", "--key", "wallet-0.key", "--minimum", "GOLD=10", *options)
    result = network.call_until_final("SetClaimPolicy", request)
    blocked_sources = network.run_checked("policy", "show", *options)["blocked_sources"]
    return (
        "error" not in result,
        f"expected the repeat to succeed; got {result.get('error', 'success')} with blocked_sources={blocked_sources}",
    )


run_test(test_repeat, Deployment)
