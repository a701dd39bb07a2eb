//! The backend of a running node: all chains over the transport, or one replica in this process.

use std::sync::Arc;
use std::time::Duration;

use buttonwood_messages::aggregator::{
    AggregatorError, AggregatorReply, AggregatorRequest, GetCheckpointStatus, GetNetworkStatus,
    NetworkStatus,
};
use buttonwood_messages::chain::{CALL_TIMEOUT, ChainReply, ClientId, ClientRequest};
use buttonwood_messages::recovery::{AcceptedLoss, GetLosses};
use buttonwood_messages::{ApiError, Call, ErrorCode};
use buttonwood_node::{AggregatorCallError, NodeContext};
use buttonwood_protocol::{ChainId, Genesis, GroupId, NodeId, Registry};
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::Backend;
use crate::backend::call_separately;
use crate::chain_streams::report_stop;
use crate::clients::qualify_client_id;
use crate::remote_batch::run_remote_batch;
use crate::route_sharing::start_route_sharing;
use crate::routes::Routes;

/// Leaves time for a reply that the chain sends at its own timeout.
const SEQUENCER_TIMEOUT: Duration = CALL_TIMEOUT.saturating_add(Duration::from_secs(1));
/// A call to a chosen replica asks for its status, which it answers without waiting.
const REPLICA_TIMEOUT: Duration = Duration::from_secs(2);

/// Calls the chain replica in this process, with the deadline of the admission or the wait.
pub type LocalCall = Arc<
    dyn Fn(ClientRequest, Instant) -> BoxFuture<'static, Result<ChainReply, ApiError>>
        + Send
        + Sync,
>;

pub(crate) struct NodeBackend {
    context: NodeContext,
    /// The node's. A connection's task stays on the runtime of the call that opened it.
    runtime: Handle,
    local: Option<(ChainId, LocalCall)>,
    routes: Arc<Mutex<Routes>>,
}

impl NodeBackend {
    fn new(context: NodeContext, local: Option<(ChainId, LocalCall)>) -> Self {
        let routes = Arc::new(Mutex::new(Routes::new(context.endpoint.clone())));
        Self { context, runtime: Handle::current(), local, routes }
    }

    pub fn new_routed(context: NodeContext) -> Self {
        let backend = Self::new(context, None);
        start_route_sharing(&backend.context, backend.routes.clone());
        backend
    }

    pub fn new_local(context: NodeContext, chain: ChainId, call: LocalCall) -> Self {
        Self::new(context, Some((chain, call)))
    }

    fn qualify_client(&self, client: ClientId) -> ClientId {
        match self.context.endpoint.get_node_id() {
            NodeId::Gateway(index) => qualify_client_id(client, index),
            _ => client,
        }
    }

    /// The future must run on `self.runtime`.
    fn call_remote(
        &self,
        chain: ChainId,
        replica: Option<NodeId>,
        mut request: ClientRequest,
    ) -> impl Future<Output = Result<ChainReply, ApiError>> + use<> {
        request.client = self.qualify_client(request.client);
        let call = match replica {
            Some(node) => {
                let client = self.routes.lock().get_replica_client(node, Instant::now());
                async move { client.call(&request, REPLICA_TIMEOUT).await }.left_future()
            }
            None => {
                let client = self.routes.lock().get_group_client(chain, Instant::now());
                async move { client.call(&request, SEQUENCER_TIMEOUT).await }.right_future()
            }
        };
        call.map(move |reply| {
            let message = match reply {
                // The gateway follows the sequencer itself, so it never sends a client to a replica.
                Ok(Err(error)) if error.code == ErrorCode::NotSequencer => {
                    format!("chain {chain} has no reachable sequencer: {}", error.message)
                }
                Ok(reply) => return reply,
                Err(error) => format!("chain {chain} did not answer: {error}"),
            };
            Err(ApiError::new(ErrorCode::Unavailable, message))
        })
    }

    async fn call_aggregator<C: Call<AggregatorRequest, AggregatorReply>>(
        &self,
        call: C,
    ) -> Result<C::Output, ApiError> {
        let aggregator = &self.context.aggregator;
        let message = match aggregator.call(call).await {
            Ok(output) => return Ok(output),
            Err(AggregatorCallError::Refused(AggregatorError::NotLeader { .. })) => {
                format!("the aggregator has no leader: {}", aggregator.describe_failures())
            }
            Err(error) => error.to_string(),
        };
        Err(ApiError::new(ErrorCode::Unavailable, message))
    }
}

impl Backend for NodeBackend {
    fn call_chain(
        &self,
        chain: ChainId,
        replica_index: Option<u8>,
        request: ClientRequest,
    ) -> BoxFuture<'_, Result<ChainReply, ApiError>> {
        let group = GroupId::Chain(chain);
        let replica = replica_index.map(|index| NodeId::Replica { group, index });
        let Some((local_chain, call)) = &self.local else {
            let call = self.runtime.spawn(self.call_remote(chain, replica, request));
            let call = AbortOnDropHandle::new(call);
            return Box::pin(call.map(|reply| reply.unwrap_or_else(|_| Err(report_stop()))));
        };
        let node = self.context.endpoint.get_node_id();
        if chain == *local_chain && replica.is_none_or(|replica| replica == node) {
            return call(request, Instant::now() + CALL_TIMEOUT);
        }
        let target = replica.map_or(format!("chain {chain}"), |replica| replica.to_string());
        let message = format!("this server is {node}, but the call needs {target}; use a gateway");
        Box::pin(std::future::ready(Err(ApiError::new(ErrorCode::WrongChain, message))))
    }

    fn call_batch(
        &self,
        chain: ChainId,
        mut calls: Vec<(ClientRequest, Instant)>,
    ) -> BoxStream<'_, (usize, Result<ChainReply, ApiError>)> {
        if let Some((local_chain, call)) = &self.local {
            return call_separately(calls, |request, deadline| match chain == *local_chain {
                true => call(request, deadline),
                false => self.call_chain(chain, None, request),
            });
        }
        calls.iter_mut().for_each(|(call, _)| call.client = self.qualify_client(call.client));
        run_remote_batch(calls, move |batch| {
            // The chain charges each call to its own client.
            let call = ClientRequest { client: ClientId(0), request: batch.into() };
            self.call_remote(chain, None, call)
        })
        .boxed()
    }

    fn get_hub_context(&self) -> Option<&NodeContext> {
        self.local.is_none().then_some(&self.context)
    }

    fn check_own_incarnation(&self) -> Result<(), ApiError> {
        let result = self.context.endpoint.check_own_incarnation();
        result.map_err(|refusal| ApiError::new(ErrorCode::Unavailable, refusal))
    }

    fn load_genesis(&self) -> BoxFuture<'_, Result<Arc<Genesis>, ApiError>> {
        let refuse = |cause| ApiError::new(ErrorCode::Unavailable, cause);
        Box::pin(async move { self.context.load_genesis().await.map_err(refuse) })
    }

    fn get_registry(&self) -> Arc<Registry> {
        self.context.registry.get()
    }

    fn fetch_registry(&self) -> BoxFuture<'_, Option<Arc<Registry>>> {
        Box::pin(self.context.registry.fetch_latest())
    }

    fn fetch_network_status(&self) -> BoxFuture<'_, Result<NetworkStatus, ApiError>> {
        Box::pin(self.call_aggregator(GetNetworkStatus))
    }

    fn fetch_checkpoint_status(&self) -> BoxFuture<'_, Result<NetworkStatus, ApiError>> {
        Box::pin(self.call_aggregator(GetCheckpointStatus))
    }

    fn fetch_first_loss(&self) -> BoxFuture<'_, Result<Option<AcceptedLoss>, ApiError>> {
        Box::pin(async { Ok(self.call_aggregator(GetLosses).await?.losses.first().copied()) })
    }

    fn list_nodes(&self) -> Vec<NodeId> {
        self.context.endpoint.get_directory().list_nodes()
    }

    fn get_public_address(&self, node: NodeId) -> Option<String> {
        self.context.endpoint.get_directory().get_record(node)?.record.public_address
    }
}
