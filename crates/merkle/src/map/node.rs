//! The nodes of the Merkle map and their hashes.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Hash, HashInput, hash_parts};

const LEAF_TAG: u8 = 0x02;
const BRANCH_TAG: u8 = 0x03;
const EMPTY_TAG: u8 = 0x04;

pub fn compute_empty_root() -> Hash {
    hash_parts(&[&[EMPTY_TAG]])
}

/// One node, with each child given by its hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum StoredNode {
    Leaf { key: u128, value: u128 },
    Branch { split: u128, children: [Hash; 2] },
}

impl StoredNode {
    #[inline(always)]
    pub(super) fn write_hash_input(&self, input: &mut HashInput) {
        match self {
            Self::Leaf { key, value } => {
                input.append(&[LEAF_TAG]);
                input.append(&key.to_le_bytes());
                input.append(&value.to_le_bytes());
            }
            Self::Branch { split, children } => {
                input.append(&[BRANCH_TAG]);
                input.append(&split.to_le_bytes());
                input.append(children.as_flattened());
            }
        }
    }
}

/// Returns the mask of the key bits that vary below a branch.
pub(super) fn get_suffix_mask(split: u128) -> u128 {
    split ^ split.wrapping_sub(1)
}

pub(super) fn is_under_branch(split: u128, key: u128) -> bool {
    (key ^ split) & !get_suffix_mask(split) == 0
}
