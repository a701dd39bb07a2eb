//! [`ReturnBudget`]: how many of the exits that its policy refuses a destination returns, in equal shares by source.

use std::collections::BTreeMap;
use std::time::Duration;

use buttonwood_protocol::ChainId;
use buttonwood_runtime::RateLimiter;
use tokio::time::Instant;

/// A destination's budget, a second. No source sends more refused exits.
pub const MAX_RETURNS_PER_SECOND: u16 = 2_000;
/// A source sends its share once a second, and two of those may arrive together.
const BURST_SECONDS: u64 = 2;
/// All sources together have those bursts, and this much for whichever asks first.
const SLACK_SECONDS: u64 = 1;
/// A source counts as waiting for this long after it has asked.
const WAITING_DURATION: Duration = Duration::from_secs(3);
const CLEANUP_INTERVAL: Duration = Duration::from_secs(1);

pub struct ReturnBudget {
    returns_per_second: u16,
    /// From the first return on, what all sources have left, and when idle ones are next removed.
    total: Option<(RateLimiter, Instant)>,
    sources: BTreeMap<ChainId, WaitingSource>,
}

struct WaitingSource {
    asked_at: Instant,
    share: u64,
    limiter: RateLimiter,
}

fn build_limiter(rate_per_second: u64, now: Instant) -> RateLimiter {
    RateLimiter::new(rate_per_second, BURST_SECONDS * rate_per_second, now)
}

impl ReturnBudget {
    pub fn new(returns_per_second: u16) -> Self {
        Self { returns_per_second, total: None, sources: BTreeMap::new() }
    }

    /// Returns how many exits a second each waiting source may send.
    pub fn get_share(&self) -> u16 {
        (usize::from(self.returns_per_second) / self.sources.len().max(1)).max(1) as u16
    }

    /// Takes up to `count` returns for `source`, and returns how many. Beyond its share, a source gets only
    /// the slack, so it takes nothing from the others. That covers the time until it learns of a lower share.
    pub fn take_returns(&mut self, source: ChainId, count: usize, now: Instant) -> usize {
        let rate = u64::from(self.returns_per_second);
        let burst = (BURST_SECONDS + SLACK_SECONDS) * rate;
        let (total, cleanup_time) =
            self.total.get_or_insert_with(|| (RateLimiter::new(rate, burst, now), now));
        let total_count = total.get_available(now);
        if *cleanup_time <= now {
            *cleanup_time = now + CLEANUP_INTERVAL;
            self.sources.retain(|_, it| it.asked_at + WAITING_DURATION > now);
        }
        let source_count = self.sources.len() + usize::from(!self.sources.contains_key(&source));
        let share = (rate / source_count as u64).max(1);
        let waiting = self.sources.entry(source).or_insert_with(|| WaitingSource {
            asked_at: now,
            share,
            limiter: build_limiter(share, now),
        });
        if std::mem::replace(&mut waiting.share, share) != share {
            let previous = std::mem::replace(&mut waiting.limiter, build_limiter(share, now));
            let excess = (BURST_SECONDS * share).saturating_sub(previous.get_available(now));
            waiting.limiter.take_saturating(excess, now);
        }
        let own_count = waiting.limiter.get_available(now).min(total_count);
        let slack_count = total_count.saturating_sub(BURST_SECONDS * rate);
        let taken_count = own_count.max(slack_count).min(count as u64);
        waiting.asked_at = now;
        waiting.limiter.take_saturating(taken_count, now);
        total.take_saturating(taken_count, now);
        taken_count as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sources_that_ignore_their_share_leave_an_honest_one_all_of_its_own() {
        for greedy_count in [1, 3, 19] {
            let (mut budget, start) = (ReturnBudget::new(2_000), Instant::now());
            let (share, mut total_count) = (2_000 / (greedy_count as usize + 1), 0);
            for step in 0..600 {
                let now = start + Duration::from_millis(100) * step;
                for source in (1..=greedy_count).map(ChainId) {
                    total_count += budget.take_returns(source, 5_000, now);
                }
                if step % 10 == 9 {
                    let count = budget.take_returns(ChainId(0), share, now);
                    assert!(count == share || step < 100, "{count} of {share} in step {step}");
                    assert_eq!(usize::from(budget.get_share()), share);
                    total_count += count;
                }
            }
            assert!((118_000..=126_000).contains(&total_count), "{total_count}");
        }
    }

    #[test]
    fn a_source_loses_only_one_return_to_another_that_has_one_and_gets_its_share_back() {
        let (mut budget, start) = (ReturnBudget::new(2_000), Instant::now());
        for second in 0..12 {
            let now = start + Duration::from_secs(second);
            let expected = if second == 7 { 1_999 } else { 2_000 };
            assert_eq!(budget.take_returns(ChainId(0), 2_000, now), expected);
            if second == 5 {
                assert_eq!(budget.take_returns(ChainId(1), 1, now), 1);
            }
            assert_eq!(budget.get_share(), if (5..8).contains(&second) { 1_000 } else { 2_000 });
        }
    }
}
