//! Folds many multiproofs together, so that the nodes of one height are hashed as a batch.

use std::ops::Range;

use super::proof::check_indexes;
use super::{ProofError, split_subtree, write_node_input};
use crate::{Hash, append_hashes};

/// A node's height above the given hashes, and its index among those of that height.
#[derive(Clone, Copy, Debug)]
pub struct BatchNode {
    height: u32,
    index: u32,
}

#[derive(Default)]
pub struct ProofBatch {
    /// The leaves and the proofs' hashes, which have height 0.
    given_hashes: Vec<Hash>,
    /// The children of each node of height 1 and above.
    parents: Vec<Vec<[BatchNode; 2]>>,
}

/// By height, the hash of each node of a [`ProofBatch`].
pub struct FoldedBatch(Vec<Vec<Hash>>);

impl ProofBatch {
    /// Returns the root that [`super::compute_root_from_proof`] would compute, or its error. An error affects no
    /// other proof.
    pub fn add_proof(
        &mut self,
        size: u64,
        leaves: &[(u64, Hash)],
        proof: &[Hash],
    ) -> Result<BatchNode, ProofError> {
        check_indexes(size, leaves.iter().map(|(index, _)| *index))?;
        let mut proof = proof.iter();
        let root = self.add_subtree(0..size, leaves, &mut proof).ok_or(ProofError::MissingHash)?;
        match proof.len() {
            0 => Ok(root),
            count => Err(ProofError::UnusedHashes { count }),
        }
    }

    fn add_subtree(
        &mut self,
        subtree: Range<u64>,
        leaves: &[(u64, Hash)],
        proof: &mut std::slice::Iter<Hash>,
    ) -> Option<BatchNode> {
        if leaves.is_empty() || subtree.end - subtree.start == 1 {
            let hash = leaves.first().map(|(_, leaf)| leaf).or_else(|| proof.next())?;
            return Some(BatchNode { height: 0, index: push_item(&mut self.given_hashes, *hash) });
        }
        let (left, right) = split_subtree(&subtree);
        let (left_leaves, right_leaves) =
            leaves.split_at(leaves.partition_point(|(index, _)| *index < left.end));
        let left = self.add_subtree(left, left_leaves, proof)?;
        let right = self.add_subtree(right, right_leaves, proof)?;
        let child_height = left.height.max(right.height);
        if child_height as usize == self.parents.len() {
            self.parents.push(Vec::new());
        }
        let index = push_item(&mut self.parents[child_height as usize], [left, right]);
        Some(BatchNode { height: child_height + 1, index })
    }

    pub fn fold_proofs(self) -> FoldedBatch {
        let mut folded = FoldedBatch(vec![self.given_hashes]);
        for parents in self.parents {
            let mut hashes = Vec::new();
            append_hashes(parents, &mut hashes, |[left, right], input| {
                write_node_input(folded.get_hash(left), folded.get_hash(right), input);
            });
            folded.0.push(hashes);
        }
        folded
    }
}

impl FoldedBatch {
    /// `node` is of the batch that was folded.
    pub fn get_hash(&self, node: BatchNode) -> &Hash {
        &self.0[node.height as usize][node.index as usize]
    }
}

/// Returns the index of `item`.
fn push_item<T>(items: &mut Vec<T>, item: T) -> u32 {
    items.push(item);
    u32::try_from(items.len() - 1).expect("a batch has fewer than 2^32 nodes")
}
