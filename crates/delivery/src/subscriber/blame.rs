//! Decides whether an invalid or missing bundle is a reason to change the primary relayer.
//!
//! Either may be the fault of the relayer or of the source, and a destination cannot tell which. So
//! it blames the relayer, but accepts evidence about one source only once in [`BLAME_INTERVAL`].

use std::collections::BTreeMap;
use std::time::Duration;

use buttonwood_protocol::ChainId;
use tokio::time::Instant;

const BLAME_INTERVAL: Duration = Duration::from_secs(300);
/// Two rescan rounds at most this far apart must credit exits that the subscriptions missed. One
/// alone can follow from a source's failover.
const MAX_SUSPECT_ROUND_DISTANCE: u64 = 6;

#[derive(Default)]
pub(super) struct Blame {
    last_blame_times: BTreeMap<ChainId, Instant>,
    /// The last rescan round that credited an exit that the present relayer missed, and its source.
    suspicion: Option<(u64, ChainId)>,
}

impl Blame {
    pub fn clear_suspicion(&mut self) {
        self.suspicion = None;
    }

    /// Returns whether to change the relayer.
    pub fn record_invalid_bundle(&mut self, source: ChainId, now: Instant) -> bool {
        let is_credible = self.is_credible(source, now);
        if is_credible {
            self.last_blame_times.insert(source, now);
        }
        is_credible
    }

    /// Returns whether to change the relayer.
    pub fn record_missed_exit(&mut self, source: ChainId, round: u64, now: Instant) -> bool {
        if !self.is_credible(source, now) {
            return false;
        }
        match self.suspicion {
            Some((earlier_round, _)) if round <= earlier_round => false,
            Some((earlier_round, earlier_source))
                if round - earlier_round <= MAX_SUSPECT_ROUND_DISTANCE =>
            {
                self.last_blame_times.extend([(earlier_source, now), (source, now)]);
                true
            }
            _ => {
                self.suspicion = Some((round, source));
                false
            }
        }
    }

    fn is_credible(&self, source: ChainId, now: Instant) -> bool {
        self.last_blame_times.get(&source).is_none_or(|time| *time + BLAME_INTERVAL <= now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_source_causes_one_change_of_relayer_in_an_interval() {
        let (mut blame, now) = (Blame::default(), Instant::now());
        assert!(blame.record_invalid_bundle(ChainId(1), now));
        assert!(!blame.record_invalid_bundle(ChainId(1), now + BLAME_INTERVAL / 2));
        assert!((1..10).all(|round| !blame.record_missed_exit(ChainId(1), round, now)));
        assert!(blame.record_invalid_bundle(ChainId(2), now));
        assert!(blame.record_invalid_bundle(ChainId(1), now + BLAME_INTERVAL));
    }

    #[test]
    fn missed_exits_count_only_in_two_nearby_rounds() {
        let (mut blame, now) = (Blame::default(), Instant::now());
        let verdicts = [1, 1, 20, 21].map(|round| blame.record_missed_exit(ChainId(1), round, now));
        assert_eq!(verdicts, [false, false, false, true]);
    }
}
