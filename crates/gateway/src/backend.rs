//! What the API needs from the network.

use std::sync::Arc;

use buttonwood_messages::aggregator::NetworkStatus;
use buttonwood_messages::chain::{ChainReply, ClientRequest};
use buttonwood_messages::recovery::AcceptedLoss;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_node::NodeContext;
use buttonwood_protocol::{ChainId, Genesis, NodeId, Registry};
use futures::future::BoxFuture;
use futures::stream::{BoxStream, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use tokio::time::Instant;

/// Every future completes within a bounded time.
pub trait Backend: Send + Sync + 'static {
    /// Calls `chain`, which is in the registry: its replica `replica_index`, or with `None` the
    /// replica that serves it by default.
    fn call_chain(
        &self,
        chain: ChainId,
        replica_index: Option<u8>,
        request: ClientRequest,
    ) -> BoxFuture<'_, Result<ChainReply, ApiError>>;

    /// Makes up to `MAX_BATCH_CALLS` calls to the sequencer of `chain`, each with the deadline of its
    /// admission. It yields each call's index once, with its reply, as soon as that exists.
    fn call_batch(
        &self,
        chain: ChainId,
        calls: Vec<(ClientRequest, Instant)>,
    ) -> BoxStream<'_, (usize, Result<ChainReply, ApiError>)> {
        call_separately(calls, |call, _| self.call_chain(chain, None, call))
    }

    /// Returns the connections to the checkers and the aggregator, if this server is a gateway.
    fn get_hub_context(&self) -> Option<&NodeContext> {
        None
    }

    /// Fails retriably if a later incarnation has replaced this server's node.
    fn check_own_incarnation(&self) -> Result<(), ApiError> {
        Ok(())
    }

    fn load_genesis(&self) -> BoxFuture<'_, Result<Arc<Genesis>, ApiError>>;

    fn get_registry(&self) -> Arc<Registry>;

    /// Returns the latest registry, or `None` if the aggregator is unreachable. Rate-limited.
    fn fetch_registry(&self) -> BoxFuture<'_, Option<Arc<Registry>>>;

    fn fetch_network_status(&self) -> BoxFuture<'_, Result<NetworkStatus, ApiError>>;

    /// As [`Self::fetch_network_status`], but it may leave out the chains.
    fn fetch_checkpoint_status(&self) -> BoxFuture<'_, Result<NetworkStatus, ApiError>> {
        self.fetch_network_status()
    }

    /// Returns the network's first recovery that the aggregator has recorded.
    fn fetch_first_loss(&self) -> BoxFuture<'_, Result<Option<AcceptedLoss>, ApiError>> {
        Box::pin(async { Err(ApiError::new(ErrorCode::Unavailable, "there is no aggregator")) })
    }

    fn list_nodes(&self) -> Vec<NodeId>;

    fn get_public_address(&self, node: NodeId) -> Option<String>;
}

/// [`Backend::call_batch`] for a chain that needs no message.
pub(crate) fn call_separately<'a>(
    calls: Vec<(ClientRequest, Instant)>,
    call_chain: impl Fn(ClientRequest, Instant) -> BoxFuture<'a, Result<ChainReply, ApiError>>,
) -> BoxStream<'a, (usize, Result<ChainReply, ApiError>)> {
    let start_call =
        |(index, (call, deadline))| call_chain(call, deadline).map(move |reply| (index, reply));
    FuturesUnordered::from_iter(calls.into_iter().enumerate().map(start_call)).boxed()
}
