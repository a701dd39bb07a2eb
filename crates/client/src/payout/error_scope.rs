//! [`ErrorScope`]: which of a payout's other rows the error of one operation stops.

use buttonwood_messages::ErrorCode;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ErrorScope {
    /// Only the rows of that operation.
    Part,
    /// The rows that pay its token to another chain.
    TokenExits,
    /// All rows of its token.
    Token,
    /// All rows, because the error concerns the source chain, the wallet or the run's guard.
    Run,
}

impl ErrorScope {
    /// `WALLET_BLOCKED` is taken for the recipient's state, so the caller must rule out the sender's.
    pub fn from_code(code: ErrorCode) -> Self {
        use ErrorCode::*;
        match code {
            InvalidAddress | InvalidAmount | InvalidDestination | OutflowLimitExceeded
            | RefusedByPolicy | WalletBlocked | WalletNotOpen => Self::Part,
            OutflowLimitReached => Self::TokenExits,
            InsufficientBalance | UnknownToken => Self::Token,
            AccessDenied
            | ChainStopped
            | Expired
            | InvalidArgument
            | InvalidProof
            | InvalidResponse
            | InvalidSignature
            | NotCertified
            | NotFound
            | NotSequencer
            | Overloaded
            | PermissionDenied
            | PreconditionFailed
            | QuotaExceeded
            | RequestTooLarge
            | SupplyCapExceeded
            | TokenExists
            | TransferIdConflict
            | TransferReturned
            | Unauthenticated
            | Unavailable
            | UncertifiedProof
            | UnknownChain
            | UnknownRegistryVersion
            | UpgradeRequired
            | WrongChain => Self::Run,
        }
    }
}
