//! What a replica's tasks share, independent of the state machine's type.

use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock};

use buttonwood_protocol::NodeId;
use buttonwood_storage::{ArchivePrefix, ArchiveRepairer, DataDirectory};
use buttonwood_transport::Endpoint;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::applier::FlushedState;
use crate::backup::serve_backups;
use crate::gate::Gate;
use crate::log::Log;
use crate::messages::Refusal;
use crate::peers::Peers;
use crate::raft_types::Raft;
use crate::server::serve_peers;
use crate::startup::run_replica;
use crate::state::SharedState;
use crate::{ReplicationError, ReplicationSettings, Role};

pub(crate) const LOG_DIRECTORY: &str = "log";

pub(crate) struct ReplicaContext {
    pub peers: Arc<Peers>,
    pub settings: ReplicationSettings,
    pub state: Arc<dyn SharedState>,
    pub flushed: watch::Sender<FlushedState>,
    pub role: watch::Sender<Role>,
    /// The last term whose leadership this replica gave away, or 0.
    pub resigned_term: AtomicU64,
    /// Set once the restart gate is passed. Until then nothing can vote, campaign or acknowledge.
    pub raft: OnceLock<Raft>,
    /// What the last unfinished snapshot import has received of the archive.
    pub partial_import: watch::Sender<Option<ArchivePrefix>>,
    gate: Mutex<Gate>,
}

impl ReplicaContext {
    /// Opens the log, and returns the context with its tasks, which end when they are dropped.
    pub async fn start(
        endpoint: &Endpoint,
        directory: DataDirectory,
        settings: ReplicationSettings,
        state: Arc<dyn SharedState>,
        flushed: FlushedState,
    ) -> Result<(Arc<Self>, JoinSet<()>), ReplicationError> {
        let node = endpoint.get_node_id();
        let NodeId::Replica { group, index } = node else {
            return Err(ReplicationError::NotReplica(node));
        };
        let host = endpoint.get_host();
        let path = host.run_blocking(move || directory.create_subdirectory(LOG_DIRECTORY)).await?;
        let opened = Log::open(host.clone(), path.clone(), flushed.id).await;
        let (log, writer) = opened.map_err(|cause| ReplicationError::Log { path, cause })?;

        let peers =
            Peers::new(endpoint.clone(), log, group, index, settings.get_election_timeout());
        let incarnation = peers.own_record.record.incarnation;
        let replacement = peers.get_incarnation(index);
        if incarnation < replacement {
            return Err(ReplicationError::Replaced { node, incarnation, replacement });
        }
        let records = peers.log.get_hard_state().records.into_iter().flatten();
        records.chain([peers.own_record.clone()]).for_each(|record| peers.register_record(record));

        let gate = Gate::new(index, host.get_random_u64());
        let context = Arc::new(Self {
            peers: Arc::new(peers),
            settings,
            state,
            flushed: watch::Sender::new(flushed),
            role: watch::Sender::new(Role::Gated { waiting_for: gate.list_missing_peers() }),
            resigned_term: AtomicU64::new(0),
            raft: OnceLock::new(),
            partial_import: watch::Sender::new(None),
            gate: Mutex::new(gate),
        });
        let mut tasks = JoinSet::new();
        tasks.spawn(writer);
        tasks.spawn(serve_peers(context.clone()));
        tasks.spawn(run_replica(context.clone()));
        tasks.spawn(serve_backups(context.clone()));
        Ok((context, tasks))
    }

    pub fn get_raft(&self) -> Result<&Raft, Refusal> {
        self.raft.get().ok_or(Refusal::Gated)
    }

    pub fn get_archive_repairer(&self) -> ArchiveRepairer {
        self.flushed.borrow().snapshot.get_archive_repairer()
    }

    pub fn lock_gate(&self) -> MutexGuard<'_, Gate> {
        self.gate.lock()
    }

    /// Returns whether the replica has passed the gate and caught up with the gate's log floor.
    pub fn may_campaign(&self) -> bool {
        self.lock_gate().observe_log(self.peers.log.get_last_id())
    }

    /// Publishes `role` if it differs from the current one.
    pub fn set_role(&self, role: Role) {
        self.role.send_if_modified(|current| {
            let is_changed = *current != role;
            if is_changed {
                tracing::info!(%role, "role changed");
                *current = role;
            }
            is_changed
        });
    }
}
