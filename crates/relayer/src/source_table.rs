//! The subscriptions that a relayer holds at one source, and the changes that it has yet to send.
//!
//! Changes are recorded by destination, not queued, so a dead source or a flooding destination
//! cannot make them grow.

use std::collections::BTreeMap;
use std::sync::Arc;

use buttonwood_delivery::wire::{
    CreditGrant, ExitFilter, ForwardedSubscription, PublisherRequest, TARGET_MESSAGE_BYTES,
};
use buttonwood_delivery::{DeliveryPath, Subscription};
use buttonwood_protocol::{ChainId, measure_encoding};

pub(crate) struct Route {
    /// The id that the destination chose.
    pub destination_id: u64,
    pub filter: Arc<ExitFilter>,
    /// The positions and credit that remain after the forwarded bundles, under the relayer's own id.
    pub subscription: Subscription,
    /// Cancelled at the source until the destination's queue has capacity again.
    pub is_paused: bool,
}

enum Change {
    /// The source gets the route's state at the time of sending, or a cancellation.
    Replace,
    AddCredit(u64),
}

#[derive(Default)]
pub(crate) struct SourceTable {
    /// By path, then destination.
    routes: [BTreeMap<ChainId, Route>; 2],
    changes: [BTreeMap<ChainId, Change>; 2],
    last_subscription_id: u64,
}

impl SourceTable {
    pub fn get_route(&mut self, destination: ChainId, path: DeliveryPath) -> Option<&mut Route> {
        self.routes[path as usize].get_mut(&destination)
    }

    /// Stores `route` under a new id, so that bundles in flight for the previous one are ignored.
    pub fn insert_route(&mut self, destination: ChainId, path: DeliveryPath, mut route: Route) {
        self.last_subscription_id += 1;
        route.subscription.id = self.last_subscription_id;
        self.routes[path as usize].insert(destination, route);
        self.changes[path as usize].insert(destination, Change::Replace);
    }

    pub fn remove_route(&mut self, destination: ChainId, path: DeliveryPath) -> Option<Route> {
        let route = self.routes[path as usize].remove(&destination)?;
        let changes = &mut self.changes[path as usize];
        match path {
            DeliveryPath::Subscription => changes.insert(destination, Change::Replace),
            // A rescan ends by itself.
            DeliveryPath::Rescan => changes.remove(&destination),
        };
        Some(route)
    }

    pub fn add_credit(&mut self, destination: ChainId, destination_id: u64, credit: u64) {
        let path = DeliveryPath::Subscription;
        let route = self.get_route(destination, path);
        let Some(route) = route.filter(|route| route.destination_id == destination_id) else {
            return;
        };
        // The source must never hold more credit than the route, or it would seem to overrun it.
        let credit = credit.min(route.subscription.window - route.subscription.credit);
        route.subscription.add_credit(credit);
        if !route.is_paused
            && let Change::AddCredit(total) =
                self.changes[path as usize].entry(destination).or_insert(Change::AddCredit(0))
        {
            *total += credit;
        }
    }

    /// Prepares for a new connection, at which the source knows no subscription.
    pub fn resend_subscriptions(&mut self) {
        let index = DeliveryPath::Subscription as usize;
        let destinations = self.routes[index].keys();
        self.changes[index] = destinations.map(|chain| (*chain, Change::Replace)).collect();
    }

    pub fn has_changes(&self, path: DeliveryPath) -> bool {
        !self.changes[path as usize].is_empty()
    }

    /// Takes as many changes as fit in one message.
    pub fn take_request(&mut self, path: DeliveryPath) -> Option<PublisherRequest> {
        let mut request = PublisherRequest::default();
        let mut filter_indexes = BTreeMap::new();
        let mut size_bytes = 0;
        while size_bytes < TARGET_MESSAGE_BYTES
            && let Some((destination, change)) = self.changes[path as usize].pop_first()
        {
            let route = self.routes[path as usize].get(&destination);
            match (route.filter(|route| !route.is_paused), change) {
                (None, _) => {
                    size_bytes += measure_encoding(&destination);
                    request.cancellations.push(destination);
                }
                (Some(route), Change::AddCredit(credit)) => {
                    let subscription_id = route.subscription.id;
                    let grant = CreditGrant { chain: destination, subscription_id, credit };
                    size_bytes += measure_encoding(&grant);
                    request.grants.push(grant);
                }
                (Some(route), Change::Replace) => {
                    let filter_index = *filter_indexes.entry(&route.filter).or_insert_with(|| {
                        size_bytes += measure_encoding(&route.filter);
                        request.filters.push(route.filter.clone());
                        request.filters.len() as u32 - 1
                    });
                    let subscription = route.subscription.clone();
                    let forwarded =
                        ForwardedSubscription { destination, path, filter_index, subscription };
                    size_bytes += measure_encoding(&forwarded);
                    request.subscriptions.push(forwarded);
                }
            }
        }
        (size_bytes > 0).then_some(request)
    }
}
