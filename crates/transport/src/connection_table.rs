//! An endpoint's open connections by peer, so that it can bound and close them.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use buttonwood_protocol::{NodeId, NodeRecord};
use parking_lot::Mutex;

use crate::TransportError;
use crate::send_queue::SendQueue;

const SHUTDOWN_CAUSE: &str = "this endpoint is closed";

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Direction {
    Outbound,
    Inbound { service_id: u8, max_connections: usize },
}

struct Entry {
    incarnation: u64,
    direction: Direction,
    queue: Weak<SendQueue>,
}

struct State {
    own_node: NodeId,
    own_incarnation: u64,
    /// Oldest first.
    entries: BTreeMap<NodeId, Vec<Entry>>,
    is_closed: bool,
}

pub(crate) struct ConnectionTable(Mutex<State>);

/// Returns whether a replaced incarnation of `own_node` may stay connected to `peer`.
pub(crate) fn is_exempt_from_fence(own_node: NodeId, peer: NodeId) -> bool {
    own_node == NodeId::Operator || peer == NodeId::Operator
}

impl Entry {
    fn close(&self, error: TransportError) {
        if let Some(queue) = self.queue.upgrade() {
            queue.close(error);
        }
    }
}

impl ConnectionTable {
    pub fn new(own_record: &NodeRecord) -> Self {
        let (own_node, own_incarnation) = (own_record.node, own_record.incarnation);
        Self(Mutex::new(State {
            own_node,
            own_incarnation,
            entries: BTreeMap::new(),
            is_closed: false,
        }))
    }

    pub fn insert(&self, peer: &NodeRecord, direction: Direction, queue: &Arc<SendQueue>) {
        let mut state = self.0.lock();
        if state.is_closed {
            return queue.close(TransportError::closed(peer.node, SHUTDOWN_CAUSE));
        }
        let entries = state.entries.entry(peer.node).or_default();
        entries.retain(|entry| entry.queue.upgrade().is_some_and(|queue| !queue.is_closed()));
        let incarnation = peer.incarnation;
        entries.push(Entry { incarnation, direction, queue: Arc::downgrade(queue) });
        if let Direction::Inbound { max_connections, .. } = direction {
            let newest_first = entries.iter().rev().filter(|entry| entry.direction == direction);
            for entry in newest_first.skip(max_connections) {
                let cause = format!("the peer opened more than {max_connections} connections");
                entry.close(TransportError::closed(peer.node, &cause));
            }
        }
    }

    /// Closes the connections that have an incarnation of `node` below `incarnation` at either end.
    pub fn close_replaced(&self, node: NodeId, incarnation: u64) {
        let state = self.0.lock();
        let entries = state.entries.get(&node).into_iter().flatten();
        for entry in entries.filter(|entry| entry.incarnation < incarnation) {
            entry.close(TransportError::Replaced { node, incarnation });
        }
        if node == state.own_node && state.own_incarnation < incarnation {
            let fenced =
                state.entries.iter().filter(|(peer, _)| !is_exempt_from_fence(node, **peer));
            for entry in fenced.flat_map(|(_, entries)| entries) {
                entry.close(TransportError::Replaced { node, incarnation });
            }
        }
    }

    /// Closes every present and future connection.
    pub fn close_all(&self) {
        let mut state = self.0.lock();
        state.is_closed = true;
        for (node, entries) in std::mem::take(&mut state.entries) {
            for entry in entries {
                entry.close(TransportError::closed(node, SHUTDOWN_CAUSE));
            }
        }
    }
}
