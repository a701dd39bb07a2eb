"""Checks of the calls that wait, and of timeouts. check_reads.py judges the stages in their answers."""

import base64

from history_checker.check_writes import check_claim_receipt, check_return_receipt, list_attempts
from history_checker.client import encode_base64
from history_checker.decoding import Reader
from history_checker.observations import Observations


def check_waits(seen: Observations) -> None:
    for call, response in seen.history.select_responses("Submit"):
        if call.request.get("waitForSettlement"):
            seen.expect("waits", "receipt" in response and "stage" in response, call, "lacks its receipt or stage")
    for call, response in seen.history.select_responses("WaitForSettlement"):
        results = response.get("results", [])
        is_complete = len(results) == len(call.request["transfers"]) and all(len(result) == 1 for result in results)
        seen.expect("waits", is_complete, call, "does not have one status or error for each transfer")
    for call, response in seen.history.select_responses("WaitForCredits"):
        for failure in response.get("failures", []):
            seen.expect("waits", failure["error"]["retriable"], call, "has a final error:", failure)
        for item in response.get("returns", []):
            exit_, _ = Reader(call.request["exits"][item["index"]]).read_exit()
            check_return_receipt(seen, call, exit_.key, item["receipt"])
        for group in response.get("creditGroups", []):
            for index, inclusion in zip(group["indexes"], group["inclusions"], strict=True):
                encoded = encode_base64(base64.b64decode(group["certificate"]) + base64.b64decode(inclusion))
                exit_, _ = Reader(call.request["exits"][index]).read_exit()
                check_claim_receipt(seen, call, exit_.key, {"encoded": encoded})


def check_timeouts(seen: Observations) -> None:
    """The workload sends these operations only once, and with no time to be admitted."""
    for attempt in list_attempts(seen.history):
        if "has_no_time" in attempt.call.context:
            has_expired = not attempt.receipt and attempt.operation.key not in seen.ledger.executions
            seen.expect("call_timeout", has_expired, attempt.call, "executed", attempt.operation.key)
