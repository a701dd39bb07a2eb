"""Checks of outflow limits from the registry and the operations alone. The ledger checks each witness's bucket."""

from itertools import groupby

from history_checker.decoding import Epoch, OutflowLimit
from history_checker.ledger import compute_net_outflows
from history_checker.observations import Observations


def check_outflow(seen: Observations, token: str, limit: OutflowLimit, epochs: list[Epoch]) -> None:
    """Over any range of `epochs`, the net outflow is at most the capacity plus the refill."""
    total, lowest_excess = 0, None
    for epoch in epochs:
        header, outflow = epoch.certificate.header, compute_net_outflows(epoch)[token]
        refill = limit.refill_per_second * header.timestamp_ms // 1000
        lowest_excess = total - refill if lowest_excess is None else min(lowest_excess, total - refill)
        total += outflow
        if outflow > 0:
            excess = total - refill - lowest_excess
            is_bounded = excess <= limit.capacity and header.timestamp_ms <= epoch.certificate.checkpoint.time_ms
            seen.expect("outflow_limit", is_bounded, "chain", header.chain, "has lost", excess, "at", header.height)


def check_outflow_limits(seen: Observations) -> None:
    registry = seen.ledger.registry
    for chain, token in registry.limit_changes:
        for limit, epochs in groupby(
            seen.ledger.epochs[chain],
            key=lambda epoch: registry.get_limit(chain, token, epoch.certificate.header.registry_version),
        ):
            if limit:
                check_outflow(seen, token, limit, list(epochs))
    for event in (event for event in seen.history.events if event.name == "limit_is_binding"):
        chain, version = event.details["chain"], event.details["version"]
        for key, execution in seen.ledger.executions.items():
            if key[0] == chain and seen.first_submission_times[key] > event.start:
                header = seen.ledger.get_certificate(chain, execution.height).header
                seen.expect("outflow_limit", header.registry_version >= version, header, "omits the binding", event)
                break
