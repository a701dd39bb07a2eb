//! The start of a session: learns the aggregator's history, and opens its branch of the archive.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_node::NodeContext;
use buttonwood_protocol::{GroupId, KeyHolder, PublicKey, list_replicas};
use buttonwood_replication::{AppliedMark, LogPosition, TailBatch, TailRequest, TailStream};
use buttonwood_runtime::ObjectStore;
use futures::future::select_all;
use tokio::time::{sleep, timeout};

use crate::branch::Branches;
use crate::format::Branch;
use crate::status::StatusBoard;
use crate::store::{ArchiveError, ArchiveStore, LoadedCatalog};

/// A replica that is restored sends nothing until the loss is accepted, and neither does a dead connection.
const REPLICA_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(250);

/// An irrevocable history of the aggregator, as one of its replicas has applied it.
pub(crate) struct AggregatorHistory {
    pub position: LogPosition,
    /// Oldest first.
    pub keys: Vec<PublicKey>,
}

impl AggregatorHistory {
    /// Returns `None` unless `batch` has the aggregator's mark.
    pub fn from_batch(batch: TailBatch) -> Option<Self> {
        let position = batch.find_end()?;
        let AppliedMark::Checkpoint(mark) = batch.mark? else { return None };
        Some(Self { position, keys: mark.aggregator_keys })
    }

    /// Returns whether this history has retired the last key of `other`.
    pub fn has_replaced(&self, other: &Self) -> bool {
        self.keys.len() > other.keys.len() && self.keys.starts_with(&other.keys)
    }
}

pub(crate) struct OpenArchive {
    /// `None` is the root.
    pub branch: Option<Branch>,
    pub store: ArchiveStore,
    pub loaded: LoadedCatalog,
}

/// Returns the history of the first replica that answers.
pub(crate) async fn fetch_history(context: &NodeContext) -> AggregatorHistory {
    let request =
        TailRequest { last_position: None, batch_interval_ms: 0, accepts_revocable_history: false };
    let ask_replica = async |replica| loop {
        let batch = timeout(REPLICA_TIMEOUT, async {
            TailStream::open(&context.endpoint, replica, request).await?.receive_batch().await
        });
        match batch.await.ok().and_then(Result::ok).and_then(AggregatorHistory::from_batch) {
            Some(history) => return history,
            None => sleep(RETRY_DELAY).await,
        }
    };
    select_all(list_replicas(GroupId::Aggregator).map(|it| Box::pin(ask_replica(it)))).await.0
}

/// Publishes what the archive holds, for as long as no aggregator runs. It changes only `probe/`.
pub(crate) async fn inspect_archive(
    context: &NodeContext,
    root: Arc<dyn ObjectStore>,
    board: &StatusBoard,
) -> Result<Infallible, ArchiveError> {
    // Usually the aggregator answers first, and the session loads the catalog.
    sleep(RETRY_DELAY).await;
    let keys = context.registry.get().list_keys(KeyHolder::Aggregator);
    let (branches, archive) = load_branch(context, root, |it| it.find_by_keys(&keys)).await?;
    let is_used = archive.loaded.next_object > 0 || !branches.markers.is_empty();
    board.publish_cut(&archive.loaded.catalog, is_used);
    board.set_write_error(None);
    std::future::pending().await
}

async fn load_branch(
    context: &NodeContext,
    root: Arc<dyn ObjectStore>,
    select_branch: impl FnOnce(&Branches) -> Option<Branch>,
) -> Result<(Branches, OpenArchive), ArchiveError> {
    let network = context.endpoint.get_network_id();
    let branches = Branches::list(root.clone(), network).await?;
    let branch = select_branch(&branches);
    let store = branches.open_store(branch);
    let loaded = store.load_confirmed_catalog(context.get_host().get_random_u64()).await?;
    // The load has shown that the store hides no objects now, but it may have done so before.
    if Branches::list(root, network).await?.markers != branches.markers {
        return Err(ArchiveError::Inconsistent);
    }
    Ok((branches, OpenArchive { branch, store, loaded }))
}

/// Opens the branch of `history`, and creates it if the archive has none.
pub(crate) async fn open_archive(
    context: &NodeContext,
    root: Arc<dyn ObjectStore>,
    history: &AggregatorHistory,
) -> Result<OpenArchive, ArchiveError> {
    let history_id = history.position.history_id;
    let select_branch = |branches: &Branches| {
        branches.find_by_history(history_id).or_else(|| branches.find_by_keys(&history.keys))
    };
    let (branches, mut archive) = load_branch(context, root, select_branch).await?;
    let LoadedCatalog { catalog, next_object, .. } = &mut archive.loaded;
    let is_own = match (archive.branch, catalog.tails.get(&GroupId::Aggregator)) {
        (Some(branch), _) => branch.history_id == history_id,
        (None, Some(tail)) => tail.position.history_id == history_id,
        (None, None) => *next_object == 0 && branches.markers.is_empty(),
    };
    if !is_own {
        let branch = Branch {
            first_object: *next_object,
            history_id,
            parent_history_id: archive.branch.map(|parent| parent.history_id),
            aggregator_key: *history.keys.last().expect("a registry has an aggregator key"),
        };
        tracing::info!(marker = branch.format_marker_name(), "starting a branch of the archive");
        archive.store.write_marker(branch).await?;
        (archive.branch, archive.store) = (Some(branch), branches.open_store(Some(branch)));
    }
    let first_own_object = archive.branch.map_or(0, |branch| branch.first_object);
    catalog.first_object = catalog.first_object.max(first_own_object);
    *next_object = first_own_object.max(*next_object);
    Ok(archive)
}
