//! [`Recording`]: the nodes that operations have visited, as they were before the first operation.

use super::arena::{Content, Link};
use super::{PrunedMap, PrunedNode};

#[derive(Debug)]
pub(super) struct Recording {
    /// The root, and the children of every visited branch. Each starts as its hash. A visited branch
    /// also has the slot of its left child, which that of its right child follows.
    slots: Vec<(PrunedNode, u32)>,
}

impl Recording {
    /// `root` must have its hash.
    pub fn start(root: Option<&mut Link>, expected_slot_count: usize) -> Self {
        let mut recording = Self { slots: Vec::with_capacity(expected_slot_count) };
        root.into_iter().for_each(|root| recording.add_slot(root));
        recording
    }

    fn add_slot(&mut self, link: &mut Link) {
        link.recording_slot = u32::try_from(self.slots.len()).expect("there are under 2^32 slots");
        self.slots.push((PrunedNode::Hash(link.get_hash()), 0));
    }

    /// Notes the first visit to a node that existed at the start. `slot` is that of its link.
    pub fn record_node(&mut self, slot: u32, content: &mut Content) {
        self.slots[slot as usize] = match *content {
            Content::Leaf { key, value } => (PrunedNode::Leaf { key, value }, 0),
            Content::Branch { split, ref mut children } => {
                children.iter_mut().for_each(|child| self.add_slot(child));
                (PrunedNode::Branch { split }, children[0].recording_slot)
            }
        };
    }

    pub fn finish(self) -> PrunedMap {
        let mut nodes = Vec::with_capacity(self.slots.len());
        let mut stack = Vec::from_iter(self.slots.first());
        while let Some(&(node, left_slot)) = stack.pop() {
            nodes.push(node);
            if let PrunedNode::Branch { .. } = node {
                stack.extend(self.slots[left_slot as usize..][..2].iter().rev());
            }
        }
        PrunedMap { nodes }
    }
}
