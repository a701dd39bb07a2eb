//! Typed calls to the aggregator's leader.

use std::sync::Arc;
use std::time::Duration;

use buttonwood_messages::Call;
use buttonwood_messages::aggregator::{
    AggregatorError, AggregatorReply, AggregatorRequest, AggregatorService,
};
use buttonwood_protocol::GroupId;
use buttonwood_transport::{Endpoint, GroupClient, TransportError};
use tokio::time::sleep;

use crate::aggregator_forwarding::{ForwardingClient, Response};

/// Covers the election of a new leader.
pub(crate) const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// A call that has found no leader for this long, which exceeds most elections, also goes through a follower.
const FORWARDING_DELAY: Duration = Duration::from_millis(1_500);
/// Replaces that delay while followers are forwarding this node's calls.
const REPEATED_FORWARDING_DELAY: Duration = Duration::from_millis(50);
/// Beyond these, each replica gets about 4,000 probes a second during an election.
const MAX_UNDELAYED_CHAIN_COUNT: u32 = 300;
const SEARCH_DELAY_PER_CHAIN: Duration = Duration::from_micros(250);

#[derive(Debug, thiserror::Error)]
pub enum AggregatorCallError {
    #[error("the aggregator is unreachable: {0}")]
    Unreachable(#[from] TransportError),
    #[error("the aggregator answered: {0}")]
    Refused(#[from] AggregatorError),
    #[error("the aggregator's reply does not match the request")]
    MismatchedReply,
}

#[derive(Clone)]
pub struct AggregatorClient(GroupClient<AggregatorService>, Arc<ForwardingClient>);

impl AggregatorClient {
    pub fn new(endpoint: &Endpoint) -> Self {
        Self(
            GroupClient::new(endpoint, GroupId::Aggregator),
            Arc::new(ForwardingClient::new(endpoint)),
        )
    }

    /// Slows the search of one of `chain_count` chains, so that together they send a bounded rate of probes.
    pub(crate) fn share_search_rate(&self, chain_count: u32) {
        let excess_count = chain_count.saturating_sub(MAX_UNDELAYED_CHAIN_COUNT);
        self.0.set_search_delay(SEARCH_DELAY_PER_CHAIN * excess_count);
    }

    /// Returns why the last call to each replica failed.
    pub fn describe_failures(&self) -> String {
        self.0.describe_failures()
    }

    pub async fn call<C: Call<AggregatorRequest, AggregatorReply>>(
        &self,
        call: C,
    ) -> Result<C::Output, AggregatorCallError> {
        let request = call.into();
        let reply = tokio::select! {
            biased;
            response = self.0.call(&request, CALL_TIMEOUT) => response??,
            response = self.call_through_follower(&request) => response?,
        };
        C::extract_output(reply).ok_or(AggregatorCallError::MismatchedReply)
    }

    async fn call_through_follower(&self, request: &AggregatorRequest) -> Response {
        loop {
            sleep(if self.1.is_in_use() { REPEATED_FORWARDING_DELAY } else { FORWARDING_DELAY })
                .await;
            if self.0.find_leader_hint().is_none()
                && let Some(response) = Box::pin(self.1.forward_call(request)).await
            {
                return response;
            }
        }
    }
}
