//! Sheds requests before they are decoded, by how long they wait for this server's own CPU.
//!
//! A slow chain plays no part in that wait. Clients take turns, so the heaviest one's requests wait
//! longest and are shed first. See `journal/overload-bounds-in-time.md`.

use std::time::Duration;

use buttonwood_messages::ApiError;
use buttonwood_messages::chain::ClientId;
use buttonwood_runtime::{CallClass, CallGate};

const CALLS_PER_ROUND: usize = 48;
/// Also the refusal's retry delay.
const MAX_WAIT: Duration = Duration::from_secs(1);
/// Decoding and forwarding this much takes about as long as a small call.
const BODY_BYTES_PER_COST: usize = 4 << 10;

pub(crate) struct RequestGate(CallGate);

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
        Self(CallGate::new(CALLS_PER_ROUND))
    }

    pub async fn admit_request(
        &self,
        client: ClientId,
        path: &str,
        body_bytes: usize,
    ) -> Result<(), ApiError> {
        let cost = 1 + (body_bytes / BODY_BYTES_PER_COST) as u64;
        let turn = self.0.wait_for_turn(classify_request(path), client.0, cost);
        tokio::time::timeout(MAX_WAIT, turn).await.map_err(|_| {
            let message = format!("the request has waited {MAX_WAIT:?} for this server's CPU");
            ApiError::from_server_overload(message, MAX_WAIT)
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn busy_server_sheds_only_the_heaviest_client_and_no_poll() {
        let gate = Arc::new(RequestGate::new());
        let send_requests = |(client, method, count): (u64, &'static str, usize)| {
            let requests = Vec::from_iter((0..count).map(|_| {
                let gate = gate.clone();
                tokio::spawn(async move { gate.admit_request(ClientId(client), method, 0).await })
            }));
            async { futures::future::try_join_all(requests).await.unwrap() }
        };
        let results = [(0, "/Submit", 20_000), (1, "/Submit", 100), (0, "/IsClaimed", 400)]
            .map(send_requests);
        // Other work takes 50 ms of each round through the runtime's queue.
        let other_work = tokio::spawn(async {
            for _ in 0..1_000 {
                tokio::time::advance(Duration::from_millis(50)).await;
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
}
