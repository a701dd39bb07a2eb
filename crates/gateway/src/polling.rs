//! Answers a client that polls for a credit later, while this server's host lacks CPU.
//!
//! The SDKs of release 0.3.0 poll from 10 ms on, so a slower network would get more polls for each
//! transfer. See `journal/network/overload-bounds-in-time.md`.

use std::hash::{BuildHasher, Hash};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use buttonwood_api::proto;
use buttonwood_messages::chain::ClientId;
use foldhash::quality::FixedState;
use tokio::time::{Instant, sleep, timeout_at};

use crate::deadlines::Deadlines;
use crate::gateway::{CallResult, Gateway};

/// A poll that has waited this long for the CPU has met an overload, of its own client or of all.
const MIN_OVERLOADED_QUEUE_TIME: Duration = Duration::from_millis(100);
/// The bounds of the time between two reads. A saturated host credits an exit in about the longer one.
const MIN_READ_INTERVAL: Duration = Duration::from_millis(100);
const MAX_READ_INTERVAL: Duration = Duration::from_millis(800);
/// How long a repeated poll is held.
const MAX_HOLD_TIME: Duration = Duration::from_secs(5);
const RECENT_POLL_COUNT: usize = 1 << 16;

/// The hashes of the polls that had no final result on a busy host. A collision only changes a delay.
#[derive(Default)]
pub(crate) struct RecentPolls(OnceLock<Box<[AtomicU64]>>);

impl RecentPolls {
    /// Returns whether `poll` was there already.
    fn insert_poll(&self, poll: impl Hash) -> bool {
        let slots = self.0.get_or_init(|| (0..RECENT_POLL_COUNT).map(|_| 0.into()).collect());
        let hash = FixedState::default().hash_one(poll);
        slots[hash as usize % RECENT_POLL_COUNT].swap(hash, Ordering::Relaxed) == hash
    }
}

/// On a busy host, repeats a `read` without a final result, which costs less than another request. A
/// client's first poll is held only under overload, and only for one more read.
async fn repeat_poll<T, F: Future<Output = CallResult<T>>>(
    (deadlines, epoch_interval): (Deadlines, Duration),
    is_repeated: impl FnOnce() -> bool,
    read: impl Fn() -> F,
    is_final: impl Fn(&T) -> bool,
) -> CallResult<T> {
    let mut result = read().await?;
    let is_overloaded = deadlines.queue_time >= MIN_OVERLOADED_QUEUE_TIME;
    if is_final(&result) || epoch_interval.is_zero() && !is_overloaded {
        return Ok(result);
    }
    let (interval, hold_time) = match (is_overloaded, is_repeated()) {
        (true, false) => (MAX_READ_INTERVAL, MAX_READ_INTERVAL),
        (true, true) => (MAX_READ_INTERVAL, MAX_HOLD_TIME),
        (false, false) => return Ok(result),
        (false, true) => {
            (epoch_interval.clamp(MIN_READ_INTERVAL, MAX_READ_INTERVAL), MAX_HOLD_TIME)
        }
    };
    let mut now = Instant::now();
    let end = deadlines.timeout.min(now + hold_time);
    while !is_final(&result) && now + interval <= end {
        sleep(interval).await;
        // The previous result held during the call too.
        let Ok(Ok(later)) = Box::pin(timeout_at(deadlines.compute_read_deadline(), read())).await
        else {
            break;
        };
        (result, now) = (later, Instant::now());
    }
    Ok(result)
}

impl Gateway {
    /// Returns that of a gateway's host, which is zero while the host has spare CPU.
    pub fn get_epoch_interval(&self) -> Duration {
        let host = self.backend.get_hub_context().map(|context| context.get_host());
        host.map_or(Duration::ZERO, |host| host.get_load().epoch_interval)
    }

    pub async fn poll_claim(
        &self,
        client: ClientId,
        request: proto::IsClaimedRequest,
        deadlines: Deadlines,
    ) -> CallResult<proto::IsClaimedResponse> {
        let is_repeated = || {
            self.admission.get_recent_polls().insert_poll((
                client,
                request.source,
                request.position,
            ))
        };
        let read = || self.is_claimed(client, request.clone());
        let is_final = |response: &proto::IsClaimedResponse| response.claimed == Some(true);
        repeat_poll((deadlines, self.get_epoch_interval()), is_repeated, read, is_final).await
    }
}

#[cfg(test)]
mod tests {
    use buttonwood_messages::{ApiError, ErrorCode};
    use parking_lot::Mutex;

    use super::*;

    /// `None` is a failed read, and reads beyond `results` find no credit. Returns the answer and its time.
    async fn run_poll(
        (queue_time_ms, epoch_interval_ms, is_repeated): (u64, u64, bool),
        rpc_time: Option<Duration>,
        results: &[Option<bool>],
    ) -> (bool, u128) {
        let deadlines =
            Deadlines::new(None, rpc_time).add_queue_time(Duration::from_millis(queue_time_ms));
        let (results, started_at) = (Mutex::new(results.iter().copied()), Instant::now());
        let read = || {
            let error = ApiError::new(ErrorCode::Unavailable, "cause");
            std::future::ready(results.lock().next().unwrap_or(Some(false)).ok_or(error.into()))
        };
        let times = (deadlines, Duration::from_millis(epoch_interval_ms));
        let is_claimed = repeat_poll(times, || is_repeated, read, |it| *it).await.unwrap();
        (is_claimed, started_at.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn first_poll_is_repeated_only_if_it_has_queued_and_has_no_credit_and_time_left() {
        let cases = [
            (99, None, [Some(false), Some(true)], (false, 0)),
            (100, None, [Some(true), None], (true, 0)),
            (100, None, [Some(false), Some(true)], (true, 800)),
            (100, None, [Some(false), Some(false)], (false, 800)),
            (100, None, [Some(false), None], (false, 800)),
            (100, Some(Duration::from_secs(1)), [Some(false), Some(true)], (false, 0)),
        ];
        for (queue_time_ms, rpc_time, results, expected) in cases {
            assert_eq!(run_poll((queue_time_ms, 300, false), rpc_time, &results).await, expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn repeated_poll_waits_for_its_credit_only_on_a_busy_host() {
        let third = &[Some(false), Some(false), Some(true)][..];
        let cases = [
            (0, 0, third, (false, 0)),
            (0, 20, third, (true, 200)),
            (0, 300, third, (true, 600)),
            (100, 0, third, (true, 1_600)),
            (0, 300, &[], (false, 4_800)),
        ];
        for (queue_time_ms, interval_ms, results, expected) in cases {
            assert_eq!(run_poll((queue_time_ms, interval_ms, true), None, results).await, expected);
        }
        let polls = RecentPolls::default();
        assert_eq!([1, 2, 1].map(|poll| polls.insert_poll(poll)), [false, false, true]);
    }
}
