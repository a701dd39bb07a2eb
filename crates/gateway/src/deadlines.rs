//! The times that a request's `timeout_ms` and its RPC deadline set.

use std::time::Duration;

use buttonwood_api::limits::MAX_TIMEOUT_MS;
use buttonwood_api::proto;
use buttonwood_messages::chain::CALL_TIMEOUT;
use hyper::HeaderMap;
use tokio::time::Instant;

use crate::chain_search::CHAIN_TIMEOUT;

/// An RPC deadline beyond this never comes before the response.
const MAX_RPC_TIME: Duration = Duration::from_secs(3_600);

#[derive(Clone, Copy)]
pub(crate) struct Deadlines {
    /// After it, no operation is admitted, and no wait goes on.
    pub timeout: Instant,
    /// Leaves the response time to reach its client before the RPC deadline.
    response: Instant,
    /// How long the request has waited for this server's CPU.
    pub queue_time: Duration,
}

pub(crate) trait TimedRequest {
    fn get_timeout_ms(&self) -> Option<u32> {
        None
    }
}

impl TimedRequest for proto::WithdrawRequest {}
impl TimedRequest for proto::TransferRequest {}
impl TimedRequest for proto::CreateTokenRequest {}
impl TimedRequest for proto::MintTokenRequest {}
impl TimedRequest for proto::IsClaimedRequest {}

macro_rules! expose_timeouts {
    ($($request:ident),*) => {$(
        impl TimedRequest for proto::$request {
            fn get_timeout_ms(&self) -> Option<u32> {
                self.timeout_ms
            }
        }
    )*};
}

expose_timeouts!(Operation, SubmitBatchRequest, WaitForSettlementRequest);

/// Returns the time that a request's headers give it. The RPC layer's parser is private.
pub(crate) fn parse_rpc_time(headers: &HeaderMap) -> Option<Duration> {
    let get_text = |name| headers.get(name)?.to_str().ok();
    let parse_grpc_time = |text: &str| {
        let (digits, unit) = text.split_at_checked(text.len().checked_sub(1)?)?;
        let unit = match unit {
            "H" => Duration::from_secs(3_600),
            "M" => Duration::from_secs(60),
            "S" => Duration::from_secs(1),
            "m" => Duration::from_millis(1),
            "u" => Duration::from_micros(1),
            "n" => Duration::from_nanos(1),
            _ => return None,
        };
        unit.checked_mul(digits.parse().ok()?)
    };
    let rpc_time = get_text("grpc-timeout")
        .and_then(parse_grpc_time)
        .or_else(|| get_text("connect-timeout-ms")?.parse().ok().map(Duration::from_millis));
    rpc_time.map(|time| time.min(MAX_RPC_TIME))
}

/// Returns until when a request that arrives now may be queued, or its refusal held.
pub(crate) fn compute_queue_deadline(rpc_time: Option<Duration>) -> Instant {
    Instant::now() + rpc_time.unwrap_or(MAX_RPC_TIME) / 4 * 3
}

impl Deadlines {
    /// `rpc_time` is what is left of the call's `grpc-timeout` or `connect-timeout-ms`.
    pub fn new(timeout_ms: Option<u32>, rpc_time: Option<Duration>) -> Self {
        let timeout = timeout_ms.map(|ms| Duration::from_millis(ms.min(MAX_TIMEOUT_MS).into()));
        let response_time = rpc_time.unwrap_or(MAX_RPC_TIME).min(MAX_RPC_TIME) / 10 * 9;
        let max_timeout = response_time - CHAIN_TIMEOUT.min(response_time / 4);
        let now = Instant::now();
        Self {
            timeout: now + timeout.unwrap_or(CALL_TIMEOUT).min(max_timeout),
            response: now + response_time,
            queue_time: Duration::ZERO,
        }
    }

    /// Counts both times from the request's arrival, `queue_time` before it was decoded.
    pub fn add_queue_time(self, queue_time: Duration) -> Self {
        let subtract = |time: Instant| time.checked_sub(queue_time).unwrap_or(time);
        Self { timeout: subtract(self.timeout), response: subtract(self.response), queue_time }
    }

    /// Returns when to give up a read that starts now, and that the response needs.
    pub fn compute_read_deadline(self) -> Instant {
        self.response.min(Instant::now() + CHAIN_TIMEOUT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn request_is_queued_for_three_quarters_of_a_well_formed_rpc_time() {
        let cases = [
            ("connect-timeout-ms", "1000", 750),
            ("grpc-timeout", "2S", 1_500),
            ("grpc-timeout", "400000u", 300),
            ("grpc-timeout", "99999999H", 2_700_000),
            ("grpc-timeout", "", 2_700_000),
            ("connect-timeout-ms", "-1", 2_700_000),
        ];
        for (name, value, expected_ms) in cases {
            let headers = HeaderMap::from_iter([(name.parse().unwrap(), value.parse().unwrap())]);
            let time = compute_queue_deadline(parse_rpc_time(&headers)) - Instant::now();
            assert_eq!(time.as_millis(), expected_ms, "{name}: {value}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn time_in_the_queue_counts_toward_both_deadlines() {
        let deadlines = Deadlines::new(None, Some(Duration::from_secs(20)));
        let Deadlines { timeout, response, .. } = deadlines.add_queue_time(Duration::from_secs(8));
        assert_eq!([timeout, response].map(|time| (time - Instant::now()).as_secs()), [7, 10]);
    }

    #[tokio::test(start_paused = true)]
    async fn wait_and_last_read_end_before_the_rpc_deadline() {
        let compute_times_ms = |(timeout_ms, rpc_time_ms): (_, Option<u64>)| {
            let deadlines = Deadlines::new(timeout_ms, rpc_time_ms.map(Duration::from_millis));
            let times = [deadlines.timeout, deadlines.compute_read_deadline()];
            times.map(|time| (time - Instant::now()).as_millis())
        };
        let cases = [
            (None, None),
            (Some(u32::MAX), Some(u64::MAX)),
            (Some(100), Some(20_000)),
            (Some(60_000), Some(20_000)),
            (None, Some(2_000)),
            (None, Some(0)),
        ];
        assert_eq!(
            cases.map(compute_times_ms),
            [
                [15_000, 3_000],
                [60_000, 3_000],
                [100, 3_000],
                [15_000, 3_000],
                [1_350, 1_800],
                [0, 0]
            ]
        );
    }
}
