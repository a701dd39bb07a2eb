//! The reasons for which an audit fails.

use buttonwood_protocol::{
    Address, CertificateError, ChainId, GenesisError, Height, LedgerError, NetworkId,
    OperationError, RegistryError, RegistryVersion, TransferId, WitnessError,
};
use buttonwood_storage::StorageError;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AuditError {
    #[error("the network's genesis or a registry entry is invalid: {0}")]
    Registry(#[from] RegistryError),
    #[error("chain {0} is not in the registry")]
    UnknownChain(ChainId),
    #[error("the chain's genesis is invalid: {0}")]
    Genesis(#[from] GenesisError),
    #[error("the genesis of chain {0} does not match the chain's first header in the registry")]
    GenesisMismatch(ChainId),
    #[error("epoch {height} of chain {chain}: {fault}")]
    Epoch { chain: ChainId, height: Height, fault: Box<EpochFault> },
    #[error("the export is of network {found}, not of the expected network {expected}")]
    WrongNetwork { expected: NetworkId, found: NetworkId },
    #[error("the export is of chain {found}, but the audit is of chain {expected}")]
    WrongChain { expected: ChainId, found: ChainId },
    #[error("the export starts at epoch {first_height}, but the audit needs epoch {expected} next")]
    Gap { expected: Height, first_height: Height },
    #[error("the operator has signed two different registry entries for version {0}")]
    RegistryFork(usize),
    #[error(
        "the export's registry lacks the aggregator key rotation of version {0}, which another \
         export has; export the range again"
    )]
    RetiredKey(RegistryVersion),
    #[error("cannot use the audit state: {0}")]
    UnusableState(String),
    #[error("the audit state is corrupt: {0}; restore it, or delete it and audit from epoch 1")]
    CorruptState(String),
}

impl From<StorageError> for AuditError {
    fn from(error: StorageError) -> Self {
        match error {
            StorageError::Corrupt { path, cause } => {
                Self::CorruptState(format!("{}: {cause}", path.display()))
            }
            StorageError::IdentityMismatch { path, field, found, expected } => Self::UnusableState(
                format!("{} has {field} {found}, not {expected}", path.display()),
            ),
            error => Self::UnusableState(error.to_string()),
        }
    }
}

/// What is wrong with one epoch. An `index` counts the epoch's operations from 0.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EpochFault {
    #[error("the witness is invalid: {0}")]
    Witness(#[from] WitnessError),
    #[error("the witness yields another header than the certified one")]
    HeaderMismatch,
    #[error("the certificate is invalid: {0}")]
    Certificate(#[from] CertificateError),
    #[error("the record, of epoch {height} of chain {chain}, does not extend the previous epoch")]
    NotLinked { chain: ChainId, height: Height },
    #[error("the wallet operations do not match the witness's {0}")]
    OperationsMismatch(&'static str),
    #[error("operation {index} is invalid: {cause}")]
    InvalidOperation { index: usize, cause: OperationError },
    #[error("operation {index} has an invalid signature")]
    InvalidSignature { index: usize },
    #[error("operation {index} repeats transfer id {transfer_id} of wallet {sender}")]
    RepeatedTransferId { index: usize, sender: Address, transfer_id: TransferId },
    #[error("operation {index} breaks a ledger rule: {cause}")]
    Ledger { index: usize, cause: LedgerError },
    #[error("the wallets' sums and token supplies do not match balance_root")]
    BalanceMismatch,
    #[error(
        "the header differs from the one that was audited at this height: the chain has forked"
    )]
    Fork,
    #[error(
        "checkpoint {sequence} is signed by an aggregator key that registry version {version} had retired"
    )]
    RetiredKey { sequence: u64, version: RegistryVersion },
}
