//! The aggregator: three Raft replicas that order attested headers into signed checkpoints.
//!
//! A submission flows through `service` (permissions, rate limits and the `pacer`), `verifier`
//! (signatures, a batch for each checkpoint) and `proposer` (one Raft entry a checkpoint). `state`,
//! `round`, `pipeline`, `held_submissions` and `clock`
//! make the decisions and do no network IO.

mod batch_service;
mod clock;
mod clock_service;
mod health;
mod held_submissions;
mod leader_check;
mod limiters;
mod machine;
mod metrics;
mod pacer;
mod pipeline;
mod proposer;
mod recent_hashes;
mod recovery;
mod request_throttle;
mod round;
mod service;
mod settings;
mod signer;
mod state;
mod submission;
#[cfg(test)]
mod tests;
mod time_report;
mod update_fence;
mod verifier;

use std::sync::Arc;

use buttonwood_node::{Keyring, NodeContext};
use buttonwood_protocol::{GroupId, NodeId};
use buttonwood_replication::{Replica, ReplicationError};
use buttonwood_storage::DataDirectory;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};

use crate::clock_service::ReplicaClocks;
use crate::leader_check::CallerCheck;
use crate::machine::Machine;
use crate::proposer::{MAX_QUEUED_BATCHES, Proposer};
use crate::recent_hashes::RecentHashes;
pub use crate::recovery::{ChainCut, Cut, CutChoice, list_cut_choices, read_cut};
use crate::recovery::{RestoreGuard, mark_missing_log};
use crate::service::Aggregator;
pub use crate::settings::AggregatorSettings;

#[derive(Debug, thiserror::Error)]
pub enum AggregatorStartError {
    #[error("invalid aggregator settings: {0}")]
    InvalidSettings(String),
    #[error("node {0} is not an aggregator replica")]
    WrongNode(NodeId),
    #[error("an aggregator replica needs at least one aggregator key")]
    MissingKey,
    #[error(transparent)]
    Replication(#[from] ReplicationError),
}

#[derive(Clone)]
pub struct AggregatorHandle(Arc<Aggregator>);

impl AggregatorHandle {
    /// Hands leadership to another replica, before a planned exit of the process.
    pub async fn stop(&self) {
        self.0.replica.transfer_leadership().await;
    }
}

/// Starts one replica on the current runtime. `keys` must hold the current aggregator key, and the
/// next one before a rotation to it. Raft runs on `raft_runtime`, so that thousands of callers cannot
/// delay its heartbeats: an election would add their searches and repeats to the load.
pub async fn start(
    context: NodeContext,
    directory: DataDirectory,
    keys: impl Into<Keyring>,
    settings: AggregatorSettings,
    raft_runtime: Handle,
) -> Result<AggregatorHandle, AggregatorStartError> {
    settings.validate().map_err(AggregatorStartError::InvalidSettings)?;
    let NodeContext { endpoint, .. } = &context;
    let node = endpoint.get_node_id();
    let NodeId::Replica { group: GroupId::Aggregator, index } = node else {
        return Err(AggregatorStartError::WrongNode(node));
    };
    let keys = keys.into();
    if keys.is_empty() {
        return Err(AggregatorStartError::MissingKey);
    }
    let genesis = context.load_genesis().await.expect("a hub node keeps the genesis in memory");
    let registry = context.registry.clone();
    let host = context.get_host().clone();
    let (halt_sender, halt) = watch::channel(None);
    let recent_hashes = Arc::<RecentHashes>::default();
    let shared_hashes = recent_hashes.clone();
    let load = move |store: &mut _| {
        let (halt, hashes) = (halt_sender.clone(), shared_hashes.clone());
        Machine::load(&genesis, store, registry.clone(), host.clone(), halt, hashes)
    };
    mark_missing_log(&directory).map_err(ReplicationError::from)?;
    let start_replica = {
        let (endpoint, directory) = (endpoint.clone(), directory.clone());
        let settings = settings.replication.clone();
        async move { Replica::start(&endpoint, directory, settings, load).await }
    };
    let replica =
        raft_runtime.spawn(start_replica).await.expect("the runtime outlives the node")?;
    let guard = RestoreGuard::start(endpoint, replica.clone(), directory, halt)?;

    let (request_sender, request_receiver) = mpsc::channel(MAX_QUEUED_BATCHES);
    let clocks = {
        let _context = raft_runtime.enter();
        ReplicaClocks::start(endpoint, index)
    };
    let aggregator = Aggregator::new(
        &context,
        (replica.clone(), guard),
        clocks.clone(),
        keys,
        settings,
        request_sender,
        recent_hashes,
    );
    let aggregator = Arc::new(aggregator);
    {
        let _context = raft_runtime.enter();
        tokio::spawn(Proposer::new(aggregator.clone(), request_receiver, clocks).run());
    }
    if endpoint.get_host().get_object_store().is_some() {
        tokio::spawn(aggregator.clone().backfill_hashes());
    }
    aggregator.clone().start_serving(endpoint);
    tokio::spawn(replica.clone().use_leader_check(Arc::new(CallerCheck::new(&context))));
    tokio::spawn(async move { replica.serve_admin(false, || async { Ok(()) }).await });
    Ok(AggregatorHandle(aggregator))
}
