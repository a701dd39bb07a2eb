//! Calls to the aggregator's leader through one of its followers.
//!
//! A node may be cut off from only the leader. Its complaint must not move the leadership, because a
//! member can lie, so a follower forwards its calls instead.

use std::sync::Arc;
use std::time::Duration;

use buttonwood_messages::aggregator::{AggregatorError, AggregatorRequest, AggregatorService};
use buttonwood_protocol::{GroupId, NodeId, NodeRecord, SignedNodeRecord, list_replicas};
use buttonwood_transport::{Endpoint, ResponseSink, RpcClient, Service, serve_rpc};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::aggregator_client::CALL_TIMEOUT;

/// The attempt continues in the background.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(100);
/// The largest frame of a handshake, which carries a record.
const MAX_RECORD_BYTES: usize = 2_048;

pub(crate) type Response = <AggregatorService as Service>::Response;

/// Makes the caller treat the replica as unreachable.
const REFUSAL: Response = Err(AggregatorError::NotLeader { leader: None });

/// From a caller to a follower, or with `IS_FROM_FOLLOWER` from that to the leader. A request has the
/// caller's record, because the follower may have missed its replacement or a rotation of the operator's key.
struct ForwardingService<const IS_FROM_FOLLOWER: bool>;

impl<const IS_FROM_FOLLOWER: bool> Service for ForwardingService<IS_FROM_FOLLOWER> {
    const ID: u8 = if IS_FROM_FOLLOWER { 44 } else { 43 };
    const NAME: &str = "aggregator forwarding";
    type Request = (SignedNodeRecord, AggregatorRequest);
    type Response = Response;
    const MAX_REQUEST_BYTES: usize = AggregatorService::MAX_REQUEST_BYTES + MAX_RECORD_BYTES;
    const MAX_RESPONSE_BYTES: usize = AggregatorService::MAX_RESPONSE_BYTES;
    const MAX_IN_FLIGHT_BYTES: usize =
        AggregatorService::MAX_IN_FLIGHT_BYTES * if IS_FROM_FOLLOWER { 16 } else { 1 };
    const PING_TIMEOUT: Duration = AggregatorService::PING_TIMEOUT;

    fn get_partial_sink((_, request): &Self::Request) -> Option<ResponseSink<Response>> {
        AggregatorService::get_partial_sink(request)
    }

    /// A follower passes the request on with this sink, so partial responses reach the caller too.
    fn attach_partial_sink(
        (_, request): &mut Self::Request,
        create_sink: impl FnOnce() -> ResponseSink<Response>,
    ) {
        AggregatorService::attach_partial_sink(request, create_sink);
    }

    /// The operator's calls need its own connection, which a rotation of its key closes.
    fn is_allowed(client: NodeId, server: NodeId) -> bool {
        AggregatorService::is_allowed(client, server)
            && client != NodeId::Operator
            && (!IS_FROM_FOLLOWER || client.get_group() == Some(GroupId::Aggregator))
    }
}

/// By replica index. None connects before its first call.
fn build_clients<S: Service>(endpoint: &Endpoint) -> Vec<RpcClient<S>> {
    list_replicas(GroupId::Aggregator).map(|node| RpcClient::new(endpoint, node)).collect()
}

pub(crate) struct ForwardingClient {
    caller: SignedNodeRecord,
    replicas: Vec<RpcClient<ForwardingService<false>>>,
    /// The replica that forwarded the last call, and when.
    last_success: Mutex<Option<(usize, Instant)>>,
}

impl ForwardingClient {
    pub fn new(endpoint: &Endpoint) -> Self {
        let (caller, replicas) = (endpoint.get_record(), build_clients(endpoint));
        Self { caller, replicas, last_success: Mutex::default() }
    }

    pub fn is_in_use(&self) -> bool {
        self.last_success.lock().is_some_and(|(_, time)| time.elapsed() < CALL_TIMEOUT)
    }

    /// Tries each replica once. Returns `None` unless the leader has answered.
    pub async fn forward_call(&self, request: &AggregatorRequest) -> Option<Response> {
        if self.caller.record.node == NodeId::Operator {
            return None;
        }
        let request = (self.caller.clone(), request.clone());
        let first_index = self.last_success.lock().map_or(0, |(index, _)| index);
        let replicas = self.replicas.iter().enumerate().cycle().skip(first_index);
        for (index, replica) in replicas.take(self.replicas.len()) {
            if let Ok(Ok(())) = timeout(CONNECT_TIMEOUT, replica.connect()).await
                && let Ok(response) = replica.call(&request, CALL_TIMEOUT).await
                && !matches!(response, Err(AggregatorError::NotLeader { .. }))
            {
                *self.last_success.lock() = Some((index, Instant::now()));
                return Some(response);
            }
        }
        None
    }
}

/// Serves both steps on the current runtime. `handle_request` is that of a caller's own connection.
pub fn serve_forwarded_calls<F: Future<Output = Response> + Send + 'static>(
    endpoint: &Endpoint,
    handle_request: impl Fn(NodeId, AggregatorRequest) -> F + Clone + Send + Sync + 'static,
) {
    let (peers, handle_own_request) =
        (Arc::new(build_clients::<ForwardingService<true>>(endpoint)), handle_request.clone());
    let forward_request =
        move |peer: Arc<NodeRecord>, call: (SignedNodeRecord, AggregatorRequest)| {
            let (peers, handle_own_request) = (peers.clone(), handle_own_request.clone());
            async move {
                if call.0.record != *peer {
                    return REFUSAL;
                }
                let response = handle_own_request(peer.node, call.1.clone()).await;
                let Err(AggregatorError::NotLeader { leader: Some(index) }) = response else {
                    return response;
                };
                peers[usize::from(index)].call(&call, CALL_TIMEOUT).await.unwrap_or(response)
            }
        };
    tokio::spawn(serve_rpc::<ForwardingService<false>>(endpoint, forward_request));
    let leader = endpoint.clone();
    tokio::spawn(serve_rpc::<ForwardingService<true>>(endpoint, move |_, (record, request)| {
        let caller = leader.check_forwarded_record(record);
        let response = caller.map(|caller| handle_request(caller.node, request));
        async move {
            match response {
                Ok(response) => response.await,
                Err(_) => REFUSAL,
            }
        }
    }));
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use buttonwood_messages::aggregator::{AggregatorReply, GetRegistry};
    use buttonwood_protocol::RegistryVersion;
    use buttonwood_transport::testing::{self, TestNetwork};

    use super::*;

    #[tokio::test]
    async fn a_follower_that_missed_a_replacement_does_not_let_the_old_process_reach_the_leader() {
        let (mut network, caller) = (TestNetwork::default(), NodeId::Gateway(0));
        let nodes = [testing::list_replicas(GroupId::Aggregator), vec![caller]].concat();
        let endpoints = network.start_endpoints(&nodes).await;
        let not_leader = || Err(AggregatorError::NotLeader { leader: Some(1) });
        serve_forwarded_calls(&endpoints[0], move |_, _| ready(not_leader()));
        let reply = || Ok(AggregatorReply::GetRegistry(Vec::new()));
        serve_forwarded_calls(&endpoints[1], move |_, _| ready(reply()));
        let follower = RpcClient::<ForwardingService<false>>::new(&endpoints[3], nodes[0]);
        let is_served = async |record: SignedNodeRecord| {
            let call = (record, GetRegistry { after: RegistryVersion(0) }.into());
            follower.call(&call, Duration::from_secs(60)).await.unwrap().is_ok()
        };
        assert!(is_served(endpoints[3].get_record()).await);

        let replacement = network.add_node(caller, 1, "");
        endpoints[1].get_directory().insert_record(replacement.clone());
        assert!(!is_served(endpoints[3].get_record()).await);
        assert!(!is_served(replacement).await, "the record is not the connection's");
    }
}
