//! [`RestoreGuard`]: lets a leader work only once it knows that two disks of its group are intact, or
//! has committed a halt.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_messages::aggregator::AggregatorError;
use buttonwood_messages::recovery::Halt;
use buttonwood_protocol::{GroupId, NodeId, list_replicas};
use buttonwood_replication::{NotLeader, Replica, ReplicationError, Role};
use buttonwood_storage::DataDirectory;
use buttonwood_transport::{Endpoint, RpcClient, Service, serve_rpc};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryFutureExt};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::disk_origin::{DiskOrigin, LogVerdict, judge_origins};
use super::origin_marker::{determine_origin, remove_markers};
use crate::machine::Machine;
use crate::state::RecoveryCommand;

const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const MARKER_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const NOT_SIGNING: Role = Role::Follower { leader: None };

type PeerOrigins = BTreeMap<NodeId, DiskOrigin>;

struct DiskOriginService;

impl Service for DiskOriginService {
    const ID: u8 = 26;
    const NAME: &str = "aggregator disk origin";
    type Request = ();
    type Response = DiskOrigin;
    const MAX_REQUEST_BYTES: usize = 64;
    const MAX_RESPONSE_BYTES: usize = 64;

    fn is_allowed(client: NodeId, server: NodeId) -> bool {
        [client, server].iter().all(|node| node.get_group() == Some(GroupId::Aggregator))
    }
}

pub struct RestoreGuard {
    replica: Replica<Machine>,
    directory: DataDirectory,
    peers: Vec<RpcClient<DiskOriginService>>,
    /// Never `CheckedLeader`.
    origin: Mutex<DiskOrigin>,
    /// The applied state's.
    halt: watch::Receiver<Option<Halt>>,
    is_checked_leader: watch::Sender<bool>,
    signing_role: watch::Sender<Role>,
}

impl RestoreGuard {
    pub fn start(
        endpoint: &Endpoint,
        replica: Replica<Machine>,
        directory: DataDirectory,
        halt: watch::Receiver<Option<Halt>>,
    ) -> Result<Arc<Self>, ReplicationError> {
        let origin = determine_origin(&directory, replica.get_status().last_log_index.is_none())?;
        replica.set_disk_unconfirmed(origin != DiskOrigin::Intact);
        let peers =
            list_replicas(GroupId::Aggregator).filter(|peer| *peer != endpoint.get_node_id());
        let guard = Arc::new(Self {
            replica,
            directory,
            peers: peers.map(|peer| RpcClient::new(endpoint, peer)).collect(),
            origin: Mutex::new(origin),
            halt,
            is_checked_leader: watch::Sender::new(false),
            signing_role: watch::Sender::new(NOT_SIGNING),
        });
        let server = guard.clone();
        tokio::spawn(serve_rpc::<DiskOriginService>(endpoint, move |_, ()| {
            server.clone().report_origin()
        }));
        tokio::spawn(guard.clone().resolve_own_origin());
        tokio::spawn(guard.clone().follow_leadership());
        Ok(guard)
    }

    /// The role is that of a leader only while this replica may make checkpoints.
    pub fn watch_signing_role(&self) -> watch::Receiver<Role> {
        self.signing_role.subscribe()
    }

    pub fn get_halt(&self) -> Option<Halt> {
        *self.halt.borrow()
    }

    /// Waits until this leader has checked its group, and returns the halt that is in force.
    pub async fn wait_until_checked(&self) -> Result<Option<Halt>, AggregatorError> {
        let mut is_checked = self.is_checked_leader.subscribe();
        match timeout(CALL_TIMEOUT, is_checked.wait_for(|is_checked| *is_checked)).await {
            Ok(_) => Ok(self.get_halt()),
            Err(_) => Err(AggregatorError::NotLeader { leader: None }),
        }
    }

    /// Returns once a halt that only an accepted loss ends is committed.
    pub async fn declare_loss(&self) -> Result<(), NotLeader> {
        let (key, _) =
            self.replica.lock_state().await.machine.state.get_registry().get_aggregator_key();
        let command = RecoveryCommand::Halt { key, halt: Halt::Restored };
        self.replica.propose(command.to_bytes().into()).await.map(drop)
    }

    async fn report_origin(self: Arc<Self>) -> DiskOrigin {
        let is_checked_leader = *self.is_checked_leader.borrow();
        if is_checked_leader && self.replica.confirm_leadership().await.is_ok() {
            return DiskOrigin::CheckedLeader;
        }
        *self.origin.lock()
    }

    /// Returns whether this disk counts toward a complete log.
    pub fn is_disk_intact(&self) -> bool {
        *self.origin.lock() == DiskOrigin::Intact
    }

    fn judge_answers(&self, answers: &PeerOrigins) -> Option<LogVerdict> {
        judge_origins(&Vec::from_iter(answers.values().copied().chain([*self.origin.lock()])))
    }

    /// Asks each peer once. With `ends_early`, it returns as soon as the verdict is `Complete`.
    ///
    /// No other verdict ends a round, because a checked leader confirms its leadership and so answers
    /// last. Two restored followers that judged by each other alone would keep their markers.
    async fn ask_peers(&self, ends_early: bool) -> PeerOrigins {
        let calls = self.peers.iter().map(|peer| {
            peer.call(&(), CALL_TIMEOUT).map_ok(move |origin| (peer.get_node_id(), origin))
        });
        let (mut calls, mut answers) = (FuturesUnordered::from_iter(calls), PeerOrigins::new());
        while let Some(result) = calls.next().await {
            answers.extend(result);
            if ends_early && self.judge_answers(&answers) == Some(LogVerdict::Complete) {
                break;
            }
        }
        answers
    }

    /// Asks the peers until their answers suffice.
    async fn judge_group(&self) -> LogVerdict {
        loop {
            if let Some(verdict) = self.judge_answers(&self.ask_peers(true).await) {
                return verdict;
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    async fn resolve_own_origin(self: Arc<Self>) {
        if self.is_disk_intact() {
            return;
        }
        let mut is_checked_leader = self.is_checked_leader.subscribe();
        tokio::select! {
            biased;
            () = is_checked_leader.wait_for(|is_checked| *is_checked).map(drop) => {}
            () = self.wait_for_complete_log() => {}
        }
        while let Err(error) = self.mark_intact().await {
            tracing::warn!(%error, "cannot remove the data directory's marker file");
            sleep(MARKER_RETRY_INTERVAL).await;
        }
    }

    /// Returns once this replica has caught up with a group whose log is complete.
    ///
    /// A peer that has stopped counts with its last answer since the restart gate opened, because the
    /// gate made this replica catch up with that peer's log.
    async fn wait_for_complete_log(&self) {
        let mut answers = PeerOrigins::new();
        loop {
            let role = self.replica.watch_role().borrow().clone();
            let last_log_index = self.replica.get_status().last_log_index;
            let is_voter = matches!(role, Role::Follower { .. } | Role::Leader { .. });
            let has_caught_up = is_voter && last_log_index.is_some();
            if has_caught_up || role == Role::CatchingUp {
                answers.extend(self.ask_peers(has_caught_up).await);
            }
            if has_caught_up && self.judge_answers(&answers) == Some(LogVerdict::Complete) {
                return;
            }
            _ = timeout(RETRY_INTERVAL, self.replica.watch_role().changed()).await;
        }
    }

    /// Peers learn of the change only once it and the log that justifies it are durable.
    async fn mark_intact(&self) -> io::Result<()> {
        self.replica.wait_until_synced().await?;
        let directory = self.directory.clone();
        self.directory.get_host().run_blocking(move || remove_markers(&directory)).await?;
        *self.origin.lock() = DiskOrigin::Intact;
        self.replica.set_disk_unconfirmed(false);
        Ok(())
    }

    async fn follow_leadership(self: Arc<Self>) {
        let mut role = self.replica.watch_role();
        while role.wait_for(|role| matches!(role, Role::Leader { .. })).await.is_ok() {
            let leader_role = role.borrow().clone();
            tokio::select! {
                biased;
                _ = role.changed() => {}
                () = self.lead(leader_role) => {}
            }
            self.is_checked_leader.send_replace(false);
            self.signing_role.send_replace(NOT_SIGNING);
        }
    }

    async fn lead(&self, leader_role: Role) {
        if self.judge_group().await == LogVerdict::PossiblyRolledBack {
            let is_new_group = self.replica.lock_state().await.machine.state.get_sequence() == 0;
            if !is_new_group && self.declare_loss().await.is_err() {
                return sleep(RETRY_INTERVAL).await;
            }
            // This lets the replicas remove their markers. Until two have, a restart would take a
            // new checkpoint for a rolled back one, and halt.
            self.is_checked_leader.send_replace(true);
            while self.judge_group().await != LogVerdict::Complete {
                sleep(RETRY_INTERVAL).await;
            }
        }
        let mut halts = self.halt.clone();
        loop {
            let halt = *halts.borrow_and_update();
            if let Some(halt) = halt {
                tracing::error!(cause = %halt, "halted");
            }
            self.signing_role.send_replace(halt.map_or(leader_role.clone(), |_| NOT_SIGNING));
            self.is_checked_leader.send_replace(true);
            halts.changed().await.expect("the replica's machine holds the sender");
        }
    }
}
