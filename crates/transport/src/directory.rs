//! The known node records. For each node, the highest incarnation wins.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::{Arc, Weak};

use buttonwood_protocol::{ChainId, GroupId, NodeId, NodeRecord, SignedNodeRecord};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::Refusal;
use crate::connection_table::ConnectionTable;

const LAST_CHAIN: ChainId = ChainId(u32::MAX);

/// The nodes whose records one node holds, and with which it may connect.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum RecordScope {
    #[default]
    Network,
    /// The operator, the hub, and the replicas of this chain.
    Chain(ChainId),
}

impl RecordScope {
    pub fn from_node(node: NodeId) -> Self {
        node.get_chain().map_or(Self::Network, Self::Chain)
    }

    pub fn contains(self, node: NodeId) -> bool {
        self == Self::Network || node.get_chain().is_none_or(|chain| self == Self::Chain(chain))
    }

    /// Yields those of `records` that it contains, without visiting the others.
    pub fn select_records(
        self,
        records: &BTreeMap<NodeId, SignedNodeRecord>,
    ) -> impl Iterator<Item = &SignedNodeRecord> {
        let chains = match self {
            Self::Network => (ChainId(0), LAST_CHAIN),
            Self::Chain(chain) => (chain, chain),
        };
        iterate_records(records, Some(chains))
    }
}

/// Clones share their contents.
#[derive(Clone, Default)]
pub struct Directory {
    state: Arc<Mutex<State>>,
    changes: watch::Sender<()>,
}

#[derive(Default)]
struct State {
    scope: RecordScope,
    unlisted_local_replica_count: u64,
    records: BTreeMap<NodeId, SignedNodeRecord>,
    address_overrides: BTreeMap<NodeId, String>,
    /// The connections of each endpoint that uses this directory.
    connection_tables: Vec<Weak<ConnectionTable>>,
}

/// Yields in ascending order the records of all nodes but chain replicas, and of the replicas of `chains`.
fn iterate_records(
    records: &BTreeMap<NodeId, SignedNodeRecord>,
    chains: Option<(ChainId, ChainId)>,
) -> impl Iterator<Item = &SignedNodeRecord> {
    let get_replica = |chain, index| NodeId::Replica { group: GroupId::Chain(chain), index };
    let replicas = chains.into_iter().flat_map(move |(first, last)| {
        records.range(get_replica(first, 0)..=get_replica(last, u8::MAX))
    });
    let before = records.range(..get_replica(ChainId(0), 0));
    let after = records.range((Excluded(get_replica(LAST_CHAIN, u8::MAX)), Unbounded));
    before.chain(replicas).chain(after).map(|(_, signed)| signed)
}

fn list_reachable_nodes<'a>(records: impl Iterator<Item = &'a SignedNodeRecord>) -> Vec<NodeId> {
    let records = records.filter(|signed| !signed.record.address.is_empty());
    records.map(|signed| signed.record.node).collect()
}

impl Directory {
    /// The records are trusted: their signatures are not verified.
    pub fn new(records: impl IntoIterator<Item = SignedNodeRecord>) -> Self {
        Self::with_scope(RecordScope::Network, records)
    }

    /// As [`Self::new`]. It never stores a record outside `scope`.
    pub fn with_scope(
        scope: RecordScope,
        records: impl IntoIterator<Item = SignedNodeRecord>,
    ) -> Self {
        let directory = Self::default();
        directory.state.lock().scope = scope;
        for record in records {
            directory.insert_record(record);
        }
        directory
    }

    pub fn get_scope(&self) -> RecordScope {
        self.state.lock().scope
    }

    /// Returns how many replicas outside the scope had this node's host address when it started.
    pub fn get_unlisted_local_replica_count(&self) -> u64 {
        self.state.lock().unlisted_local_replica_count
    }

    pub fn set_unlisted_local_replica_count(&self, count: u64) {
        self.state.lock().unlisted_local_replica_count = count;
    }

    /// Stores a trusted record if its node is unknown or its incarnation is higher, and returns
    /// whether it did. Connections with earlier incarnations are closed before it returns.
    pub fn insert_record(&self, signed: SignedNodeRecord) -> bool {
        let NodeRecord { node, incarnation, .. } = signed.record;
        let mut state = self.state.lock();
        if !state.scope.contains(node)
            || state.records.get(&node).is_some_and(|known| known.record.incarnation >= incarnation)
        {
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

    /// As [`Self::visit_records`], for only the records in `scope` and at only their cost.
    pub fn visit_records_in(&self, scope: RecordScope, visit: impl FnMut(&SignedNodeRecord)) {
        scope.select_records(&self.state.lock().records).for_each(visit);
    }

    /// Returns the known nodes that have an address, in ascending order.
    pub fn list_nodes(&self) -> Vec<NodeId> {
        list_reachable_nodes(self.state.lock().records.values())
    }

    /// As [`Self::list_nodes`], without chain replicas and without their cost.
    pub fn list_hub_nodes(&self) -> Vec<NodeId> {
        list_reachable_nodes(iterate_records(&self.state.lock().records, None))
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

#[cfg(all(test, feature = "testing"))]
mod tests {
    use buttonwood_protocol::list_replicas;

    use super::*;
    use crate::testing::TestNetwork;

    #[test]
    fn a_scope_has_the_hub_and_one_chain() {
        let groups = [0, 1, 2, u32::MAX].map(|id| GroupId::Chain(ChainId(id)));
        let mut nodes = vec![NodeId::Operator];
        nodes.extend([GroupId::Aggregator].into_iter().chain(groups).flat_map(list_replicas));
        nodes.extend([NodeId::Checker(0), NodeId::Relayer(0), NodeId::Gateway(0)]);
        let mut network = TestNetwork::default();
        let records = Vec::from_iter(nodes.iter().map(|node| network.add_node(*node, 1, "a:1")));
        let select_nodes = |is_selected: &dyn Fn(Option<ChainId>) -> bool| {
            Vec::from_iter(nodes.iter().copied().filter(|node| is_selected(node.get_chain())))
        };
        let directory = Directory::new(records.clone());
        assert_eq!(directory.list_hub_nodes(), select_nodes(&|chain| chain.is_none()));
        for (scope, expected) in [
            (RecordScope::Network, nodes.clone()),
            (RecordScope::Chain(ChainId(1)), select_nodes(&|it| it.is_none_or(|id| id.0 == 1))),
        ] {
            let mut visited = Vec::new();
            directory.visit_records_in(scope, |signed| visited.push(signed.record.node));
            assert_eq!(visited, expected);
            assert_eq!(Directory::with_scope(scope, records.clone()).list_nodes(), expected);
        }
    }
}
