//! The pruned copy of a Merkle map that a witness carries.

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;

use super::MapError;
use super::node::{Content, Node, StoredNode, is_under_branch};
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

    /// Takes consecutive recordings of one map, and returns the recording that would have covered them
    /// all. It hashes nothing: a subtree that no earlier recording has visited is unchanged, so it is
    /// the highest node within its key range in the next one.
    pub fn merge_recordings<'a>(
        mut recordings: impl Iterator<Item = &'a Self>,
    ) -> Result<Self, MapError> {
        let Some(mut root) = recordings.next().map_or(Ok(None), Self::build_trie)? else {
            return Ok(Self::default());
        };
        for recording in recordings {
            let mut nodes = recording.nodes.iter();
            while let Some(node) = nodes.as_slice().first() {
                match find_unvisited_subtree(&mut root, node) {
                    Some(subtree) => *subtree = build_subtree(&mut nodes, u128::BITS)?,
                    None => _ = nodes.next(),
                }
            }
        }
        let (mut nodes, mut stack) = (Vec::new(), vec![&root]);
        while let Some(node) = stack.pop() {
            nodes.push(match node {
                Node::Pruned(hash) => PrunedNode::Hash(*hash),
                Node::Loaded(node) => match node.content {
                    Content::Leaf { key, value } => PrunedNode::Leaf { key, value },
                    Content::Branch { split, ref children } => {
                        stack.extend(children.iter().rev());
                        PrunedNode::Branch { split }
                    }
                },
            });
        }
        Ok(Self { nodes })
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

/// Returns the pruned node below `node` whose key range holds every key under `target`.
fn find_unvisited_subtree<'a>(mut node: &'a mut Node, target: &PrunedNode) -> Option<&'a mut Node> {
    let (key, varying_bit_count) = match *target {
        PrunedNode::Hash(_) => return None,
        PrunedNode::Leaf { key, .. } => (key, 0),
        PrunedNode::Branch { split } => (split, split.trailing_zeros() + 1),
    };
    while let Node::Loaded(loaded) = node {
        let Content::Branch { split, children } = &mut loaded.content else { return None };
        if !is_under_branch(*split, key) || varying_bit_count > split.trailing_zeros() {
            return None;
        }
        node = &mut children[usize::from(key >= *split)];
    }
    Some(node)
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
