//! The rate at which a destination credits each source's exits, by whichever path they arrive.

use std::collections::{BTreeMap, VecDeque};

use buttonwood_protocol::limits::{MAX_BUNDLE_EXITS, MAX_CHAINS};
use buttonwood_protocol::{ChainId, Quota, Registry, VerifiedClaims};
use buttonwood_runtime::KeyedRateLimiter;
use tokio::time::Instant;

use crate::sequencer::job::{ClaimJob, ClaimOrigin};

const OVER_QUOTA_BUDGET: Quota = Quota { exits_per_second: 1_000, burst_seconds: 1 };
/// A younger delivery never waits, because its source's quota has just bounded it.
pub const MIN_BACKLOG_AGE_MS: u64 = 2_500;

pub struct ClaimBudgets {
    /// By source, and whether the exits are over quota.
    limiters: KeyedRateLimiter<(ChainId, bool)>,
    /// The deliveries that wait for their source's budget. Its credit windows bound each queue.
    deferred: BTreeMap<ChainId, VecDeque<ClaimJob<VerifiedClaims>>>,
}

impl Default for ClaimBudgets {
    fn default() -> Self {
        // Each key brings its own limits.
        let limiters = KeyedRateLimiter::new(0, 0, 2 * MAX_CHAINS);
        Self { limiters, deferred: BTreeMap::new() }
    }
}

impl ClaimBudgets {
    /// Charges for up to `count` first credits of `job`, and returns it with how many were charged.
    /// A backlog's delivery is charged whole and in order, or else kept for [`Self::take_deferred`].
    pub fn charge_job(
        &mut self,
        job: ClaimJob<VerifiedClaims>,
        count: usize,
        timestamp_ms: u64,
        registry: &Registry,
        now: Instant,
    ) -> Option<(ClaimJob<VerifiedClaims>, usize)> {
        let (source, is_over_quota) = (job.bundle.source.chain, job.bundle.inclusion.is_over_quota);
        let record = registry.get_chain(source).filter(|_| !is_over_quota);
        let quota = record.map_or(OVER_QUOTA_BUDGET, |record| record.quota);
        let (rate, burst) =
            (quota.exits_per_second.into(), quota.get_burst_exits().max(MAX_BUNDLE_EXITS as u64));
        let bucket =
            self.limiters.get_bucket_with_limits((source, is_over_quota), rate, burst, now);
        let mut charged_count = bucket.get_available(now).min(count as u64);
        if let ClaimOrigin::Relayer { .. } = job.origin
            && (charged_count < count as u64 || self.deferred.contains_key(&source))
        {
            let age_ms = timestamp_ms.saturating_sub(job.bundle.inclusion.get_checkpoint().time_ms);
            if age_ms >= MIN_BACKLOG_AGE_MS || is_over_quota {
                self.deferred.entry(source).or_default().push_back(job);
                return None;
            }
            charged_count = count as u64;
        }
        bucket.take_saturating(charged_count, now);
        Some((job, charged_count as usize))
    }

    pub fn has_deferred(&self) -> bool {
        !self.deferred.is_empty()
    }

    /// Returns the deferred deliveries, to be tried again before any later one of their sources.
    pub fn take_deferred(
        &mut self,
    ) -> impl DoubleEndedIterator<Item = ClaimJob<VerifiedClaims>> + use<> {
        std::mem::take(&mut self.deferred).into_values().flatten()
    }
}
