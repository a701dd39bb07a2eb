//! Limits each chain's authenticated hub calls, and admits each signed call once, so that a copy of
//! one cannot use up the chain's allowance. Copies of calls that another gateway has answered are
//! older than the chain's own calls, and old calls have a separate, smaller allowance.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{ChainId, HubNonce, PublicKey};
use buttonwood_runtime::RateLimiter;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

const CALLS_PER_SECOND: u64 = 100;
const MAX_CONCURRENT_CALLS: usize = 4;
/// The highest nonces that are kept. A lower one is refused.
const MAX_NONCES: usize = 512;
/// A call is old if its nonce's time is more than this below the highest of its chain.
const MAX_NONCE_LAG_MS: u64 = 1_000;

/// Holds an entry only for chains of the registry.
#[derive(Default)]
pub(crate) struct HubAdmission(Mutex<BTreeMap<ChainId, ChainUsage>>);

struct ChainUsage {
    key: PublicKey,
    nonces: BTreeSet<HubNonce>,
    current_calls: Allowance,
    old_calls: Allowance,
}

struct Allowance {
    limiter: RateLimiter,
    permits: Arc<Semaphore>,
}

impl Allowance {
    fn new(calls_per_second: u64, max_concurrent_calls: usize, now: Instant) -> Self {
        Self {
            limiter: RateLimiter::new(calls_per_second, calls_per_second, now),
            permits: Arc::new(Semaphore::new(max_concurrent_calls)),
        }
    }

    fn try_acquire(&mut self, now: Instant) -> Option<OwnedSemaphorePermit> {
        self.permits.clone().try_acquire_owned().ok().filter(|_| self.limiter.try_take(1, now))
    }
}

pub(crate) type HubPermit = OwnedSemaphorePermit;

impl HubAdmission {
    /// `key` is the registry's key of `chain`, and has signed `nonce`.
    pub fn admit_call(
        &self,
        chain: ChainId,
        key: PublicKey,
        nonce: HubNonce,
    ) -> Result<HubPermit, ApiError> {
        let (mut chains, now) = (self.0.lock(), Instant::now());
        let usage = chains.entry(chain).or_insert_with(|| ChainUsage {
            key,
            nonces: BTreeSet::new(),
            current_calls: Allowance::new(CALLS_PER_SECOND, MAX_CONCURRENT_CALLS, now),
            old_calls: Allowance::new(CALLS_PER_SECOND / 2, 1, now),
        });
        // The holder of a stolen key may have signed the highest possible nonces.
        if std::mem::replace(&mut usage.key, key) != key {
            usage.nonces.clear();
        }
        let is_new = usage.nonces.insert(nonce);
        let evicted = if usage.nonces.len() > MAX_NONCES { usage.nonces.pop_first() } else { None };
        if !is_new || evicted == Some(nonce) {
            let message = format!(
                "authorization: the nonce is used or below the last {MAX_NONCES} of chain {chain}"
            );
            return Err(ApiError::new(ErrorCode::PermissionDenied, message));
        }
        let refuse_call = || {
            let message = format!(
                "chain {chain} exceeds {CALLS_PER_SECOND} hub calls a second or \
                 {MAX_CONCURRENT_CALLS} at once, or half that rate or 1 at once with nonces over \
                 {MAX_NONCE_LAG_MS} ms below its highest"
            );
            ApiError::new(ErrorCode::Overloaded, message)
        };
        let is_old = usage
            .nonces
            .last()
            .is_some_and(|highest| highest.time_ms - nonce.time_ms > MAX_NONCE_LAG_MS);
        let allowance = if is_old { &mut usage.old_calls } else { &mut usage.current_calls };
        allowance.try_acquire(now).ok_or_else(refuse_call)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::advance;

    use super::*;

    fn admit_call(admission: &HubAdmission, chain: u32, time_ms: u64) -> Option<ErrorCode> {
        let nonce = HubNonce { time_ms, random: 0 };
        let result = admission.admit_call(ChainId(chain), PublicKey([1; 32]), nonce);
        result.err().map(|error| error.code)
    }

    #[tokio::test(start_paused = true)]
    async fn replays_use_no_allowance_and_a_flood_uses_only_its_own() {
        let admission = HubAdmission::default();
        assert_eq!(admit_call(&admission, 0, 0), None);
        for _ in 0..1_000 {
            assert_eq!(admit_call(&admission, 0, 0), Some(ErrorCode::PermissionDenied));
        }
        let admitted = (1..1_000).filter(|time_ms| admit_call(&admission, 0, *time_ms).is_none());
        assert_eq!(admitted.count() as u64, CALLS_PER_SECOND - 1);
        assert_eq!(admit_call(&admission, 0, 0), Some(ErrorCode::PermissionDenied));
        assert_eq!(admit_call(&admission, 1, 0), None);
    }

    #[tokio::test(start_paused = true)]
    async fn copies_from_another_gateway_leave_the_whole_allowance() {
        let admission = HubAdmission::default();
        let start_call = |time_ms| {
            admission.admit_call(ChainId(0), PublicKey([1; 32]), HubNonce { time_ms, random: 0 })
        };
        assert_eq!(admit_call(&admission, 0, 60_000), None);
        let open_copies = Vec::from_iter((0..4).flat_map(start_call));
        assert_eq!(admit_call(&admission, 0, 60_001), None);
        drop(open_copies);
        (4..1_000).for_each(|time_ms| drop(start_call(time_ms)));
        for time_ms in 60_002..60_100 {
            assert_eq!(admit_call(&admission, 0, time_ms), None);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn flooding_chain_is_admitted_at_its_rate() {
        let (admission, mut times_ms) = (HubAdmission::default(), 0..);
        let mut count_admitted = || {
            let codes =
                times_ms.by_ref().take(300).map(|time_ms| admit_call(&admission, 0, time_ms));
            let refusals = Vec::from_iter(codes.flatten());
            assert!(refusals.iter().all(|code| *code == ErrorCode::Overloaded), "{refusals:?}");
            300 - refusals.len()
        };
        assert_eq!(count_admitted(), 100);
        for (delay_ms, expected_count) in [(0, 0), (250, 25), (60_000, 100)] {
            advance(Duration::from_millis(delay_ms)).await;
            assert_eq!(count_admitted(), expected_count, "delay_ms={delay_ms}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn fifth_concurrent_call_is_refused_until_one_ends() {
        let admission = HubAdmission::default();
        let start_call = |time_ms| {
            admission.admit_call(ChainId(0), PublicKey([1; 32]), HubNonce { time_ms, random: 0 })
        };
        let mut permits = Vec::from_iter((0..4).map(|time_ms| start_call(time_ms).unwrap()));
        assert_eq!(admit_call(&admission, 0, 4), Some(ErrorCode::Overloaded));
        assert_eq!(admit_call(&admission, 1, 4), None);
        permits.pop();
        assert_eq!(admit_call(&admission, 0, 5), None);
    }

    #[tokio::test(start_paused = true)]
    async fn new_key_is_admitted_after_the_old_one_signed_the_highest_nonces() {
        let admission = HubAdmission::default();
        for offset in 0..MAX_NONCES as u64 {
            admit_call(&admission, 0, u64::MAX - offset);
        }
        advance(Duration::from_secs(1)).await;
        assert_eq!(admit_call(&admission, 0, 7), Some(ErrorCode::PermissionDenied));
        let nonce = HubNonce { time_ms: 7, random: 0 };
        assert!(admission.admit_call(ChainId(0), PublicKey([2; 32]), nonce).is_ok());
    }
}
