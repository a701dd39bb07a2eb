//! [`RestoreGuard`]: lets a leader work only once it knows that its group was not restored, or has
//! committed a halt.

use std::sync::Arc;
use std::time::Duration;

use buttonwood_messages::aggregator::AggregatorError;
use buttonwood_messages::recovery::Halt;
use buttonwood_protocol::{GroupId, NodeId, list_replicas};
use buttonwood_replication::{NotLeader, RESTORE_MARKER_FILE, Replica, ReplicationError, Role};
use buttonwood_storage::{DataDirectory, StorageError};
use buttonwood_transport::{Endpoint, RpcClient, Service, serve_rpc};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::disk_origin::{DiskOrigin, LogVerdict, judge_origins};
use crate::machine::Machine;
use crate::state::RecoveryCommand;

const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const NOT_SIGNING: Role = Role::Follower { leader: None };
/// Marks a data directory that was empty, until its group is known to have lost nothing.
const EMPTY_MARKER_FILE: &str = "started-empty";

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

/// Marks an empty disk before it receives an entry. After a restart, a log that was copied from a
/// restored peer would otherwise count as intact.
fn determine_origin(
    directory: &DataDirectory,
    is_log_empty: bool,
) -> Result<DiskOrigin, StorageError> {
    let file_system = directory.get_host().get_file_system();
    let [restore_path, empty_path] =
        [RESTORE_MARKER_FILE, EMPTY_MARKER_FILE].map(|name| directory.get_path().join(name));
    let may_exist = |path| !matches!(file_system.read_file(path), Ok(None));
    if may_exist(&restore_path) {
        Ok(DiskOrigin::Restored)
    } else if may_exist(&empty_path) {
        Ok(DiskOrigin::Empty)
    } else if is_log_empty {
        match file_system.write_file_atomically(&empty_path, &[]) {
            Ok(()) => Ok(DiskOrigin::Empty),
            Err(cause) => Err(StorageError::Io { operation: "write", path: empty_path, cause }),
        }
    } else {
        Ok(DiskOrigin::Intact)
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

    /// Asks the peers until their answers suffice.
    async fn judge_group(&self) -> LogVerdict {
        loop {
            let calls = self.peers.iter().map(|peer| peer.call(&(), CALL_TIMEOUT));
            let (mut calls, mut origins) =
                (FuturesUnordered::from_iter(calls), vec![*self.origin.lock()]);
            while let Some(result) = calls.next().await {
                origins.extend(result);
                if judge_origins(&origins) == Some(LogVerdict::Complete) {
                    break;
                }
            }
            // A checked leader answers last, because it confirms its leadership first. Two restored
            // followers that judged by each other alone would keep their markers, and halt again.
            if let Some(verdict) = judge_origins(&origins) {
                return verdict;
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    async fn resolve_own_origin(self: Arc<Self>) {
        while *self.origin.lock() != DiskOrigin::Intact {
            match self.judge_group().await {
                LogVerdict::Complete => self.mark_intact().await,
                LogVerdict::PossiblyRolledBack => sleep(RETRY_INTERVAL).await,
            }
        }
    }

    async fn mark_intact(&self) {
        let marker_name = match std::mem::replace(&mut *self.origin.lock(), DiskOrigin::Intact) {
            DiskOrigin::Restored => RESTORE_MARKER_FILE,
            DiskOrigin::Empty => EMPTY_MARKER_FILE,
            DiskOrigin::Intact | DiskOrigin::CheckedLeader => return,
        };
        let (host, path) = (self.directory.get_host(), self.directory.get_path().join(marker_name));
        let file_system = host.get_file_system().clone();
        let remove = move || {
            file_system.remove(&path).and_then(|()| file_system.sync_parent_directory(&path))
        };
        // A marker that stays can only cause a needless halt.
        if let Err(error) = host.run_blocking(remove).await {
            tracing::warn!(%error, "cannot remove the data directory's file {marker_name}");
        }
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
        if self.judge_group().await == LogVerdict::PossiblyRolledBack
            && self.declare_loss().await.is_err()
        {
            return sleep(RETRY_INTERVAL).await;
        }
        self.mark_intact().await;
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
