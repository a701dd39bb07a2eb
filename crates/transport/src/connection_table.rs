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

#[derive(Default)]
struct State {
    /// Oldest first.
    entries: BTreeMap<NodeId, Vec<Entry>>,
    is_closed: bool,
}

#[derive(Default)]
pub(crate) struct ConnectionTable(Mutex<State>);

impl Entry {
    fn close(&self, error: TransportError) {
        if let Some(queue) = self.queue.upgrade() {
            queue.close(error);
        }
    }
}

impl ConnectionTable {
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

    /// Closes the connections with incarnations of `node` below `incarnation`.
    pub fn close_replaced(&self, node: NodeId, incarnation: u64) {
        let state = self.0.lock();
        let entries = state.entries.get(&node).into_iter().flatten();
        for entry in entries.filter(|entry| entry.incarnation < incarnation) {
            entry.close(TransportError::Replaced { node, incarnation });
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
