"""Checks of claim policies, and of paused, closed and reopened chains."""

from collections import defaultdict

from harness.protocol import AUTOMATIC, Exit, TransferKey
from history_checker.check_final_errors import may_be_closed
from history_checker.check_writes import Attempt, list_attempts
from history_checker.history import Call, Json
from history_checker.observations import Observations, RunningMaximum, parse_exit

DEFAULT_POLICY: Json = {"version": 0, "blocked_sources": [], "minimums": {}}


def compute_wait(policy: Json, exit_: Exit, listed_tokens: set[str]) -> str:
    if exit_.returns:
        return "WAITING_FOR_AUTOMATIC_DELIVERY"
    if exit_.source in policy["blocked_sources"]:
        return "WAITING_FOR_POLICY_BLOCKED_SOURCE"
    if exit_.output.token not in listed_tokens:
        return "WAITING_FOR_POLICY_UNACCEPTED_TOKEN"
    if exit_.output.claim_mode != AUTOMATIC:
        return "WAITING_FOR_MANUAL_CLAIM"
    is_below = exit_.output.amount < policy["minimums"].get(exit_.output.token, 0)
    return "WAITING_FOR_POLICY_BELOW_MINIMUM" if is_below else "WAITING_FOR_AUTOMATIC_DELIVERY"


class Policies:
    """The replies with a chain's policy, and the updates that may have taken effect."""

    def __init__(self, seen: Observations) -> None:
        self.listed_tokens = {token for _, _, token, _ in seen.history.allocations}
        self.replies = [
            (call, call.context.get("policy", call.request)["chain"], int(response["version"]), response["encoded"])
            for call, response in seen.history.select_responses("GetClaimPolicy", "SetClaimPolicy")
        ]
        self.versions = RunningMaximum((chain, call.end, version) for call, chain, version, _ in self.replies)
        self.contents = {(chain, version): encoded for _, chain, version, encoded in reversed(self.replies)}
        self._updates = defaultdict(list)
        for call, policy in ((call, call.context["policy"]) for call in seen.history.calls if "policy" in call.context):
            if self.contents.get((policy["chain"], policy["version"]), policy["encoded"]) == policy["encoded"]:
                self._updates[policy["chain"]].append((call.start, policy))

    def list_waits(self, exit_: Exit, start: float, end: float) -> set[str]:
        """Returns what `exit_` waits for under each policy that may have held between `start` and `end`."""
        chain = exit_.output.destination
        policies = [DEFAULT_POLICY, *(policy for time, policy in self._updates[chain] if time < end)]
        min_version = self.versions.get_before(chain, start)
        return {compute_wait(item, exit_, self.listed_tokens) for item in policies if item["version"] >= min_version}


def check_policies(seen: Observations) -> None:
    policies = Policies(seen)
    for call, chain, version, encoded in policies.replies:
        is_expected = policies.contents[chain, version] == encoded
        is_expected &= call.context.get("policy", {"encoded": encoded})["encoded"] == encoded
        is_expected &= version >= policies.versions.get_before(chain, call.start)
        seen.expect("policy_versions", is_expected, call, "has a stale or second policy at version", version)

    def check_wait(call: Call, exit_: Exit, wait: str) -> None:
        chain = exit_.output.destination
        if wait == "WAITING_FOR_CLOSED_DESTINATION":
            seen.expect("reopened_chain", may_be_closed(seen, chain, call.start, call.end), call, "has", wait, exit_)
            return
        if wait == "WAITING_FOR_NOTHING_RETURNED" or seen.was_returned(exit_, call.start):
            is_returned = wait == "WAITING_FOR_NOTHING_RETURNED" and seen.ledger.is_repaid(exit_.key)
            seen.expect("single_outcome", is_returned, call, "has", wait, "for", exit_)
            return
        waits = policies.list_waits(exit_, call.start, call.end)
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
