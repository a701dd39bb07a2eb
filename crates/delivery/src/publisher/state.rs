//! Decides what a source sends to each relayer, and which history look-up comes next.

use std::collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use buttonwood_protocol::{ChainId, Position};
use tokio::time::Instant;

use super::bundling::{ExitRun, build_messages, list_exit_runs, list_manual_ranges};
use super::exit_index::ExitIndex;
use crate::wire::{EpochExits, ExitFilter, PublisherRequest};
use crate::{CertifiedExits, DeliveryPath, Subscription};

/// With this much unsent, a connection's subscriptions fall behind and catch up later.
const MAX_OUTBOX_BYTES: usize = 8 << 20;
/// Look-ups pause much earlier, so that their bundles never delay those of a new epoch for long.
const MAX_LOOKUP_OUTBOX_BYTES: usize = 128 << 10;

pub(super) type ConnectionId = u64;

/// A call of `ExitHistory::find_epoch` for one subscription.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Lookup {
    pub destination: ChainId,
    pub from: Position,
    connection: ConnectionId,
    path: DeliveryPath,
    lag_count: u64,
}

#[derive(Default)]
pub(super) struct PublisherState {
    connections: BTreeMap<ConnectionId, Connection>,
    pub index: ExitIndex,
    /// By path, the connection of the last look-up.
    last_connections: [ConnectionId; 2],
    is_busiest_destinations_turn: bool,
    /// How often published epochs were missed.
    lag_count: u64,
}

#[derive(Default)]
struct Connection {
    /// By path.
    tables: [SubscriptionTable; 2],
    outbox: VecDeque<(EpochExits, usize)>,
    outbox_bytes: usize,
}

#[derive(Default)]
struct SubscriptionTable {
    entries: BTreeMap<ChainId, (Arc<ExitFilter>, Subscription)>,
    /// The destinations that may need a look-up. They take turns, starting after `last_destination`.
    behind: BTreeSet<ChainId>,
    last_destination: ChainId,
}

impl PublisherState {
    pub fn add_connection(&mut self, id: ConnectionId) {
        self.connections.insert(id, Connection::default());
    }

    pub fn remove_connection(&mut self, id: ConnectionId) {
        self.connections.remove(&id);
    }

    /// Ignores malformed subscriptions, and those of chain ids from `destination_limit` up.
    pub fn apply_request(
        &mut self,
        id: ConnectionId,
        request: PublisherRequest,
        destination_limit: ChainId,
    ) {
        let tables = &mut self.get_connection(id).tables;
        let table = &mut tables[DeliveryPath::Subscription as usize];
        for destination in request.cancellations {
            table.entries.remove(&destination);
        }
        for grant in request.grants {
            if let Some((_, subscription)) = table.entries.get_mut(&grant.chain)
                && subscription.id == grant.subscription_id
            {
                subscription.add_credit(grant.credit);
                table.behind.insert(grant.chain);
            }
        }
        for forwarded in request.subscriptions {
            if let Some(filter) = request.filters.get(forwarded.filter_index as usize)
                && filter.is_well_formed()
                && forwarded.subscription.is_well_formed()
                && forwarded.destination < destination_limit
            {
                let table = &mut tables[forwarded.path as usize];
                let entry = (filter.clone(), forwarded.subscription);
                table.entries.insert(forwarded.destination, entry);
                table.behind.insert(forwarded.destination);
            }
        }
    }

    /// Handles the next certified epoch.
    pub fn publish_epoch(&mut self, certified: &CertifiedExits, now: Instant) {
        if certified.certificate.inclusion.is_over_quota {
            return;
        }
        let mut runs = list_exit_runs(&certified.log);
        for run in &mut runs {
            self.index.add_published_count(run.destination, run.exits.len());
            run.previous_end =
                self.index.record_exits(run.destination, run.previous_end, run.get_end(), now);
        }
        for connection in self.connections.values_mut() {
            connection.send_runs(certified, &runs, DeliveryPath::Subscription, &mut self.index);
        }
    }

    /// Handles the loss of some certified epochs.
    pub fn record_lag(&mut self) {
        self.lag_count += 1;
        self.index.forget_exit_ends();
        for connection in self.connections.values_mut() {
            let table = &mut connection.tables[DeliveryPath::Subscription as usize];
            table.behind.extend(table.entries.keys());
        }
    }

    pub fn has_message(&self, id: ConnectionId) -> bool {
        !self.connections[&id].outbox.is_empty()
    }

    pub fn take_message(&mut self, id: ConnectionId) -> Option<EpochExits> {
        let connection = self.get_connection(id);
        let (message, size_bytes) = connection.outbox.pop_front()?;
        connection.outbox_bytes -= size_bytes;
        Some(message)
    }

    /// Once [`Self::take_lookup`] has returned `None`, this is false until the state changes.
    pub fn may_need_lookup(&self, path: DeliveryPath) -> bool {
        self.connections.values().any(|connection| connection.may_need_lookup(path))
    }

    /// Every other look-up for a subscription is for the busiest destination that is behind. It has
    /// exits in the most epochs, so it passes through them in order and the others share its
    /// look-ups. By turns alone it would advance one epoch for each turn of all destinations.
    pub fn take_lookup(&mut self, path: DeliveryPath, now: Instant) -> Option<Lookup> {
        if path == DeliveryPath::Subscription {
            self.is_busiest_destinations_turn ^= true;
            if self.is_busiest_destinations_turn
                && let Some(lookup) = self.take_busiest_lookup(now)
            {
                return Some(lookup);
            }
        }
        self.take_next_lookup(path, now)
    }

    fn take_busiest_lookup(&mut self, now: Instant) -> Option<Lookup> {
        let (path, index, lag_count) = (DeliveryPath::Subscription, &self.index, self.lag_count);
        let mut candidates = Vec::new();
        for (&id, connection) in &self.connections {
            if connection.may_need_lookup(path) {
                let behind = connection.tables[path as usize].behind.iter();
                let counts = behind.map(|chain| (index.get_published_count(*chain), *chain, id));
                candidates.extend(counts.filter(|(exit_count, ..)| *exit_count > 0));
            }
        }
        let mut candidates = BinaryHeap::from(candidates);
        std::iter::from_fn(|| candidates.pop()).find_map(|(_, destination, connection)| {
            let table = &mut self.connections.get_mut(&connection)?.tables[path as usize];
            let from = table.find_lookup_start(destination, path, index, now)?;
            Some(Lookup { destination, from, connection, path, lag_count })
        })
    }

    /// Connections take turns, and so do the destinations of each.
    fn take_next_lookup(&mut self, path: DeliveryPath, now: Instant) -> Option<Lookup> {
        let mut ids = self.connections.keys().copied().collect::<Vec<_>>();
        let last_connection = &mut self.last_connections[path as usize];
        ids.sort_by_key(|id| *id <= *last_connection);
        ids.into_iter().find_map(|id| {
            let connection = self.connections.get_mut(&id);
            let connection = connection.filter(|connection| connection.may_need_lookup(path))?;
            let table = &mut connection.tables[path as usize];
            let (destination, from) = table.find_lookup(path, &self.index, now)?;
            *last_connection = id;
            Some(Lookup { destination, from, connection: id, path, lag_count: self.lag_count })
        })
    }

    /// The subscription may have been replaced, and epochs published, since `lookup` was taken.
    pub fn complete_lookup(&mut self, lookup: Lookup, found: Option<CertifiedExits>, now: Instant) {
        let Lookup { destination, from, path, .. } = lookup;
        let Some(certified) = found else {
            if lookup.lag_count == self.lag_count {
                self.index.record_history_end(destination, from);
            }
            return;
        };
        let inclusion = &certified.certificate.inclusion;
        assert!(!inclusion.is_over_quota, "find_epoch returned an epoch that is over quota");
        let mut runs = list_exit_runs(&certified.log);
        let run = runs.iter_mut().find(|run| run.destination == destination);
        let run = run.expect("find_epoch returns an epoch with an exit to the destination");
        run.previous_end = run.previous_end.min(from);

        // Every subscription that has reached this epoch shares the look-up. A rescan does not: its
        // destination is normally the only one that lacks exits of this epoch.
        if path == DeliveryPath::Subscription {
            for connection in self.connections.values_mut() {
                connection.send_runs(&certified, &runs, path, &mut self.index);
            }
        } else if let Some(connection) = self.connections.get_mut(&lookup.connection) {
            let exit_end = self.index.get_exit_end(destination, path, now);
            if exit_end.is_some_and(|end| end <= run.exits[0].position) {
                connection.tables[path as usize].entries.remove(&destination);
            }
            runs.retain(|run| run.destination == destination);
            connection.send_runs(&certified, &runs, path, &mut self.index);
        }
    }

    fn get_connection(&mut self, id: ConnectionId) -> &mut Connection {
        self.connections.get_mut(&id).expect("the connection was added")
    }
}

impl Connection {
    fn may_need_lookup(&self, path: DeliveryPath) -> bool {
        self.outbox_bytes < MAX_LOOKUP_OUTBOX_BYTES && !self.tables[path as usize].behind.is_empty()
    }

    fn send_runs(
        &mut self,
        certified: &CertifiedExits,
        runs: &[ExitRun],
        path: DeliveryPath,
        index: &mut ExitIndex,
    ) {
        let table = &mut self.tables[path as usize];
        let mut bundles = Vec::new();
        for run in runs {
            let Some((filter, subscription)) = table.entries.get_mut(&run.destination) else {
                continue;
            };
            let start = subscription.get_position();
            if start >= run.get_end() || subscription.get_bundle_capacity() == 0 {
                continue;
            }
            if start < run.previous_end || self.outbox_bytes >= MAX_OUTBOX_BYTES {
                table.behind.insert(run.destination);
                continue;
            }
            let bundle_count = bundles.len();
            run.append_bundles(&certified.log, filter, subscription, &mut bundles);
            if bundles.len() == bundle_count {
                let mut exits = run.get_exits_from(start).iter();
                let accepted = exits.find(|exit| filter.accepts_payment(&exit.payment));
                let end = accepted.map_or(run.get_end(), |exit| exit.position);
                index.record_empty_range(run.destination, filter, start, end);
            }
        }
        // A subscription that stopped before a manual exit could not tell that a later epoch is its
        // next, and would need a look-up of its own for every epoch.
        for (destination, range) in list_manual_ranges(&certified.log) {
            if let Some((_, subscription)) = table.entries.get_mut(&destination)
                && (range.start..range.end).contains(&subscription.get_position())
            {
                subscription.advance_to(range.end);
            }
        }
        for (message, size_bytes) in build_messages(certified, path, bundles) {
            self.outbox.push_back((message, size_bytes));
            self.outbox_bytes += size_bytes;
        }
    }
}

impl SubscriptionTable {
    /// Returns the next destination that needs a look-up, and its position.
    fn find_lookup(
        &mut self,
        path: DeliveryPath,
        index: &ExitIndex,
        now: Instant,
    ) -> Option<(ChainId, Position)> {
        loop {
            let mut later = self.behind.range((Excluded(self.last_destination), Unbounded));
            let destination = *later.next().or(self.behind.first())?;
            self.last_destination = destination;
            if let Some(position) = self.find_lookup_start(destination, path, index, now) {
                return Some((destination, position));
            }
        }
    }

    /// Returns the position from which `destination` needs a look-up, or removes it from `behind`.
    fn find_lookup_start(
        &mut self,
        destination: ChainId,
        path: DeliveryPath,
        index: &ExitIndex,
        now: Instant,
    ) -> Option<Position> {
        if let Some((filter, subscription)) = self.entries.get_mut(&destination) {
            while let Some(end) =
                index.find_empty_range_end(destination, filter, subscription.get_position())
            {
                subscription.advance_to(end);
            }
            let position = subscription.get_position();
            if subscription.get_bundle_capacity() > 0
                && !subscription.gaps.is_empty()
                && index.get_exit_end(destination, path, now).is_none_or(|end| position < end)
            {
                return Some(position);
            }
        }
        self.behind.remove(&destination);
        if path == DeliveryPath::Rescan {
            self.entries.remove(&destination);
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::CREDIT_WINDOW;

    #[test]
    fn busiest_destination_gets_every_other_lookup_and_the_others_take_turns() {
        let (mut state, path) = (PublisherState::default(), DeliveryPath::Subscription);
        state.add_connection(1);
        let filter = Arc::new(ExitFilter::new(&Default::default(), &Default::default()));
        for (destination, exit_count) in (1..).map(ChainId).zip([5, 1, 0, 90, 7]) {
            state.index.add_published_count(destination, exit_count);
            let subscription = Subscription::from_cursor(1, CREDIT_WINDOW, Position(0));
            let table = &mut state.get_connection(1).tables[path as usize];
            table.entries.insert(destination, (filter.clone(), subscription));
            table.behind.insert(destination);
        }
        let take_destinations = |state: &mut PublisherState| {
            [(); 4].map(|()| state.take_lookup(path, Instant::now()).unwrap().destination.0)
        };
        assert_eq!(take_destinations(&mut state), [4, 1, 4, 2]);
        state.index.record_history_end(ChainId(4), Position(0));
        assert_eq!(take_destinations(&mut state), [5, 3, 5, 5]);
    }
}
