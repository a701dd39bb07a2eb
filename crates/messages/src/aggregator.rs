//! The aggregator's service. Only its leader answers, and every answer is linearizable.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{
    Attestation, ChainId, CheckpointInclusion, EpochHeader, Hash, Height, HubAuthorization, Quota,
    RegistryEntry, RegistryUpdate, RegistryVersion, SignedCheckpoint, SignedHeader,
};

use crate::call::define_calls;
use crate::header_batch::{BatchAnswer, SubmitBatch};
use crate::health::NetworkProblem;
use crate::recovery::{
    AcceptLoss, ConfirmCheckpoints, DeclareLoss, GetLosses, GetRecoveryStatus, Halt, LossList,
    PollCheckpoints, RecoveryStatus, ReportCheckpoint,
};

pub struct AggregatorService;

define_calls! {
    AggregatorRequest, AggregatorReply:
    SubmitHeaders -> TimedReply<Certifications>,
    GetChain -> ChainView,
    GetRegistry -> Vec<RegistryEntry>,
    UpdateRegistry -> RegistryVersion,
    GetRetirementProof -> Vec<Hash>,
    GetNetworkStatus -> NetworkStatus,
    ForwardHeaders -> Certifications,
    SetTime -> u64,
    GetRecoveryStatus -> RecoveryStatus,
    ReportCheckpoint -> (),
    DeclareLoss -> (),
    AcceptLoss -> RegistryVersion,
    GetChainAndTime -> TimedReply<ChainView>,
    GetRetirementRange -> RetirementRange,
    ConfirmCheckpoints -> (),
    PollCheckpoints -> Vec<(u64, Hash)>,
    GetLosses -> LossList,
    GetCheckpointStatus -> NetworkStatus,
    SubmitBatch -> Vec<BatchAnswer>,
    FenceUpdates -> FencingToken,
    UpdateUnlessFenced -> Option<RegistryVersion>,
}

/// A reply against whose time a sequencer admits operations. The encoding of `T` is public.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct TimedReply<T> {
    pub value: T,
    /// The latest that the true time may have been at the latest checkpoint. It exceeds checkpoint
    /// time only while a step is undecided.
    pub max_time_ms: u64,
}

/// [`GetNetworkStatus`] without the chains.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetCheckpointStatus;

/// [`GetChain`] for a sequencer.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetChainAndTime {
    pub chain: ChainId,
}

/// Consecutive headers of the calling chain, at most `MAX_UNSTORED_EPOCHS`. Answered once a prefix of
/// at least one is certified, or with the first header's error. A sequencer calls it only under an
/// attestation threshold above one.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SubmitHeaders {
    pub headers: Vec<AttestedHeader>,
    /// The chain has discarded the epochs of each loss that was accepted up to this version. A header's own
    /// version does not show that, because a recovery uses the versions of dropped entries again.
    pub checked_version: RegistryVersion,
}

/// [`SubmitHeaders`] from a gateway, for the chain that has signed the public call.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ForwardHeaders {
    pub authorization: HubAuthorization,
    pub headers: Vec<AttestedHeader>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct AttestedHeader {
    pub signed: SignedHeader,
    pub attestations: Vec<Attestation>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Certifications {
    /// For a prefix of the submitted headers. A resubmitted header gets its original one.
    pub inclusions: Vec<CheckpointInclusion>,
    pub quota: QuotaLevel,
}

/// A chain's exit bucket at the latest checkpoint, after every header that is certified so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct QuotaLevel {
    pub available_exits: u64,
    /// The latest checkpoint's time, or the genesis time before the first.
    pub time_ms: u64,
    pub registry_version: RegistryVersion,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetChain {
    pub chain: ChainId,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ChainView {
    /// The chain's latest certified header, or its first header.
    pub header: EpochHeader,
    /// For each height above `header.stored_height`, up to `header.height`.
    pub inclusions: Vec<CheckpointInclusion>,
    pub quota: QuotaLevel,
}

/// Asks for the entries that follow `after`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetRegistry {
    pub after: RegistryVersion,
}

/// Only for the operator. Repeating an applied update succeeds.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct UpdateRegistry {
    pub update: RegistryUpdate,
}

/// Only for the operator. Once it is answered, each [`UpdateUnlessFenced`] with an earlier token has
/// either been applied, or never will be.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct FenceUpdates;

/// Valid until the next [`FenceUpdates`], or the end of the leader's term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FencingToken(pub u64);

/// [`UpdateRegistry`], or `None` and no effect if `token` is no longer valid.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct UpdateUnlessFenced {
    pub update: RegistryUpdate,
    pub token: FencingToken,
}

/// Only for the operator, who states that it is now about `time_ms`. Checkpoint time steps forward to
/// the nearest clock of a replica. Answered with the time of the next checkpoint.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SetTime {
    pub time_ms: u64,
}

/// Asks for a checkpoint's path to the root pinned for its retired key.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetRetirementProof {
    pub sequence: u64,
}

/// A power of two, so that a range is a subtree of its key's log.
pub const RETIREMENT_RANGE_LEAVES: u64 = 256;

/// Asks for the aligned range of a retired key's log that holds a checkpoint.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetRetirementRange {
    pub sequence: u64,
}

/// A checkpoint's path is `left_hashes`, its path within `leaves`, and `right_hashes`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct RetirementRange {
    pub first_sequence: u64,
    pub left_hashes: Vec<Hash>,
    /// [`RETIREMENT_RANGE_LEAVES`] hashes, or fewer at the end of the log.
    pub leaves: Vec<Hash>,
    pub right_hashes: Vec<Hash>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetNetworkStatus;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct NetworkStatus {
    pub checkpoint: SignedCheckpoint,
    /// By chain id. The headers are the leaves of the checkpoint's `network_root`.
    pub chains: Vec<ChainStatus>,
    /// The aggregator's own.
    pub problems: Vec<NetworkProblem>,
}

/// The checkpoint time over which a chain's rates are averaged.
pub const ACTIVITY_WINDOW_SECONDS: u64 = 10;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TransferCounts {
    pub exits: u64,
    pub claims: u64,
}

impl TransferCounts {
    pub fn saturating_add(self, other: Self) -> Self {
        Self {
            exits: self.exits.saturating_add(other.exits),
            claims: self.claims.saturating_add(other.claims),
        }
    }

    /// Returns the exits and the claims a second, for counts over [`ACTIVITY_WINDOW_SECONDS`].
    pub fn compute_rates(self) -> [f64; 2] {
        [self.exits, self.claims].map(|count| count as f64 / ACTIVITY_WINDOW_SECONDS as f64)
    }
}

impl NetworkStatus {
    /// Sums the recent counts of all chains.
    pub fn sum_recent_counts(&self) -> TransferCounts {
        let counts = self.chains.iter().map(|chain| chain.recent);
        counts.fold(TransferCounts::default(), TransferCounts::saturating_add)
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ChainStatus {
    pub header: EpochHeader,
    /// The time of the checkpoint that certified `header`, or at which the chain was admitted.
    pub certified_at_ms: u64,
    pub is_active: bool,
    pub is_over_quota: bool,
    /// The time of the latest checkpoint that certified an over-quota epoch.
    pub last_over_quota_at_ms: Option<u64>,
    pub quota: Quota,
    pub available_exits: u64,
    /// In all certified epochs.
    pub total: TransferCounts,
    /// In the epochs certified during the last [`ACTIVITY_WINDOW_SECONDS`].
    pub recent: TransferCounts,
    /// The cause of the leader's latest refusal, if no header has been certified since.
    pub refusal: Option<String>,
    /// Two headers that the chain signed for one height.
    pub equivocation: Option<Box<[SignedHeader; 2]>>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum AggregatorError {
    #[error("this aggregator replica is not the leader")]
    NotLeader { leader: Option<u8> },
    #[error("the caller's queue or rate limit at the aggregator is exhausted")]
    Overloaded,
    #[error("{0}")]
    PermissionDenied(String),
    #[error("{0}")]
    InvalidRequest(String),
    #[error("chain {0} is not in the registry")]
    UnknownChain(ChainId),
    #[error("chain {0} is paused in the registry")]
    InactiveChain(ChainId),
    #[error("the header is not signed by the chain's key of registry version {0}")]
    InvalidSignature(RegistryVersion),
    #[error("the header lacks the valid attestations that registry version {0} requires")]
    InsufficientAttestations(RegistryVersion),
    #[error("timestamp_ms {timestamp_ms} is after the last checkpoint's time {checkpoint_time_ms}")]
    FutureTimestamp { timestamp_ms: u64, checkpoint_time_ms: u64 },
    #[error("the header does not extend the chain's certified header at height {certified_height}")]
    NotNextHeader { certified_height: Height },
    #[error("another header is certified at height {height}")]
    Equivocation { height: Height },
    #[error("the chain has already stored its certificates up to height {stored_height}")]
    AlreadyStored { stored_height: Height },
    #[error("{0}")]
    Halted(Halt),
    #[error(
        "the header belongs to the history that registry version {0} has voided; the chain must \
         continue from its certified header, with at least that version"
    )]
    LostHistory(RegistryVersion),
    /// Retriable. The cause names a missing, altered or unreachable object.
    #[error("it cannot read a stored checkpoint: {0}")]
    Unavailable(String),
    #[error(
        "the aggregator's current leader has not confirmed the checkpoints of the header's claims; \
         have its witness checked again"
    )]
    UnconfirmedClaims,
    /// Retriable.
    #[error(
        "the chain has outflow limits, and timestamp_ms {timestamp_ms} of a header with withdrawals \
         has advanced faster than checkpoint time without reaching it; the header must wait {wait_ms} ms"
    )]
    StaleTimestamp { timestamp_ms: u64, wait_ms: u64 },
}

impl AggregatorError {
    /// Returns the stable name that metrics use.
    pub fn get_reason(&self) -> &'static str {
        match self {
            Self::NotLeader { .. } => "not_leader",
            Self::Overloaded => "overloaded",
            Self::PermissionDenied(_) => "permission_denied",
            Self::InvalidRequest(_) => "invalid_request",
            Self::UnknownChain(_) => "unknown_chain",
            Self::InactiveChain(_) => "inactive_chain",
            Self::InvalidSignature(_) => "invalid_signature",
            Self::InsufficientAttestations(_) => "insufficient_attestations",
            Self::FutureTimestamp { .. } => "future_timestamp",
            Self::NotNextHeader { .. } => "not_next_header",
            Self::Equivocation { .. } => "equivocation",
            Self::AlreadyStored { .. } => "already_stored",
            Self::Halted(_) => "halted",
            Self::LostHistory(_) => "lost_history",
            Self::Unavailable(_) => "unavailable",
            Self::UnconfirmedClaims => "unconfirmed_claims",
            Self::StaleTimestamp { .. } => "stale_timestamp",
        }
    }
}
