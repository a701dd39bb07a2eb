//! Whether an aggregator replica may have appended an irrevocable entry since it was restored.
//!
//! A recovery would then return to a later cut than that of its backup. `last_log_index` is the backup's, if it is known.

use std::sync::Arc;
use std::time::Duration;

use buttonwood_protocol::NodeId;
use buttonwood_storage::DataDirectory;
use buttonwood_transport::{Endpoint, RpcClient, Service, TransportError, serve_rpc};

use super::RESTORE_MARKER_FILE;
use super::replay::{open_log, open_undamaged_store};
use crate::ReplicationError;
use crate::context::ReplicaContext;
use crate::history::StoredHistory;

const CALL_TIMEOUT: Duration = Duration::from_secs(5);

struct AdvanceService;

impl Service for AdvanceService {
    const ID: u8 = 14;
    const NAME: &str = "restore-advance";
    type Request = Option<u64>;
    type Response = bool;
    const MAX_REQUEST_BYTES: usize = 64;
    const MAX_RESPONSE_BYTES: usize = 64;
    const MAX_IN_FLIGHT_BYTES: usize = 4 << 10;

    /// Only for a holder of the replica's own credential.
    fn is_allowed(client: NodeId, server: NodeId) -> bool {
        client == server
    }
}

/// Blocks.
fn has_history_advanced(
    stored: &StoredHistory,
    directory: &DataDirectory,
    last_log_index: Option<u64>,
) -> bool {
    // Crashes during the first start can take a replica through several histories.
    if last_log_index.is_some_and(|index| stored.history.is_revocable_after(index)) {
        return false;
    }
    // A replica of the aggregator removes the marker once it has caught up, so it has lost that record.
    let marker_path = directory.get_path().join(RESTORE_MARKER_FILE);
    let has_marker =
        matches!(directory.get_host().get_file_system().read_file(&marker_path), Ok(Some(_)));
    let has_advanced =
        if stored.has_caught_up { stored.history.is_irrevocable() } else { !has_marker };
    has_advanced || stored.previous_history_id.is_some()
}

/// It blocks its runtime.
pub async fn has_stopped_replica_advanced(
    directory: &DataDirectory,
    last_log_index: Option<u64>,
) -> Result<bool, ReplicationError> {
    let Some(store) = open_undamaged_store(directory)? else { return Ok(true) };
    let stored = open_log(directory, &store).await?.0.get_history().unwrap_or_default();
    Ok(has_history_advanced(&stored, directory, last_log_index))
}

/// `caller` has the replica's own credential.
pub async fn has_running_replica_advanced(
    caller: &Endpoint,
    last_log_index: Option<u64>,
) -> Result<bool, TransportError> {
    let client = RpcClient::<AdvanceService>::new(caller, caller.get_node_id());
    client.call(&last_log_index, CALL_TIMEOUT).await
}

pub(super) async fn serve_advance(context: Arc<ReplicaContext>) {
    let endpoint = context.peers.endpoint.clone();
    let answer = move |_, last_log_index| {
        let (stored, context) = (context.peers.history.get_report().state.stored, context.clone());
        let directory = context.directory.clone();
        let check = move || has_history_advanced(&stored, &directory, last_log_index);
        async move { context.run_blocking(check).await }
    };
    serve_rpc::<AdvanceService>(&endpoint, answer).await;
}
