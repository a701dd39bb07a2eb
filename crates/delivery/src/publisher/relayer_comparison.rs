//! Finds out whether a relayer with slow receipts is slower than another. It does no IO.
//!
//! Slow receipts may as well come from the source's own host or link. So the source sends an empty push to both
//! relayers at the same time, in several rounds. While all receipts are fast, nothing is sent.

use std::time::Duration;

use buttonwood_protocol::NodeId;
use tokio::time::Instant;

/// A relayer is compared if its receipts take this long on average. It is slow if it takes this much longer
/// than [`MIN_SLOWNESS_FACTOR`] times the other's time.
pub(super) const MIN_SLOW_RECEIPT: Duration = Duration::from_millis(25);
const MIN_SLOWNESS_FACTOR: u32 = 2;
/// One stall is not enough, so the round that was slowest for the suspect does not count.
const ROUND_COUNT: usize = 3;
/// The pause after a comparison doubles between these, until one finds a slow relayer.
const MIN_PAUSE: Duration = Duration::from_secs(2);
const MAX_PAUSE: Duration = Duration::from_secs(32);

#[derive(Default)]
pub(super) struct RelayerComparison {
    /// The suspect and the other relayer, while they are compared.
    relayers: Option<[NodeId; 2]>,
    /// Each round's start, and when the two receipts arrived.
    rounds: Vec<(Instant, [Option<Instant>; 2])>,
    /// The duration and the end of the last pause.
    pause: Option<(Duration, Instant)>,
    /// Counts the comparisons, so that each can take another relayer.
    pub count: usize,
}

pub(super) enum ComparisonStep {
    Probe([NodeId; 2]),
    FoundSlow(NodeId),
}

impl RelayerComparison {
    pub fn may_start(&self, now: Instant) -> bool {
        self.relayers.is_none() && self.pause.is_none_or(|(_, end)| end <= now)
    }

    pub fn start_comparison(&mut self, suspect: NodeId, other: NodeId) {
        (self.relayers, self.rounds) = (Some([suspect, other]), Vec::new());
        self.count += 1;
    }

    /// Call it about once a second.
    pub fn advance(&mut self, now: Instant) -> Option<ComparisonStep> {
        let relayers = self.relayers?;
        if self.rounds.len() < ROUND_COUNT {
            self.rounds.push((now, [None; 2]));
            return Some(ComparisonStep::Probe(relayers));
        }
        let mut durations = Vec::from_iter(
            self.rounds.iter().map(|(start, ends)| ends.map(|end| end.unwrap_or(now) - *start)),
        );
        durations.sort();
        durations.pop();
        let sum_durations = |index: usize| durations.iter().map(|it| it[index]).sum::<Duration>();
        let margin = MIN_SLOW_RECEIPT * durations.len() as u32;
        let is_slow = sum_durations(0) > MIN_SLOWNESS_FACTOR * sum_durations(1) + margin;
        let last_pause = self.pause.filter(|_| !is_slow).map_or(Duration::ZERO, |(pause, _)| pause);
        let pause = (2 * last_pause).clamp(MIN_PAUSE, MAX_PAUSE);
        (self.relayers, self.pause) = (None, Some((pause, now + pause)));
        is_slow.then_some(ComparisonStep::FoundSlow(relayers[0]))
    }

    /// Takes in the receipt of the probe that was sent at `sent_at`.
    pub fn record_receipt(&mut self, relayer: NodeId, sent_at: Instant, now: Instant) {
        let index =
            self.relayers.and_then(|relayers| relayers.iter().position(|it| *it == relayer));
        let round = self.rounds.iter_mut().find(|(start, _)| *start == sent_at);
        if let Some((index, (_, ends))) = index.zip(round) {
            ends[index].get_or_insert(now);
        }
    }
}
