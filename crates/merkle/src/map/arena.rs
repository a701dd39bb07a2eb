//! [`Arena`]: the nodes of one trie that are in memory, in one array.
//!
//! A large map is bound by cache misses. So a node takes 128 bytes, and holds the hashes of its
//! children: hashing or recording it reads no other node. See `journal/protocol/merkle-map-arena.md`.

use std::num::NonZeroU32;
use std::ops::{Index, IndexMut};

use super::node::{BRANCH_TAG, LEAF_TAG};
use crate::{Hash, HashInput, append_hashes};

/// One more than an index into the arena.
#[derive(Clone, Copy, Debug)]
pub(super) struct NodeId(NonZeroU32);

/// Where a [`Link`] is: at the root, or in a branch.
#[derive(Clone, Copy, Debug)]
pub(super) enum Location {
    Root,
    Child { parent: NodeId, is_right: bool },
}

/// A subtree. It has a hash, a node, or both.
#[derive(Clone, Copy, Debug)]
pub(super) struct Link {
    /// `None` while the subtree has changed since it was last hashed.
    pub hash: Option<Hash>,
    /// `None` if the subtree is pruned.
    pub node: Option<NodeId>,
    /// Where the subtree belongs in the current recording. It moves with the subtree.
    pub recording_slot: u32,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Node {
    pub content: Content,
    /// Whether the node source holds a page under its link's hash. Any other node is in the page of its
    /// nearest such ancestor, if it has one.
    pub is_stored: bool,
    /// The last recording that has visited or created this node.
    pub recording_id: u64,
}

const _: () = assert!(size_of::<Node>() <= 128);

#[derive(Clone, Copy, Debug)]
pub(super) enum Content {
    Leaf {
        key: u128,
        value: u128,
    },
    /// `split` is the children's common key prefix, a one bit, then zeros: the smallest key that
    /// belongs in the right child.
    Branch {
        split: u128,
        children: [Link; 2],
    },
}

#[derive(Debug, Default)]
pub(super) struct Arena {
    /// `None` for an empty map.
    pub root: Option<Link>,
    nodes: Vec<Node>,
    free_ids: Vec<NodeId>,
}

impl NodeId {
    pub fn locate_child(self, is_right: bool) -> Location {
        Location::Child { parent: self, is_right }
    }
}

impl Link {
    pub fn from_hash(hash: Hash) -> Self {
        Self { hash: Some(hash), node: None, recording_slot: 0 }
    }

    pub fn get_hash(&self) -> Hash {
        self.hash.expect("the subtree is unchanged or has been hashed")
    }
}

impl Content {
    pub fn get_children(&self) -> &[Link] {
        match self {
            Self::Leaf { .. } => &[],
            Self::Branch { children, .. } => children,
        }
    }

    /// The children must have their hashes.
    #[inline(always)]
    fn write_hash_input(&self, input: &mut HashInput) {
        match self {
            Self::Leaf { key, value } => {
                input.append(&[LEAF_TAG]);
                input.append(&key.to_le_bytes());
                input.append(&value.to_le_bytes());
            }
            Self::Branch { split, children: [left, right] } => {
                input.append(&[BRANCH_TAG]);
                input.append(&split.to_le_bytes());
                input.append(&left.get_hash());
                input.append(&right.get_hash());
            }
        }
    }
}

impl Index<NodeId> for Arena {
    type Output = Node;

    fn index(&self, id: NodeId) -> &Node {
        &self.nodes[id.0.get() as usize - 1]
    }
}

impl IndexMut<NodeId> for Arena {
    fn index_mut(&mut self, id: NodeId) -> &mut Node {
        &mut self.nodes[id.0.get() as usize - 1]
    }
}

impl Arena {
    pub fn with_capacity(node_count: usize) -> Self {
        Self { nodes: Vec::with_capacity(node_count), ..Self::default() }
    }

    /// Includes the removed nodes whose memory has not been reused.
    pub fn count_nodes(&self) -> usize {
        self.nodes.len()
    }

    pub fn get_link(&mut self, location: Location) -> &mut Link {
        match location {
            Location::Root => self.root.as_mut().expect("the map is not empty"),
            Location::Child { parent, is_right } => match &mut self[parent].content {
                Content::Branch { children, .. } => &mut children[usize::from(is_right)],
                Content::Leaf { .. } => unreachable!("a parent is a branch"),
            },
        }
    }

    pub fn insert_node(&mut self, node: Node) -> NodeId {
        if let Some(id) = self.free_ids.pop() {
            self[id] = node;
            return id;
        }
        self.nodes.push(node);
        let id = u32::try_from(self.nodes.len()).ok().and_then(NonZeroU32::new);
        NodeId(id.expect("fewer than 2^32 nodes are in memory"))
    }

    /// Returns the link to a new node, which is neither hashed nor stored.
    pub fn create_subtree(&mut self, content: Content, recording_id: u64) -> Link {
        let id = self.insert_node(Node { content, is_stored: false, recording_id });
        Link { hash: None, node: Some(id), recording_slot: 0 }
    }

    /// Nothing may link to the node afterwards.
    pub fn remove_node(&mut self, id: NodeId) {
        self.free_ids.push(id);
    }

    /// Lists the links of the trie in preorder.
    pub fn iterate_links(&self) -> impl Iterator<Item = &Link> {
        let mut stack = Vec::from_iter(&self.root);
        std::iter::from_fn(move || {
            let link = stack.pop()?;
            if let Some(id) = link.node {
                stack.extend(self[id].content.get_children().iter().rev());
            }
            Some(link)
        })
    }

    /// Gives every link its hash, and returns that of the root.
    pub fn hash_changes(&mut self) -> Option<Hash> {
        self.root.is_some().then(|| self.hash_subtree(Location::Root))
    }

    /// Likewise from `location` down. The changed nodes of one depth are hashed as a batch, from the
    /// deepest up.
    pub fn hash_subtree(&mut self, location: Location) -> Hash {
        let root = *self.get_link(location);
        if let Some(hash) = root.hash {
            return hash;
        }
        let get_id = |link: &Link| link.node.expect("a link without a hash has a node");
        let (mut changed, mut levels) = (vec![(get_id(&root), location)], Vec::new());
        let mut level = 0..changed.len();
        while !level.is_empty() {
            for index in level.clone() {
                let (parent, _) = changed[index];
                for (child, is_right) in
                    self[parent].content.get_children().iter().zip([false, true])
                {
                    if child.hash.is_none() {
                        changed.push((get_id(child), parent.locate_child(is_right)));
                    }
                }
            }
            levels.push(level.clone());
            level = level.end..changed.len();
        }
        let mut hashes = Vec::new();
        for level in levels.into_iter().rev().map(|range| &changed[range]) {
            append_hashes(level, &mut hashes, |(id, _), input| {
                self[*id].content.write_hash_input(input);
            });
            for ((_, location), hash) in level.iter().zip(hashes.drain(..)) {
                self.get_link(*location).hash = Some(hash);
            }
        }
        self.get_link(location).get_hash()
    }

    /// Copies a hashed trie from the root down. `select_node` gets a node and its state, and returns the
    /// states of its children, or `None` to prune it.
    pub fn copy_nodes<S>(
        &self,
        root_state: S,
        select_node: impl Fn(&Node, S) -> Option<[S; 2]>,
    ) -> Self {
        let mut copy = Self { root: self.root, ..Self::default() };
        let mut stack = Vec::from_iter(self.root.map(|_| (Location::Root, root_state)));
        while let Some((location, state)) = stack.pop() {
            // The copied link still names a node of `self`.
            let Some(node) = copy.get_link(location).node.take().map(|id| &self[id]) else {
                continue;
            };
            let Some([left, right]) = select_node(node, state) else { continue };
            let id = copy.insert_node(*node);
            copy.get_link(location).node = Some(id);
            if let Content::Branch { .. } = node.content {
                stack.extend([(id.locate_child(true), right), (id.locate_child(false), left)]);
            }
        }
        copy
    }
}
