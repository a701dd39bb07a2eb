//! Typed calls to the aggregator's leader.

use std::sync::Arc;
use std::time::Duration;

use buttonwood_messages::Call;
use buttonwood_messages::aggregator::{
    AggregatorError, AggregatorReply, AggregatorRequest, AggregatorService,
};
use buttonwood_protocol::GroupId;
use buttonwood_transport::{Endpoint, GroupClient, TransportError};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::aggregator_forwarding::{ForwardingClient, Response};

/// Covers the election of a new leader.
pub(crate) const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// Below the 10 s for which a sequencer waits for its checker.
const COMMIT_TIMEOUT: Duration = Duration::from_millis(9_500);
const LEADER_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A call that has found no leader for this long, which exceeds most elections, also goes through a follower.
const FORWARDING_DELAY: Duration = Duration::from_millis(1_500);
/// Replaces that delay while followers are forwarding this node's calls.
const REPEATED_FORWARDING_DELAY: Duration = Duration::from_millis(50);
/// Beyond these, each replica gets about 4,000 probes a second during an election.
const MAX_UNDELAYED_CHAIN_COUNT: u32 = 300;
const SEARCH_DELAY_PER_CHAIN: Duration = Duration::from_micros(250);

/// Returns what each of `chain_count` chains adds between its attempts while the aggregator is silent.
pub fn compute_search_delay(chain_count: u32) -> Duration {
    SEARCH_DELAY_PER_CHAIN * chain_count.saturating_sub(MAX_UNDELAYED_CHAIN_COUNT)
}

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
pub struct AggregatorClient(Arc<Shared>);

struct Shared {
    group: GroupClient<AggregatorService>,
    forwarding: ForwardingClient,
    /// The start of the first call after the latest answer.
    unanswered_since: Mutex<Option<Instant>>,
}

impl AggregatorClient {
    pub fn new(endpoint: &Endpoint) -> Self {
        Self(Arc::new(Shared {
            group: GroupClient::new(endpoint, GroupId::Aggregator),
            forwarding: ForwardingClient::new(endpoint),
            unanswered_since: Mutex::default(),
        }))
    }

    /// Slows the search of one of `chain_count` chains, so that together they send a bounded rate of probes.
    pub(crate) fn share_search_rate(&self, chain_count: u32) {
        self.0.group.set_search_delay(compute_search_delay(chain_count));
    }

    /// Returns for how long this node has called in vain. A cancelled call counts until the next answer.
    pub fn get_silence_duration(&self) -> Duration {
        self.0.unanswered_since.lock().map_or(Duration::ZERO, |time| time.elapsed())
    }

    /// A sequencer calls at its start and rarely afterwards, so it need not keep its connections.
    pub(crate) fn close_idle_connections(&self) {
        self.0.group.close_idle_connections();
    }

    /// Returns why the last call to each replica failed.
    pub fn describe_failures(&self) -> String {
        self.0.group.describe_failures()
    }

    pub async fn call<C: Call<AggregatorRequest, AggregatorReply>>(
        &self,
        call: C,
    ) -> Result<C::Output, AggregatorCallError> {
        self.call_with_timeout(call, CALL_TIMEOUT).await
    }

    /// [`Self::call`] for a request that waits for a commit. It waits longer while the leader answers pings,
    /// because on slow disks a repeat would need a whole commit of its own.
    pub async fn call_for_commit<C: Call<AggregatorRequest, AggregatorReply>>(
        &self,
        call: C,
    ) -> Result<C::Output, AggregatorCallError> {
        let wait_for_lost_leader = async {
            sleep(CALL_TIMEOUT).await;
            while self.0.group.find_leader_hint().is_some() {
                sleep(LEADER_CHECK_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            result = self.call_with_timeout(call, COMMIT_TIMEOUT) => result,
            () = wait_for_lost_leader => {
                let (group, cause) = (GroupId::Aggregator, self.describe_failures());
                Err(TransportError::GroupTimeout { group, timeout: CALL_TIMEOUT, cause }.into())
            }
        }
    }

    async fn call_with_timeout<C: Call<AggregatorRequest, AggregatorReply>>(
        &self,
        call: C,
        timeout: Duration,
    ) -> Result<C::Output, AggregatorCallError> {
        let request = call.into();
        self.0.unanswered_since.lock().get_or_insert_with(Instant::now);
        let reply = tokio::select! {
            biased;
            response = self.0.group.call(&request, timeout) => response?,
            response = self.call_through_follower(&request) => response,
        };
        if !matches!(reply, Err(AggregatorError::NotLeader { .. })) {
            *self.0.unanswered_since.lock() = None;
        }
        C::extract_output(reply?).ok_or(AggregatorCallError::MismatchedReply)
    }

    async fn call_through_follower(&self, request: &AggregatorRequest) -> Response {
        loop {
            sleep(if self.0.forwarding.is_in_use() {
                REPEATED_FORWARDING_DELAY
            } else {
                FORWARDING_DELAY
            })
            .await;
            if self.0.group.find_leader_hint().is_none()
                && let Some(response) = Box::pin(self.0.forwarding.forward_call(request)).await
            {
                return response;
            }
        }
    }
}
