//! The trie algorithms of the Merkle map. Every access to a node's content goes through
//! [`Tracker::visit`], which is what defines a pruned copy.

use foldhash::HashMap;

use super::node::{Content, LoadedNode, Node, StoredNode, get_suffix_mask, is_under_branch};
use super::{MapError, NodeSource};
use crate::Hash;

/// What the algorithms note as they go: loaded, visited and replaced nodes.
#[derive(Debug, Default)]
pub(super) struct Tracker {
    pub recording_id: u64,
    /// The nodes that the current recording has visited, as they were when it started.
    pub visited: Option<HashMap<Hash, StoredNode>>,
    /// Stored nodes that are no longer part of the trie.
    pub obsolete: Vec<Hash>,
    /// An upper bound on the number of nodes in memory.
    pub loaded_count: usize,
}

impl Tracker {
    fn visit<'a>(
        &mut self,
        node: &'a mut Node,
        source: &impl NodeSource,
    ) -> Result<&'a mut LoadedNode, MapError> {
        if let Node::Pruned(hash) = *node {
            *node = Node::from_stored(hash, source.load_node(&hash).ok_or(MapError::PrunedNode)?);
            self.loaded_count += 1;
        }
        let Node::Loaded(node) = node else { unreachable!("the node was just loaded") };
        if let (Some(visited), Some(hash)) = (&mut self.visited, node.hash)
            && node.recording_id != self.recording_id
        {
            node.recording_id = self.recording_id;
            visited.insert(hash, node.compute_stored_form());
        }
        Ok(node)
    }

    fn mark_changed(&mut self, node: &mut LoadedNode) {
        let hash = node.hash.take();
        if std::mem::take(&mut node.is_stored) {
            self.obsolete.extend(hash);
        }
    }

    pub fn get(
        &mut self,
        node: &mut Node,
        key: u128,
        source: &impl NodeSource,
    ) -> Result<Option<u128>, MapError> {
        match &mut self.visit(node, source)?.content {
            Content::Leaf { key: leaf_key, value } => Ok((*leaf_key == key).then_some(*value)),
            Content::Branch { split, .. } if !is_under_branch(*split, key) => Ok(None),
            Content::Branch { split, children } => {
                self.get(&mut children[usize::from(key >= *split)], key, source)
            }
        }
    }

    pub fn find_successor(
        &mut self,
        node: &mut Node,
        key: u128,
        source: &impl NodeSource,
    ) -> Result<Option<(u128, u128)>, MapError> {
        match &mut self.visit(node, source)?.content {
            Content::Leaf { key: leaf_key, value } => {
                Ok((*leaf_key >= key).then_some((*leaf_key, *value)))
            }
            Content::Branch { split, .. } if key > *split | get_suffix_mask(*split) => Ok(None),
            Content::Branch { split, children: [left, right] } => {
                if key < *split
                    && let Some(entry) = self.find_successor(left, key, source)?
                {
                    return Ok(Some(entry));
                }
                self.find_successor(right, key, source)
            }
        }
    }

    pub fn put(
        &mut self,
        node: &mut Node,
        key: u128,
        value: u128,
        source: &impl NodeSource,
    ) -> Result<(), MapError> {
        let loaded = self.visit(node, source)?;
        let neighbor_key = match &mut loaded.content {
            Content::Leaf { key: leaf_key, value: leaf_value } if *leaf_key == key => {
                *leaf_value = value;
                self.mark_changed(loaded);
                return Ok(());
            }
            Content::Branch { split, children } if is_under_branch(*split, key) => {
                self.put(&mut children[usize::from(key >= *split)], key, value, source)?;
                self.mark_changed(loaded);
                return Ok(());
            }
            Content::Leaf { key, .. } => *key,
            Content::Branch { split, .. } => *split,
        };
        let bit = (key ^ neighbor_key).ilog2();
        let split = (key >> bit | 1) << bit;
        let neighbor = take_node(node);
        let leaf = Node::new(Content::Leaf { key, value });
        let children = if key < split { [leaf, neighbor] } else { [neighbor, leaf] };
        *node = Node::new(Content::Branch { split, children });
        self.loaded_count += 2;
        Ok(())
    }

    pub fn delete(
        &mut self,
        node: &mut Node,
        key: u128,
        source: &impl NodeSource,
    ) -> Result<Deletion, MapError> {
        let loaded = self.visit(node, source)?;
        let (deletion, sibling) = match &mut loaded.content {
            Content::Leaf { key: leaf_key, .. } if *leaf_key == key => (Deletion::ThisNode, None),
            Content::Branch { split, children } if is_under_branch(*split, key) => {
                let side = usize::from(key >= *split);
                match self.delete(&mut children[side], key, source)? {
                    Deletion::Absent => return Ok(Deletion::Absent),
                    Deletion::Descendant => (Deletion::Descendant, None),
                    Deletion::ThisNode => {
                        (Deletion::Descendant, Some(take_node(&mut children[1 - side])))
                    }
                }
            }
            _ => return Ok(Deletion::Absent),
        };
        self.mark_changed(loaded);
        if let Some(sibling) = sibling {
            *node = sibling;
            self.loaded_count = self.loaded_count.saturating_sub(2);
        }
        Ok(deletion)
    }
}

/// Where a deletion found its key. The caller removes the node on `ThisNode`.
#[derive(PartialEq)]
pub(super) enum Deletion {
    Absent,
    Descendant,
    ThisNode,
}

fn take_node(node: &mut Node) -> Node {
    std::mem::replace(node, Node::Pruned(Hash::default()))
}
