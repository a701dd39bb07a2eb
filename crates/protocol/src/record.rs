//! An epoch as a chain archives and exports it: all that an audit needs.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Certificate, SignedOperation, Witness};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EpochRecord {
    pub witness: Witness,
    /// The wallet operations to which `ledger_hash` commits, in execution order.
    pub operations: Vec<SignedOperation>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedEpoch {
    pub certificate: Certificate,
    pub record: EpochRecord,
}
