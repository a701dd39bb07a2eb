//! Why a genesis or an entry does not yield a registry.

use crate::limits::{MAX_SYMBOL_LENGTH, MAX_TOKEN_DECIMALS};
use crate::{ChainId, CheckerId, PublicKey, RegistryVersion, TokenId};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RegistryError {
    #[error("the update is for registry version {found}, but the next version is {expected}")]
    WrongVersion { expected: RegistryVersion, found: RegistryVersion },
    #[error("the update is not signed by the current operator key")]
    InvalidSignature,
    #[error("{0} is not a usable Ed25519 key")]
    InvalidKey(PublicKey),
    #[error("chain {0} is not in the registry")]
    UnknownChain(ChainId),
    #[error("an upgrade needs at least one chain, and its chains in strictly ascending order")]
    InvalidUpgrade,
    #[error("chain {0} already has protocol version 2")]
    AlreadyUpgraded(ChainId),
    #[error(
        "the change needs protocol version 2, to which the operator has not upgraded chain {0}"
    )]
    NotUpgraded(ChainId),
    #[error("the change needs protocol version 2, to which the operator has upgraded no chain")]
    NoUpgradedChain,
    #[error("chain {0} is not closed, so it cannot be retired")]
    NotClosed(ChainId),
    #[error("chain {0} is retired, which is irreversible")]
    Retired(ChainId),
    #[error(
        "chain {successor} cannot succeed chain {chain}: only a draining chain has a successor, which is \
         another chain that is neither closed nor draining"
    )]
    InvalidSuccessor { chain: ChainId, successor: ChainId },
    #[error("chain {0} runs other software, and has no token authority")]
    NoTokenAuthority(ChainId),
    #[error(
        "the current key of chain {chain} has not signed this token authority for registry version {version}"
    )]
    InvalidChainSignature { chain: ChainId, version: RegistryVersion },
    #[error("checker {0} is not an active checker")]
    UnknownChecker(CheckerId),
    #[error("checker key {0} is already in the registry")]
    RepeatedCheckerKey(PublicKey),
    #[error("attestation threshold {threshold} is not between 1 and the {checker_count} checkers")]
    InvalidThreshold { threshold: u8, checker_count: usize },
    #[error("a quota needs exits_per_second and burst_seconds of at least 1")]
    EmptyQuota,
    #[error(
        "symbol {0:?} is not 1 to {MAX_SYMBOL_LENGTH} characters of A-Z, 0-9 and '-' that start \
         with a letter"
    )]
    InvalidSymbol(String),
    #[error("decimals is {0}; expected 0 to {MAX_TOKEN_DECIMALS}")]
    InvalidDecimals(u8),
    #[error("token {0} is already listed, and a listing is immutable")]
    RepeatedToken(TokenId),
    #[error("symbol {symbol} already belongs to token {token}")]
    RepeatedSymbol { symbol: String, token: TokenId },
    #[error("the registry already has its maximum number of {0}")]
    Full(&'static str),
    #[error("an aggregator key rotation, and no other update, needs a retirement by the new key")]
    InvalidRetirement,
    #[error("the entry of registry version {0} differs from the known one")]
    Fork(RegistryVersion),
    #[error(
        "version {key_version} installed no retired aggregator key with {checkpoint_count} pinned checkpoints"
    )]
    InvalidRevert { key_version: RegistryVersion, checkpoint_count: u64 },
    #[error(
        "the first header of chain {0} differs from that chain's empty header in more than \
         first_position, balance_root and ledger_hash"
    )]
    InvalidFirstHeader(ChainId),
}
