//! Tells the operator how much a replica stores once everything applied has left its memory.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_protocol::NodeId;
use buttonwood_transport::{Endpoint, RpcClient, Service, serve_rpc};

use crate::AdminError;
use crate::context::ReplicaContext;

/// Covers the flush of a busy chain.
const MEASUREMENT_TIMEOUT: Duration = Duration::from_secs(120);

struct StoredSizeService;

impl Service for StoredSizeService {
    const ID: u8 = 60;
    const NAME: &str = "stored size";
    type Request = ();
    type Response = Result<u64, String>;
    const MAX_REQUEST_BYTES: usize = 64;
    const MAX_RESPONSE_BYTES: usize = 4 << 10;

    fn is_allowed(client: NodeId, _: NodeId) -> bool {
        client == NodeId::Operator
    }
}

/// Makes the replica `node` flush, and returns the bytes of its store, without its Raft log.
pub async fn measure_stored_bytes(operator: &Endpoint, node: NodeId) -> Result<u64, AdminError> {
    let reply =
        RpcClient::<StoredSizeService>::new(operator, node).call(&(), MEASUREMENT_TIMEOUT).await;
    let reply = reply.map_err(|cause| AdminError::Unreachable { node, cause })?;
    reply.map_err(|cause| AdminError::Refused { node, cause })
}

pub(crate) async fn serve_stored_size(context: Arc<ReplicaContext>) {
    let endpoint = context.peers.endpoint.clone();
    let handle_request = move |_, ()| {
        let context = context.clone();
        async move { flush_and_measure(&context).await.map_err(|error| error.to_string()) }
    };
    serve_rpc::<StoredSizeService>(&endpoint, handle_request).await;
}

async fn flush_and_measure(context: &Arc<ReplicaContext>) -> io::Result<u64> {
    let applier = context.applier.clone();
    // A flush that has frozen the store must complete even if the caller leaves.
    let flush = tokio::spawn(async move {
        let mut applier = applier.lock_applier().await;
        applier.request_flush().await?;
        applier.wait_for_flush().await
    });
    flush.await??;
    let snapshot = context.get_flushed_snapshot();
    Ok(context
        .peers
        .endpoint
        .get_host()
        .run_blocking(move || snapshot.measure_stored_bytes())
        .await)
}
