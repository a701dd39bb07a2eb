//! Checks that healthy chains meet their 10 s deadline, and that rows between honest chains finish.

use std::ops::Range;

use super::{Facts, Outcome, Violations, add_violation};
use crate::history::{Cadence, FaultImpact};

const DEADLINE_US: u64 = 10_000_000;
/// A chain's slots may start at any phase. Phases are tried at this distance.
const PHASE_STEP_US: usize = 20_000;

pub(super) fn check_completion(facts: &Facts, violations: &mut Violations) {
    let endless_faults = facts.faults.iter().filter(|fault| fault.ended_us >= facts.load_ended_us);
    let impacts = Vec::from_iter(endless_faults.map(|fault| fault.impact));
    let is_available = |chain| {
        facts.is_honest(chain)
            && !impacts.contains(&FaultImpact::Chain(chain))
            && !impacts.contains(&FaultImpact::Network)
    };
    for (index, row, progress) in facts.iterate_rows() {
        let (source, destination) = (row.source, row.destination);
        if facts.get_outcome(row, progress) == Outcome::Unfinished
            && is_available(source)
            && is_available(destination)
        {
            let step = if progress.execution.is_some() { "credit" } else { "receipt" };
            add_violation!(
                violations,
                Completion,
                "row {index} from chain {source} to chain {destination} got no {step} in time"
            );
        }
    }
}

/// Returns the number of missed deadlines.
pub(super) fn check_deadlines(facts: &Facts, violations: &mut Violations) -> u64 {
    let network_faults = facts
        .faults
        .iter()
        .filter(|fault| matches!(fault.impact, FaultImpact::Network | FaultImpact::Failover));
    let outages = Vec::from_iter(network_faults.map(|fault| fault.started_us..fault.ended_us));
    let load = facts.load_started_us..facts.load_ended_us;
    let mut missed_count = 0;
    for (chain, chain_facts) in facts.iterate_chains().filter(|(_, chain)| chain.is_healthy()) {
        let times_us = chain_facts.headers.values().map(|header| header.seen_us);
        let times_us = Vec::from_iter(times_us.filter(|time_us| load.contains(time_us)));
        let missed_intervals = match facts.setup.cadence {
            Cadence::Adaptive => find_long_gaps(&times_us, &load, &outages),
            Cadence::Fixed => find_empty_slots(&times_us, &load, &outages),
        };
        for interval in missed_intervals {
            missed_count += (interval.end - interval.start) / DEADLINE_US;
            add_violation!(
                violations,
                Deadline,
                "chain {chain} has no certificate from {} ms to {} ms",
                facts.convert_to_trace_ms(interval.start),
                facts.convert_to_trace_ms(interval.end)
            );
        }
    }
    missed_count
}

/// Returns the intervals longer than the deadline that have no certificate and no outage.
fn find_long_gaps(times_us: &[u64], load: &Range<u64>, outages: &[Range<u64>]) -> Vec<Range<u64>> {
    let instants = times_us.iter().chain([&load.end]).map(|time_us| *time_us..*time_us);
    let mut covered = Vec::from_iter(instants.chain(outages.iter().cloned()));
    covered.sort_by_key(|interval| interval.start);
    let (mut gaps, mut covered_until_us) = (Vec::new(), load.start);
    for interval in covered.into_iter().filter(|interval| interval.start <= load.end) {
        if interval.start > covered_until_us.saturating_add(DEADLINE_US) {
            gaps.push(covered_until_us..interval.start);
        }
        covered_until_us = covered_until_us.max(interval.end);
    }
    gaps
}

/// Returns the slots without a certificate, for the phase that has the fewest. A slot does not
/// count if it starts during an outage or before the recovery from it, which may take one slot.
fn find_empty_slots(
    times_us: &[u64],
    load: &Range<u64>,
    outages: &[Range<u64>],
) -> Vec<Range<u64>> {
    let is_missed = |slot: &Range<u64>| {
        let next_time_us = times_us.get(times_us.partition_point(|time_us| *time_us < slot.start));
        let is_excused = outages.iter().any(|outage| {
            outage.start < slot.end && slot.start < outage.end.saturating_add(DEADLINE_US)
        });
        !is_excused && next_time_us.is_none_or(|time_us| *time_us >= slot.end)
    };
    let slots_by_phase = (0..DEADLINE_US).step_by(PHASE_STEP_US).map(|phase_us| {
        let starts = load.start.saturating_add(phase_us)..load.end.saturating_sub(DEADLINE_US);
        let slots = starts.step_by(DEADLINE_US as usize).map(|start| start..start + DEADLINE_US);
        Vec::from_iter(slots.filter(is_missed))
    });
    slots_by_phase.min_by_key(Vec::len).unwrap_or_default()
}
