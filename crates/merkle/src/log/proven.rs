//! A multiproof that is folded level by level, so that each level is hashed as one batch.

use super::{ProofError, hash_level, list_proof_subtrees};
use crate::Hash;

/// Every node on the paths of some leaves, with its sibling. A leaf's own proof then costs no hashing.
#[derive(Clone, Debug)]
pub struct ProvenLog {
    /// The nodes below the root, by level and then from left to right: each one's index in its level.
    node_indexes: Vec<u64>,
    node_hashes: Vec<Hash>,
    /// Level `i` has the nodes from `level_starts[i]` up to `level_starts[i + 1]`.
    level_starts: Vec<usize>,
    root: Hash,
}

/// Returns the level of the root of `leaf_count` leaves, which must be positive.
fn compute_level(leaf_count: u64) -> u32 {
    u64::BITS - (leaf_count - 1).leading_zeros()
}

impl ProvenLog {
    /// Folds the multiproof of the `leaves` at `indexes`, which are equally many. It compares no root.
    pub fn new(
        size: u64,
        mut indexes: Vec<u64>,
        leaves: Vec<Hash>,
        proof: &[Hash],
    ) -> Result<Self, ProofError> {
        assert_eq!(indexes.len(), leaves.len(), "each leaf has an index");
        let subtrees = list_proof_subtrees(size, &indexes)?;
        match proof.len().checked_sub(subtrees.len()) {
            None => return Err(ProofError::MissingHash),
            Some(0) => {}
            Some(count) => return Err(ProofError::UnusedHashes { count }),
        }
        let mut siblings =
            Vec::from_iter(subtrees.into_iter().zip(proof).map(|(subtree, hash)| {
                let level = compute_level(subtree.end - subtree.start);
                (level, subtree.start >> level, hash)
            }));
        siblings.sort_unstable_by_key(|&(level, index, _)| (level, index));
        let capacity = 2 * (leaves.len() + proof.len());
        let (mut node_indexes, mut node_hashes) =
            (Vec::with_capacity(capacity), Vec::with_capacity(capacity));
        let (mut level_starts, mut hashes) = (vec![0], leaves);
        let mut siblings = siblings.into_iter().peekable();
        for level in 0..compute_level(size) {
            let (start, mut copied_count) = (node_indexes.len(), 0);
            loop {
                let sibling = siblings.next_if(|sibling| sibling.0 == level);
                let is_before = |index: &&u64| sibling.is_none_or(|sibling| **index < sibling.1);
                let end =
                    copied_count + indexes[copied_count..].iter().take_while(is_before).count();
                node_indexes.extend_from_slice(&indexes[copied_count..end]);
                node_hashes.extend_from_slice(&hashes[copied_count..end]);
                copied_count = end;
                let Some((_, index, hash)) = sibling else { break };
                node_indexes.push(index);
                node_hashes.push(*hash);
            }
            level_starts.push(node_indexes.len());
            // Each node now adjoins its sibling. Only the last node of a whole level can have none.
            hashes = hash_level(&node_hashes[start..]);
            indexes.clear();
            indexes.extend(node_indexes[start..].iter().step_by(2).map(|index| index / 2));
        }
        Ok(Self { node_indexes, node_hashes, level_starts, root: hashes[0] })
    }

    pub fn get_root(&self) -> Hash {
        self.root
    }

    /// Returns the proof of the leaf at `index` alone. It is valid if that leaf is one of the proven ones.
    pub fn prove_leaf(&self, index: u64) -> Vec<Hash> {
        let find_sibling = |level: usize| {
            let (start, end) = (self.level_starts[level], self.level_starts[level + 1]);
            let offset = self.node_indexes[start..end].binary_search(&(index >> level ^ 1)).ok()?;
            Some(self.node_hashes[start + offset])
        };
        let levels = 0..self.level_starts.len() - 1;
        let is_right_child = |level: &usize| index >> level & 1 == 1;
        let mut path = Vec::with_capacity(levels.len());
        path.extend(levels.clone().rev().filter(is_right_child).filter_map(find_sibling));
        path.extend(levels.filter(|level| !is_right_child(level)).filter_map(find_sibling));
        path
    }
}
