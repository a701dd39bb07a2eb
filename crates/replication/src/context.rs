//! What a replica's tasks share, independent of the state machine's type.

use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use buttonwood_protocol::NodeId;
use buttonwood_storage::{ArchivePrefix, DamagedStore, DataDirectory, Store, StoreSnapshot};
use buttonwood_transport::Endpoint;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::applier::{Applier, FlushedState, SharedApplier};
use crate::backup::serve_backups;
use crate::commit_batcher::CommitBatcher;
use crate::failure_detector::LeaderContact;
use crate::gate::{Gate, Report};
use crate::history::{History, HistoryFile, HistoryState, LegacyFindings, StoredHistory};
use crate::leadership::{LeaderCheck, LeaderPolicy, RedirectSeries, create_policy};
use crate::log::{Log, RecoveryScope};
use crate::messages::Refusal;
use crate::peers::Peers;
use crate::raft_types::Raft;
use crate::repair::{StorageHealth, StoragePart, repair_archive};
use crate::server::serve_peers;
use crate::startup::run_replica;
use crate::state::SharedState;
use crate::{ReplicationError, ReplicationSettings, Role};

pub const LOG_DIRECTORY: &str = "log";

/// What a start has found in the store.
pub(crate) struct StoredState {
    /// Of a damaged store, whatever can still be offered to peers.
    flushed: FlushedState,
    flushed_history: Option<History>,
    rebuild_cause: Option<String>,
}

impl StoredState {
    /// Blocks.
    pub fn new(store: &Store, damaged: Option<DamagedStore>) -> Self {
        let (rebuild_cause, remains) = damaged.map(|it| (it.cause, it.remains)).unzip();
        let remains = remains.flatten().and_then(FlushedState::from_damaged);
        let flushed = remains.unwrap_or_else(|| FlushedState::new(store.get_flushed_snapshot()));
        Self { flushed_history: flushed.read_history(), flushed, rebuild_cause }
    }
}

pub(crate) struct ReplicaContext {
    pub peers: Arc<Peers>,
    pub directory: DataDirectory,
    pub history_file: Arc<HistoryFile>,
    pub settings: ReplicationSettings,
    pub state: Arc<dyn SharedState>,
    pub flushed: watch::Sender<FlushedState>,
    pub commit_batcher: Mutex<CommitBatcher>,
    /// Notified by a pre-vote that cannot win, because this replica has a longer log.
    pub shorter_log_campaigned: Notify,
    /// The term of the last candidate that this replica has refused for a shorter log.
    pub outdated_candidate_term: watch::Sender<u64>,
    pub applier: SharedApplier,
    pub storage_health: StorageHealth,
    /// Whether the start has found the store damaged, and has loaded an empty one instead.
    pub started_with_substitute: bool,
    pub role: watch::Sender<Role>,
    /// The last term whose leadership this replica gave away, or 0.
    pub resigned_term: AtomicU64,
    /// Starts as the setting of that name.
    pub preferred_leader: watch::Sender<Option<u8>>,
    /// Set once the restart gate is passed. Until then nothing can vote, campaign or acknowledge.
    pub raft: OnceLock<Raft>,
    /// What the last unfinished snapshot import has received of the archive.
    pub partial_import: watch::Sender<Option<ArchivePrefix>>,
    /// Weak, because the check holds the replica.
    pub leader_check: OnceLock<Weak<dyn LeaderCheck>>,
    pub leader_contact: LeaderContact,
    pub leader_policy: Mutex<LeaderPolicy>,
    pub redirects: Mutex<RedirectSeries>,
    /// Set by a follower's `ReportRedirects`, and cleared by the next check of the dependencies.
    pub has_unserved_callers: AtomicBool,
    /// See [`Replica::set_disk_unconfirmed`](crate::Replica::set_disk_unconfirmed).
    pub is_disk_unconfirmed: AtomicBool,
    pub legacy_findings: Mutex<LegacyFindings>,
    gate: Mutex<Gate>,
}

impl ReplicaContext {
    /// Opens the log, and returns the context with its tasks, which end when they are dropped.
    pub async fn start(
        endpoint: &Endpoint,
        directory: DataDirectory,
        settings: ReplicationSettings,
        state: Arc<dyn SharedState>,
        StoredState { flushed, flushed_history, rebuild_cause }: StoredState,
    ) -> Result<(Arc<Self>, JoinSet<()>), ReplicationError> {
        let node = endpoint.get_node_id();
        let NodeId::Replica { group, index } = node else {
            return Err(ReplicationError::NotReplica(node));
        };
        let host = endpoint.get_host();
        let parent = directory.clone();
        let path = host.run_blocking(move || parent.create_subdirectory(LOG_DIRECTORY)).await?;
        let scope = match rebuild_cause {
            Some(_) => RecoveryScope::WholeLog,
            None => RecoveryScope::RecentSegments,
        };
        let opened = Log::open(host.clone(), path.clone(), flushed.id, scope).await;
        let (log, writer) = opened.map_err(|cause| ReplicationError::Log { path, cause })?;
        let gap_cause = log.adopt_detached_entries().map(|id| {
            format!("the log continues after entry {}, which the state and the log lack", id.index)
        });

        if settings.use_io_uring {
            log.enable_write_ring();
        }
        let recovered = Report::new(&log.get_hard_state(), log.get_last_id());
        let history_file = Arc::new(HistoryFile::new(directory.clone()));
        let mut stored = match log.get_history() {
            // Raft never runs in the default history, so a disk that has a later one has left it.
            Some(stored) if log.get_last_id() == flushed.id || stored.history.is_legacy() => {
                let (file, last_id) = (history_file.clone(), log.get_last_id());
                host.run_blocking(move || file.select_later_history(stored, last_id)).await?
            }
            Some(stored) => stored,
            None => {
                let file = history_file.clone();
                let history = host.run_blocking(move || file.read_history()).await?;
                // If such a log has a vote, it is of a release without histories.
                StoredHistory { history, has_caught_up: true, previous_history_id: None }
            }
        };
        // Only then do the tables cover every entry that this disk has.
        if stored.history.is_legacy()
            && log.get_last_id() == flushed.id
            && let Some(history) = flushed_history.filter(|history| !history.is_legacy())
        {
            stored = StoredHistory { history, ..StoredHistory::default() };
        }
        let history = HistoryState::new(stored, recovered.term, host.get_random_u64());
        let peers = Peers::new(endpoint.clone(), log, history, group, index, &settings);
        let incarnation = peers.own_record.record.incarnation;
        let replacement = peers.get_incarnation(index);
        if incarnation < replacement {
            return Err(ReplicationError::Replaced { node, incarnation, replacement });
        }
        let records = peers.log.get_hard_state().records.into_iter().flatten();
        records.chain([peers.own_record.clone()]).for_each(|record| peers.register_record(record));

        let mut gate = Gate::new(index, host.get_random_u64());
        if let Some(watermark) = &peers.watermark {
            if watermark.read_report().is_some_and(|report| gate.resume(report, recovered)) {
                // It stays valid, so it must cover this process's first reply already. Recovery has
                // synced what it found.
                watermark.record_sync(recovered);
                peers.log.record_watermarks(Some(watermark.clone()));
            } else {
                watermark.erase_report();
            }
        }
        let flushed = watch::Sender::new(flushed);
        let applier = Applier::new(
            host.clone(),
            peers.log.clone(),
            state.clone(),
            flushed.clone(),
            settings.clone(),
        );
        let storage_health = StorageHealth::default();
        let started_with_substitute = rebuild_cause.is_some();
        let role = match rebuild_cause.or(gap_cause) {
            Some(cause) => {
                storage_health.report_damage(StoragePart::Tables, cause);
                Role::Rebuilding
            }
            None => Role::Gated { waiting_for: gate.list_missing_peers() },
        };
        let apply_interval = Duration::from_millis(settings.follower_apply_interval_ms.into());
        let context = Arc::new(Self {
            shorter_log_campaigned: Notify::new(),
            outdated_candidate_term: watch::Sender::new(0),
            commit_batcher: Mutex::new(CommitBatcher::new(apply_interval, Instant::now())),
            peers: Arc::new(peers),
            directory,
            history_file,
            preferred_leader: watch::Sender::new(settings.preferred_leader),
            leader_policy: Mutex::new(create_policy(index, &settings)),
            settings,
            state,
            flushed,
            applier: SharedApplier::new(applier),
            storage_health,
            started_with_substitute,
            role: watch::Sender::new(role),
            resigned_term: AtomicU64::new(0),
            raft: OnceLock::new(),
            partial_import: watch::Sender::new(None),
            leader_check: OnceLock::new(),
            leader_contact: LeaderContact::new(),
            redirects: Mutex::default(),
            has_unserved_callers: AtomicBool::new(false),
            is_disk_unconfirmed: AtomicBool::new(false),
            legacy_findings: Mutex::default(),
            gate: Mutex::new(gate),
        });
        let mut tasks = JoinSet::new();
        tasks.spawn(writer);
        tasks.spawn(serve_peers(context.clone()));
        tasks.spawn(run_replica(context.clone()));
        tasks.spawn(repair_archive(context.clone()));
        tasks.spawn(serve_backups(context.clone()));
        Ok((context, tasks))
    }

    pub fn get_raft(&self) -> Result<&Raft, Refusal> {
        self.raft.get().ok_or(Refusal::Gated)
    }

    pub fn get_flushed_snapshot(&self) -> StoreSnapshot {
        self.flushed.borrow().snapshot.clone()
    }

    pub async fn run_blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        self.peers.endpoint.get_host().run_blocking(work).await
    }

    /// Makes a follower apply without delay for a while, from its leader's next message on.
    pub fn suspend_apply_batching(&self) {
        self.commit_batcher.lock().suspend_batching(Instant::now());
    }

    pub async fn wait_for_tick(&self, interval: Duration) {
        self.peers.endpoint.get_host().get_timer_grid().wait_for_tick(interval).await;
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
