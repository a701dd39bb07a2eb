//! The nodes of the Merkle map and their hashes.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Hash, hash_parts};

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
    fn compute_hash(&self) -> Hash {
        match self {
            Self::Leaf { key, value } => {
                hash_parts(&[&[LEAF_TAG], &key.to_le_bytes(), &value.to_le_bytes()])
            }
            Self::Branch { split, children: [left, right] } => {
                hash_parts(&[&[BRANCH_TAG], &split.to_le_bytes(), left, right])
            }
        }
    }
}

#[derive(Debug)]
pub(super) enum Node {
    Pruned(Hash),
    Loaded(Box<LoadedNode>),
}

#[derive(Debug)]
pub(super) struct LoadedNode {
    pub content: Content,
    /// `None` while the node or a descendant has changed since it was last hashed.
    pub hash: Option<Hash>,
    /// Whether the node source holds this node under `hash`.
    pub is_stored: bool,
    /// The last recording that has seen this node.
    pub recording_id: u64,
}

#[derive(Debug)]
pub(super) enum Content {
    Leaf {
        key: u128,
        value: u128,
    },
    /// `split` is the children's common key prefix, a one bit, then zeros: the smallest key that
    /// belongs in the right child.
    Branch {
        split: u128,
        children: [Node; 2],
    },
}

/// Returns the mask of the key bits that vary below a branch.
pub(super) fn get_suffix_mask(split: u128) -> u128 {
    split ^ split.wrapping_sub(1)
}

pub(super) fn is_under_branch(split: u128, key: u128) -> bool {
    (key ^ split) & !get_suffix_mask(split) == 0
}

impl Node {
    pub fn new(content: Content) -> Self {
        let node = LoadedNode { content, hash: None, is_stored: false, recording_id: 0 };
        Self::Loaded(Box::new(node))
    }

    pub fn from_stored(hash: Hash, node: StoredNode) -> Self {
        let content = match node {
            StoredNode::Leaf { key, value } => Content::Leaf { key, value },
            StoredNode::Branch { split, children } => {
                Content::Branch { split, children: children.map(Self::Pruned) }
            }
        };
        let node = LoadedNode { content, hash: Some(hash), is_stored: true, recording_id: 0 };
        Self::Loaded(Box::new(node))
    }

    /// The starts of `ranges` ascend, and so do their ends.
    pub fn copy_unstored(&mut self, ranges: &[RangeInclusive<u128>]) -> Self {
        let hash = self.compute_hash();
        match self {
            Self::Loaded(node) if !node.is_stored && !ranges.is_empty() => match node.content {
                Content::Branch { split, children: [ref mut left, ref mut right] } => {
                    let mask = get_suffix_mask(split);
                    let ranges =
                        &ranges[..ranges.partition_point(|it| *it.start() <= split | mask)];
                    let left_end = ranges.partition_point(|it| *it.start() < split);
                    let mut right_start = ranges.partition_point(|it| *it.end() < split);
                    // The successor of a key within the left child may be the right one's first entry.
                    if ranges[..right_start].last().is_some_and(|it| *it.end() > split & !mask) {
                        right_start -= 1;
                    }
                    let children = [
                        left.copy_unstored(&ranges[..left_end]),
                        right.copy_unstored(&ranges[right_start..]),
                    ];
                    Self::new(Content::Branch { split, children })
                }
                Content::Leaf { .. } => Self::from_stored(hash, node.compute_stored_form()),
            },
            _ => Self::Pruned(hash),
        }
    }

    pub fn compute_hash(&mut self) -> Hash {
        match self {
            Self::Pruned(hash) => *hash,
            Self::Loaded(node) => match node.hash {
                Some(hash) => hash,
                None => {
                    let hash = node.compute_stored_form().compute_hash();
                    *node.hash.insert(hash)
                }
            },
        }
    }
}

impl LoadedNode {
    pub fn compute_stored_form(&mut self) -> StoredNode {
        match &mut self.content {
            Content::Leaf { key, value } => StoredNode::Leaf { key: *key, value: *value },
            Content::Branch { split, children } => StoredNode::Branch {
                split: *split,
                children: children.each_mut().map(Node::compute_hash),
            },
        }
    }
}
