//! The trie algorithms of the Merkle map. Every access to a node's content goes through
//! [`Trie::visit`], which is what defines a pruned copy.

use super::arena::{Arena, Content, Link, Location, NodeId};
use super::node::{get_suffix_mask, is_under_branch};
use super::recording::Recording;
use super::{MapError, NodeSource};
use crate::Hash;

/// The nodes, and what the algorithms note as they go. Each algorithm needs a root.
#[derive(Debug, Default)]
pub(super) struct Trie {
    pub arena: Arena,
    pub recording_id: u64,
    pub recording: Option<Recording>,
    /// Stored pages that are no longer part of the trie.
    pub obsolete: Vec<Hash>,
}

/// Where a deletion found its key. The caller unlinks the node on `ThisNode`.
#[derive(PartialEq)]
pub(super) enum Deletion {
    Absent,
    Descendant,
    ThisNode,
}

impl Trie {
    #[inline(always)]
    fn visit(&mut self, location: Location, source: &impl NodeSource) -> Result<NodeId, MapError> {
        let link = self.arena.get_link(location);
        let (slot, id) = match link.node {
            Some(id) => (link.recording_slot, id),
            None => (link.recording_slot, self.load_page(location, source)?),
        };
        let node = &mut self.arena[id];
        if let Some(recording) = &mut self.recording
            && node.recording_id != self.recording_id
        {
            node.recording_id = self.recording_id;
            recording.record_node(slot, &mut node.content);
        }
        Ok(id)
    }

    #[cold]
    fn load_page(
        &mut self,
        location: Location,
        source: &impl NodeSource,
    ) -> Result<NodeId, MapError> {
        let hash = self.arena.get_link(location).get_hash();
        let page = source.load_node(&hash).ok_or(MapError::PrunedNode)?.into_page();
        let id = page.add_to_arena(&mut self.arena)?.node.ok_or(MapError::PrunedNode)?;
        let link = self.arena.get_link(location);
        let unloaded = std::mem::replace(link, Link { hash: None, node: Some(id), ..*link });
        if self.arena.hash_subtree(location) != hash {
            *self.arena.get_link(location) = unloaded;
            return Err(MapError::Malformed("a stored page has another hash than its key"));
        }
        self.arena[id].is_stored = true;
        Ok(id)
    }

    /// `id` is the node at `location`.
    fn mark_changed(&mut self, location: Location, id: NodeId) {
        let hash = self.arena.get_link(location).hash.take();
        if std::mem::take(&mut self.arena[id].is_stored) {
            self.obsolete.extend(hash);
        }
    }

    /// The current recording never records the new node.
    pub fn create_subtree(&mut self, content: Content) -> Link {
        self.arena.create_subtree(content, self.recording_id)
    }

    pub fn get(&mut self, key: u128, source: &impl NodeSource) -> Result<Option<u128>, MapError> {
        let mut location = Location::Root;
        loop {
            let id = self.visit(location, source)?;
            match self.arena[id].content {
                Content::Leaf { key: leaf_key, value } => {
                    return Ok((leaf_key == key).then_some(value));
                }
                Content::Branch { split, .. } if !is_under_branch(split, key) => return Ok(None),
                Content::Branch { split, .. } => location = id.locate_child(key >= split),
            }
        }
    }

    pub fn find_successor(
        &mut self,
        location: Location,
        key: u128,
        source: &impl NodeSource,
    ) -> Result<Option<(u128, u128)>, MapError> {
        let id = self.visit(location, source)?;
        match self.arena[id].content {
            Content::Leaf { key: leaf_key, value } => {
                Ok((leaf_key >= key).then_some((leaf_key, value)))
            }
            Content::Branch { split, .. } if key > split | get_suffix_mask(split) => Ok(None),
            Content::Branch { split, .. } => {
                if key < split
                    && let Some(entry) = self.find_successor(id.locate_child(false), key, source)?
                {
                    return Ok(Some(entry));
                }
                self.find_successor(id.locate_child(true), key, source)
            }
        }
    }

    pub fn put(
        &mut self,
        location: Location,
        key: u128,
        value: u128,
        source: &impl NodeSource,
    ) -> Result<(), MapError> {
        let id = self.visit(location, source)?;
        let neighbor_key = match self.arena[id].content {
            Content::Leaf { key: leaf_key, value: ref mut leaf_value } if leaf_key == key => {
                *leaf_value = value;
                self.mark_changed(location, id);
                return Ok(());
            }
            Content::Branch { split, .. } if is_under_branch(split, key) => {
                self.put(id.locate_child(key >= split), key, value, source)?;
                self.mark_changed(location, id);
                return Ok(());
            }
            Content::Leaf { key, .. } => key,
            Content::Branch { split, .. } => split,
        };
        let bit = (key ^ neighbor_key).ilog2();
        let split = (key >> bit | 1) << bit;
        let neighbor = *self.arena.get_link(location);
        let leaf = self.create_subtree(Content::Leaf { key, value });
        let children = if key < split { [leaf, neighbor] } else { [neighbor, leaf] };
        *self.arena.get_link(location) = self.create_subtree(Content::Branch { split, children });
        Ok(())
    }

    pub fn delete(
        &mut self,
        location: Location,
        key: u128,
        source: &impl NodeSource,
    ) -> Result<Deletion, MapError> {
        let id = self.visit(location, source)?;
        match self.arena[id].content {
            Content::Leaf { key: leaf_key, .. } if leaf_key == key => {
                self.mark_changed(location, id);
                self.arena.remove_node(id);
                Ok(Deletion::ThisNode)
            }
            Content::Branch { split, .. } if is_under_branch(split, key) => {
                let deletion = self.delete(id.locate_child(key >= split), key, source)?;
                if deletion == Deletion::Absent {
                    return Ok(deletion);
                }
                self.mark_changed(location, id);
                if deletion == Deletion::ThisNode {
                    let sibling = *self.arena.get_link(id.locate_child(key < split));
                    *self.arena.get_link(location) = sibling;
                    self.arena.remove_node(id);
                }
                Ok(Deletion::Descendant)
            }
            _ => Ok(Deletion::Absent),
        }
    }
}
