//! The nodes of the Merkle map and their hashes.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{PrunedMap, PrunedNode};
use crate::{Hash, hash_parts};

pub(super) const LEAF_TAG: u8 = 0x02;
pub(super) const BRANCH_TAG: u8 = 0x03;
const EMPTY_TAG: u8 = 0x04;

pub fn compute_empty_root() -> Hash {
    hash_parts(&[&[EMPTY_TAG]])
}

/// What a node source holds under a subtree's hash. Releases up to 0.3.0 stored single nodes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum StoredNode {
    Leaf {
        key: u128,
        value: u128,
    },
    Branch {
        split: u128,
        children: [Hash; 2],
    },
    /// The top of the subtree. The source also holds each subtree that this has pruned.
    Page(PrunedMap),
}

impl StoredNode {
    pub fn into_page(self) -> PrunedMap {
        let nodes = match self {
            Self::Leaf { key, value } => vec![PrunedNode::Leaf { key, value }],
            Self::Branch { split, children: [left, right] } => {
                vec![PrunedNode::Branch { split }, PrunedNode::Hash(left), PrunedNode::Hash(right)]
            }
            Self::Page(page) => return page,
        };
        PrunedMap { nodes }
    }
}

/// Returns the mask of the key bits that vary below a branch.
pub(super) fn get_suffix_mask(split: u128) -> u128 {
    split ^ split.wrapping_sub(1)
}

pub(super) fn is_under_branch(split: u128, key: u128) -> bool {
    (key ^ split) & !get_suffix_mask(split) == 0
}
