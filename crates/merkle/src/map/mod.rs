//! The Merkle map: a path-compressed binary trie from `u128` to `u128`, whose root depends only on
//! its contents.
//!
//! Any subtree may be absent from memory. A chain loads such a node from its [`NodeSource`]; a
//! checker has none, so reaching one is an error, never absence.

mod node;
mod pruned;
mod trie;

use std::ops::RangeInclusive;

use foldhash::{HashMap, HashMapExt};
use node::{Content, Node};
pub use node::{StoredNode, compute_empty_root};
pub use pruned::{PrunedMap, PrunedNode};
use trie::{Deletion, Tracker};

use crate::Hash;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MapError {
    #[error("an operation reached a pruned node")]
    PrunedNode,
    #[error("the pruned map is malformed: {0}")]
    Malformed(&'static str),
}

/// Supplies the nodes that a map does not hold in memory.
pub trait NodeSource {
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
    root: Option<Node>,
    recorded_root: Option<Hash>,
    tracker: Tracker,
    /// The last recording before the last [`Self::store_changes`].
    stored_recording_id: u64,
    /// About how many nodes the next recording visits, so that its table does not have to grow.
    expected_visit_count: usize,
}

impl MerkleMap {
    /// Opens a map whose nodes are all in a [`NodeSource`].
    pub fn from_root(root: Hash) -> Self {
        let root = (root != compute_empty_root()).then_some(Node::Pruned(root));
        Self { root, ..Self::default() }
    }

    pub fn from_pruned(pruned: &PrunedMap) -> Result<Self, MapError> {
        if pruned.nodes == [PrunedNode::Hash(compute_empty_root())] {
            return Err(MapError::Malformed("an empty map is encoded without nodes"));
        }
        let visited = pruned.nodes.iter().filter(|node| !matches!(node, PrunedNode::Hash(_)));
        Ok(Self {
            root: pruned.build_trie()?,
            expected_visit_count: visited.count(),
            ..Self::default()
        })
    }

    pub fn compute_root(&mut self) -> Hash {
        self.root.as_mut().map_or_else(compute_empty_root, Node::compute_hash)
    }

    pub fn get(&mut self, key: u128, source: &impl NodeSource) -> Result<Option<u128>, MapError> {
        self.root.as_mut().map_or(Ok(None), |root| self.tracker.get(root, key, source))
    }

    /// Returns the entry with the smallest key that is at least `key`.
    pub fn find_successor(
        &mut self,
        key: u128,
        source: &impl NodeSource,
    ) -> Result<Option<(u128, u128)>, MapError> {
        self.root.as_mut().map_or(Ok(None), |root| self.tracker.find_successor(root, key, source))
    }

    pub fn put(
        &mut self,
        key: u128,
        value: u128,
        source: &impl NodeSource,
    ) -> Result<(), MapError> {
        match &mut self.root {
            Some(root) => self.tracker.put(root, key, value, source)?,
            None => self.root = Some(Node::new(Content::Leaf { key, value })),
        }
        Ok(())
    }

    pub fn delete(&mut self, key: u128, source: &impl NodeSource) -> Result<(), MapError> {
        if let Some(root) = &mut self.root
            && self.tracker.delete(root, key, source)? == Deletion::ThisNode
        {
            self.root = None;
        }
        Ok(())
    }

    /// Returns a map on which each key of the ascending `ranges`, and its successor, can be read with
    /// this map's present node source. It copies only the nodes above them that the source lacks.
    pub fn copy_ranges(&mut self, ranges: &[RangeInclusive<u128>]) -> Self {
        Self { root: self.root.as_mut().map(|root| root.copy_unstored(ranges)), ..Self::default() }
    }

    /// Lists the entries that are in memory.
    pub fn list_loaded_entries(&self) -> Vec<(u128, u128)> {
        let (mut entries, mut stack) = (Vec::new(), Vec::from_iter(&self.root));
        while let Some(node) = stack.pop() {
            let Node::Loaded(node) = node else { continue };
            match &node.content {
                Content::Leaf { key, value } => entries.push((*key, *value)),
                Content::Branch { children, .. } => stack.extend(children),
            }
        }
        entries
    }

    /// Starts to note the nodes that operations visit.
    pub fn start_recording(&mut self) {
        self.recorded_root = self.root.as_mut().map(Node::compute_hash);
        self.tracker.recording_id += 1;
        self.tracker.visited = Some(HashMap::with_capacity(self.expected_visit_count));
    }

    /// Returns the smallest copy of the map, as it was at [`Self::start_recording`], on which the
    /// operations since then can be repeated.
    pub fn finish_recording(&mut self) -> PrunedMap {
        let visited = self.tracker.visited.take().unwrap_or_default();
        self.expected_visit_count = visited.len();
        PrunedMap::from_visited(self.recorded_root, &visited)
    }

    /// Passes each change since the last call to `write`, in the order in which to apply them: a
    /// node to store under its hash, or `None` to delete that hash. Afterwards, a map that holds
    /// more than `max_loaded_nodes` drops those that no recording has visited since the last call.
    pub fn store_changes(
        &mut self,
        max_loaded_nodes: usize,
        mut write: impl FnMut(&Hash, Option<&StoredNode>),
    ) {
        for hash in std::mem::take(&mut self.tracker.obsolete) {
            write(&hash, None);
        }
        let mut stack = Vec::from_iter(&mut self.root);
        while let Some(node) = stack.pop() {
            let hash = node.compute_hash();
            if let Node::Loaded(node) = node
                && !std::mem::replace(&mut node.is_stored, true)
            {
                write(&hash, Some(&node.compute_stored_form()));
                if let Content::Branch { children, .. } = &mut node.content {
                    stack.extend(children);
                }
            }
        }
        if self.tracker.loaded_count > max_loaded_nodes {
            self.prune_idle_nodes();
        }
        self.stored_recording_id = self.tracker.recording_id;
    }

    /// Every node must be stored.
    fn prune_idle_nodes(&mut self) {
        self.tracker.loaded_count = 0;
        let mut stack = Vec::from_iter(&mut self.root);
        while let Some(node) = stack.pop() {
            if matches!(node, Node::Loaded(node) if node.recording_id <= self.stored_recording_id) {
                *node = Node::Pruned(node.compute_hash());
            }
            if let Node::Loaded(node) = node {
                self.tracker.loaded_count += 1;
                if let Content::Branch { children, .. } = &mut node.content {
                    stack.extend(children);
                }
            }
        }
    }
}
