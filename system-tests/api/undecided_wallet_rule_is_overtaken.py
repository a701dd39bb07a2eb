"""API-23: a payment overtakes an earlier `require_open_wallets` of its batch that got a retriable error.

The authority's withdrawal waits for an outflow limit, so its rule gets the same error. `--control` sets no limit.
"""

from harness.api import Json, describe_outcome, encode_operation
from harness.client import RECIPIENTS, TOKEN
from harness.deployment import Deployment
from harness.protocol import LOCAL, Output
from harness.raw_action_signing import encode_require_open_wallets, sign_action
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log, summarize_violations


def sign_rule(network: Deployment, is_required: bool) -> Json:
    return sign_action(network, network.wallets[0], 0, encode_require_open_wallets(is_required))


def test_order(network: Deployment) -> Verdict:
    network.create()
    if not IS_CONTROL:
        network.run_operator("set-outflow-limit", 0, TOKEN, "--capacity", 100, "--refill-per-second", 0)
    network.call_checked("Submit", encode_operation(network.sign_withdrawal(0, 1, 100)))
    violations = []
    for is_required, forbidden_outcome in ((True, "a receipt"), (False, "WALLET_NOT_OPEN")):
        network.call_checked("Submit", sign_rule(network, not is_required))
        payment = network.sign_operation(network.wallets[2], 0, [Output(0, RECIPIENTS[0], TOKEN, 5, LOCAL)])
        withdrawal = encode_operation(network.sign_withdrawal(0, 1, 50))
        operations = [withdrawal, sign_rule(network, is_required), encode_operation(payment)]
        response = network.call_checked("SubmitBatch", {"operations": operations})
        outcomes = [describe_outcome(result) for result in response["results"]]
        log(f"[withdrawal, require_open_wallets={is_required}, payment to an unopened wallet]:", outcomes)
        violations += [f"{outcomes[2]} after is_required={is_required}"] if outcomes[2] == forbidden_outcome else []
    return summarize_violations(violations, "no payment to be decided before the rule that precedes it", "of 2 batches")


run_test(test_order, Deployment)
