//! [`ReturnBudget`]: how many exits a destination returns, shared equally among the sources that wait.

use std::collections::BTreeMap;
use std::time::Duration;

use buttonwood_protocol::ChainId;
use tokio::time::Instant;

/// The most returns in one period.
pub const MAX_PERIOD_RETURNS: usize = 2_000;
const PERIOD: Duration = Duration::from_secs(1);
/// A source counts as waiting for this long after it has asked. It asks once a second.
const WAITING_DURATION: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct ReturnBudget {
    period_end: Option<Instant>,
    used_count: usize,
    /// When each waiting source last asked, and what it has taken in this period.
    sources: BTreeMap<ChainId, (Instant, usize)>,
}

impl ReturnBudget {
    /// Takes up to `count` returns for `source`, and returns how many.
    pub fn take_returns(&mut self, source: ChainId, count: usize, now: Instant) -> usize {
        if self.period_end.is_none_or(|end| end <= now) {
            (self.period_end, self.used_count) = (Some(now + PERIOD), 0);
            self.sources.retain(|_, (asked_at, used_count)| {
                *used_count = 0;
                *asked_at + WAITING_DURATION > now
            });
        }
        let source_count = self.sources.len() + usize::from(!self.sources.contains_key(&source));
        let share = (MAX_PERIOD_RETURNS / source_count).max(1);
        let (asked_at, used_count) = self.sources.entry(source).or_insert((now, 0));
        let free_count =
            share.saturating_sub(*used_count).min(MAX_PERIOD_RETURNS - self.used_count);
        let taken_count = count.min(free_count);
        (*asked_at, *used_count) = (now, *used_count + taken_count);
        self.used_count += taken_count;
        taken_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waiting_sources_share_each_period_equally_and_an_idle_one_frees_its_share() {
        let (mut budget, start) = (ReturnBudget::default(), Instant::now());
        let mut take_all = |second: u32, sources: &[u32]| {
            let now = start + PERIOD * second;
            Vec::from_iter(sources.iter().map(|it| budget.take_returns(ChainId(*it), 5_000, now)))
        };
        assert_eq!(take_all(0, &[0, 0, 1]), [2_000, 0, 0]);
        assert_eq!(take_all(1, &[0, 0, 1]), [1_000, 0, 1_000]);
        assert_eq!(take_all(3, &[0]), [1_000]);
        assert_eq!(take_all(4, &[0]), [2_000]);
    }
}
