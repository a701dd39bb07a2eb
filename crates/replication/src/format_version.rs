//! A group's active format version: the log entry that raises it, and who may propose that.
//!
//! A leader writes the forms of a version only after it has applied that entry, and proposes it only once all three
//! replicas run an executable that supports it. A replica raises its data directory's version before it stores the
//! entry, or a state that contains it. So the previous release opens exactly the directories that it can read.
//! See `journal/replication/rolling-upgrades.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{GroupId, NodeId, encode, list_replicas};
use buttonwood_runtime::{BoxFuture, FormatVersion};
use buttonwood_storage::{DataDirectory, ImportedSnapshot, Store, Value, decode_value};
use buttonwood_transport::{Endpoint, RpcClient, Service, TransportError, serve_rpc};
use futures::future::join_all;

use crate::context::ReplicaContext;
use crate::payload::Proposal;
use crate::types::{Entry, list_peers};
use crate::{AdminError, Role};

/// Missing until the group's first finalization.
const FORMAT_VERSION_KEY: &[u8] = b"\0replication/format-version";
const CALL_TIMEOUT: Duration = Duration::from_secs(2);

fn decode_version(value: Option<Value>) -> FormatVersion {
    value.map_or(FormatVersion::MIN, |value| decode_value(&value))
}

/// Returns the active version as of the last entry that `store` contains. Blocks.
fn read_active_version(store: &Store) -> FormatVersion {
    decode_version(store.get(FORMAT_VERSION_KEY))
}

/// Blocks.
pub(crate) fn read_imported_version(imported: &ImportedSnapshot) -> FormatVersion {
    decode_version(imported.get(FORMAT_VERSION_KEY))
}

/// Returns the lowest version that can read all of `entries`.
pub(crate) fn find_required_version(entries: &[Entry]) -> FormatVersion {
    entries.iter().map(|entry| entry.payload.get_format_version()).max().unwrap_or_default()
}

pub(crate) fn apply_format_version(store: &mut Store, version: FormatVersion) {
    if version > read_active_version(store) {
        store.put(FORMAT_VERSION_KEY, &encode(&version));
    }
}

/// The version of one state, readable without its lock, and the directory that holds that state.
pub(crate) struct ActiveVersion {
    version: AtomicU16,
    pub directory: DataDirectory,
}

impl ActiveVersion {
    /// Blocks.
    pub fn load(directory: DataDirectory, store: &Store) -> Arc<Self> {
        let active = Self { version: AtomicU16::default(), directory };
        active.reload(store);
        Arc::new(active)
    }

    pub fn get(&self) -> FormatVersion {
        FormatVersion(self.version.load(Ordering::SeqCst))
    }

    /// Blocks.
    pub fn reload(&self, store: &Store) {
        let version = read_active_version(store);
        // The directory's version is lower only if its identity file was damaged.
        self.raise_directory(version);
        self.version.store(version.0, Ordering::SeqCst);
    }

    /// Panics on a failure, as a failed write of the log does. Blocks.
    pub fn raise_directory(&self, version: FormatVersion) {
        let supported = self.directory.get_host().check_format_version(version);
        supported.unwrap_or_else(|error| panic!("cannot use the replica's data: {error}"));
        let raised = self.directory.raise_format_version(version);
        raised.unwrap_or_else(|error| panic!("cannot raise the format version: {error}"));
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FormatVersions {
    /// The highest that the node's executable supports.
    pub max: FormatVersion,
    /// As of the entries that a replica has applied. `None` for another node.
    pub active: Option<FormatVersion>,
}

struct FormatVersionService;

impl Service for FormatVersionService {
    const ID: u8 = 15;
    const NAME: &str = "format-version";
    type Request = ();
    type Response = FormatVersions;
    const MAX_REQUEST_BYTES: usize = 64;
    const MAX_RESPONSE_BYTES: usize = 64;
    const MAX_CONNECTIONS_PER_PEER: usize = 4;
    const MAX_IN_FLIGHT_BYTES: usize = 4 << 10;

    fn is_allowed(client: NodeId, server: NodeId) -> bool {
        let is_asked_by = |group| {
            server.get_group().is_some_and(|asked| [group, GroupId::Aggregator].contains(&asked))
        };
        client == NodeId::Operator || client.get_group().is_some_and(is_asked_by)
    }
}

/// Registers the service at once, and serves it until the future is dropped.
pub fn serve_format_versions(
    endpoint: &Endpoint,
    get_active: impl Fn() -> Option<FormatVersion> + Send + Sync + 'static,
) -> BoxFuture<'static, ()> {
    let max = endpoint.get_host().get_max_format_version();
    serve_rpc::<FormatVersionService>(endpoint, move |_, ()| {
        std::future::ready(FormatVersions { max, active: get_active() })
    })
}

pub async fn fetch_format_versions(
    caller: &Endpoint,
    node: NodeId,
) -> Result<FormatVersions, TransportError> {
    RpcClient::<FormatVersionService>::new(caller, node).call(&(), CALL_TIMEOUT).await
}

/// Succeeds once this replica has applied `version`. A leader first proposes it, if its group is ready for that.
pub(crate) async fn finalize_version(
    context: &ReplicaContext,
    version: FormatVersion,
) -> Result<(), AdminError> {
    let (endpoint, active) = (&context.peers.endpoint, context.state.get_active_version());
    let node = endpoint.get_node_id();
    if active.get() >= version {
        return Ok(());
    }
    let supported = endpoint.get_host().check_format_version(version);
    supported.map_err(|error| AdminError::Refused { node, cause: error.to_string() })?;
    let mut role = context.role.subscribe();
    let is_leader = matches!(*role.borrow(), Role::Leader { .. });
    let Some(raft) = context.raft.get().filter(|_| is_leader) else {
        let cause = format!("it is at format version {}, and {}", active.get(), *role.borrow());
        return Err(AdminError::NotReady { node, cause });
    };
    check_peers(context, version).await?;
    if node.get_chain().is_some() {
        check_aggregator_version(endpoint, version).await?;
    }
    tracing::info!(%version, "finalizing a format version");
    tokio::select! {
        biased;
        _ = raft.client_write(Proposal::FormatVersion(version).into()) => {}
        _ = role.wait_for(|role| !matches!(role, Role::Leader { .. })) => {}
    }
    let cause = "it stopped leading".to_owned();
    if active.get() >= version { Ok(()) } else { Err(AdminError::NotReady { node, cause }) }
}

/// A peer that is rolled back after its answer refuses the entry, and so only falls behind.
async fn check_peers(context: &ReplicaContext, version: FormatVersion) -> Result<(), AdminError> {
    let check_peer = async |index| {
        let node = context.peers.get_node_id(index);
        match fetch_format_versions(&context.peers.endpoint, node).await {
            Ok(FormatVersions { max, .. }) if max >= version => Ok(()),
            Ok(FormatVersions { max, .. }) => {
                let cause = format!("its executable supports format version {max}, not {version}");
                Err(AdminError::Refused { node, cause })
            }
            Err(cause) => Err(AdminError::Unreachable { node, cause }),
        }
    };
    join_all(list_peers(context.peers.own_index).map(check_peer)).await.into_iter().collect()
}

/// Fails unless the aggregator has applied `version`. Until then, the operator may return to an archiver that
/// cannot read a chain's log in that version.
pub async fn check_aggregator_version(
    endpoint: &Endpoint,
    version: FormatVersion,
) -> Result<(), AdminError> {
    let check_replica = async |node| match fetch_format_versions(endpoint, node).await {
        Ok(versions) if versions.active >= Some(version) => Ok(()),
        Ok(_) => {
            let cause = format!("the operator has not finalized format version {version}");
            Err(AdminError::Refused { node, cause })
        }
        Err(cause) => Err(AdminError::Unreachable { node, cause }),
    };
    let results = join_all(list_replicas(GroupId::Aggregator).map(check_replica)).await;
    let rank = |result: &Result<_, _>| {
        (result.is_err(), matches!(result, Err(AdminError::Unreachable { .. })))
    };
    results.into_iter().min_by_key(rank).expect("a group has replicas")
}
