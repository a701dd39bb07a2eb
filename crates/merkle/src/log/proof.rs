//! Multiproofs for the Merkle log.
//!
//! A multiproof lists, from left to right, the hashes of the largest subtrees that hold none of the
//! proven leaves. It binds neither the indexes nor the size by itself, so callers take the size from
//! signed data.

use std::ops::Range;

use super::{MIN_BATCH_SIZE, compute_root, hash_node, split_subtree};
use crate::Hash;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    #[error("the proof covers no leaf")]
    NoLeaf,
    #[error("leaf index {index} does not exceed the index before it")]
    IndexOrder { index: u64 },
    #[error("leaf index {index} is outside a log of size {size}")]
    IndexOutOfRange { index: u64, size: u64 },
    #[error("the proof has too few hashes")]
    MissingHash,
    #[error("the proof has {count} unused hashes")]
    UnusedHashes { count: usize },
}

fn check_indexes(size: u64, indexes: impl Iterator<Item = u64>) -> Result<(), ProofError> {
    let mut previous = None;
    for index in indexes {
        if previous.is_some_and(|previous| index <= previous) {
            return Err(ProofError::IndexOrder { index });
        }
        if index >= size {
            return Err(ProofError::IndexOutOfRange { index, size });
        }
        previous = Some(index);
    }
    previous.map(drop).ok_or(ProofError::NoLeaf)
}

/// Returns the subtrees whose hashes make up the multiproof of `indexes`, in proof order.
pub fn list_proof_subtrees(size: u64, indexes: &[u64]) -> Result<Vec<Range<u64>>, ProofError> {
    fn collect_subtrees(subtree: Range<u64>, indexes: &[u64], output: &mut Vec<Range<u64>>) {
        if indexes.is_empty() {
            output.push(subtree);
        } else if (indexes.len() as u64) < subtree.end - subtree.start {
            let (left, right) = split_subtree(&subtree);
            let left_count = indexes.partition_point(|index| *index < left.end);
            collect_subtrees(left, &indexes[..left_count], output);
            collect_subtrees(right, &indexes[left_count..], output);
        }
    }
    check_indexes(size, indexes.iter().copied())?;
    let mut subtrees = Vec::with_capacity(size.ilog2() as usize + 1);
    collect_subtrees(0..size, indexes, &mut subtrees);
    Ok(subtrees)
}

/// Returns the root that `proof` implies for `leaves`, which are `(index, leaf hash)` pairs.
pub fn compute_root_from_proof(
    size: u64,
    leaves: &[(u64, Hash)],
    proof: &[Hash],
) -> Result<Hash, ProofError> {
    fn fold_subtree(
        subtree: Range<u64>,
        leaves: &[(u64, Hash)],
        proof: &mut std::slice::Iter<Hash>,
    ) -> Result<Hash, ProofError> {
        let is_fully_proven = leaves.len() as u64 == subtree.end - subtree.start;
        match leaves {
            [] => proof.next().copied().ok_or(ProofError::MissingHash),
            [(_, leaf)] if is_fully_proven => Ok(*leaf),
            _ if is_fully_proven && leaves.len() >= 2 * MIN_BATCH_SIZE => {
                Ok(compute_root(&Vec::from_iter(leaves.iter().map(|(_, leaf)| *leaf))))
            }
            _ => {
                let (left, right) = split_subtree(&subtree);
                let (left_leaves, right_leaves) =
                    leaves.split_at(leaves.partition_point(|(index, _)| *index < left.end));
                let left = fold_subtree(left, left_leaves, proof)?;
                Ok(hash_node(&left, &fold_subtree(right, right_leaves, proof)?))
            }
        }
    }
    check_indexes(size, leaves.iter().map(|(index, _)| *index))?;
    let mut proof = proof.iter();
    let root = fold_subtree(0..size, leaves, &mut proof)?;
    match proof.len() {
        0 => Ok(root),
        count => Err(ProofError::UnusedHashes { count }),
    }
}

/// Returns the multiproof of leaves, given each one's index and its own proof. It hashes nothing, and
/// does not check that the proofs agree.
pub fn merge_proofs(size: u64, proofs: &[(u64, &[Hash])]) -> Result<Vec<Hash>, ProofError> {
    /// Each of `proofs` starts with `outer_counts.0` hashes that are left of `subtree`, and ends with
    /// `outer_counts.1` that are right of it.
    fn collect_hashes(
        subtree: Range<u64>,
        proofs: &[(u64, &[Hash])],
        outer_counts: (usize, usize),
        output: &mut Vec<Hash>,
    ) -> Option<()> {
        if proofs.len() as u64 == subtree.end - subtree.start {
            return Some(());
        }
        let ((left, right), (left_count, right_count)) = (split_subtree(&subtree), outer_counts);
        let (left_proofs, right_proofs) =
            proofs.split_at(proofs.partition_point(|(index, _)| *index < left.end));
        match left_proofs {
            [] => output.push(*proofs[0].1.get(left_count)?),
            _ => collect_hashes(left, left_proofs, (left_count, right_count + 1), output)?,
        }
        match right_proofs {
            [] => output.push(*proofs[0].1.iter().nth_back(right_count)?),
            _ => collect_hashes(right, right_proofs, (left_count + 1, right_count), output)?,
        }
        Some(())
    }
    check_indexes(size, proofs.iter().map(|(index, _)| *index))?;
    let mut output = Vec::new();
    collect_hashes(0..size, proofs, (0, 0), &mut output).ok_or(ProofError::MissingHash)?;
    Ok(output)
}
