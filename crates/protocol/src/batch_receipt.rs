//! [`BatchReceipt`]: one proof for many operations, or many credits, of a certified epoch.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_merkle::log::compute_root_from_proof;

use crate::ledger::{hash_ledger, hash_operation_leaves};
use crate::receipt::verify_inclusion;
use crate::{Certificate, CheckpointCache, Hash, ReceiptError, Registry};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchReceipt {
    pub certificate: Arc<Certificate>,
    pub log: ReceiptLog,
    /// Ascending indexes in the log, each with an operation's content hash or an exit's leaf hash.
    pub items: Vec<(u32, Hash)>,
    pub proof: Vec<Hash>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ReceiptLog {
    /// Under `ledger_hash`.
    Operations { count: u32, authorizations_hash: Hash },
    /// Under `claim_root`.
    Credits,
}

impl BatchReceipt {
    pub fn verify(&self, registry: &Registry, cache: &CheckpointCache) -> Result<(), ReceiptError> {
        let header = &self.certificate.header;
        let hashes = self.items.iter().map(|(_, hash)| hash);
        let compute_root = |size: u32, leaves: Vec<Hash>| {
            let leaves = self.items.iter().map(|(index, _)| u64::from(*index)).zip(leaves);
            compute_root_from_proof(size.into(), &Vec::from_iter(leaves), &self.proof)
        };
        let is_included = match self.log {
            ReceiptLog::Operations { count, authorizations_hash } => {
                compute_root(count, hash_operation_leaves(hashes)).is_ok_and(|root| {
                    hash_ledger(count, &root, &authorizations_hash) == header.ledger_hash
                })
            }
            ReceiptLog::Credits => {
                compute_root(header.claim_count, hashes.copied().collect()) == Ok(header.claim_root)
            }
        };
        verify_inclusion(is_included, &self.certificate, registry, cache)
    }
}
