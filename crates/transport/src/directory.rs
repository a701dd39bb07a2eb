//! The known node records. For each node, the highest incarnation wins.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use buttonwood_protocol::{NodeId, NodeRecord, SignedNodeRecord};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::Refusal;
use crate::connection_table::ConnectionTable;

/// Clones share their contents.
#[derive(Clone, Default)]
pub struct Directory {
    state: Arc<Mutex<State>>,
    changes: watch::Sender<()>,
}

#[derive(Default)]
struct State {
    records: BTreeMap<NodeId, SignedNodeRecord>,
    address_overrides: BTreeMap<NodeId, String>,
    /// The connections of each endpoint that uses this directory.
    connection_tables: Vec<Weak<ConnectionTable>>,
}

impl Directory {
    /// The records are trusted: their signatures are not verified.
    pub fn new(records: impl IntoIterator<Item = SignedNodeRecord>) -> Self {
        let directory = Self::default();
        for record in records {
            directory.insert_record(record);
        }
        directory
    }

    /// Stores a trusted record if its node is unknown or its incarnation is higher, and returns
    /// whether it did. Connections with earlier incarnations are closed before it returns.
    pub fn insert_record(&self, signed: SignedNodeRecord) -> bool {
        let NodeRecord { node, incarnation, .. } = signed.record;
        let mut state = self.state.lock();
        if state.records.get(&node).is_some_and(|known| known.record.incarnation >= incarnation) {
            return false;
        }
        state.records.insert(node, signed);
        for table in state.connection_tables.iter().filter_map(Weak::upgrade) {
            table.close_replaced(node, incarnation);
        }
        drop(state);
        self.changes.send_replace(());
        true
    }

    /// Stores the trusted signature of `signed` if its record is the known one. Connections stay open.
    pub fn replace_signature(&self, signed: &SignedNodeRecord) {
        let mut state = self.state.lock();
        let known = state.records.get_mut(&signed.record.node);
        if let Some(known) = known.filter(|known| known.record == signed.record) {
            known.signature = signed.signature;
            drop(state);
            self.changes.send_replace(());
        }
    }

    /// Removes `signed` if it is its node's record, and closes the connections with that node.
    pub fn remove_record(&self, signed: &SignedNodeRecord) {
        let NodeRecord { node, incarnation, .. } = signed.record;
        let mut state = self.state.lock();
        if state.records.get(&node) != Some(signed) {
            return;
        }
        state.records.remove(&node);
        for table in state.connection_tables.iter().filter_map(Weak::upgrade) {
            table.close_replaced(node, incarnation.saturating_add(1));
        }
        drop(state);
        self.changes.send_replace(());
    }

    pub fn get_record(&self, node: NodeId) -> Option<SignedNodeRecord> {
        self.state.lock().records.get(&node).cloned()
    }

    /// Calls `visit`, which must not use this directory, with each record in ascending order of node.
    pub fn visit_records(&self, visit: impl FnMut(&SignedNodeRecord)) {
        self.state.lock().records.values().for_each(visit);
    }

    /// Returns the known nodes that have an address, in ascending order.
    pub fn list_nodes(&self) -> Vec<NodeId> {
        let state = self.state.lock();
        let records = state.records.iter().filter(|(_, signed)| !signed.record.address.is_empty());
        records.map(|(node, _)| *node).collect()
    }

    /// Returns a receiver that is notified whenever a record is stored. A handshake stores the
    /// peer's record before any of its messages is delivered.
    pub fn watch_changes(&self) -> watch::Receiver<()> {
        self.changes.subscribe()
    }

    /// Makes new connections to any incarnation of `node` use `address`, such as a proxy's.
    pub fn set_address_override(&self, node: NodeId, address: impl Into<String>) {
        self.state.lock().address_overrides.insert(node, address.into());
    }

    /// Returns the address at which `node` is dialled.
    pub fn get_address(&self, node: NodeId) -> Option<String> {
        let state = self.state.lock();
        let recorded = || state.records.get(&node).map(|signed| &signed.record.address);
        state.address_overrides.get(&node).or_else(recorded).cloned()
    }

    pub(crate) fn check_incarnation(&self, record: &NodeRecord) -> Result<(), Refusal> {
        let NodeRecord { node, incarnation, .. } = *record;
        match self.state.lock().records.get(&node).map(|known| known.record.incarnation) {
            Some(highest) if highest > incarnation => {
                Err(Refusal::OldIncarnation { node, incarnation, highest })
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn attach_connection_table(&self, table: &Arc<ConnectionTable>) {
        let tables = &mut self.state.lock().connection_tables;
        tables.retain(|table| table.strong_count() > 0);
        tables.push(Arc::downgrade(table));
    }
}
