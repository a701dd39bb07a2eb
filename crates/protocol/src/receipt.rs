//! Receipts: proofs, checkable with the registry alone, that a certified epoch holds an operation,
//! a credit, or exactly some list of exits or credits.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize, io};
use buttonwood_merkle::log::{
    PartialLog, ProvenLog, compute_root, compute_root_from_proof, merge_proofs,
};

use crate::ledger::{hash_ledger, hash_operation_leaf};
use crate::{
    Certificate, CertificateError, ChainId, CheckpointCache, ClaimBundle, ClaimReturn, EpochHeader,
    Exit, Hash, Height, Registry, ReturnReason, SignedOperation, Withdrawal, hash_exits,
    iterate_credited,
};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReceiptError {
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error("the receipt's contents are not included in epoch {height} of chain {chain}")]
    NotIncluded { chain: ChainId, height: Height },
}

pub(crate) fn verify_inclusion(
    is_included: bool,
    certificate: &Certificate,
    registry: &Registry,
    cache: &CheckpointCache,
) -> Result<(), ReceiptError> {
    let EpochHeader { chain, height, .. } = certificate.header;
    if !is_included {
        return Err(ReceiptError::NotIncluded { chain, height });
    }
    Ok(certificate.verify(registry, cache)?)
}

/// Acknowledges a wallet operation on the chain that executed it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OperationReceipt {
    pub certificate: Arc<Certificate>,
    pub inclusion: OperationInclusion,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum OperationInclusion {
    /// A withdrawal's exits, in output order, and their multiproof under `epoch_exit_root`.
    Exits { exits: Vec<Exit>, proof: Vec<Hash> },
    /// Another operation's path under `ledger_hash`.
    Ledger {
        content_hash: Hash,
        index: u32,
        count: u32,
        authorizations_hash: Hash,
        proof: Vec<Hash>,
    },
}

impl OperationReceipt {
    /// The inverse of [`Self::split_multiproof`], for `receipts` of one epoch in order of position.
    /// Returns `None` unless each has one exit, and a proof that is long enough.
    pub fn merge_proofs<'a>(
        header: &EpochHeader,
        receipts: impl Iterator<Item = &'a Self>,
    ) -> Option<(Vec<Exit>, Vec<Hash>)> {
        let items = receipts.map(|receipt| {
            let OperationInclusion::Exits { exits, proof } = &receipt.inclusion else {
                return None;
            };
            let &[exit] = &exits[..] else { return None };
            Some((exit, (exit.position.0.checked_sub(header.first_position.0)?, &proof[..])))
        });
        let (exits, proofs): (Vec<_>, Vec<_>) = items.collect::<Option<_>>()?;
        Some((exits, merge_proofs(header.exit_count.into(), &proofs).ok()?))
    }

    /// Returns a receipt for each of `exits`, given their multiproof in order of position, or `None`
    /// if that is malformed. The receipts are not verified.
    pub fn split_multiproof(
        certificate: &Arc<Certificate>,
        exits: Vec<Exit>,
        proof: &[Hash],
    ) -> Option<impl Iterator<Item = Self>> {
        let log = Self::fold_multiproof(&certificate.header, &exits, proof)?;
        Some(exits.into_iter().map(move |exit| {
            let proof = log.prove_leaf(exit.position.0 - certificate.header.first_position.0);
            let inclusion = OperationInclusion::Exits { exits: vec![exit], proof };
            Self { certificate: certificate.clone(), inclusion }
        }))
    }

    /// Folds the multiproof of `exits`, which are in order of position, or returns `None` if that is
    /// malformed. They are in `header` if the root is its `epoch_exit_root`.
    pub fn fold_multiproof(
        header: &EpochHeader,
        exits: &[Exit],
        proof: &[Hash],
    ) -> Option<ProvenLog> {
        let indexes = exits.iter().map(|exit| exit.position.0.checked_sub(header.first_position.0));
        let indexes = indexes.collect::<Option<_>>()?;
        ProvenLog::new(header.exit_count.into(), indexes, hash_exits(exits), proof).ok()
    }

    /// Returns a withdrawal's exits in output order, and none for another operation.
    pub fn get_exits(&self) -> &[Exit] {
        match &self.inclusion {
            OperationInclusion::Exits { exits, .. } => exits,
            OperationInclusion::Ledger { .. } => &[],
        }
    }

    /// Returns the exits' `(index, leaf hash)` pairs in order of position. An exit before the epoch
    /// gets an index that every proof refuses.
    fn list_exit_leaves(&self) -> Vec<(u64, Hash)> {
        let first_position = self.certificate.header.first_position;
        let mut leaves = Vec::from_iter(self.get_exits().iter().map(|exit| {
            let index = exit.position.0.checked_sub(first_position.0).unwrap_or(u64::MAX);
            (index, exit.compute_leaf_hash())
        }));
        leaves.sort_unstable();
        leaves
    }

    /// Checks that the receipt's contents are in a certified epoch. See also [`Self::is_for`].
    pub fn verify(&self, registry: &Registry, cache: &CheckpointCache) -> Result<(), ReceiptError> {
        verify_inclusion(self.is_in_header(), &self.certificate, registry, cache)
    }

    /// The part of [`Self::verify`] that remains for a certificate that has been verified.
    pub fn is_in_header(&self) -> bool {
        let header = &self.certificate.header;
        match &self.inclusion {
            OperationInclusion::Exits { proof, .. } => {
                compute_root_from_proof(header.exit_count.into(), &self.list_exit_leaves(), proof)
                    == Ok(header.epoch_exit_root)
            }
            OperationInclusion::Ledger {
                content_hash,
                index,
                count,
                authorizations_hash,
                proof,
            } => {
                let leaf = (u64::from(*index), hash_operation_leaf(content_hash));
                compute_root_from_proof(u64::from(*count), &[leaf], proof).is_ok_and(|root| {
                    hash_ledger(*count, &root, authorizations_hash) == header.ledger_hash
                })
            }
        }
    }

    /// Returns whether the receipt's contents are those of `signed`.
    pub fn is_for(&self, signed: &SignedOperation) -> bool {
        let operation = &signed.operation;
        self.certificate.header.chain == operation.chain
            && match &self.inclusion {
                OperationInclusion::Exits { exits, .. } => {
                    let (sender, timestamp_ms) =
                        (signed.compute_sender(), self.certificate.header.timestamp_ms);
                    let outputs = operation.get_outputs().iter();
                    outputs
                        .map(|output| {
                            output.to_withdrawal(sender, operation.transfer_id, timestamp_ms)
                        })
                        .eq(exits.iter().map(|&Exit { destination, payment, .. }| Withdrawal {
                            destination,
                            payment,
                        }))
                }
                OperationInclusion::Ledger { content_hash, .. } => {
                    operation.get_outputs().is_empty()
                        && *content_hash == signed.compute_content_hash()
                }
            }
    }

    /// Derives the claim proof of one output of a withdrawal, without asking the source again.
    /// Returns `None` if there is no such output or the receipt is malformed.
    pub fn build_claim_bundle(&self, output_index: usize) -> Option<ClaimBundle> {
        let OperationInclusion::Exits { exits, proof } = &self.inclusion else { return None };
        let exit = exits.get(output_index)?;
        let source = self.certificate.header.compute_summary();
        let leaves = self.list_exit_leaves();
        let mut log = PartialLog::new(source.exit_count.into());
        log.insert_proof(&Vec::from_iter(leaves.iter().map(|leaf| leaf.0)), proof).ok()?;
        for (index, leaf) in leaves {
            log.insert_leaf(index, leaf);
        }
        Some(ClaimBundle {
            destination: exit.destination,
            source,
            inclusion: self.certificate.inclusion.clone(),
            exits: vec![exit.into()],
            exit_proof: log.prove(&[source.get_exit_index(exit.position)?]).ok()?,
        })
    }
}

/// Acknowledges the credit of one exit on its destination.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClaimReceipt {
    pub certificate: Arc<Certificate>,
    pub exit: Exit,
    /// The exit's leaf index under `claim_root`.
    pub claim_index: u32,
    pub proof: Vec<Hash>,
}

impl ClaimReceipt {
    pub fn verify(&self, registry: &Registry, cache: &CheckpointCache) -> Result<(), ReceiptError> {
        let header = &self.certificate.header;
        let leaf = (self.claim_index.into(), self.exit.compute_leaf_hash());
        let root = compute_root_from_proof(header.claim_count.into(), &[leaf], &self.proof);
        verify_inclusion(root == Ok(header.claim_root), &self.certificate, registry, cache)
    }
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum TransferKind {
    Exits,
    Credits,
}

/// All exits, or all credits, of one certified epoch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EpochTransfers {
    pub certificate: Arc<Certificate>,
    pub transfers: Vec<Exit>,
    /// The size of the epoch's witness. Informational: no proof covers it.
    pub witness_bytes: u32,
    /// Beside credits, the other leaves of `claim_root`. They pay nobody on this chain.
    pub returned_claims: Vec<(ClaimReturn, Exit)>,
}

/// The bit of an encoded `witness_bytes` that announces a nonempty `returned_claims` after it.
const RETURNED_CLAIMS_BIT: u32 = 1 << 31;

impl BorshSerialize for EpochTransfers {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.certificate, &self.transfers).serialize(writer)?;
        match self.returned_claims.is_empty() {
            true => self.witness_bytes.serialize(writer),
            false => {
                (self.witness_bytes | RETURNED_CLAIMS_BIT, &self.returned_claims).serialize(writer)
            }
        }
    }
}

impl BorshDeserialize for EpochTransfers {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (certificate, transfers, size): (_, _, u32) = <_>::deserialize_reader(reader)?;
        let mut returned_claims = Vec::new();
        if size & RETURNED_CLAIMS_BIT != 0 {
            returned_claims = Vec::deserialize_reader(reader)?;
            if returned_claims.is_empty() {
                let message = "witness_bytes announces returned claims, but their list is empty";
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
        }
        let witness_bytes = size & !RETURNED_CLAIMS_BIT;
        Ok(Self { certificate, transfers, witness_bytes, returned_claims })
    }
}

impl EpochTransfers {
    /// `items` are the epoch's exits, or its claims, of which it has returned `returns`.
    pub fn new(
        certificate: Arc<Certificate>,
        (mut items, returns): (Vec<Exit>, &[ClaimReturn]),
        witness_bytes: u32,
    ) -> Self {
        let returned_claims =
            Vec::from_iter(returns.iter().map(|it| (*it, items[it.claim_index as usize])));
        if !returns.is_empty() {
            items = iterate_credited(items, returns).map(|(_, exit)| exit).collect();
        }
        Self { certificate, transfers: items, witness_bytes, returned_claims }
    }

    /// Returns `None` unless the returned claims are returns, whose indexes ascend strictly within the log.
    fn list_leaves(&self) -> Option<Vec<Hash>> {
        let transfer_leaves = hash_exits(&self.transfers);
        if self.returned_claims.is_empty() {
            return Some(transfer_leaves);
        }
        let (mut leaves, mut remaining) = (Vec::new(), &transfer_leaves[..]);
        for (ClaimReturn { claim_index, reason }, exit) in &self.returned_claims {
            // With this reason, the leaf of a refund's credit would pass for one that pays nobody.
            if *reason == ReturnReason::RetiredDestination {
                return None;
            }
            let credit_count = (*claim_index as usize).checked_sub(leaves.len())?;
            leaves.extend_from_slice(remaining.split_off(..credit_count)?);
            leaves.push(exit.compute_returned_leaf_hash(*reason));
        }
        leaves.extend_from_slice(remaining);
        Some(leaves)
    }

    /// Checks that `transfers` is the complete list of its `kind` in a certified epoch.
    pub fn verify(
        &self,
        kind: TransferKind,
        registry: &Registry,
        cache: &CheckpointCache,
    ) -> Result<(), ReceiptError> {
        let expected_root = match kind {
            TransferKind::Exits => self.certificate.header.epoch_exit_root,
            TransferKind::Credits => self.certificate.header.claim_root,
        };
        let is_complete = self.list_leaves().is_some_and(|it| compute_root(&it) == expected_root);
        verify_inclusion(is_complete, &self.certificate, registry, cache)
    }
}
