//! The pruned copy of a Merkle map that a witness carries.

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;

use super::MapError;
use super::node::{Content, Node, StoredNode};
use crate::Hash;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum PrunedNode {
    Hash(Hash),
    Leaf { key: u128, value: u128 },
    Branch { split: u128 },
}

/// A trie in preorder, with unvisited subtrees replaced by their hashes. An empty map has no nodes.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PrunedMap {
    pub nodes: Vec<PrunedNode>,
}

impl PrunedMap {
    pub(super) fn from_visited(root: Option<Hash>, visited: &HashMap<Hash, StoredNode>) -> Self {
        let mut nodes = Vec::with_capacity(2 * visited.len() + 1);
        let mut stack = Vec::from_iter(root);
        while let Some(hash) = stack.pop() {
            nodes.push(match visited.get(&hash) {
                None => PrunedNode::Hash(hash),
                Some(&StoredNode::Leaf { key, value }) => PrunedNode::Leaf { key, value },
                Some(&StoredNode::Branch { split, children: [left, right] }) => {
                    stack.extend([right, left]);
                    PrunedNode::Branch { split }
                }
            });
        }
        Self { nodes }
    }

    pub(super) fn build_trie(&self) -> Result<Option<Node>, MapError> {
        if self.nodes.is_empty() {
            return Ok(None);
        }
        let mut nodes = self.nodes.iter();
        let root = build_subtree(&mut nodes, u128::BITS)?;
        match nodes.len() {
            0 => Ok(Some(root)),
            _ => Err(MapError::Malformed("nodes follow the end of the trie")),
        }
    }
}

/// The strictly falling `parent_bit` bounds the recursion depth.
fn build_subtree(
    nodes: &mut std::slice::Iter<PrunedNode>,
    parent_bit: u32,
) -> Result<Node, MapError> {
    match *nodes.next().ok_or(MapError::Malformed("a branch lacks a child"))? {
        PrunedNode::Hash(hash) => Ok(Node::Pruned(hash)),
        PrunedNode::Leaf { key, value } => Ok(Node::new(Content::Leaf { key, value })),
        PrunedNode::Branch { split } => {
            let bit = split.trailing_zeros();
            if bit >= parent_bit {
                return Err(MapError::Malformed("a branch does not split below its parent's bit"));
            }
            let children = [build_subtree(nodes, bit)?, build_subtree(nodes, bit)?];
            Ok(Node::new(Content::Branch { split, children }))
        }
    }
}
