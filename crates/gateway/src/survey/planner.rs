//! Decides which pairs of chains a survey examines exit by exit.
//!
//! A pair is *behind* if its source has an automatic exit after its destination's cursor. That exit
//! may still be held by a policy, or have been claimed by hand, which only a probe can tell. A second planner
//! treats as behind the pairs whose destination has yet to scan its gaps before the cursor.

use std::collections::BTreeMap;

use buttonwood_messages::health::DeliveryReport;
use buttonwood_protocol::{ChainId, Gap, Position, RegistryVersion};

/// A survey probes up to this many pairs whose last probe found an exit, and as many others.
const MAX_PROBES_PER_CLASS: usize = 48;
/// Of those, one chain is in at most this many, so no chain can displace the others' pairs.
const MAX_PROBES_PER_CHAIN: usize = 4;

pub type Reports = BTreeMap<ChainId, DeliveryReport>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Probe {
    pub source: ChainId,
    pub destination: ChainId,
    pub from: Position,
    /// Most exits before the cursor are claimed, so such a probe goes from gap to gap.
    pub is_before_cursor: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Finding {
    /// No exit from the probe's position up to this one is waiting.
    pub position: Position,
    /// If the exit at `position` is waiting, the checkpoint time of its certificate.
    pub certified_at_ms: Option<u64>,
}

#[derive(Default)]
pub struct Planner {
    is_before_cursor: bool,
    round: u64,
    /// The pairs that are behind, by source and destination.
    pairs: BTreeMap<(ChainId, ChainId), PairState>,
}

struct PairState {
    finding: Finding,
    /// What the destination accepted when `finding` was made.
    policy_versions: (u64, RegistryVersion),
    /// The round of its last probe, or in which it fell behind.
    waiting_since_round: u64,
    has_failed_probe: bool,
}

fn get_position(positions: &[Position], chain: ChainId) -> Position {
    positions.get(chain.0 as usize).copied().unwrap_or_default()
}

impl Planner {
    pub fn new_before_cursor() -> Self {
        Self { is_before_cursor: true, ..Self::default() }
    }

    pub fn plan_probes(
        &mut self,
        reports: &Reports,
        registry_version: RegistryVersion,
    ) -> Vec<Probe> {
        self.round += 1;
        let mut previous_pairs = std::mem::take(&mut self.pairs);
        let (mut confirmed, mut unconfirmed) = (Vec::new(), Vec::new());
        let unscanned_positions =
            BTreeMap::from_iter(reports.iter().flat_map(|(destination, report)| {
                let positions = report.unscanned_positions.iter();
                positions.map(|&(source, position)| ((source, *destination), position))
            }));
        for (&source, sent) in reports {
            let held_ranges = BTreeMap::from_iter(sent.held_ranges.iter().copied());
            for (&destination, received) in reports {
                let mut start = get_position(&received.cursors, source);
                let mut end = get_position(&sent.exit_ends, destination);
                if self.is_before_cursor {
                    let position = unscanned_positions.get(&(source, destination));
                    (start, end) = (position.copied().unwrap_or(start), start);
                }
                if start >= end || source == destination {
                    continue;
                }
                let policy_versions = (received.policy_version, registry_version);
                let pair = previous_pairs.remove(&(source, destination));
                let mut pair = pair
                    .filter(|pair| {
                        pair.policy_versions == policy_versions && pair.finding.position >= start
                    })
                    .unwrap_or(PairState {
                        finding: Finding { position: start, certified_at_ms: None },
                        policy_versions,
                        waiting_since_round: self.round,
                        has_failed_probe: false,
                    });
                let Finding { position, certified_at_ms } = &mut pair.finding;
                if let Some(held) = held_ranges.get(&destination)
                    && certified_at_ms.is_none()
                    && (held.start..held.end).contains(position)
                {
                    *position = held.end;
                }
                let probe = Probe {
                    source,
                    destination,
                    from: *position,
                    is_before_cursor: self.is_before_cursor,
                };
                match certified_at_ms {
                    Some(time_ms) => confirmed.push((*time_ms, probe)),
                    None if probe.from < end => {
                        unconfirmed.push(((end == Gap::OPEN_END, pair.waiting_since_round), probe));
                    }
                    None => {}
                }
                self.pairs.insert((source, destination), pair);
            }
        }
        select_probes(confirmed).chain(select_probes(unconfirmed)).collect()
    }

    /// `finding` is `None` if the probe failed. Returns the pair's latest finding, and whether this
    /// probe and the previous one have both failed.
    pub fn record_probe(&mut self, probe: Probe, finding: Option<Finding>) -> (Finding, bool) {
        let pair = self.pairs.get_mut(&(probe.source, probe.destination));
        let pair = pair.expect("the probe is of the last plan");
        let had_failed = std::mem::replace(&mut pair.has_failed_probe, finding.is_none());
        (pair.finding, pair.waiting_since_round) =
            (finding.unwrap_or(pair.finding), self.round + 1);
        (pair.finding, had_failed && finding.is_none())
    }
}

/// Takes the candidates with the lowest keys, within the limits.
fn select_probes<K: Ord>(mut candidates: Vec<(K, Probe)>) -> impl Iterator<Item = Probe> {
    candidates.sort_unstable();
    let mut counts = BTreeMap::<ChainId, usize>::new();
    let probes = candidates.into_iter().map(|(_, probe)| probe).filter(move |probe| {
        let chains = [probe.source, probe.destination];
        let is_selected =
            chains.iter().all(|chain| counts.get(chain) < Some(&MAX_PROBES_PER_CHAIN));
        chains
            .iter()
            .for_each(|chain| *counts.entry(*chain).or_default() += usize::from(is_selected));
        is_selected
    });
    probes.take(MAX_PROBES_PER_CLASS)
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHAIN_COUNT: usize = 300;
    const PROBE: Probe = Probe {
        source: ChainId(298),
        destination: ChainId(299),
        from: Position(7),
        is_before_cursor: false,
    };

    /// Only the pair of [`PROBE`] is behind.
    fn build_reports() -> Reports {
        let positions = vec![PROBE.from; CHAIN_COUNT];
        let report = DeliveryReport {
            cursors: positions.clone(),
            exit_ends: positions,
            ..Default::default()
        };
        let mut reports =
            Reports::from_iter((0..CHAIN_COUNT as u32).map(|id| (ChainId(id), report.clone())));
        reports.get_mut(&PROBE.source).unwrap().exit_ends[299] = Position(20);
        reports
    }

    #[test]
    fn chain_that_lies_about_every_pair_does_not_displace_an_honest_pair() {
        let mut reports = build_reports();
        let liar = reports.get_mut(&ChainId(0)).unwrap();
        (liar.cursors, liar.exit_ends) = (Vec::new(), vec![Position(1 << 40); CHAIN_COUNT]);
        let probes = Planner::default().plan_probes(&reports, RegistryVersion(0));
        assert_eq!(probes[MAX_PROBES_PER_CHAIN..], [PROBE]);
    }

    #[test]
    fn held_exits_are_examined_once_for_each_policy() {
        let (mut planner, mut reports) = (Planner::default(), build_reports());
        assert_eq!(planner.plan_probes(&reports, RegistryVersion(0)), [PROBE]);
        planner
            .record_probe(PROBE, Some(Finding { position: Position(20), certified_at_ms: None }));
        assert_eq!(planner.plan_probes(&reports, RegistryVersion(0)), []);
        reports.get_mut(&PROBE.destination).unwrap().policy_version += 1;
        assert_eq!(planner.plan_probes(&reports, RegistryVersion(0)), [PROBE]);
    }

    #[test]
    fn gaps_before_the_cursor_are_examined_while_their_full_scan_is_overdue() {
        let (mut planner, mut reports) = (Planner::new_before_cursor(), build_reports());
        assert_eq!(planner.plan_probes(&reports, RegistryVersion(0)), []);
        let probe = Probe { from: Position(2), is_before_cursor: true, ..PROBE };
        let report = reports.get_mut(&probe.destination).unwrap();
        report.unscanned_positions.push((probe.source, probe.from));
        assert_eq!(planner.plan_probes(&reports, RegistryVersion(0)), [probe]);
        planner.record_probe(probe, Some(Finding { position: PROBE.from, certified_at_ms: None }));
        assert_eq!(planner.plan_probes(&reports, RegistryVersion(0)), []);
    }

    #[test]
    fn exits_that_the_source_has_filtered_need_no_probe() {
        let mut reports = build_reports();
        let held = Gap { start: PROBE.from, end: Position(20) };
        reports.get_mut(&PROBE.source).unwrap().held_ranges.push((PROBE.destination, held));
        assert_eq!(Planner::default().plan_probes(&reports, RegistryVersion(0)), []);
    }
}
