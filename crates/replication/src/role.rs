//! A replica's role, derived from openraft's metrics.

use std::fmt;
use std::sync::atomic::Ordering;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_runtime::FormatVersion;
use openraft::async_runtime::WatchReceiver;
use openraft::errors::Fatal;
use openraft::type_config::TypeConfigExt;
use openraft::type_config::alias::InstantOf;
use openraft::{RaftMetrics, ServerState};

use crate::context::ReplicaContext;
use crate::raft_types::{Raft, Types};
use crate::types::has_data;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Role {
    /// The replica and its peers were empty, and nobody has initialized the group.
    Uninitialized,
    /// The restart gate still needs the reports of these replicas.
    Gated {
        waiting_for: Vec<u8>,
    },
    /// Past the gate, but its log is still behind what its peers reported. Until it has caught up,
    /// its group cannot afford to lose another disk.
    CatchingUp,
    Follower {
        leader: Option<u8>,
    },
    /// The replica has a quorum, and had applied its whole log when it entered this role. After
    /// losing its quorum it can return to the role in the same term.
    Leader {
        term: u64,
    },
    /// Its state was corrupt at the start, and it is copying a peer's. The restart gate follows.
    Rebuilding,
    /// Behind the gate, because the group's logs are of histories that cannot be merged.
    Diverged {
        /// By replica index.
        history_ids: Vec<u64>,
        /// The replicas whose history an accepted recovery has discarded.
        discarded_replicas: Vec<u8>,
        directory: String,
        /// Whether the data is of release 0.2.0 or earlier, and may be the last copy of certified entries.
        may_be_original: bool,
    },
    /// Behind the gate, because a peer has data of a version that this executable lacks.
    Outdated {
        format_version: FormatVersion,
    },
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Uninitialized => {
                write!(formatter, "uninitialized: waiting for the operator to initialize the group")
            }
            Self::Gated { waiting_for } => {
                let names: Vec<_> =
                    waiting_for.iter().map(|index| format!("replica {index}")).collect();
                write!(
                    formatter,
                    "behind the restart gate: waiting for {}, until {} returns or the operator \
                     starts its replacement on an empty disk",
                    names.join(" and "),
                    if names.len() == 1 { "that replica" } else { "each" },
                )
            }
            Self::Outdated { format_version } => write!(
                formatter,
                "outdated: its group has finalized format version {format_version}, which this \
                 executable lacks; start it with the later release"
            ),
            Self::CatchingUp => {
                write!(
                    formatter,
                    "catching up: do not replace or restore another replica's disk yet"
                )
            }
            Self::Follower { leader: Some(leader) } => {
                write!(formatter, "follower of replica {leader}")
            }
            Self::Follower { leader: None } => write!(formatter, "follower: waiting for a leader"),
            Self::Rebuilding => write!(formatter, "rebuilding its damaged state from a peer"),
            // The documented undo of a recovery moves away the data of each `diverged` replica.
            Self::Diverged { may_be_original: true, history_ids, directory, .. } => {
                let replicas = (0..).zip(history_ids).filter(|(_, id)| **id != 0);
                let replicas = Vec::<u8>::from_iter(replicas.map(|(index, _)| index));
                write!(
                    formatter,
                    "undecided: {directory} is of release 0.2.0 or earlier, and may hold the last \
                     copy of certified data; to undo a recovery, keep it, stop replicas \
                     {replicas:?} and move their data away; move this data away only if a recovery \
                     by such a release has discarded it"
                )
            }
            Self::Diverged { discarded_replicas, .. } if !discarded_replicas.is_empty() => write!(
                formatter,
                "diverged: an accepted recovery has discarded the data of replicas \
                 {discarded_replicas:?}; stop their hosts and move all data from before it away"
            ),
            Self::Diverged { history_ids, .. } if history_ids.iter().all(|id| *id == 0) => write!(
                formatter,
                "diverged: the group's logs conflict, as after a recovery by release 0.2.0 or \
                 earlier; stop each replica whose data was not running just before the upgrade, \
                 and move that data away; if all were running, move away only that of the replica \
                 that a peer's log names after `does not continue`"
            ),
            Self::Diverged { history_ids, directory, .. } => write!(
                formatter,
                "diverged: the logs of replicas 0 to 2 are of the histories {history_ids:016x?}; \
                 stop each replica of an unwanted history and move its data away, which for this \
                 one is {directory}"
            ),
            Self::Leader { term } => write!(formatter, "leader in term {term}"),
        }
    }
}

/// Keeps `context.role` current until Raft stops. Panics if Raft fails.
pub(crate) async fn publish_roles(context: &ReplicaContext, raft: &Raft) {
    let mut metrics = raft.metrics();
    loop {
        let (role, expiry) = {
            let metrics = metrics.borrow_watched();
            match &metrics.running_state {
                Ok(()) => derive_role(context, &metrics),
                Err(Fatal::Stopped) => return,
                Err(error) => panic!("Raft failed: {error}"),
            }
        };
        context.set_role(role);
        let changed = match expiry {
            Some(expiry) => Types::timeout_at(expiry, metrics.changed()).await.unwrap_or(Ok(())),
            None => metrics.changed().await,
        };
        if changed.is_err() {
            return;
        }
    }
}

/// Returns the role, and for a leader when it ends unless a follower acknowledges it again.
fn derive_role(
    context: &ReplicaContext,
    metrics: &RaftMetrics<Types>,
) -> (Role, Option<InstantOf<Types>>) {
    if !context.may_campaign() {
        return (Role::CatchingUp, None);
    }
    let term = metrics.current_term;
    // Asks the log, because the metrics are empty until openraft first publishes them.
    let log = &context.peers.log;
    let last_log_id = log.get_last_id();
    if !log.read_hard_state(|state| has_data(state, last_log_id)) {
        return (Role::Uninitialized, None);
    }
    let leader = Role::Leader { term };
    let has_applied_log = metrics.last_applied.is_some_and(|applied| {
        applied.leader_id.term == term && Some(applied.index) == metrics.last_log_index
    });
    // openraft refuses proposals from the same moment on.
    let election_timeout = context.settings.get_election_timeout();
    let expiry = metrics.last_quorum_acked.map(|time| *time + election_timeout);
    if metrics.state == ServerState::Leader
        && expiry.is_some_and(|expiry| Types::now() < expiry)
        && context.resigned_term.load(Ordering::Relaxed) < term
        && (has_applied_log || *context.role.borrow() == leader)
    {
        return (leader, expiry);
    }
    let leader = metrics.current_leader.filter(|index| *index != context.peers.own_index);
    (Role::Follower { leader }, None)
}
