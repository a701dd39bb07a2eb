//! Sends a backup's client the objects of the group, so that it needs no credential for the store.

use std::sync::Arc;
use std::time::Duration;

use buttonwood_protocol::NodeId;
use buttonwood_storage::{ColdSegment, MAX_SEGMENT_BYTES};
use buttonwood_transport::{Endpoint, RpcClient, Service, serve_rpc};
use bytes::Bytes;

use super::BackupService;
use crate::context::ReplicaContext;

/// Longer than the replica's own download.
const FETCH_TIMEOUT: Duration = Duration::from_secs(60);

struct ObjectService;

impl Service for ObjectService {
    const ID: u8 = 71;
    const NAME: &str = "backup-objects";
    type Request = ColdSegment;
    type Response = Result<Bytes, String>;
    const MAX_REQUEST_BYTES: usize = 16 << 10;
    const MAX_RESPONSE_BYTES: usize = MAX_SEGMENT_BYTES as usize + (16 << 10);

    fn is_allowed(client: NodeId, server: NodeId) -> bool {
        client != NodeId::Archiver && BackupService::is_allowed(client, server)
    }
}

pub struct ObjectClient(RpcClient<ObjectService>);

impl ObjectClient {
    pub fn new(endpoint: &Endpoint, replica: NodeId) -> Self {
        Self(RpcClient::new(endpoint, replica))
    }

    /// Returns the object of `segment`, which the replica has downloaded and verified.
    pub async fn fetch_object(&self, segment: &ColdSegment) -> Result<Bytes, String> {
        self.0.call(segment, FETCH_TIMEOUT).await.map_err(|error| {
            format!(
                "it does not send object {}; it may have no object_store: {error}",
                segment.get_object_name()
            )
        })?
    }
}

pub(crate) fn serve_objects(context: Arc<ReplicaContext>) -> impl Future<Output = ()> {
    let tier = context.get_flushed_snapshot().get_cold_tier().clone();
    serve_rpc::<ObjectService>(&context.peers.endpoint, move |_, segment: ColdSegment| {
        let tier = tier.clone();
        async move { tier.download_segment(&segment).await.map_err(|error| error.to_string()) }
    })
}
