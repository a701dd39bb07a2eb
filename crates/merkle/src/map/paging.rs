//! Divides the nodes that a node source lacks into pages.
//!
//! A change gives every node above it a new hash, and so a new key in the source. With a page for each
//! node, a flush of a busy map was hundreds of thousands of random writes. See
//! `journal/protocol/merkle-map-pages.md`.

use super::arena::{Arena, Content, Link};
use super::{PrunedMap, PrunedNode};
use crate::Hash;

/// With its pruned subtrees: 32 leaves, in 1.6 kB.
const MAX_PAGE_NODES: usize = 63;

/// Passes each new page of the hashed `arena` to `write`, and marks its root as stored.
pub(super) fn store_pages(arena: &mut Arena, write: impl FnMut(&Hash, PrunedMap)) {
    if let Some(root) = arena.root {
        let mut pager = Pager { arena, write, nodes: Vec::new() };
        pager.add_subtree(root);
        pager.write_page(root, 0..pager.nodes.len());
    }
}

struct Pager<'a, W> {
    arena: &'a mut Arena,
    write: W,
    /// In preorder, the nodes so far that are in no page.
    nodes: Vec<PrunedNode>,
}

impl<W: FnMut(&Hash, PrunedMap)> Pager<'_, W> {
    /// Appends at most [`MAX_PAGE_NODES`] to `nodes`. Pages are cut from the leaves up, so each but the
    /// root's is at least half full.
    fn add_subtree(&mut self, link: Link) {
        let node = link.node.map(|id| self.arena[id]).filter(|node| !node.is_stored);
        match node.map(|node| node.content) {
            None => self.nodes.push(PrunedNode::Hash(link.get_hash())),
            Some(Content::Leaf { key, value }) => self.nodes.push(PrunedNode::Leaf { key, value }),
            Some(Content::Branch { split, children: [left, right] }) => {
                self.nodes.push(PrunedNode::Branch { split });
                let start = self.nodes.len();
                self.add_subtree(left);
                let mut middle = self.nodes.len();
                self.add_subtree(right);
                while self.nodes.len() - start >= MAX_PAGE_NODES {
                    if middle - start >= self.nodes.len() - middle {
                        self.write_page(left, start..middle);
                        middle = start + 1;
                    } else {
                        self.write_page(right, middle..self.nodes.len());
                    }
                }
            }
        }
    }

    /// Replaces `range` of `nodes`, which is the subtree of `link`, by its hash.
    fn write_page(&mut self, link: Link, range: std::ops::Range<usize>) {
        let Some(id) = link.node.filter(|id| !self.arena[*id].is_stored) else { return };
        let nodes = self.nodes.splice(range, [PrunedNode::Hash(link.get_hash())]).collect();
        (self.write)(&link.get_hash(), PrunedMap { nodes });
        self.arena[id].is_stored = true;
    }
}
