//! The errors that clients see: a stable code, whether to retry, and a message with the cause.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{
    CertificateError, ClaimError, Exit, LedgerError, OperationError, OutflowError, ParseError,
    RefundError, ReturnReason, ReturnReceipt, SupplyError,
};

macro_rules! define_error_codes {
    ($($(#[$doc:meta])* $variant:ident = $name:literal, retriable: $is_retriable:literal;)*) => {
        /// New codes go at the end: the order is part of the encoding of stored refusals.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(BorshSerialize, BorshDeserialize)]
        pub enum ErrorCode {
            $($(#[$doc])* $variant,)*
        }

        impl ErrorCode {
            pub const ALL: &[Self] = &[$(Self::$variant,)*];

            pub fn get_name(self) -> &'static str {
                match self {
                    $(Self::$variant => $name,)*
                }
            }

            /// Whether the same request should be sent again. Its outcome is then unknown: an
            /// earlier attempt may still take effect, and a retry gets its receipt.
            pub fn is_retriable(self) -> bool {
                match self {
                    $(Self::$variant => $is_retriable,)*
                }
            }
        }
    };
}

define_error_codes! {
    /// A node that the request needs did not answer in time, or leadership changed.
    Unavailable = "UNAVAILABLE", retriable: true;
    /// This replica does not lead its chain.
    NotSequencer = "NOT_SEQUENCER", retriable: true;
    /// A bounded queue, pipeline or budget is full.
    Overloaded = "OVERLOADED", retriable: true;
    /// The source chain has used up its exit quota for now.
    QuotaExceeded = "QUOTA_EXCEEDED", retriable: true;
    /// The requested epoch or exit is not certified yet.
    NotCertified = "NOT_CERTIFIED", retriable: true;
    /// The request names a registry version that the node has yet to fetch.
    UnknownRegistryVersion = "UNKNOWN_REGISTRY_VERSION", retriable: true;
    /// The chain cannot get epochs certified: the hub is unreachable, or it is paused or halted.
    ChainStopped = "CHAIN_STOPPED", retriable: true;
    /// A field is missing, malformed or out of range.
    InvalidArgument = "INVALID_ARGUMENT", retriable: false;
    InvalidAddress = "INVALID_ADDRESS", retriable: false;
    RequestTooLarge = "REQUEST_TOO_LARGE", retriable: false;
    UnknownChain = "UNKNOWN_CHAIN", retriable: false;
    /// The operation or claim is for another chain than the one that received it.
    WrongChain = "WRONG_CHAIN", retriable: false;
    /// A withdrawal's destination is its own chain or is not in the registry.
    InvalidDestination = "INVALID_DESTINATION", retriable: false;
    InvalidAmount = "INVALID_AMOUNT", retriable: false;
    InvalidSignature = "INVALID_SIGNATURE", retriable: false;
    InsufficientBalance = "INSUFFICIENT_BALANCE", retriable: false;
    /// The sender has used this transfer id for other contents.
    TransferIdConflict = "TRANSFER_ID_CONFLICT", retriable: false;
    /// The operation did not execute before its `valid_until_ms`, and never will.
    Expired = "EXPIRED", retriable: false;
    /// The exits are not in the source epoch that the proof names.
    InvalidProof = "INVALID_PROOF", retriable: false;
    /// The proof's source epoch is not in a checkpoint that the aggregator signed.
    UncertifiedProof = "UNCERTIFIED_PROOF", retriable: false;
    /// The destination refuses the token or source. The exit stays claimable if that changes.
    RefusedByPolicy = "REFUSED_BY_POLICY", retriable: false;
    PermissionDenied = "PERMISSION_DENIED", retriable: false;
    TokenExists = "TOKEN_EXISTS", retriable: false;
    UnknownToken = "UNKNOWN_TOKEN", retriable: false;
    SupplyCapExceeded = "SUPPLY_CAP_EXCEEDED", retriable: false;
    /// The requested item does not exist and never will, or its chain is closed or runs other software.
    NotFound = "NOT_FOUND", retriable: false;
    /// Raised by a client: the response is malformed or fails verification.
    InvalidResponse = "INVALID_RESPONSE", retriable: true;
    /// The request needs a later protocol version than the client has, or than one of its chains has.
    UpgradeRequired = "UPGRADE_REQUIRED", retriable: false;
    /// A record of the sender is not the one that the operation's guard or change expects.
    PreconditionFailed = "PRECONDITION_FAILED", retriable: false;
    /// The withdrawal is larger than the capacity of its chain's outflow limit.
    OutflowLimitExceeded = "OUTFLOW_LIMIT_EXCEEDED", retriable: false;
    /// The chain's outflow limit allows the withdrawal only once it has refilled.
    OutflowLimitReached = "OUTFLOW_LIMIT_REACHED", retriable: true;
    /// The gateway needs an API key, and the request has none that it knows.
    Unauthenticated = "UNAUTHENTICATED", retriable: false;
    /// The request's API key is not for the chain whose data it asks for.
    AccessDenied = "ACCESS_DENIED", retriable: false;
    /// The destination has returned the exit to its sender, and will never credit it.
    TransferReturned = "TRANSFER_RETURNED", retriable: false;
    /// The token authority has blocked the sender, or the recipient of a local transfer.
    WalletBlocked = "WALLET_BLOCKED", retriable: false;
    /// The chain pays only open wallets, and the recipient of a local transfer is not one.
    WalletNotOpen = "WALLET_NOT_OPEN", retriable: false;
}

impl fmt::Display for ErrorCode {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(self.get_name())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[error("{code}: {message}")]
pub struct ApiError {
    pub code: ErrorCode,
    #[borsh(deserialize_with = "crate::reply_limits::read_text")]
    pub message: String,
    /// With [`ErrorCode::NotSequencer`], the index of the replica that is believed to lead.
    pub sequencer: Option<u8>,
    /// Set by a server that could not pass an operation to its chain. No chain has recorded that
    /// refusal, so it is retriable whatever its code.
    #[borsh(skip)]
    pub is_undecided: bool,
    /// How long the caller should wait before a retry, or 0 for its own backoff. It is positive for
    /// every `OVERLOADED` and `QUOTA_EXCEEDED`. Read it with [`Self::get_retry_delay`].
    pub retry_after_ms: u16,
    /// Set by a sequencer whose queue is full for all clients, so that a gateway forwards less to it.
    pub is_chain_overloaded: bool,
    /// Set by a server that has refused the call for its own load, so that another may accept it.
    #[borsh(skip)]
    pub is_server_overloaded: bool,
    /// With [`ErrorCode::TransferReturned`], the proof.
    pub return_receipt: Option<Arc<ReturnReceipt>>,
}

/// The retry delay of a refusal whose cause gives no estimate.
const DEFAULT_RETRY_AFTER_MS: u16 = 100;
/// Bounds how long a server, which may lie, can make a client wait.
pub const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);

/// Both SDKs read the time that follows it, so it must not change.
const RECORDED_REFUSAL_PREFIX: &str =
    "the chain has refused this transfer id for good up to valid_until_ms=";

impl ApiError {
    pub fn new(code: ErrorCode, message: impl fmt::Display) -> Self {
        let is_refusal = matches!(code, ErrorCode::Overloaded | ErrorCode::QuotaExceeded);
        Self {
            code,
            message: message.to_string(),
            sequencer: None,
            is_undecided: false,
            retry_after_ms: if is_refusal { DEFAULT_RETRY_AFTER_MS } else { 0 },
            is_chain_overloaded: false,
            is_server_overloaded: false,
            return_receipt: None,
        }
    }

    pub fn from_return(receipt: Arc<ReturnReceipt>) -> Self {
        let (Exit { source, position, destination, .. }, reason) = (&receipt.exit, receipt.reason);
        let message = match reason {
            ReturnReason::RetiredDestination => format!(
                "chain {source} has refunded position {position} to its sender: chain {destination} is retired"
            ),
            _ => format!(
                "chain {destination} has returned position {position} of chain {source} to its sender: {reason}"
            ),
        };
        Self { return_receipt: Some(receipt), ..Self::new(ErrorCode::TransferReturned, message) }
    }

    /// For a limit that admits the call again after about `retry_delay`.
    pub fn from_overload(message: impl fmt::Display, retry_delay: Duration) -> Self {
        let retry_after_ms = retry_delay.min(MAX_RETRY_DELAY).as_millis().max(1) as u16;
        Self { retry_after_ms, ..Self::new(ErrorCode::Overloaded, message) }
    }

    /// For a limit of this gateway, which says nothing about another one.
    pub fn from_server_overload(message: impl fmt::Display, retry_delay: Duration) -> Self {
        Self { is_server_overloaded: true, ..Self::from_overload(message, retry_delay) }
    }

    /// Returns the least time to wait before a retry, which is at most [`MAX_RETRY_DELAY`].
    pub fn get_retry_delay(&self) -> Duration {
        Duration::from_millis(self.retry_after_ms.into()).min(MAX_RETRY_DELAY)
    }

    pub fn is_retriable(&self) -> bool {
        self.is_undecided || self.code.is_retriable()
    }

    /// For a signing that the chain's record of a refusal up to `valid_until_ms` covers.
    pub fn from_recorded_refusal(code: ErrorCode, valid_until_ms: u64) -> Self {
        let advice = "to try again, sign it with a later time";
        Self::new(code, format!("{RECORDED_REFUSAL_PREFIX}{valid_until_ms}; {advice}"))
    }

    /// Returns the `valid_until_ms` of an error from [`Self::from_recorded_refusal`].
    pub fn find_refusal_time_ms(&self) -> Option<u64> {
        self.message.strip_prefix(RECORDED_REFUSAL_PREFIX)?.split_once(';')?.0.parse().ok()
    }
}

/// Refuses a `count` of elements or bytes above `limit`.
pub fn check_length(name: &str, count: usize, limit: usize) -> Result<(), ApiError> {
    if count > limit {
        let message = format!("{name}: the length is {count}; the limit is {limit}");
        return Err(ApiError::new(ErrorCode::RequestTooLarge, message));
    }
    Ok(())
}

impl From<ParseError> for ApiError {
    fn from(error: ParseError) -> Self {
        Self::new(ErrorCode::InvalidArgument, error)
    }
}

impl From<OperationError> for ApiError {
    fn from(error: OperationError) -> Self {
        let code = match error {
            OperationError::WrongChain { .. } => ErrorCode::WrongChain,
            OperationError::OutputCount(0)
            | OperationError::UnexpectedGuard
            | OperationError::ShortLifetime(_)
            | OperationError::PartialSweep
            | OperationError::InvalidRecordChanges => ErrorCode::InvalidArgument,
            OperationError::OutputCount(_) => ErrorCode::RequestTooLarge,
            OperationError::ZeroAmount => ErrorCode::InvalidAmount,
            OperationError::SameChain(_)
            | OperationError::UnknownDestination(_)
            | OperationError::DrainingDestination(_)
            | OperationError::NotSuccessor(_)
            | OperationError::ClosedDestination(_) => ErrorCode::InvalidDestination,
            OperationError::NotUpgraded(_) => ErrorCode::UpgradeRequired,
            OperationError::DrainingSource(_) => ErrorCode::RefusedByPolicy,
        };
        Self::new(code, error)
    }
}

impl From<LedgerError> for ApiError {
    fn from(error: LedgerError) -> Self {
        let code = match error {
            LedgerError::Expired { .. } => ErrorCode::Expired,
            LedgerError::InsufficientBalance { .. } => ErrorCode::InsufficientBalance,
            LedgerError::AmountOverflow(_) => ErrorCode::InvalidAmount,
            LedgerError::NotTokenAuthority(_) => ErrorCode::PermissionDenied,
            LedgerError::WalletBlocked(_) => ErrorCode::WalletBlocked,
            LedgerError::WalletNotOpen(_) => ErrorCode::WalletNotOpen,
            LedgerError::RecordMismatch { .. } => ErrorCode::PreconditionFailed,
            LedgerError::Supply(SupplyError::TokenExists(_)) => ErrorCode::TokenExists,
            LedgerError::Supply(SupplyError::UnknownToken(_)) => ErrorCode::UnknownToken,
            LedgerError::Supply(SupplyError::CapExceeded { .. }) => ErrorCode::SupplyCapExceeded,
        };
        Self::new(code, error)
    }
}

impl From<OutflowError> for ApiError {
    fn from(error: OutflowError) -> Self {
        let OutflowError::LevelExceeded { required, available, refill_per_second, .. } = error
        else {
            return Self::new(ErrorCode::OutflowLimitExceeded, error);
        };
        let refill_ms =
            (required.0 - available.0).saturating_mul(1_000).checked_div(refill_per_second.0);
        let retry_after_ms = refill_ms
            .unwrap_or(u128::MAX)
            .clamp(DEFAULT_RETRY_AFTER_MS.into(), MAX_RETRY_DELAY.as_millis());
        let error = Self::new(ErrorCode::OutflowLimitReached, error);
        Self { retry_after_ms: retry_after_ms as u16, ..error }
    }
}

impl From<RefundError> for ApiError {
    fn from(error: RefundError) -> Self {
        match error {
            RefundError::Claim(error) => error.into(),
            _ => Self::new(ErrorCode::InvalidProof, error),
        }
    }
}

impl From<ClaimError> for ApiError {
    fn from(error: ClaimError) -> Self {
        let code = match error {
            ClaimError::TooManyExits(_) => ErrorCode::RequestTooLarge,
            ClaimError::ExitsNotIncluded { .. } | ClaimError::InvalidRanges => {
                ErrorCode::InvalidProof
            }
            ClaimError::Uncertified(CertificateError::UnknownRegistryVersion(_)) => {
                ErrorCode::UnknownRegistryVersion
            }
            ClaimError::Uncertified(_) => ErrorCode::UncertifiedProof,
        };
        Self::new(code, error)
    }
}
