//! `Replica`: the handle through which a role uses its Raft group.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use buttonwood_storage::{DataDirectory, Store};
use buttonwood_transport::Endpoint;
use bytes::Bytes;
use futures::FutureExt;
use openraft::ReadPolicy;
use tokio::sync::{Mutex, OwnedMutexGuard, watch};
use tokio::task::JoinSet;

use crate::admin::{get_status, serve_admin};
use crate::context::{ReplicaContext, StoredState};
use crate::format_version::{ActiveVersion, serve_format_versions};
use crate::leadership::{hand_over_before_stop, report_redirect};
use crate::log::inspect_log;
use crate::payload::Proposal;
use crate::raft_types::{Output, Raft};
use crate::state::{Loader, TypedState};
use crate::{
    LeaderCheck, MAX_COMMAND_BYTES, NotLeader, ReplicaStatus, ReplicatedState, ReplicationError,
    ReplicationSettings, Role, StateMachine,
};

/// One replica of a group. It stops when the last clone is dropped.
pub struct Replica<M> {
    state: Arc<Mutex<ReplicatedState<M>>>,
    handle: Arc<Handle>,
}

/// The part of `Replica` that is independent of the state machine's type.
struct Handle {
    context: Arc<ReplicaContext>,
    /// The number of leadership confirmations that have started.
    started_round: AtomicU64,
    /// The number of the last one that succeeded. Locked while one is running.
    confirmed_round: Mutex<u64>,
    _tasks: JoinSet<()>,
}

impl<M> Clone for Replica<M> {
    fn clone(&self) -> Self {
        Self { state: self.state.clone(), handle: self.handle.clone() }
    }
}

impl<M: StateMachine> Replica<M> {
    /// Opens the store and the log in `directory`, and returns without waiting for the restart
    /// gate. The caller makes `endpoint` listen.
    ///
    /// `load` builds the machine from the store: at start, when the store may be empty and `load`
    /// may write genesis into it, and after a snapshot is installed.
    pub async fn start(
        endpoint: &Endpoint,
        directory: DataDirectory,
        settings: ReplicationSettings,
        load: impl Fn(&mut Store) -> M + Send + Sync + 'static,
    ) -> Result<Self, ReplicationError> {
        settings.validate()?;
        let load: Loader<M> = Arc::new(load);
        let open = {
            let (directory, load) = (directory.clone(), load.clone());
            move || {
                let requires_flush = || Ok(inspect_log(&directory)?.has_detached_entries);
                Store::open_or_substitute(&directory, requires_flush).map(|(mut store, damaged)| {
                    let stored = StoredState::new(&store, damaged);
                    let active_version = ActiveVersion::load(directory.clone(), &store);
                    (ReplicatedState { machine: load(&mut store), store }, stored, active_version)
                })
            }
        };
        let (state, stored, active_version) = endpoint.get_host().run_blocking(open).await?;
        let state = Arc::new(Mutex::new(state));
        let shared =
            TypedState { state: state.clone(), load, active_version: active_version.clone() };
        let (context, mut tasks) =
            ReplicaContext::start(endpoint, directory, settings, Arc::new(shared), stored).await?;
        tasks.spawn(serve_format_versions(endpoint, move || Some(active_version.get())));
        let (started_round, confirmed_round) = Default::default();
        let handle = Handle { context, started_round, confirmed_round, _tasks: tasks };
        Ok(Self { state, handle: Arc::new(handle) })
    }

    /// Locks the applied state, which pauses applying. The state is known to be current only
    /// after `confirm_leadership`.
    pub async fn lock_state(&self) -> OwnedMutexGuard<ReplicatedState<M>> {
        self.state.clone().lock_owned().await
    }

    /// Commits and applies `command`. Concurrent calls enter the log in the order in which they
    /// are first polled. An error means that the replica is not in `Role::Leader` or has left it.
    ///
    /// # Panics
    /// If `command` exceeds `MAX_COMMAND_BYTES`.
    pub async fn propose(&self, command: Bytes) -> Result<M::Output, NotLeader> {
        let output = self.handle.propose(command).await?;
        let output = output.into_inner().downcast();
        Ok(*output.expect("the machine's output has the type M::Output"))
    }

    /// Confirms with a quorum, after this call began, that the replica leads, and waits until it
    /// has applied everything that was committed by then (ReadIndex).
    pub async fn confirm_leadership(&self) -> Result<(), NotLeader> {
        self.handle.confirm_leadership().await
    }

    /// Returns once every entry that the log holds now is durable.
    pub async fn wait_until_synced(&self) -> std::io::Result<()> {
        self.handle.context.peers.log.wait_until_synced().await
    }

    pub fn watch_role(&self) -> watch::Receiver<Role> {
        self.handle.context.role.subscribe()
    }

    /// To be called when a client is redirected, which may have come because the leader is silent. A
    /// follower then pings its leader, unless it has just heard from it, and tells it of callers that keep coming back.
    ///
    /// It reads the role, so a caller that holds a borrow of [`Self::watch_role`] can deadlock.
    pub fn request_leader_ping(&self) {
        self.handle.context.leader_contact.request_ping();
        report_redirect(&self.handle.context);
    }

    /// While this is set, the status of a follower or leader says [`Role::CatchingUp`], so that the operator
    /// replaces no other disk. [`Self::watch_role`] and voting are not affected.
    pub fn set_disk_unconfirmed(&self, is_unconfirmed: bool) {
        self.handle.context.is_disk_unconfirmed.store(is_unconfirmed, Ordering::Relaxed);
    }

    pub fn get_status(&self) -> ReplicaStatus {
        get_status(&self.handle.context)
    }

    /// Makes a flush due after the next applied entry.
    pub fn expedite_flush(&self) {
        self.handle.context.applier.expedite_flush();
    }

    /// Serves the operator's calls forever. The group is initialized only if all three replicas
    /// are empty and `check_initialization` succeeds. With `is_run_by_member`, the credential of
    /// any of the chain's replicas may make these calls too.
    pub async fn serve_admin<F>(
        &self,
        is_run_by_member: bool,
        check_initialization: impl Fn() -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = Result<(), String>> + Send + 'static,
    {
        let stored_size = crate::stored_size::serve_stored_size(self.handle.context.clone());
        let admin = serve_admin(
            &self.handle.context,
            Box::new(move || check_initialization().boxed()),
            is_run_by_member,
        );
        tokio::join!(stored_size, admin);
    }

    /// Until the future is dropped, makes `check` part of the test by which a leader hands over and a
    /// successor is chosen. Only the first call has an effect.
    pub async fn use_leader_check(self, check: Arc<dyn LeaderCheck>) {
        self.handle.context.leader_check.get_or_init(|| Arc::downgrade(&check));
        std::future::pending().await
    }

    /// Overrides the setting `preferred_leader`, or with `None` returns to it. All three replicas need
    /// the same value. `index` must be below `REPLICA_COUNT`.
    pub fn override_preferred_leader(&self, index: Option<u8>) {
        let context = &self.handle.context;
        let index = index.or(context.settings.preferred_leader);
        context.preferred_leader.send_if_modified(|value| std::mem::replace(value, index) != index);
    }

    /// Before a planned stop: if this replica leads, hands over to a follower that is up to
    /// date, and waits for that for at most the election timeout.
    pub async fn transfer_leadership(&self) {
        hand_over_before_stop(&self.handle.context).await;
    }
}

impl Handle {
    /// Runs `operation` in `Role::Leader`, and abandons it when the replica leaves that role.
    async fn run_as_leader<'a, T, F: Future<Output = Option<T>>>(
        &'a self,
        operation: impl FnOnce(&'a Raft) -> F,
    ) -> Result<T, NotLeader> {
        let mut role = self.context.role.subscribe();
        let is_leader = matches!(*role.borrow_and_update(), Role::Leader { .. });
        if is_leader && let Ok(raft) = self.context.get_raft() {
            tokio::select! {
                biased;
                result = operation(raft) => match result {
                    Some(value) => return Ok(value),
                    // Raft may have regained its quorum before the role was derived again.
                    None if role.has_changed().is_ok_and(|has_changed| !has_changed) => {
                        self.context.set_role(Role::Follower { leader: None });
                    }
                    None => {}
                },
                _ = role.changed() => {}
            }
        }
        let leader = if let Role::Follower { leader } = *role.borrow() { leader } else { None };
        Err(NotLeader { leader })
    }

    async fn propose(&self, command: Bytes) -> Result<Output, NotLeader> {
        let length = command.len();
        assert!(length <= MAX_COMMAND_BYTES, "command length {length} exceeds {MAX_COMMAND_BYTES}");
        let proposal = self.run_as_leader(|raft| async {
            let payload = Proposal::Command(command).into();
            #[cfg(feature = "next-version")]
            let payload = crate::next_version::convert_payload(
                payload,
                self.context.state.get_active_version().get(),
            );
            raft.client_write(payload).await.ok()?.data
        });
        self.context.peers.lazy_follower.watch_proposal(length, proposal).await
    }

    async fn confirm_leadership(&self) -> Result<(), NotLeader> {
        let earlier_round = self.started_round.load(Ordering::SeqCst);
        self.run_as_leader(|raft| async move {
            let mut confirmed_round = self.confirmed_round.lock().await;
            if *confirmed_round <= earlier_round {
                let round = self.started_round.fetch_add(1, Ordering::SeqCst) + 1;
                raft.ensure_linearizable(ReadPolicy::ReadIndex).await.ok()?;
                *confirmed_round = round;
            }
            Some(())
        })
        .await
    }
}
