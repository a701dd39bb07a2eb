//! The services between the replicas of one group.
//!
//! A reply travels on its request's TLS connection, which no process start outlives. So a reply
//! is never delivered to a later start of the sender.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{NodeId, PublicKey, SignedNodeRecord};
use buttonwood_runtime::FormatVersion;
use buttonwood_storage::MAX_VALUE_BYTES;
use buttonwood_transport::Service;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, VoteRequest as RaftVoteRequest,
};

use crate::history::{HistoryState, LegacyLog};
use crate::leadership::{HostReport, LeaderDependency, LeaderFault, LeaderNote, Offer};
use crate::raft_types::Types;
use crate::types::{Entry, HardState, LogId, MAX_COMMAND_BYTES, Vote};

/// An append request holds entries up to this total, or one larger entry.
pub(crate) const MAX_APPEND_BATCH_BYTES: usize = 1 << 20;
/// The most append requests that are unanswered on one connection.
pub(crate) const MAX_APPENDS_IN_FLIGHT: usize = 8;
/// A snapshot chunk exceeds this by at most one key and value.
pub(crate) const SNAPSHOT_CHUNK_BYTES: usize = 1 << 20;
/// A copy of archive blocks exceeds this by at most one block.
pub(crate) const ARCHIVE_COPY_BYTES: usize = 256 << 10;
/// The bound on a message that carries no entries or chunk.
const MAX_SMALL_MESSAGE_BYTES: usize = 16 << 10;

fn are_peers(client: NodeId, server: NodeId) -> bool {
    let get_group = |node| match node {
        NodeId::Replica { group, .. } => Some(group),
        _ => None,
    };
    client != server && get_group(client).is_some() && get_group(client) == get_group(server)
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct PeerRequest<T> {
    /// The sender's. A replica of another history answers only a probe.
    pub history_id: u64,
    /// See [`History::get_generation`](crate::history::History::get_generation).
    pub generation: Option<u64>,
    /// In an append or a heartbeat.
    pub leader_note: Option<LeaderNote>,
    pub body: T,
}

/// Small calls, which must not wait behind entries or snapshots.
pub(crate) struct ControlService;

impl Service for ControlService {
    const ID: u8 = 1;
    const NAME: &str = "raft-control";
    type Request = PeerRequest<ControlRequest>;
    type Response = Reply;
    const MAX_REQUEST_BYTES: usize = MAX_SMALL_MESSAGE_BYTES;
    const MAX_RESPONSE_BYTES: usize = MAX_SMALL_MESSAGE_BYTES;
    const RUNS_HANDLERS_INLINE: bool = true;

    fn is_allowed(client: NodeId, server: NodeId) -> bool {
        are_peers(client, server)
    }
}

/// The leader's pipeline of entries to one follower, answered in order.
pub(crate) struct AppendService;

impl Service for AppendService {
    const ID: u8 = 2;
    const NAME: &str = "raft-append";
    type Request = PeerRequest<AppendRequest>;
    type Response = Reply;
    const MAX_REQUEST_BYTES: usize = MAX_COMMAND_BYTES + MAX_SMALL_MESSAGE_BYTES;
    const MAX_RESPONSE_BYTES: usize = MAX_SMALL_MESSAGE_BYTES;

    fn is_allowed(client: NodeId, server: NodeId) -> bool {
        are_peers(client, server)
    }
}

/// One snapshot a connection. The follower sends `SnapshotBase`. The leader sends the chunks, then
/// `Install`, which is the only request with a reply.
pub(crate) struct SnapshotService;

impl Service for SnapshotService {
    const ID: u8 = 3;
    const NAME: &str = "raft-snapshot";
    type Request = PeerRequest<SnapshotRequest>;
    type Response = Reply;
    const MAX_REQUEST_BYTES: usize =
        SNAPSHOT_CHUNK_BYTES + MAX_VALUE_BYTES + MAX_SMALL_MESSAGE_BYTES;
    const MAX_RESPONSE_BYTES: usize = MAX_SMALL_MESSAGE_BYTES;
    // An install may take minutes. Pings tell that apart from a follower that has lost power.
    const KEEPALIVE_INTERVAL: Option<Duration> = Some(Duration::from_secs(1));
    const PING_TIMEOUT: Duration = Duration::from_secs(10);

    fn is_allowed(client: NodeId, server: NodeId) -> bool {
        are_peers(client, server)
    }
}

/// Answers the offset of an archive block with `ArchiveBlocks`.
pub(crate) struct ArchiveCopyService;

impl Service for ArchiveCopyService {
    const ID: u8 = 6;
    const NAME: &str = "archive-copy";
    type Request = PeerRequest<u64>;
    type Response = Reply;
    const MAX_REQUEST_BYTES: usize = MAX_SMALL_MESSAGE_BYTES;
    const MAX_RESPONSE_BYTES: usize = ARCHIVE_COPY_BYTES + MAX_SMALL_MESSAGE_BYTES;

    fn is_allowed(client: NodeId, server: NodeId) -> bool {
        are_peers(client, server)
    }
}

/// One request a connection, answered with each `StateChunk` of a flush, each `LogEntry` between that
/// flush and the sender's log, and then `StateSent`. A responder without such a flush may instead send
/// each `LogEntry` that it has before the sender's log, and then `FragmentSent`.
pub(crate) struct StateCopyService;

impl Service for StateCopyService {
    const ID: u8 = 7;
    const NAME: &str = "state-copy";
    type Request = PeerRequest<StateCopyRequest>;
    type Response = Reply;
    const MAX_REQUEST_BYTES: usize = MAX_SMALL_MESSAGE_BYTES;
    const MAX_RESPONSE_BYTES: usize = SnapshotService::MAX_REQUEST_BYTES + MAX_COMMAND_BYTES;
    const KEEPALIVE_INTERVAL: Option<Duration> = SnapshotService::KEEPALIVE_INTERVAL;
    const PING_TIMEOUT: Duration = SnapshotService::PING_TIMEOUT;

    fn is_allowed(client: NodeId, server: NodeId) -> bool {
        are_peers(client, server)
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct StateCopyRequest {
    /// The entry that precedes the sender's log. The flush must reach its index, unless `accepts_entries`.
    pub purged_id: Option<LogId>,
    /// Whether an earlier flush will do, with the entries from there to `purged_id`.
    pub accepts_entries: bool,
    /// Whether entries up to `purged_id` are of use without a flush.
    pub accepts_fragment: bool,
    /// The part of the archive that the sender has.
    pub base: buttonwood_storage::PrefixSummary,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) enum ControlRequest {
    /// The restart gate's question. `record` and `history` are the sender's.
    Probe {
        nonce: u64,
        record: SignedNodeRecord,
        history: Box<HistoryState>,
        /// The entries of the sender's legacy log that it wants to compare.
        legacy_ids: Vec<LogId>,
    },
    Heartbeat(AppendRequest),
    PreVote(VoteRequest),
    Vote(VoteRequest),
    TransferLeadership {
        vote: Vote,
        successor: u8,
        last_log_id: Option<LogId>,
    },
    /// Only a follower that is past its gate and may campaign answers it.
    GetAppliedIndex,
    /// Asks whether the receiver would be a better leader than the sender, which has this fault.
    CompareFitness(LeaderFault),
    /// A follower that accepts answers with the dependencies that it lacks.
    OfferLeadership(Offer),
    Ping,
    /// Asks a follower whether the leader of this vote is silent towards it too.
    ConfirmSilence(Vote),
    /// The padding tests whether full-size packets arrive.
    GetLastLogId {
        padding: Vec<u8>,
    },
    /// Tells a leader that callers keep coming back to this follower, as if they could not reach it.
    ReportRedirects,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct AppendRequest {
    pub vote: Vote,
    pub previous_id: Option<LogId>,
    pub committed_id: Option<LogId>,
    pub entries: Vec<Entry>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct VoteRequest {
    pub vote: Vote,
    pub last_log_id: Option<LogId>,
    /// The vote of the leader that asked the candidate to take over.
    transfer_from: Option<Vote>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum SnapshotRequest {
    Chunk(Vec<u8>),
    Install { vote: Vote },
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Reply {
    /// The responder's. A connection can outlive the fencing of its peer, so each reply says it.
    pub incarnation: u64,
    pub credential: PublicKey,
    pub host: HostReport,
    pub body: Result<Response, Refusal>,
}

#[derive(Debug, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub(crate) enum Refusal {
    #[error("the peer has not passed its restart gate")]
    Gated,
    #[error("the peer counts another process, of incarnation {0}, as this replica")]
    Replaced(u64),
    #[error("the peer failed: {0}")]
    Failed(String),
    #[error("the peer's log ends before the requested entry, or conflicts with it")]
    LacksEntry,
    #[error("the peer is in another history, {0:016x}")]
    OtherHistory(u64),
}

impl Refusal {
    pub fn from_error(error: impl ToString) -> Self {
        Self::Failed(error.to_string())
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Response {
    Probe(Box<ProbeResponse>),
    Append(AppendResponse),
    Vote {
        vote: Vote,
        is_granted: bool,
        last_log_id: Option<LogId>,
    },
    LeadershipTransferred,
    /// The part of the archive that the follower has.
    SnapshotBase(buttonwood_storage::PrefixSummary),
    SnapshotInstalled {
        vote: Vote,
    },
    AppliedIndex(Option<u64>),
    /// Empty if the responder's copy is missing or corrupt.
    ArchiveBlocks(Vec<u8>),
    StateChunk(Vec<u8>),
    StateSent,
    IsFitter(bool),
    MissingDependencies(Vec<LeaderDependency>),
    Pong,
    SilenceConfirmed {
        last_log_id: Option<LogId>,
        slow_follower: Option<u8>,
    },
    LogEntry(Entry),
    LastLogId(Option<LogId>),
    FragmentSent {
        previous_id: Option<LogId>,
    },
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct ProbeResponse {
    pub nonce: u64,
    pub hard_state: HardState,
    pub last_log_id: Option<LogId>,
    pub has_passed_gate: bool,
    pub history: HistoryState,
    pub legacy_log: Option<LegacyLog>,
    /// That of the responder's data directory.
    pub format_version: FormatVersion,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum AppendResponse {
    Accepted(Option<LogId>),
    Conflict { id: LogId, hint: Option<Vec<LogId>> },
    HigherVote(Vote),
}

fn convert_all<T, U: From<T>>(values: Vec<T>) -> Vec<U> {
    values.into_iter().map(U::from).collect()
}

impl From<AppendEntriesRequest<Types>> for AppendRequest {
    fn from(request: AppendEntriesRequest<Types>) -> Self {
        Self {
            vote: request.vote.into(),
            previous_id: request.prev_log_id.map(Into::into),
            committed_id: request.leader_commit.map(Into::into),
            entries: convert_all(request.entries),
        }
    }
}

impl From<AppendRequest> for AppendEntriesRequest<Types> {
    fn from(request: AppendRequest) -> Self {
        Self {
            vote: request.vote.into(),
            prev_log_id: request.previous_id.map(Into::into),
            leader_commit: request.committed_id.map(Into::into),
            entries: convert_all(request.entries),
        }
    }
}

impl From<AppendResult<Types>> for AppendResponse {
    fn from(result: AppendResult<Types>) -> Self {
        match result {
            Ok(id) => Self::Accepted(id.map(Into::into)),
            Err(AppendError::Conflict { log_id, hint }) => Self::Conflict {
                id: log_id.into(),
                hint: hint.map(|hint| convert_all(hint.log_ids)),
            },
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote.into()),
        }
    }
}

impl From<AppendResponse> for AppendResult<Types> {
    fn from(response: AppendResponse) -> Self {
        match response {
            AppendResponse::Accepted(id) => Ok(id.map(Into::into)),
            AppendResponse::Conflict { id, hint } => Err(AppendError::Conflict {
                log_id: id.into(),
                hint: hint.map(|ids| ConflictHint::new(convert_all(ids))),
            }),
            AppendResponse::HigherVote(vote) => Err(AppendError::HigherVote(vote.into())),
        }
    }
}

impl From<RaftVoteRequest<Types>> for VoteRequest {
    fn from(request: RaftVoteRequest<Types>) -> Self {
        Self {
            vote: request.vote.into(),
            last_log_id: request.last_log_id.map(Into::into),
            transfer_from: request.leadership_transfer_from.map(Into::into),
        }
    }
}

impl From<VoteRequest> for RaftVoteRequest<Types> {
    fn from(request: VoteRequest) -> Self {
        Self {
            vote: request.vote.into(),
            last_log_id: request.last_log_id.map(Into::into),
            leadership_transfer_from: request.transfer_from.map(Into::into),
        }
    }
}

impl AppendRequest {
    pub fn get_size_bytes(&self) -> usize {
        self.entries.iter().map(Entry::get_size_bytes).sum()
    }
}
