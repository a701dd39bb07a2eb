//! The Merkle map: a path-compressed binary trie from `u128` to `u128`, whose root depends only on
//! its contents.
//!
//! Any subtree may be absent from memory. A chain loads such a node from its [`NodeSource`]; a
//! checker has none, so reaching one is an error, never absence.

mod arena;
mod node;
mod paging;
mod pruned;
mod recording;
mod trie;

use std::ops::RangeInclusive;

use arena::{Arena, Content, Link, Location, Node};
use node::get_suffix_mask;
pub use node::{StoredNode, compute_empty_root};
pub use pruned::{PrunedMap, PrunedNode};
use recording::Recording;
use trie::{Deletion, Trie};

use crate::Hash;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MapError {
    #[error("an operation reached a pruned node")]
    PrunedNode,
    #[error("the pruned map is malformed: {0}")]
    Malformed(&'static str),
}

/// Supplies the nodes that a map does not hold in memory.
pub trait NodeSource: Sync {
    fn load_node(&self, hash: &Hash) -> Option<StoredNode>;
}

/// The source of a map that has only the nodes in its memory.
pub struct NoSource;

impl NodeSource for NoSource {
    fn load_node(&self, _: &Hash) -> Option<StoredNode> {
        None
    }
}

#[derive(Debug, Default)]
pub struct MerkleMap {
    trie: Trie,
    /// The last recording before the last [`Self::store_changes`].
    stored_recording_id: u64,
    /// About how many nodes the next recording has, so that it does not have to grow.
    expected_recording_length: usize,
}

/// Returns those of the ascending `ranges` that can read each child of the branch at `split`.
fn split_ranges(split: u128, ranges: &[RangeInclusive<u128>]) -> [&[RangeInclusive<u128>]; 2] {
    let mask = get_suffix_mask(split);
    let ranges = &ranges[..ranges.partition_point(|it| *it.start() <= split | mask)];
    let left_end = ranges.partition_point(|it| *it.start() < split);
    let mut right_start = ranges.partition_point(|it| *it.end() < split);
    // The successor of a key within the left child may be the right one's first entry.
    if ranges[..right_start].last().is_some_and(|it| *it.end() > split & !mask) {
        right_start -= 1;
    }
    [&ranges[..left_end], &ranges[right_start..]]
}

impl MerkleMap {
    fn from_arena(arena: Arena) -> Self {
        Self { trie: Trie { arena, ..Trie::default() }, ..Self::default() }
    }

    /// Opens a map whose nodes are all in a [`NodeSource`].
    pub fn from_root(root: Hash) -> Self {
        let mut map = Self::default();
        map.trie.arena.root = (root != compute_empty_root()).then_some(Link::from_hash(root));
        map
    }

    pub fn from_pruned(pruned: &PrunedMap) -> Result<Self, MapError> {
        if pruned.nodes == [PrunedNode::Hash(compute_empty_root())] {
            return Err(MapError::Malformed("an empty map is encoded without nodes"));
        }
        let map = Self::from_arena(pruned.build_trie()?);
        Ok(Self { expected_recording_length: pruned.nodes.len(), ..map })
    }

    fn is_empty(&self) -> bool {
        self.trie.arena.root.is_none()
    }

    pub fn compute_root(&mut self) -> Hash {
        self.trie.arena.hash_changes().unwrap_or_else(compute_empty_root)
    }

    pub fn get(&mut self, key: u128, source: &impl NodeSource) -> Result<Option<u128>, MapError> {
        if self.is_empty() { Ok(None) } else { self.trie.get(key, source) }
    }

    /// Returns the entry with the smallest key that is at least `key`.
    pub fn find_successor(
        &mut self,
        key: u128,
        source: &impl NodeSource,
    ) -> Result<Option<(u128, u128)>, MapError> {
        if self.is_empty() {
            Ok(None)
        } else {
            self.trie.find_successor(Location::Root, key, source)
        }
    }

    pub fn put(
        &mut self,
        key: u128,
        value: u128,
        source: &impl NodeSource,
    ) -> Result<(), MapError> {
        if self.is_empty() {
            self.trie.arena.root = Some(self.trie.create_subtree(Content::Leaf { key, value }));
            return Ok(());
        }
        self.trie.put(Location::Root, key, value, source)
    }

    pub fn delete(&mut self, key: u128, source: &impl NodeSource) -> Result<(), MapError> {
        if !self.is_empty() && self.trie.delete(Location::Root, key, source)? == Deletion::ThisNode
        {
            self.trie.arena.root = None;
        }
        Ok(())
    }

    /// Returns a map on which each key of `ranges`, and its successor, can be read with this map's
    /// present node source. It copies only the nodes above them that the source lacks. The starts of
    /// `ranges` ascend, and so do their ends.
    pub fn copy_ranges(&mut self, ranges: &[RangeInclusive<u128>]) -> Self {
        self.trie.arena.hash_changes();
        let mut copy = Self::from_arena(self.trie.arena.copy_nodes(ranges, |node, ranges| {
            (!node.is_stored && !ranges.is_empty()).then(|| match node.content {
                Content::Leaf { .. } => [&[][..]; 2],
                Content::Branch { split, .. } => split_ranges(split, ranges),
            })
        }));
        // The copied nodes keep their ids, which a recording of the copy must exceed.
        copy.trie.recording_id = self.trie.recording_id;
        copy
    }

    /// Lists the entries that are in memory.
    pub fn list_loaded_entries(&self) -> Vec<(u128, u128)> {
        let arena = &self.trie.arena;
        Vec::from_iter(arena.iterate_links().filter_map(|link| match arena[link.node?].content {
            Content::Leaf { key, value } => Some((key, value)),
            Content::Branch { .. } => None,
        }))
    }

    /// Starts to note the nodes that operations visit.
    pub fn start_recording(&mut self) {
        let Trie { arena, recording_id, recording, .. } = &mut self.trie;
        arena.hash_changes();
        *recording_id += 1;
        *recording = Some(Recording::start(arena.root.as_mut(), self.expected_recording_length));
    }

    /// Returns the smallest copy of the map, as it was at [`Self::start_recording`], on which the
    /// operations since then can be repeated. Without a recording, it is empty.
    pub fn finish_recording(&mut self) -> PrunedMap {
        let pruned = self.trie.recording.take().map(Recording::finish).unwrap_or_default();
        self.expected_recording_length = pruned.nodes.len();
        pruned
    }

    /// Passes each change since the last call to `write`, in the order in which to apply them: a
    /// page to store under its hash, or `None` to delete that hash. Afterwards, a map that holds
    /// more than `max_loaded_nodes` drops the pages that no recording has visited since the last call.
    pub fn store_changes(
        &mut self,
        max_loaded_nodes: usize,
        mut write: impl FnMut(&Hash, Option<StoredNode>),
    ) {
        let Trie { arena, recording_id, recording, obsolete } = &mut self.trie;
        for hash in std::mem::take(obsolete) {
            write(&hash, None);
        }
        arena.hash_changes();
        paging::store_pages(arena, |hash, page| write(hash, Some(StoredNode::Page(page))));
        // A recording would take a node that is loaded again for one that it has not visited.
        if recording.is_none() && arena.count_nodes() > max_loaded_nodes {
            let is_recent = |node: &Node| node.recording_id > self.stored_recording_id;
            let is_kept = |node: &Node| !node.is_stored || is_recent(node);
            *arena = arena.copy_nodes((), |node, ()| is_kept(node).then_some([(); 2]));
        }
        self.stored_recording_id = *recording_id;
    }
}
