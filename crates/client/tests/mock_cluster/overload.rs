//! What the SDK does after `OVERLOADED`.

use std::time::{Duration, Instant};

use buttonwood_client::protocol::ChainId;
use buttonwood_client::*;

use crate::mock_server::*;

const HINT: Duration = Duration::from_millis(400);

/// Returns how many calls each of two gateways got, and how long a call took that the first refuses once.
async fn call_overloaded_gateway(error: ApiError) -> ([usize; 2], Duration) {
    let first = MockServer::start().await;
    let second = first.start_peer(Default::default()).await;
    let client = first.connect().await.with_urls(&[&first.address, &second.address]).unwrap();
    first.rewrite_next_reply(|_| Err(error));
    let started_at = Instant::now();
    client.get_claim_policy(ChainId(0)).await.unwrap();
    ([&first, &second].map(|server| server.lock_state().requests.len()), started_at.elapsed())
}

#[tokio::test]
async fn call_to_an_overloaded_chain_stays_at_its_gateway_and_obeys_the_hint() {
    let (call_counts, elapsed) = call_overloaded_gateway(ApiError::from_overload("", HINT)).await;
    assert_eq!(call_counts, [2, 0]);
    assert!(elapsed >= HINT, "{elapsed:?}");
}

#[tokio::test]
async fn call_leaves_a_gateway_whose_overload_is_its_own() {
    let (call_counts, _) = call_overloaded_gateway(ApiError::from_server_overload("", HINT)).await;
    assert_eq!(call_counts, [1, 1]);
}
