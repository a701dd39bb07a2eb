//! Sheds requests before they are decoded, by how long they wait for this server's own CPU.
//!
//! A slow chain plays no part in that wait. Clients take turns, so the heaviest one's requests wait
//! longest and are shed first. A refusal costs about as much CPU as a call, and its retry as much again, so
//! a request waits for as long as its client does. See `journal/network/overload-bounds-in-time.md`.

use std::time::Duration;

use buttonwood_messages::ApiError;
use buttonwood_messages::chain::ClientId;
use buttonwood_runtime::{CallClass, CallGate};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until};

const CALLS_PER_ROUND: usize = 48;
/// With the time for which a refusal is held, it is below the timeout of the SDKs' attempts.
const MAX_WAIT: Duration = Duration::from_secs(8);
/// Also the refusal's retry delay.
const SHORT_WAIT: Duration = Duration::from_secs(1);
/// The requests that wait for longer than `SHORT_WAIT`. Each takes a few KiB beside its body.
const MAX_LONG_WAITS: usize = 1 << 17;
/// Decoding and forwarding this much takes about as long as a small call.
const BODY_BYTES_PER_COST: usize = 4 << 10;

pub(crate) struct RequestGate {
    turns: CallGate,
    long_waits: Semaphore,
}

/// How long a request has waited for its turn.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct QueueTime(pub Duration);

fn classify_request(path: &str) -> CallClass {
    match path.rsplit('/').next().unwrap_or_default() {
        "Withdraw" | "Transfer" | "CreateToken" | "MintToken" | "Submit" | "SubmitBatch" => {
            CallClass::Submission
        }
        "IsClaimed" | "GetTransferStatus" | "GetReceipt" | "WaitForSettlement"
        | "WaitForCredits" | "GetClaimProof" | "Claim" | "ClaimBatch" | "SubscribeExits"
        | "SubscribeCredits" | "GetChainView" | "CheckWitness" | "SubmitHeaders"
        | "GetRetirementProof" => CallClass::Completion,
        _ => CallClass::Read,
    }
}

impl RequestGate {
    pub fn new() -> Self {
        Self { turns: CallGate::new(CALLS_PER_ROUND), long_waits: Semaphore::new(MAX_LONG_WAITS) }
    }

    pub async fn admit_request(
        &self,
        client: ClientId,
        path: &str,
        body_bytes: usize,
        deadline: Instant,
    ) -> Result<QueueTime, ApiError> {
        let cost = 1 + (body_bytes / BODY_BYTES_PER_COST) as u64;
        let class = classify_request(path);
        if self.turns.try_take_turn(class, client.0, cost) {
            return Ok(QueueTime::default());
        }
        Box::pin(self.wait_for_turn(class, client, cost, deadline)).await
    }

    async fn wait_for_turn(
        &self,
        class: CallClass,
        client: ClientId,
        cost: u64,
        deadline: Instant,
    ) -> Result<QueueTime, ApiError> {
        let started_at = Instant::now();
        let expiry = async {
            sleep_until(deadline.min(started_at + SHORT_WAIT)).await;
            if let Ok(_permit) = self.long_waits.try_acquire() {
                sleep_until(deadline.min(started_at + MAX_WAIT)).await;
            }
        };
        let is_admitted = tokio::select! {
            biased;
            () = self.turns.wait_for_turn(class, client.0, cost) => true,
            () = expiry => false,
        };
        let queue_time = started_at.elapsed();
        is_admitted.then_some(QueueTime(queue_time)).ok_or_else(|| {
            let message = format!("the request has waited {queue_time:.0?} for this server's CPU");
            ApiError::from_server_overload(message, SHORT_WAIT)
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use futures::FutureExt;
    use tokio::task::unconstrained;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn busy_server_sheds_only_the_heaviest_client_and_no_poll() {
        let gate = Arc::new(RequestGate::new());
        let send_requests = |(client, method, count): (u64, &'static str, usize)| {
            let requests = Vec::from_iter((0..count).map(|_| {
                let gate = gate.clone();
                tokio::spawn(async move {
                    gate.admit_request(ClientId(client), method, 0, Instant::now() + MAX_WAIT).await
                })
            }));
            async { futures::future::try_join_all(requests).await.unwrap() }
        };
        let results = [(0, "/Submit", 20_000), (1, "/Submit", 100), (0, "/IsClaimed", 400)]
            .map(send_requests);
        // Other work takes 400 ms of each round through the runtime's queue.
        let other_work = tokio::spawn(async {
            for _ in 0..1_000 {
                tokio::time::advance(Duration::from_millis(400)).await;
            }
        });
        let mut shed_counts = Vec::new();
        for results in results {
            let errors = Vec::from_iter(results.await.into_iter().filter_map(Result::err));
            assert!(errors.iter().all(|error| error.is_server_overloaded && error.is_retriable()));
            shed_counts.push(errors.len());
        }
        other_work.abort();
        assert!(shed_counts[0] > 10_000 && shed_counts[1..] == [0, 0], "{shed_counts:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn backlog_of_a_few_seconds_is_shed_only_beyond_the_long_waits_or_its_deadline() {
        let cases = [(MAX_LONG_WAITS, 60, false), (100, 60, true), (MAX_LONG_WAITS, 2, true)];
        for (long_wait_count, deadline_s, expects_shedding) in cases {
            let deadline = Instant::now() + Duration::from_secs(deadline_s);
            let long_waits = Semaphore::new(long_wait_count);
            let gate = RequestGate { long_waits, ..RequestGate::new() };
            let admit_request = |_| {
                Box::pin(unconstrained(gate.admit_request(ClientId(0), "/Submit", 0, deadline)))
            };
            let (mut requests, mut results) =
                (Vec::from_iter((0..3_000).map(admit_request)), Vec::new());
            // Each round through the runtime's queue takes 100 ms.
            while !requests.is_empty() {
                requests.retain_mut(|it| it.now_or_never().map(|it| results.push(it)).is_none());
                tokio::time::advance(Duration::from_millis(100)).await;
            }
            assert_eq!(results.iter().any(Result::is_err), expects_shedding);
            let max_time = results.iter().flatten().map(|time| time.0).max();
            assert!(max_time > Some(SHORT_WAIT), "{max_time:?} with {long_wait_count} long waits");
        }
    }
}
