//! Delays a member's requests beyond its budget. A refusal costs decoding and a reply, so only a
//! delay bounds the work: it fills the peer's share of requests in flight, and reading then stops.

use std::collections::BTreeMap;
use std::sync::Arc;

use buttonwood_messages::aggregator::AggregatorRequest;
use buttonwood_protocol::{NodeId, measure_encoding};
use buttonwood_runtime::Throttle;
use parking_lot::Mutex;

/// For one chain replica, a second and in a burst.
const BUDGET_BYTES: u64 = 4 << 20;
const MIN_REQUEST_COST_BYTES: u64 = 4 << 10;

/// The keys come from operator-signed node records.
#[derive(Default)]
pub struct RequestThrottle(Mutex<BTreeMap<NodeId, Arc<tokio::sync::Mutex<Throttle>>>>);

impl RequestThrottle {
    pub async fn charge_request(&self, caller: NodeId, request: &mut AggregatorRequest) {
        if caller.get_chain().is_some() {
            let build_throttle = || Arc::new(Throttle::new(BUDGET_BYTES, BUDGET_BYTES).into());
            let throttle = self.0.lock().entry(caller).or_insert_with(build_throttle).clone();
            let cost = MIN_REQUEST_COST_BYTES.max(measure_encoding(request) as u64);
            // The transport does not count a batch's bytes while it waits, and a member's is refused.
            if let AggregatorRequest::SubmitBatch(batch) = request {
                batch.headers = Vec::new();
            }
            throttle.lock().await.charge_cost(cost).await;
        }
    }
}
