//! The pruned copy of a Merkle map that a witness carries.

use borsh::{BorshDeserialize, BorshSerialize};

use super::MapError;
use super::arena::{Arena, Content, Link, Location};
use super::node::is_under_branch;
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
    /// Takes consecutive recordings of one map, and returns the recording that would have covered them
    /// all. It hashes nothing: a subtree that no earlier recording has visited is unchanged, so it is
    /// the highest node within its key range in the next one.
    pub fn merge_recordings<'a>(
        mut recordings: impl Iterator<Item = &'a Self>,
    ) -> Result<Self, MapError> {
        let mut arena = recordings.next().map_or(Ok(Arena::default()), Self::build_trie)?;
        if arena.root.is_none() {
            return Ok(Self::default());
        }
        for recording in recordings {
            let mut nodes = recording.nodes.iter();
            while let Some(node) = nodes.as_slice().first() {
                match find_unvisited_subtree(&mut arena, node) {
                    Some(location) => {
                        *arena.get_link(location) =
                            build_subtree(&mut arena, &mut nodes, u128::BITS)?;
                    }
                    None => _ = nodes.next(),
                }
            }
        }
        let nodes =
            arena.iterate_links().map(|link| match link.node.map(|id| &arena[id].content) {
                None => PrunedNode::Hash(link.get_hash()),
                Some(&Content::Leaf { key, value }) => PrunedNode::Leaf { key, value },
                Some(&Content::Branch { split, .. }) => PrunedNode::Branch { split },
            });
        Ok(Self { nodes: nodes.collect() })
    }

    pub(super) fn build_trie(&self) -> Result<Arena, MapError> {
        let visited = self.nodes.iter().filter(|node| !matches!(node, PrunedNode::Hash(_)));
        let mut arena = Arena::with_capacity(visited.count());
        if !self.nodes.is_empty() {
            arena.root = Some(self.add_to_arena(&mut arena)?);
        }
        Ok(arena)
    }

    /// Returns the link to the new nodes, which are not hashed.
    pub(super) fn add_to_arena(&self, arena: &mut Arena) -> Result<Link, MapError> {
        let mut nodes = self.nodes.iter();
        let link = build_subtree(arena, &mut nodes, u128::BITS)?;
        match nodes.len() {
            0 => Ok(link),
            _ => Err(MapError::Malformed("nodes follow the end of the trie")),
        }
    }
}

/// Returns the pruned subtree whose key range holds every key under `target`.
fn find_unvisited_subtree(arena: &mut Arena, target: &PrunedNode) -> Option<Location> {
    let (key, varying_bit_count) = match *target {
        PrunedNode::Hash(_) => return None,
        PrunedNode::Leaf { key, .. } => (key, 0),
        PrunedNode::Branch { split } => (split, split.trailing_zeros() + 1),
    };
    let mut location = Location::Root;
    while let Some(id) = arena.get_link(location).node {
        let Content::Branch { split, .. } = arena[id].content else { return None };
        if !is_under_branch(split, key) || varying_bit_count > split.trailing_zeros() {
            return None;
        }
        location = id.locate_child(key >= split);
    }
    Some(location)
}

/// The strictly falling `parent_bit` bounds the recursion depth.
fn build_subtree(
    arena: &mut Arena,
    nodes: &mut std::slice::Iter<PrunedNode>,
    parent_bit: u32,
) -> Result<Link, MapError> {
    let content = match *nodes.next().ok_or(MapError::Malformed("a branch lacks a child"))? {
        PrunedNode::Hash(hash) => return Ok(Link::from_hash(hash)),
        PrunedNode::Leaf { key, value } => Content::Leaf { key, value },
        PrunedNode::Branch { split } => {
            let bit = split.trailing_zeros();
            if bit >= parent_bit {
                return Err(MapError::Malformed("a branch does not split below its parent's bit"));
            }
            let children = [build_subtree(arena, nodes, bit)?, build_subtree(arena, nodes, bit)?];
            Content::Branch { split, children }
        }
    };
    Ok(arena.create_subtree(content, 0))
}
