//! Decides what a relayer forwards: subscriptions and credit to sources, bundles to destinations.

mod metrics;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use buttonwood_delivery::wire::{
    Delivery, ExitFilter, PublisherRequest, RelayRequest, RescanProgress, TARGET_MESSAGE_BYTES,
};
use buttonwood_delivery::{CREDIT_WINDOW, DeliveryPath, FilterCache, MAX_CREDIT_WINDOW, Violation};
use buttonwood_protocol::ChainId;
use buttonwood_runtime::{FairQueue, FairQueueLimits};

use crate::source_table::{Route, SourceTable};

/// In bytes, for the bundles that wait for one session, keyed by source.
const QUEUE_LIMITS: FairQueueLimits = FairQueueLimits {
    per_key_cost: QUEUED_BYTES_PER_CREDIT * MAX_CREDIT_WINDOW,
    total_cost: QUEUED_BYTES_PER_CREDIT * MAX_CREDIT_WINDOW + (8 << 20),
    quantum: 16 << 10,
};
/// One source's share of that follows its window: 2 MiB by default, which holds the largest bundle.
const QUEUED_BYTES_PER_CREDIT: u64 = 64;

/// A destination has at most one session on each path.
pub(crate) type SessionKey = (ChainId, DeliveryPath);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct SessionId {
    pub key: SessionKey,
    number: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum SessionError {
    #[error("a later connection of the same chain has replaced this one")]
    Replaced,
    #[error("the filter has too many tokens")]
    MalformedFilter,
    #[error("the subscription to chain {0} has too much credit or invalid gaps")]
    MalformedSubscription(ChainId),
}

/// A delivery and its encoded size in bytes.
pub(crate) type SizedDelivery = (Delivery, usize);

/// What the tasks around the router have to do.
#[derive(Default)]
pub(crate) struct Wakeups {
    /// Sources that have a request to take on a path.
    pub sources: Vec<(ChainId, DeliveryPath)>,
    /// Sessions whose queue is no longer empty.
    pub sessions: Vec<SessionKey>,
}

#[derive(Default)]
pub(crate) struct Router {
    sources: BTreeMap<ChainId, SourceTable>,
    sessions: BTreeMap<SessionKey, Session>,
    filters: FilterCache,
    last_session_number: u64,
    wakeups: Wakeups,
    delivered_bundle_count: u64,
    delivered_bytes: u64,
}

struct Session {
    number: u64,
    queue: FairQueue<ChainId, SizedDelivery>,
    paused_sources: BTreeSet<ChainId>,
    /// `None` until it has a route.
    filter: Option<Arc<ExitFilter>>,
}

impl Router {
    pub fn take_wakeups(&mut self) -> Wakeups {
        std::mem::take(&mut self.wakeups)
    }

    /// Replaces any session that has the same `key`.
    pub fn open_session(&mut self, key: SessionKey) -> SessionId {
        self.remove_session(key);
        self.last_session_number += 1;
        let (number, queue) = (self.last_session_number, FairQueue::new(QUEUE_LIMITS));
        self.sessions
            .insert(key, Session { number, queue, paused_sources: BTreeSet::new(), filter: None });
        SessionId { key, number }
    }

    pub fn close_session(&mut self, id: SessionId) {
        if self.get_session(id).is_ok() {
            self.remove_session(id.key);
        }
    }

    /// The caller has checked that the sources of a `Subscribe` exist.
    pub fn apply_request(
        &mut self,
        id: SessionId,
        request: RelayRequest,
    ) -> Result<(), SessionError> {
        self.get_session(id)?;
        let (destination, path) = id.key;
        match request {
            RelayRequest::Subscribe { filter, subscriptions } => {
                let filter = self.set_filter(id, filter)?;
                for (source, subscription) in subscriptions {
                    if !subscription.is_well_formed() {
                        return Err(SessionError::MalformedSubscription(source));
                    }
                    let (destination_id, filter) = (subscription.id, filter.clone());
                    let route = Route { destination_id, filter, subscription, is_paused: false };
                    self.sources.entry(source).or_default();
                    self.modify_source(source, path, |table| {
                        table.insert_route(destination, path, route);
                    });
                }
            }
            RelayRequest::Credit(grants) if path == DeliveryPath::Subscription => {
                for grant in grants {
                    self.modify_source(grant.chain, path, |table| {
                        table.add_credit(destination, grant.subscription_id, grant.credit);
                    });
                }
            }
            RelayRequest::Credit(_) | RelayRequest::Probe => {}
        }
        Ok(())
    }

    /// Queues bundles from the authenticated `source`, under the subscription ids that it echoed.
    pub fn forward_bundles(
        &mut self,
        source: ChainId,
        path: DeliveryPath,
        deliveries: Vec<SizedDelivery>,
    ) -> Result<(), Violation> {
        for (mut delivery, size_bytes) in deliveries {
            let destination = delivery.bundle.destination;
            let table = self.sources.get_mut(&source);
            let route = table.and_then(|table| table.get_route(destination, path));
            let Some(route) = route.filter(|route| {
                !route.is_paused && route.subscription.id == delivery.subscription_id
            }) else {
                continue;
            };
            let key = (destination, path);
            let session = self.sessions.get_mut(&key).expect("every route has a session");
            let share_bytes =
                QUEUED_BYTES_PER_CREDIT * route.subscription.window.max(CREDIT_WINDOW);
            if session.queue.get_key_cost(&source) + size_bytes as u64 > share_bytes
                || !session.queue.has_capacity(&source, size_bytes as u64)
            {
                self.pause_route(source, key);
                continue;
            }
            route.subscription.accept_bundle(&delivery.bundle.exits, delivery.is_fresh)?;
            delivery.subscription_id = route.destination_id;
            if session.queue.is_empty() {
                self.wakeups.sessions.push(key);
            }
            let pushed = session.queue.push(source, size_bytes as u64, (delivery, size_bytes));
            pushed.expect("the queue has capacity");
        }
        Ok(())
    }

    pub fn apply_progress(&mut self, source: ChainId, reports: Vec<RescanProgress>) {
        let Some(table) = self.sources.get_mut(&source) else { return };
        for progress in reports {
            if let Some(route) = table.get_route(progress.chain, DeliveryPath::Rescan) {
                route.subscription.apply_progress(progress);
            }
        }
    }

    pub fn list_progress(&mut self, destination: ChainId) -> Vec<RescanProgress> {
        let reports = self.sources.iter_mut().filter_map(|(source, table)| {
            let route = table.get_route(destination, DeliveryPath::Rescan)?;
            route.subscription.reports_progress.then(|| RescanProgress {
                subscription_id: route.destination_id,
                ..route.subscription.get_progress(*source)
            })
        });
        reports.collect()
    }

    /// Returns the session's next message, and whether more bundles are waiting.
    pub fn take_deliveries(
        &mut self,
        id: SessionId,
    ) -> Result<(Vec<Delivery>, bool), SessionError> {
        let Session { queue, paused_sources, .. } = self.get_session(id)?;
        let (mut deliveries, mut total_bytes) = (Vec::new(), 0);
        while total_bytes < TARGET_MESSAGE_BYTES
            && let Some((_, (delivery, size_bytes))) = queue.pop()
        {
            deliveries.push(delivery);
            total_bytes += size_bytes;
        }
        let has_more = !queue.is_empty();
        if queue.get_total_cost() <= QUEUE_LIMITS.total_cost / 2 {
            let drained: BTreeSet<_>;
            (drained, *paused_sources) =
                paused_sources.iter().partition(|source| queue.get_key_cost(source) == 0);
            for source in drained {
                self.set_route_paused(source, id.key.0, false);
            }
        }
        self.delivered_bundle_count += deliveries.len() as u64;
        self.delivered_bytes += total_bytes as u64;
        Ok((deliveries, has_more))
    }

    /// Prepares for a new connection to `source`.
    pub fn resend_subscriptions(&mut self, source: ChainId) {
        self.modify_source(source, DeliveryPath::Subscription, SourceTable::resend_subscriptions);
    }

    pub fn take_request(
        &mut self,
        source: ChainId,
        path: DeliveryPath,
    ) -> Option<PublisherRequest> {
        self.sources.get_mut(&source)?.take_request(path)
    }

    fn get_session(&mut self, id: SessionId) -> Result<&mut Session, SessionError> {
        let session = self.sessions.get_mut(&id.key);
        session.filter(|session| session.number == id.number).ok_or(SessionError::Replaced)
    }

    fn remove_session(&mut self, key: SessionKey) {
        if self.sessions.remove(&key).is_some_and(|session| session.filter.is_some()) {
            self.remove_routes(key);
        }
    }

    fn remove_routes(&mut self, (destination, path): SessionKey) {
        for source in self.sources.keys().copied().collect::<Vec<_>>() {
            self.modify_source(source, path, |table| {
                table.remove_route(destination, path);
            });
        }
    }

    /// Stops a route whose bundle was not queued. A subscription resumes from that bundle; a
    /// rescan's destination asks again in a later round.
    fn pause_route(&mut self, source: ChainId, key @ (destination, path): SessionKey) {
        match path {
            DeliveryPath::Subscription => {
                let session = self.sessions.get_mut(&key).expect("every route has a session");
                session.paused_sources.insert(source);
                self.set_route_paused(source, destination, true);
            }
            DeliveryPath::Rescan => self.modify_source(source, path, |table| {
                table.remove_route(destination, path);
            }),
        }
    }

    fn set_route_paused(&mut self, source: ChainId, destination: ChainId, is_paused: bool) {
        let path = DeliveryPath::Subscription;
        self.modify_source(source, path, |table| {
            if let Some(route) = table.remove_route(destination, path) {
                table.insert_route(destination, path, Route { is_paused, ..route });
            }
        });
    }

    fn modify_source(
        &mut self,
        source: ChainId,
        path: DeliveryPath,
        modify: impl FnOnce(&mut SourceTable),
    ) {
        let Some(table) = self.sources.get_mut(&source) else { return };
        let had_changes = table.has_changes(path);
        modify(table);
        if !had_changes && table.has_changes(path) {
            self.wakeups.sources.push((source, path));
        }
    }

    /// A session holds one filter at a time.
    fn set_filter(
        &mut self,
        id: SessionId,
        filter: Arc<ExitFilter>,
    ) -> Result<Arc<ExitFilter>, SessionError> {
        if !filter.is_well_formed() {
            return Err(SessionError::MalformedFilter);
        }
        let filter = self.filters.intern_filter(&filter).unwrap_or(filter);
        if self.get_session(id)?.filter.take_if(|previous| *previous != filter).is_some() {
            self.remove_routes(id.key);
        }
        Ok(self.get_session(id)?.filter.get_or_insert(filter).clone())
    }
}

#[cfg(test)]
mod tests;
