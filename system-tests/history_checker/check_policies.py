"""Checks of claim policies, and of paused, closed and reopened chains."""

from collections import defaultdict

from harness.protocol import AUTOMATIC, Exit, TransferKey
from history_checker.check_final_errors import may_be_closed
from history_checker.check_writes import Attempt, list_attempts
from history_checker.history import Call, Json
from history_checker.observations import Observations, RunningMaximum, parse_exit

DEFAULT_POLICY: Json = {"version": 0, "blocked_sources": [], "minimums": {}}


def compute_wait(policy: Json, exit_: Exit) -> str:
    if exit_.source in policy["blocked_sources"]:
        return "WAITING_FOR_POLICY_BLOCKED_SOURCE"
    if exit_.output.claim_mode != AUTOMATIC:
        return "WAITING_FOR_MANUAL_CLAIM"
    is_below = exit_.output.amount < policy["minimums"].get(exit_.output.token, 0)
    return "WAITING_FOR_POLICY_BELOW_MINIMUM" if is_below else "WAITING_FOR_AUTOMATIC_DELIVERY"


def check_policies(seen: Observations) -> None:
    replies = [
        (call, call.context.get("policy", call.request)["chain"], int(response["version"]), response["encoded"])
        for call, response in seen.history.select_responses("GetClaimPolicy", "SetClaimPolicy")
    ]
    versions = RunningMaximum((chain, call.end, version) for call, chain, version, _ in replies)
    contents: dict[tuple[int, int], str] = {}
    for call, chain, version, encoded in replies:
        is_expected = contents.setdefault((chain, version), encoded) == encoded
        is_expected &= call.context.get("policy", {"encoded": encoded})["encoded"] == encoded
        is_expected &= version >= versions.get_before(chain, call.start)
        seen.expect("policy_versions", is_expected, call, "has a stale or second policy at version", version)
    updates = defaultdict(list)
    for call in seen.history.calls:
        if (policy := call.context.get("policy")) and contents.get(
            (policy["chain"], policy["version"]), policy["encoded"]
        ) == policy["encoded"]:
            updates[policy["chain"]].append((call.start, policy))

    def check_wait(call: Call, exit_: Exit, wait: str) -> None:
        chain = exit_.output.destination
        if wait == "WAITING_FOR_CLOSED_DESTINATION":
            seen.expect("reopened_chain", may_be_closed(seen, chain, call.start, call.end), call, "has", wait, exit_)
            return
        policies = [DEFAULT_POLICY, *(policy for start, policy in updates[chain] if start < call.end)]
        waits = {
            compute_wait(item, exit_) for item in policies if item["version"] >= versions.get_before(chain, call.start)
        }
        seen.expect("policy_holds", wait in waits, call, "has", wait, "instead of", waits, "for", exit_)

    for call, status in seen.history.select_responses("GetTransferStatus"):
        for exit_, output in zip(status.get("receipt", {}).get("exits", []), status.get("outputs", []), strict=False):
            if output["stage"] == "STAGE_EXIT_CERTIFIED":
                check_wait(call, parse_exit(exit_), output["waitingFor"])
    for call, page in seen.history.select_responses("ListUnclaimedTransfers"):
        for transfer in page.get("transfers", []):
            check_wait(call, parse_exit(transfer["exit"]), transfer["waitingFor"])
    for call, response in seen.history.select_responses("Claim", "ClaimBatch"):
        for claim in response.get("claims", [response]):
            for exit_, result in zip(call.context.get("exits", []), claim.get("results", []), strict=False):
                if result.get("error", {}).get("code") == "REFUSED_BY_POLICY":
                    check_wait(call, parse_exit(exit_), "WAITING_FOR_POLICY_BLOCKED_SOURCE")
                    was_credited = seen.was_credited(parse_exit(exit_), call.start)
                    seen.expect("claimed_reads", not was_credited, call, "refuses an exit that was credited earlier")


def check_inactive_chains(seen: Observations) -> None:
    history = seen.history
    first_attempts: dict[TransferKey, Attempt] = {}
    for attempt in list_attempts(history):
        first_attempts.setdefault(attempt.operation.key, attempt)
    for event in (event for event in history.events if event.name in ("paused", "closed")):
        chain = event.details["chain"]
        times = [
            epoch.certificate.checkpoint.time_ms / 1000 - history.start_time for epoch in seen.ledger.epochs[chain]
        ]
        # Checkpoint time is only approximate, so the first observation has to be in the interval as well.
        heights = [
            height
            for height, time in enumerate(times, 1)
            if event.start + 1 < time and seen.certified_heights.get_first_time(chain, height) < event.end
        ]
        seen.expect("paused_chain", not heights, "the heights", heights, "were certified during", event)
        for attempt in first_attempts.values() if event.name == "closed" else []:
            is_inside = event.start < attempt.call.start and attempt.call.end < event.end
            if is_inside and any(
                output.claim_mode and output.destination == chain for output in attempt.operation.outputs
            ):
                seen.expect("closed_chain", not attempt.receipt, attempt.call, "executed during", event)
    for call, page in history.select_responses("FindTransfers", "FindWallet", "ListUnclaimedTransfers"):
        for item in page.get("unansweredChains", []):
            if item["error"]["code"] == "NOT_FOUND":
                seen.expect(
                    "reopened_chain", may_be_closed(seen, item["chain"], call.start, call.end), call, "has", item
                )
