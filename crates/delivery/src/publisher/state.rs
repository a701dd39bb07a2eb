//! Decides what a source sends to each relayer.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use buttonwood_protocol::{ChainId, Gap, NodeId, Position, measure_encoding};
use tokio::time::Instant;

use super::bundling::{ExitRun, build_messages, list_exit_runs, list_manual_ranges};
use super::exit_index::{ExitIndex, MIN_RESCAN_AGE};
use super::table::{SubscriptionTable, compute_reserved_credit};
use crate::wire::{Publication, PublisherRequest};
use crate::{CertifiedExits, DeliveryPath, FilterCache};

/// With this much unsent, a connection's subscriptions fall behind and catch up later.
const MAX_OUTBOX_BYTES: usize = 8 << 20;
/// Look-ups pause much earlier, so that their bundles never delay those of a new epoch for long.
const MAX_LOOKUP_OUTBOX_BYTES: usize = 128 << 10;
const MAX_RECENT_EXITS: usize = 32 << 10;

/// A call of `ExitHistory::find_epoch` for one subscription.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Lookup {
    pub destination: ChainId,
    pub gap: Gap,
    relayer: NodeId,
    started_at: Instant,
    path: DeliveryPath,
    lag_count: u64,
}

#[derive(Default)]
pub(super) struct PublisherState {
    connections: BTreeMap<NodeId, Connection>,
    pub index: ExitIndex,
    /// The epochs younger than [`MIN_RESCAN_AGE`], each with its time, and the sum of their exits.
    recent_epochs: VecDeque<(Instant, CertifiedExits)>,
    recent_exit_count: usize,
    /// How often published epochs were missed.
    lag_count: u64,
}

#[derive(Default)]
struct Connection {
    /// By path.
    tables: [SubscriptionTable; 2],
    filters: FilterCache,
    /// By destination, when fresh bundles were last repeated for a new subscription, and their end. They
    /// are repeated once in [`MIN_RESCAN_AGE`], because they cost no look-up and so have no other bound.
    fresh_ends: BTreeMap<ChainId, (Option<Instant>, Position)>,
    outbox: VecDeque<(Publication, usize)>,
    outbox_bytes: usize,
}

#[derive(Clone, Copy)]
enum EpochOrigin {
    /// It was certified at this time.
    New(Instant),
    Lookup(DeliveryPath),
}

impl PublisherState {
    pub fn add_connection(&mut self, relayer: NodeId) {
        self.connections.insert(relayer, Connection::default());
    }

    pub fn count_connections(&self) -> usize {
        self.connections.len()
    }

    pub fn remove_connection(&mut self, relayer: NodeId) {
        self.connections.remove(&relayer);
    }

    /// Ignores malformed subscriptions, and those of chain ids from `destination_limit` up.
    pub fn apply_request(
        &mut self,
        relayer: NodeId,
        request: PublisherRequest,
        destination_limit: ChainId,
        now: Instant,
    ) {
        let Connection { tables, filters, .. } = self.get_connection(relayer);
        // Without its filter, a destination refuses the exits on arrival.
        let filters = request.filters.iter().take(destination_limit.0 as usize).map(|filter| {
            filter.is_well_formed().then(|| filters.intern_filter(filter).unwrap_or_default())
        });
        let filters = Vec::from_iter(filters);
        let table = &mut tables[DeliveryPath::Subscription as usize];
        for destination in request.cancellations {
            table.entries.remove(&destination);
        }
        let mut credited = BTreeSet::new();
        for grant in request.grants {
            if let Some((_, subscription)) = table.entries.get_mut(&grant.chain)
                && subscription.id == grant.subscription_id
            {
                subscription.add_credit(grant.credit);
                table.behind.insert(grant.chain);
                credited.insert(grant.chain);
            }
        }
        for forwarded in request.subscriptions {
            if let Some(Some(filter)) = filters.get(forwarded.filter_index as usize)
                && forwarded.subscription.is_well_formed()
                && forwarded.destination < destination_limit
            {
                if forwarded.path == DeliveryPath::Subscription {
                    credited.insert(forwarded.destination);
                }
                let table = &mut tables[forwarded.path as usize];
                let entry = (filter.clone(), forwarded.subscription);
                table.entries.insert(forwarded.destination, entry);
                table.behind.insert(forwarded.destination);
            }
        }
        self.send_recent_epochs(relayer, credited, now);
    }

    /// Lets the epochs that were certified just before `destinations` got credit overtake their backlogs.
    fn send_recent_epochs(
        &mut self,
        relayer: NodeId,
        mut destinations: BTreeSet<ChainId>,
        now: Instant,
    ) {
        self.expire_recent_epochs(now);
        let connection = self.connections.get_mut(&relayer).expect("the connection was added");
        let entries = &connection.tables[DeliveryPath::Subscription as usize].entries;
        destinations.retain(|destination| {
            let get_end = |path| self.index.get_exit_end(*destination, path, now);
            entries.get(destination).is_some_and(|(_, subscription)| {
                Some(subscription.get_position()) < get_end(DeliveryPath::Rescan)
                    && Some(subscription.fresh_position) < get_end(DeliveryPath::Subscription)
            })
        });
        for (_, certified) in self.recent_epochs.iter().take_while(|_| !destinations.is_empty()) {
            let mut runs = list_exit_runs(&certified.log);
            runs.retain(|run| destinations.contains(&run.destination));
            connection.send_runs(relayer, certified, &runs, EpochOrigin::New(now), &mut self.index);
        }
    }

    fn expire_recent_epochs(&mut self, now: Instant) {
        while let Some((time, certified)) = self.recent_epochs.front()
            && (*time + MIN_RESCAN_AGE <= now || self.recent_exit_count > MAX_RECENT_EXITS)
        {
            self.recent_exit_count -= certified.log.get_exits().len();
            self.recent_epochs.pop_front();
        }
    }

    /// Handles the next certified epoch.
    pub fn publish_epoch(&mut self, certified: &CertifiedExits, now: Instant) {
        if certified.certificate.inclusion.is_over_quota {
            return;
        }
        self.recent_epochs.push_back((now, certified.clone()));
        self.recent_exit_count += certified.log.get_exits().len();
        self.expire_recent_epochs(now);
        let mut runs = list_exit_runs(&certified.log);
        for run in &mut runs {
            self.index.add_published_count(run.destination, run.exits.len());
            run.previous_end =
                self.index.record_exits(run.destination, run.previous_end, run.get_end(), now);
        }
        for (relayer, connection) in &mut self.connections {
            connection.send_runs(
                *relayer,
                certified,
                &runs,
                EpochOrigin::New(now),
                &mut self.index,
            );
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

    /// Returns the last range that each destination's filter has refused, if a subscription still has that
    /// filter. Otherwise the destination's policy may have changed.
    pub fn list_held_ranges(&self) -> Vec<(ChainId, Gap)> {
        let ranges = self.index.list_last_empty_ranges().filter(|(destination, filter, _)| {
            self.connections.values().any(|connection| {
                let entries = &connection.tables[DeliveryPath::Subscription as usize].entries;
                entries.get(destination).is_some_and(|(current, _)| current == *filter)
            })
        });
        ranges.map(|(destination, _, range)| (destination, range)).collect()
    }

    pub fn has_message(&self, relayer: NodeId) -> bool {
        !self.connections[&relayer].outbox.is_empty()
    }

    pub fn take_message(&mut self, relayer: NodeId) -> Option<Publication> {
        let connection = self.get_connection(relayer);
        let (message, size_bytes) = connection.outbox.pop_front()?;
        connection.outbox_bytes -= size_bytes;
        Some(message)
    }

    pub fn has_progress(&self, relayer: NodeId) -> bool {
        let table = &self.connections[&relayer].tables[DeliveryPath::Rescan as usize];
        !table.unsent_progress.is_empty()
    }

    /// Queues the rescans' progress behind their bundles.
    pub fn queue_progress(&mut self, relayer: NodeId) {
        let connection = self.get_connection(relayer);
        let table = &mut connection.tables[DeliveryPath::Rescan as usize];
        let progress = std::mem::take(&mut table.unsent_progress).into_values().collect();
        let message = Publication::Progress(progress);
        let size_bytes = measure_encoding(&message);
        connection.queue_message(message, size_bytes);
    }

    /// Once [`Self::take_lookup`] has returned `None`, this is false until the state changes.
    pub fn may_need_lookup(&self, relayer: NodeId, path: DeliveryPath) -> bool {
        self.connections.get(&relayer).is_some_and(|connection| connection.may_need_lookup(path))
    }

    pub fn take_lookup(
        &mut self,
        relayer: NodeId,
        path: DeliveryPath,
        now: Instant,
    ) -> Option<Lookup> {
        let connection = self.connections.get_mut(&relayer);
        let connection = connection.filter(|connection| connection.may_need_lookup(path))?;
        let table = &mut connection.tables[path as usize];
        let (destination, gap) = table.find_lookup(path, &self.index, now)?;
        Some(Lookup { destination, gap, relayer, path, lag_count: self.lag_count, started_at: now })
    }

    /// Lets other destinations' look-ups run while `lookup` goes on. Its time so far is all that it is charged.
    pub fn defer_lookup(&mut self, lookup: Lookup, now: Instant) {
        if let Some(connection) = self.connections.get_mut(&lookup.relayer) {
            let table = &mut connection.tables[lookup.path as usize];
            table.charge_lookup(lookup.destination, now - lookup.started_at);
            table.waiting.insert(lookup.destination);
        }
    }

    /// The subscription may have been replaced, and epochs published, since `lookup` was taken.
    pub fn complete_lookup(&mut self, lookup: Lookup, found: Option<CertifiedExits>, now: Instant) {
        let Lookup { destination, gap: Gap { start: from, end }, relayer, path, .. } = lookup;
        if let Some(connection) = self.connections.get_mut(&relayer) {
            let table = &mut connection.tables[path as usize];
            if table.waiting.remove(&destination) {
                table.behind.insert(destination);
            } else {
                table.charge_lookup(destination, now - lookup.started_at);
            }
        }
        let Some(certified) = found else {
            if end != Gap::OPEN_END {
                let table = self
                    .connections
                    .get_mut(&relayer)
                    .map(|connection| &mut connection.tables[path as usize]);
                if let Some((_, subscription)) =
                    table.and_then(|table| table.entries.get_mut(&destination))
                    && subscription.get_position() >= from
                {
                    subscription.advance_to(end);
                }
            } else if lookup.lag_count == self.lag_count {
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
            for (relayer, connection) in &mut self.connections {
                connection.send_runs(
                    *relayer,
                    &certified,
                    &runs,
                    EpochOrigin::Lookup(path),
                    &mut self.index,
                );
            }
        } else if let Some(connection) = self.connections.get_mut(&relayer) {
            let exit_end = self.index.get_exit_end(destination, path, now);
            if exit_end.is_some_and(|end| end <= run.exits[0].position) {
                connection.tables[path as usize].entries.remove(&destination);
            }
            runs.retain(|run| run.destination == destination);
            connection.send_runs(
                relayer,
                &certified,
                &runs,
                EpochOrigin::Lookup(path),
                &mut self.index,
            );
        }
    }

    fn get_connection(&mut self, relayer: NodeId) -> &mut Connection {
        self.connections.get_mut(&relayer).expect("the connection was added")
    }
}

impl Connection {
    fn may_need_lookup(&self, path: DeliveryPath) -> bool {
        self.outbox_bytes < MAX_LOOKUP_OUTBOX_BYTES && !self.tables[path as usize].behind.is_empty()
    }

    fn send_runs(
        &mut self,
        relayer: NodeId,
        certified: &CertifiedExits,
        runs: &[ExitRun],
        origin: EpochOrigin,
        index: &mut ExitIndex,
    ) {
        let path = match origin {
            EpochOrigin::New(_) => DeliveryPath::Subscription,
            EpochOrigin::Lookup(path) => path,
        };
        let table = &mut self.tables[path as usize];
        let mut bundles = Vec::new();
        for run in runs {
            let Some((filter, subscription)) = table.entries.get_mut(&run.destination) else {
                continue;
            };
            let start = subscription.get_position();
            let reserved_credit = match origin {
                EpochOrigin::New(_) => 0,
                EpochOrigin::Lookup(_) => {
                    compute_reserved_credit(subscription, (run.destination, path), index)
                }
            };
            let capacity = subscription.get_bundle_capacity(reserved_credit);
            if start >= run.get_end() || capacity == 0 {
                continue;
            }
            if start < run.previous_end || self.outbox_bytes >= MAX_OUTBOX_BYTES {
                table.behind.insert(run.destination);
                // While a backlog lasts that was once seconds old, one bundle of each epoch overtakes it.
                if let EpochOrigin::New(now) = origin
                    && self.outbox_bytes < MAX_OUTBOX_BYTES
                    && (start < subscription.fresh_position
                        || Some(start)
                            < index.get_exit_end(run.destination, DeliveryPath::Rescan, now))
                {
                    let (repeated_at, fresh_end) =
                        self.fresh_ends.entry(run.destination).or_insert((None, Position(0)));
                    // A successor lacks what went to the previous sequencer.
                    if subscription.fresh_position < *fresh_end
                        && repeated_at.is_none_or(|time| time + MIN_RESCAN_AGE <= now)
                    {
                        (*repeated_at, *fresh_end) = (Some(now), Position(0));
                    }
                    subscription.fresh_position = subscription.fresh_position.max(*fresh_end);
                    bundles.extend(run.take_bundle(
                        &certified.log,
                        filter,
                        subscription,
                        capacity,
                        true,
                    ));
                    *fresh_end = subscription.fresh_position;
                }
                continue;
            }
            let bundle_count = bundles.len();
            run.append_bundles(&certified.log, filter, subscription, reserved_credit, &mut bundles);
            if bundles.len() == bundle_count {
                let mut exits = run.get_exits_from(start).iter();
                let accepted = exits.find(|exit| filter.accepts_payment(&exit.payment));
                let end = accepted.map_or(run.get_end(), |exit| exit.position);
                index.record_empty_range((relayer, run.destination), filter, start, end);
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
            self.queue_message(Publication::Exits(Box::new(message)), size_bytes);
        }
    }

    fn queue_message(&mut self, message: Publication, size_bytes: usize) {
        self.outbox.push_back((message, size_bytes));
        self.outbox_bytes += size_bytes;
    }
}
