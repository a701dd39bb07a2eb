//! openraft's type configuration, and conversions between its values and those in `types`.

use std::any::Any;
use std::collections::BTreeSet;

use buttonwood_protocol::REPLICA_COUNT;
use openraft::impls::{EmptyNode, EntryPayload, Membership, TokioRuntime};
use openraft::rt::deterministic_rng::DeterministicRng;
use openraft::type_config::alias::{EntryOf, LogIdOf, StoredMembershipOf, VoteOf};
use openraft::vote::leader_id_std::{CommittedLeaderId, LeaderId};
use parking_lot::Mutex;

use crate::applier::SharedApplier;
use crate::payload::RaftPayload;
use crate::types::{Entry, LogId, Payload, Vote};

/// A `StateMachine::Output`, erased so that openraft is compiled once, in this crate. The mutex
/// only provides the `Sync` that openraft requires.
pub(crate) type Output = Mutex<Box<dyn Any + Send>>;

/// Draws election timeouts from a seed that the `Host` provides.
pub(crate) type Runtime = DeterministicRng<TokioRuntime>;

openraft::declare_raft_types!(
    pub(crate) Types:
        D = RaftPayload,
        R = Option<Output>,
        NodeId = u8,
        Node = EmptyNode,
        LeaderId = LeaderId<u64, u8>,
        AsyncRuntime = Runtime,
);

pub(crate) type Raft = openraft::Raft<Types, SharedApplier>;
pub(crate) type RaftLogId = LogIdOf<Types>;
pub(crate) type RaftVote = VoteOf<Types>;
pub(crate) type RaftEntry = EntryOf<Types>;

pub(crate) fn build_membership() -> Membership<u8, EmptyNode> {
    Membership::new_with_defaults(vec![BTreeSet::from_iter(0..REPLICA_COUNT)], [])
}

/// Returns the membership of a state that has applied the log up to `applied_id`. The log's
/// first entry, in term 0, is its only membership.
pub(crate) fn build_stored_membership(applied_id: Option<LogId>) -> StoredMembershipOf<Types> {
    let first_id = Some(LogId { term: 0, index: 0 }.into());
    applied_id.map_or_else(Default::default, |_| {
        StoredMembershipOf::<Types>::new(first_id, build_membership())
    })
}

impl From<LogId> for RaftLogId {
    fn from(id: LogId) -> Self {
        Self::new(CommittedLeaderId::new(id.term), id.index)
    }
}

impl From<RaftLogId> for LogId {
    fn from(id: RaftLogId) -> Self {
        Self { term: id.leader_id.term, index: id.index }
    }
}

impl From<Vote> for RaftVote {
    fn from(Vote { term, voted_for, is_committed }: Vote) -> Self {
        Self { leader_id: LeaderId { term, voted_for }, committed: is_committed }
    }
}

impl From<RaftVote> for Vote {
    fn from(vote: RaftVote) -> Self {
        let LeaderId { term, voted_for } = vote.leader_id;
        Self { term, voted_for, is_committed: vote.committed }
    }
}

impl From<Entry> for RaftEntry {
    fn from(entry: Entry) -> Self {
        let payload = match entry.payload {
            Payload::Blank => EntryPayload::Blank,
            Payload::Membership => EntryPayload::Membership(build_membership()),
            payload => EntryPayload::Normal(RaftPayload(payload)),
        };
        Self { log_id: entry.id.into(), payload }
    }
}

impl From<RaftEntry> for Entry {
    fn from(entry: RaftEntry) -> Self {
        let payload = match entry.payload {
            EntryPayload::Blank => Payload::Blank,
            EntryPayload::Membership(_) => Payload::Membership,
            EntryPayload::Normal(RaftPayload(payload)) => payload,
        };
        Self { id: entry.log_id.into(), payload }
    }
}
