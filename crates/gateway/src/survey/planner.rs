//! Decides which pairs of chains a survey examines exit by exit.
//!
//! A source reports a pair as *late* if the destination has not acknowledged an exit. That exit may still be
//! held by a policy, or have been claimed, which only a probe can tell.

use std::collections::BTreeMap;

use buttonwood_messages::health::LatePair;
use buttonwood_protocol::{ChainId, Position, RegistryVersion};

/// A survey probes up to this many pairs whose last probe found an exit, and as many others.
const MAX_PROBES_PER_CLASS: usize = 48;
/// Of those, one chain is in at most this many, so no chain can displace the others' pairs.
const MAX_PROBES_PER_CHAIN: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Probe {
    pub source: ChainId,
    pub destination: ChainId,
    pub from: Position,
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
    round: u64,
    /// The late pairs, by source and destination.
    pairs: BTreeMap<(ChainId, ChainId), PairState>,
}

struct PairState {
    finding: Finding,
    /// The pair's revision and the registry's version when `finding` was made.
    versions: (u64, RegistryVersion),
    /// The round of its last probe, or in which it became late.
    waiting_since_round: u64,
    has_failed_probe: bool,
}

impl Planner {
    /// Takes the late pairs, each with its source.
    pub fn plan_probes(
        &mut self,
        late_pairs: impl Iterator<Item = (ChainId, LatePair)>,
        registry_version: RegistryVersion,
    ) -> Vec<Probe> {
        self.round += 1;
        let mut previous_pairs = std::mem::take(&mut self.pairs);
        let (mut confirmed, mut unconfirmed) = (Vec::new(), Vec::new());
        for (source, LatePair { destination, start, revision }) in late_pairs {
            let versions = (revision, registry_version);
            let previous = previous_pairs.remove(&(source, destination));
            let previous =
                previous.filter(|it| it.versions == versions && it.finding.position >= start);
            let pair = previous.unwrap_or(PairState {
                finding: Finding { position: start, certified_at_ms: None },
                versions,
                waiting_since_round: self.round,
                has_failed_probe: false,
            });
            let probe = Probe { source, destination, from: pair.finding.position };
            match pair.finding.certified_at_ms {
                Some(time_ms) => confirmed.push((time_ms, probe)),
                None => unconfirmed.push((pair.waiting_since_round, probe)),
            }
            self.pairs.insert((source, destination), pair);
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

    const PROBE: Probe =
        Probe { source: ChainId(298), destination: ChainId(299), from: Position(7) };
    const PAIR: LatePair =
        LatePair { destination: PROBE.destination, start: PROBE.from, revision: 0 };

    #[test]
    fn chain_that_lies_about_every_pair_does_not_displace_an_honest_pair() {
        let lies = (1..300).map(|id| (ChainId(0), LatePair { destination: ChainId(id), ..PAIR }));
        let probes =
            Planner::default().plan_probes(lies.chain([(PROBE.source, PAIR)]), RegistryVersion(0));
        assert_eq!(probes[MAX_PROBES_PER_CHAIN..], [PROBE]);
    }

    #[test]
    fn held_exits_are_examined_once_for_each_revision_and_registry_version() {
        let mut planner = Planner::default();
        let starts = [(0, 0), (0, 0), (1, 0), (1, 0), (1, 1)].map(|(revision, version)| {
            let pairs = [(PROBE.source, LatePair { revision, ..PAIR })].into_iter();
            let probe = planner.plan_probes(pairs, RegistryVersion(version))[0];
            planner.record_probe(
                probe,
                Some(Finding { position: Position(20), certified_at_ms: None }),
            );
            probe.from.0
        });
        assert_eq!(starts, [7, 20, 7, 20, 7]);
    }
}
