//! A chain's service: the calls behind the public API.
//!
//! Only the sequencer answers, except for [`GetReplicaStatus`]. Every call is idempotent, reads are
//! linearizable, and a receipt or balance is always of a certified epoch.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::limits::MAX_BUNDLE_EXITS;
use buttonwood_protocol::{
    Address, Amount, AnswerSignature, Certificate, CertifiedEpoch, ChainId, ClaimBundle,
    ClaimReceipt, EpochTransfers, Exit, ExitTreeProof, Gap, Height, LookupResult,
    MAX_POLICY_ENTRIES, NodeId, OperationReceipt, PolicyUpdate, Position, RegistryVersion,
    ReturnReceipt, SignedOperation, TokenId, TransferId, TransferKind, VersionedPolicy,
    WalletRecord,
};
use bytes::Bytes;

use crate::batch_receipts::{LookUpOperations, ProveCredits, ProveOperations, ProvenItems};
use crate::call::define_calls;
use crate::call_batch::{BatchedReply, CallBatch, MAX_BATCH_CALLS};
use crate::chain_rules::{ChainRulesStatus, GetChainRules};
use crate::credit_waits::{MAX_WAITED_EXITS, WaitForCredits, WaitOutcome};
use crate::health::{DeliveryReport, FindGapStart, GetDeliveryReport};
use crate::listing::{
    BalancePage, BalanceTreePage, CertifiedExit, CursorPage, EntryId, EpochSummary,
    ExitDestinations, FilterUnclaimed, GetAction, GetBalanceTree, GetPolicyHolds, HistoryEntry,
    HistoryPage, ListBalances, ListCertificates, ListExitDestinations, ListExitPositions,
    ListHistory, ListSenders, MAX_PAGE_ITEMS, ReadExits, SearchExitDestinations,
};
use crate::packed::{PackedResults, SubmitPacked};
use crate::recovery::GetStartVersion;
use crate::reply_limits::read_list;
use crate::signed_answers::{ConfirmOperation, ConfirmedOutcome, GetSignedBalances};
use crate::statement::{GetStatement, ListStatementEntries, StatementProgress};
use crate::wallet_records::{GetRecords, GetWalletStates, MAX_READ_RECORDS, WalletStates};
use crate::wind_down::{FindLastExits, ListChainBalances, ListGaps, MAX_LISTED_GAPS, SubmitRefund};
use crate::{ApiError, ErrorCode};

/// The most operations in one [`SubmitPacked`]. A chain executes them in order, in batches.
pub const MAX_CALL_OPERATIONS: usize = 10_000;
/// The most operations in one batch.
pub const MAX_BATCH_OPERATIONS: usize = 1_000;
/// The most outputs, over all operations, in one batch.
pub const MAX_BATCH_OUTPUTS: usize = 10_000;
/// A chain answers every call within this time, if only with a retriable error. It covers an epoch
/// at a fixed 10 s cadence.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(15);
/// A sequencer admits withdrawals for this long after the aggregator has confirmed its registry.
pub const WITHDRAWAL_LEASE_DURATION: Duration = Duration::from_secs(5);

/// Returns whether one batch can hold this many operations and outputs.
#[inline]
pub fn is_within_batch_limits(operation_count: usize, output_count: usize) -> bool {
    operation_count <= MAX_BATCH_OPERATIONS && output_count <= MAX_BATCH_OUTPUTS
}

pub struct ChainService;

/// Identifies one client of a gateway, for fair queueing.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct ClientId(pub u64);

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ClientRequest {
    pub client: ClientId,
    pub request: ChainRequest,
}

define_calls! {
    ChainRequest, ChainReply:
    SubmitOperations -> #[borsh(
        serialize_with = "crate::shared_certificates::write_results",
        deserialize_with = "crate::shared_certificates::read_results"
    )] Vec<Result<OperationReceipt, ApiError>>,
    SubmitClaim -> #[borsh(deserialize_with = "read_list::<MAX_BUNDLE_EXITS, _, _>")]
        Vec<Result<ClaimReceipt, ApiError>>,
    GetOperation -> OperationStatus,
    GetExitStatus -> ExitStatus,
    GetClaim -> Option<ClaimReceipt>,
    GetBalances -> Balances,
    GetClaimProof -> ClaimProof,
    GetCertificate -> Arc<Certificate>,
    ReadEpochs -> Vec<CertifiedEpoch>,
    ReadTransfers -> Vec<EpochTransfers>,
    GetGenesisChunk -> GenesisChunk,
    ListHistory -> HistoryPage,
    ListExitPositions -> CursorPage<Position, Position>,
    FilterUnclaimed -> CursorPage<Position, Position>,
    ReadExits -> Vec<CertifiedExit>,
    GetPolicyHolds -> #[borsh(deserialize_with = "read_list::<MAX_PAGE_ITEMS, _, _>")]
        Vec<Option<PolicyHold>>,
    ListSenders -> CursorPage<(Address, Height), Address>,
    ListCertificates -> CursorPage<EpochSummary, Height>,
    GetBalanceTree -> BalanceTreePage,
    GetReplicaStatus -> ReplicaStatus,
    GetClaimPolicy -> VersionedPolicy,
    SetClaimPolicy -> VersionedPolicy,
    GetIncomingExits -> Option<ClaimBundle>,
    GetPendingClaim -> Option<Height>,
    GetDeliveryReport -> DeliveryReport,
    GetAction -> Option<SignedOperation>,
    ListExitDestinations -> Vec<ChainId>,
    ListBalances -> BalancePage,
    ProveOperations -> ProvenItems,
    ProveCredits -> ProvenItems,
    GetStartVersion -> RegistryVersion,
    ContinueTransfers -> Vec<EpochTransfers>,
    FindGapStart -> Position,
    SearchExitDestinations -> ExitDestinations,
    WaitForCredits -> #[borsh(deserialize_with = "read_list::<MAX_WAITED_EXITS, _, _>")]
        Vec<(u16, WaitOutcome)>,
    CallBatch -> #[borsh(deserialize_with = "read_list::<MAX_BATCH_CALLS, _, _>")]
        Vec<BatchedReply>,
    SubmitPacked -> #[borsh(deserialize_with = "read_list::<MAX_CALL_OPERATIONS, _, _>")]
        Vec<PackedResults>,
    GetStatement -> StatementProgress,
    ListStatementEntries -> CursorPage<HistoryEntry, EntryId>,
    GetRecords -> #[borsh(deserialize_with = "read_list::<MAX_READ_RECORDS, _, _>")]
        Vec<Option<WalletRecord>>,
    GetChainRules -> ChainRulesStatus,
    ConfirmOperation -> ConfirmedOutcome,
    GetSignedBalances -> (Balances, AnswerSignature),
    GetWalletStates -> WalletStates,
    SubmitRefund -> (),
    FindLastExits -> Option<ClaimBundle>,
    ListGaps -> #[borsh(deserialize_with = "read_list::<MAX_LISTED_GAPS, _, _>")]
        Vec<Gap>,
    ListChainBalances -> #[borsh(deserialize_with = "read_list::<MAX_PAGE_ITEMS, _, _>")]
        Vec<(Address, TokenId, Amount)>,
    LookUpOperations -> (LookupResult, AnswerSignature),
}

/// One part of a [`SubmitPacked`] in decoded form, answered with one result for each operation. The
/// simulation's clients use it, and no gateway does.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SubmitOperations {
    pub operations: Vec<SignedOperation>,
}

/// Answered with one result for each exit. An exit that is already claimed gets its first receipt,
/// and a returned one [`ApiError::from_return`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SubmitClaim {
    pub bundle: ClaimBundle,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetOperation {
    pub sender: Address,
    pub transfer_id: TransferId,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum OperationStatus {
    /// In no committed epoch. It has expired if its `valid_until_ms` is below the given time.
    Unknown {
        certified_timestamp_ms: u64,
    },
    /// In a committed epoch that is not certified. It can no longer be lost.
    Committed {
        height: Height,
    },
    Certified(OperationReceipt),
}

/// Asks the destination where a certified exit stands. Unlike [`GetClaim`], it does not wait for
/// the checkers.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetExitStatus {
    pub exit: Exit,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
#[allow(clippy::large_enum_variant, reason = "a value lives for one call")]
pub enum ExitStatus {
    Unclaimed {
        hold: Option<PolicyHold>,
    },
    /// In a committed epoch that is not certified. It can no longer be lost.
    Committed {
        height: Height,
    },
    Claimed(ClaimReceipt),
    Returned(Arc<ReturnReceipt>),
}

/// Why a destination's policy does not claim an exit.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum PolicyHold {
    #[error("the destination blocks source chain {0}")]
    BlockedSource(ChainId),
    #[error("the destination does not accept token {0}")]
    UnacceptedToken(TokenId),
    /// A manual claim succeeds.
    #[error("the amount is below the destination's minimum for automatic claims of token {0}")]
    BelowMinimum(TokenId),
    /// Only in a reply to [`GetPolicyHolds`], in which a source gives it for a refunded exit. It is final.
    #[error("the destination has returned it")]
    Returned,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetClaimPolicy;

/// Answered once the update is committed. Repeating the latest update succeeds.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SetClaimPolicy {
    pub update: PolicyUpdate,
}

impl SetClaimPolicy {
    pub fn check_limits(&self) -> Result<(), ApiError> {
        let policy = &self.update.next.policy;
        let token_count = policy.accepted_tokens.as_ref().map_or(0, |tokens| tokens.len());
        let count = token_count.max(policy.blocked_sources.len()).max(policy.minimum_amounts.len());
        if count <= MAX_POLICY_ENTRIES {
            return Ok(());
        }
        let message =
            format!("a list of the policy has {count} entries; the limit is {MAX_POLICY_ENTRIES}");
        Err(ApiError::new(ErrorCode::RequestTooLarge, message))
    }
}

/// Asks a source for its next automatic exits to `destination` that are certified within quota.
/// The answer is not linearizable: an empty one is only a reason to ask again.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetIncomingExits {
    pub destination: ChainId,
    pub from: Position,
}

/// Asks whether a source position is claimed on this chain.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetClaim {
    pub source: ChainId,
    pub position: Position,
}

/// For diagnosis: asks for the height of a committed claim whose certificate the sequencer lacks.
/// The aggregator may have certified it, so no public call uses this.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetPendingClaim {
    pub source: ChainId,
    pub position: Position,
}

/// The most wallets in one [`GetBalances`].
pub const MAX_BATCH_WALLETS: usize = 10_000;
/// The most balances in its reply.
pub const MAX_REPLY_BALANCES: usize = 200_000;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetBalances {
    pub wallets: Vec<Address>,
    /// `None` asks for every token.
    pub token: Option<TokenId>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Balances {
    /// The certified height at which the balances held.
    pub height: Height,
    /// For each requested wallet, its nonzero balances in token order.
    #[borsh(deserialize_with = "read_list::<MAX_BATCH_WALLETS, _, _>")]
    pub wallets: Vec<Vec<(TokenId, Amount)>>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetClaimProof {
    pub position: Position,
    /// Asks for up to this many exits, from `position` on, while they share its epoch and destination.
    pub max_exit_count: u32,
    /// Also asks for a proof up to the `exit_root` at this height.
    pub exit_root_height: Option<Height>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ClaimProof {
    pub bundle: ClaimBundle,
    pub exit_tree_proof: Option<ExitTreeProof>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetCertificate {
    /// `None` asks for the latest. Heights count from 1.
    pub height: Option<Height>,
}

/// Asks for consecutive certified epochs: at least one, and as many as fit a few megabytes.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ReadEpochs {
    pub from_height: Height,
    pub max_count: u32,
}

/// A long poll for consecutive certified epochs, empty ones included. The reply is empty if
/// `from_height` was not certified in time.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ReadTransfers {
    pub kind: TransferKind,
    pub from_height: Height,
}

/// The same poll from a subscriber that has just received the previous page. Its reply may have been
/// pushed before the call, and so may predate a key rotation that the caller knows of.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ContinueTransfers(pub ReadTransfers);

/// Asks for one part of the encoded `ChainGenesis`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetGenesisChunk {
    pub index: u32,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GenesisChunk {
    pub chunk_count: u32,
    pub bytes: Bytes,
}

/// Answered by any replica, in any state, about itself.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetReplicaStatus;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ReplicaStatus {
    pub node: NodeId,
    /// Whether this replica accepts operations now.
    pub is_sequencer: bool,
    /// The replica's Raft role, and what it waits for.
    #[borsh(deserialize_with = "crate::reply_limits::read_text")]
    pub role: String,
    /// Whether the replica leads or follows a leader, and so counts towards its group's quorum.
    pub is_participating: bool,
    /// Whether `problem` is the hub's refusal of an epoch.
    pub is_refused: bool,
    /// Why the chain's epochs are not being certified, if this replica knows a reason.
    #[borsh(deserialize_with = "crate::reply_limits::read_optional_text")]
    pub problem: Option<String>,
    /// Why the chain refuses operations and claims for lack of disk space.
    #[borsh(deserialize_with = "crate::reply_limits::read_optional_text")]
    pub disk_problem: Option<String>,
    /// The latest applied epoch and its header hash.
    pub committed_height: Height,
    pub header_hash: buttonwood_protocol::Hash,
    pub certified_height: Height,
}
