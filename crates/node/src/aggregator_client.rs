//! Typed calls to the aggregator's leader.

use std::time::Duration;

use buttonwood_messages::Call;
use buttonwood_messages::aggregator::{
    AggregatorError, AggregatorReply, AggregatorRequest, AggregatorService,
};
use buttonwood_protocol::GroupId;
use buttonwood_transport::{Endpoint, GroupClient, TransportError};

/// Covers the election of a new leader.
const CALL_TIMEOUT: Duration = Duration::from_secs(5);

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
pub struct AggregatorClient(GroupClient<AggregatorService>);

impl AggregatorClient {
    pub fn new(endpoint: &Endpoint) -> Self {
        Self(GroupClient::new(endpoint, GroupId::Aggregator))
    }

    /// Returns why the last call to each replica failed.
    pub fn describe_failures(&self) -> String {
        self.0.describe_failures()
    }

    pub async fn call<C: Call<AggregatorRequest, AggregatorReply>>(
        &self,
        call: C,
    ) -> Result<C::Output, AggregatorCallError> {
        let reply = self.0.call(&call.into(), CALL_TIMEOUT).await??;
        C::extract_output(reply).ok_or(AggregatorCallError::MismatchedReply)
    }
}
