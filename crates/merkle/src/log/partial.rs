//! The part of a Merkle log that some multiproofs reveal, used to merge them or to narrow one.

use std::collections::BTreeMap;
use std::ops::Range;

use super::{ProofError, hash_node, list_proof_subtrees, split_subtree};
use crate::Hash;

#[derive(Clone, Debug)]
pub struct PartialLog {
    size: u64,
    /// Hashes by the first and one past the last leaf index of their subtree.
    subtrees: BTreeMap<(u64, u64), Hash>,
}

impl PartialLog {
    pub fn new(size: u64) -> Self {
        Self { size, subtrees: BTreeMap::new() }
    }

    /// Adds the hashes of an already verified multiproof of `indexes`.
    pub fn insert_proof(&mut self, indexes: &[u64], proof: &[Hash]) -> Result<(), ProofError> {
        for (subtree, hash) in list_proof_subtrees(self.size, indexes)?.into_iter().zip(proof) {
            self.subtrees.insert((subtree.start, subtree.end), *hash);
        }
        Ok(())
    }

    /// Adds a proven leaf. Only the leaves that a later proof leaves out are needed.
    pub fn insert_leaf(&mut self, index: u64, leaf: Hash) {
        self.subtrees.insert((index, index + 1), leaf);
    }

    /// Returns the multiproof of `indexes`, which are among those of the inserted proofs.
    pub fn prove(&self, indexes: &[u64]) -> Result<Vec<Hash>, ProofError> {
        let subtrees = list_proof_subtrees(self.size, indexes)?;
        subtrees.into_iter().map(|subtree| self.compute_hash(subtree)).collect()
    }

    fn compute_hash(&self, subtree: Range<u64>) -> Result<Hash, ProofError> {
        if let Some(hash) = self.subtrees.get(&(subtree.start, subtree.end)) {
            return Ok(*hash);
        }
        if subtree.end - subtree.start == 1 {
            return Err(ProofError::MissingHash);
        }
        let (left, right) = split_subtree(&subtree);
        Ok(hash_node(&self.compute_hash(left)?, &self.compute_hash(right)?))
    }
}
