//! Checkers fetch new registry entries for the chains' replicas.
//!
//! After a change, every sequencer needs it at once. Their handshakes would keep the aggregator's leader from
//! certifying for seconds. See `journal/protocol/registry-changes.md`.

use std::sync::Arc;
use std::time::Duration;

use buttonwood_messages::aggregator::GetRegistry;
use buttonwood_protocol::{NodeId, NodeRecord, Registry, RegistryEntry, RegistryVersion};
use buttonwood_runtime::SharedFetch;
use buttonwood_transport::{Endpoint, RpcClient, Service, serve_rpc};

use crate::NodeContext;

/// Between a checker's fetches. Each caller waits for the next one, which also bounds the caller's rate.
const MIN_FETCH_INTERVAL: Duration = Duration::from_millis(50);
/// After this, the caller asks the aggregator itself.
const CALL_TIMEOUT: Duration = Duration::from_secs(1);
/// A caller that is more versions behind the checker gets no entry.
const MAX_LAG: u32 = 4;

struct RegistryProxyService;

impl Service for RegistryProxyService {
    const ID: u8 = 28;
    const NAME: &str = "registry proxy";
    /// As `after` of [`GetRegistry`].
    type Request = RegistryVersion;
    /// The aggregator's answer, or nothing.
    type Response = Vec<RegistryEntry>;
    const MAX_REQUEST_BYTES: usize = 16;
    const MAX_RESPONSE_BYTES: usize = 1 << 20;
    const MAX_CONNECTIONS_PER_PEER: usize = 1;
    const MAX_IN_FLIGHT_BYTES: usize = 4 << 10;

    fn is_allowed(client: NodeId, server: NodeId) -> bool {
        client.get_chain().is_some() && matches!(server, NodeId::Checker(_))
    }
}

/// Returns those of the consecutive `entries` that follow `after`, or none if they do not reach back that far.
fn select_entries(entries: &[RegistryEntry], after: RegistryVersion) -> Vec<RegistryEntry> {
    let is_next = |entry: &&RegistryEntry| entry.update.version.0.checked_sub(1) == Some(after.0);
    entries.iter().skip_while(|entry| !is_next(entry)).cloned().collect()
}

/// Serves on the current runtime. It passes on only what the aggregator has answered after the call
/// began, because this node's own entries may be those that a recovery has replaced.
pub fn serve_registry_proxy(context: &NodeContext) {
    let shared = Arc::new((context.clone(), SharedFetch::new(MIN_FETCH_INTERVAL)));
    let handle_request = move |_: Arc<NodeRecord>, caller_after| {
        let shared = shared.clone();
        async move {
            let (context, fetches) = &*shared;
            let fetch = async {
                let version = context.registry.get().get_version();
                let after = RegistryVersion(version.0.saturating_sub(MAX_LAG + 1));
                Arc::new(context.aggregator.call(GetRegistry { after }).await.unwrap_or_default())
            };
            select_entries(&fetches.run_fetch(fetch).await, caller_after)
        }
    };
    tokio::spawn(serve_rpc::<RegistryProxyService>(&context.endpoint, handle_request));
}

/// Asks the checker on this host, or else one that the chain's id selects. Returns `None` on other nodes than
/// a chain's replicas. The entries are not verified.
pub(crate) async fn fetch_through_checker(
    endpoint: &Endpoint,
    registry: &Registry,
    after: RegistryVersion,
) -> Option<Vec<RegistryEntry>> {
    let chain = endpoint.get_node_id().get_chain()?;
    let mut checkers =
        Vec::from_iter(registry.iterate_active_checkers().map(|(id, _)| NodeId::Checker(id.0)));
    let offset = (chain.0 as usize).checked_rem(checkers.len())?;
    checkers.rotate_left(offset);
    let checker = checkers.into_iter().min_by_key(|checker| !endpoint.is_on_same_host(*checker))?;
    RpcClient::<RegistryProxyService>::new(endpoint, checker).call(&after, CALL_TIMEOUT).await.ok()
}
