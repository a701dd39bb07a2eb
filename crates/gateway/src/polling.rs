//! Slows down clients that poll for a credit while this server lacks CPU.
//!
//! The SDK of release 0.3.0 polls from 10 ms on, so a slower network would get more polls for each
//! transfer. See `journal/network/overload-bounds-in-time.md`.

use std::time::Duration;

use buttonwood_api::proto;
use buttonwood_messages::chain::ClientId;
use tokio::time::{Instant, sleep, timeout_at};

use crate::deadlines::Deadlines;
use crate::gateway::{CallResult, Gateway};

/// A poll that has waited this long for the CPU has met an overload, of its own client or of all.
const MIN_OVERLOADED_QUEUE_TIME: Duration = Duration::from_millis(100);
/// About the time in which a saturated host credits an exit.
const REPEAT_DELAY: Duration = Duration::from_millis(800);

/// Under overload, repeats a `read` without a final result once, which costs less than another request.
async fn repeat_poll<T, F: Future<Output = CallResult<T>>>(
    deadlines: Deadlines,
    read: impl Fn() -> F,
    is_final: impl Fn(&T) -> bool,
) -> CallResult<T> {
    let first = read().await?;
    if is_final(&first)
        || deadlines.queue_time < MIN_OVERLOADED_QUEUE_TIME
        || Instant::now() + REPEAT_DELAY > deadlines.timeout
    {
        return Ok(first);
    }
    sleep(REPEAT_DELAY).await;
    // The first result held during the call too.
    let second = timeout_at(deadlines.compute_read_deadline(), read()).await;
    Ok(second.ok().and_then(Result::ok).unwrap_or(first))
}

impl Gateway {
    pub async fn poll_claim(
        &self,
        client: ClientId,
        request: proto::IsClaimedRequest,
        deadlines: Deadlines,
    ) -> CallResult<proto::IsClaimedResponse> {
        let read = || self.is_claimed(client, request.clone());
        repeat_poll(deadlines, read, |response| response.claimed == Some(true)).await
    }
}

#[cfg(test)]
mod tests {
    use buttonwood_messages::{ApiError, ErrorCode};
    use parking_lot::Mutex;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_queued_poll_without_a_credit_and_with_time_left_is_repeated() {
        // `None` is a failed read.
        let cases = [
            (99, None, [Some(false), Some(true)], (false, 0)),
            (100, None, [Some(true), None], (true, 0)),
            (100, None, [Some(false), Some(true)], (true, 800)),
            (100, None, [Some(false), None], (false, 800)),
            (100, Some(Duration::from_secs(1)), [Some(false), Some(true)], (false, 0)),
        ];
        for (queue_time_ms, rpc_time, results, expected) in cases {
            let deadlines =
                Deadlines::new(None, rpc_time).add_queue_time(Duration::from_millis(queue_time_ms));
            let (results, started_at) = (Mutex::new(results.into_iter()), Instant::now());
            let read = || {
                let error = ApiError::new(ErrorCode::Unavailable, "cause");
                std::future::ready(results.lock().next().unwrap().ok_or(error.into()))
            };
            let is_claimed = repeat_poll(deadlines, read, |is_claimed| *is_claimed).await.unwrap();
            assert_eq!((is_claimed, started_at.elapsed().as_millis()), expected);
        }
    }
}
