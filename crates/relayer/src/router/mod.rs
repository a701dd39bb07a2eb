//! Decides what a router forwards. It does no IO.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::time::Duration;

use buttonwood_delivery::wire::{
    AddressedMessage, PushedBundle, RouterItem, RouterMessage, SourceFilters, TARGET_MESSAGE_BYTES,
};
use buttonwood_delivery::{CREDIT_WINDOW, FilterCache, MAX_CREDIT_WINDOW};
use buttonwood_metrics::Scrape;
use buttonwood_protocol::{ChainId, measure_encoding};
use buttonwood_runtime::{FairQueue, FairQueueLimits};
use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use tokio::time::Instant;

/// In bytes, for the items that wait for one session, keyed by the chain that they are from or about.
const QUEUE_LIMITS: FairQueueLimits = FairQueueLimits {
    per_key_cost: QUEUED_BYTES_PER_CREDIT * MAX_CREDIT_WINDOW,
    total_cost: QUEUED_BYTES_PER_CREDIT * MAX_CREDIT_WINDOW + (8 << 20),
    quantum: 16 << 10,
};
/// One source's share of that follows its window, and holds all of it: 5.5 MiB by default. An exit has up to 162.
const QUEUED_BYTES_PER_CREDIT: u64 = 176;
/// The share for other items than bundles, which leaves capacity for the largest filter.
const CONTROL_SHARE_BYTES: u64 = QUEUED_BYTES_PER_CREDIT * CREDIT_WINDOW + (1 << 20);
/// What an item takes in the queue beside its encoding.
const ITEM_OVERHEAD_BYTES: usize = 96;
/// How long a chain's report of a problem lasts. It repeats that every second.
const PROBLEM_DURATION: Duration = Duration::from_secs(5);

/// One connection of a chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct SessionId {
    pub chain: ChainId,
    pub number: u64,
}

/// By destination, the sources that get its next subscription.
pub(crate) type Watches = HashMap<ChainId, HashSet<ChainId>>;

#[derive(Default)]
pub(crate) struct Router {
    sessions: HashMap<ChainId, Session>,
    filters: FilterCache,
    /// The chains that have had another subscription than the default, in order and as a set. Only a
    /// relayer has them.
    filtering_chains: Option<(Vec<ChainId>, HashSet<ChainId>)>,
    /// Those of the present period, and of the previous one.
    watches: [Watches; 2],
    problem_ends: BTreeMap<ChainId, Instant>,
    /// The sessions that have something to take, and whether that is urgent.
    pub wakeups: Vec<(ChainId, bool)>,
    max_session_count: usize,
    message_count: u64,
    delivered_bundle_count: u64,
    delivered_bytes: u64,
    discarded_bundle_count: u64,
}

struct Session {
    number: u64,
    filters: SourceFilters,
    /// The items of the next message and their cost. Only further ones have to wait in `queue`.
    next_items: Vec<(ChainId, RouterItem)>,
    next_cost: u64,
    queue: FairQueue<ChainId, (RouterItem, u64)>,
    /// How many of the filtering chains it has been sent.
    listed_count: Option<usize>,
    receipt_count: u32,
    /// By source, the end of its suspension.
    suspensions: BTreeMap<ChainId, Instant>,
}

impl Router {
    pub fn new(is_relayer: bool) -> Self {
        Self { filtering_chains: is_relayer.then(Default::default), ..Self::default() }
    }

    /// Replaces the chain's filters, and its session if that has an earlier number. Returns whether the chain
    /// has become a filtering one, which every session's next message says.
    pub fn subscribe(
        &mut self,
        SessionId { chain, number }: SessionId,
        mut filters: SourceFilters,
    ) -> bool {
        filters.share_filter(&mut self.filters);
        let is_default = filters.is_default();
        match self.sessions.get_mut(&chain) {
            Some(session) if session.number > number => return false,
            Some(session) if session.number == number => session.filters = filters,
            _ => {
                self.sessions.insert(chain, Session::new(number, filters));
                self.wakeups.push((chain, true));
                self.max_session_count = self.max_session_count.max(self.sessions.len());
            }
        }
        let watches = self.watches.iter_mut().filter_map(|watches| watches.remove(&chain));
        for source in BTreeSet::from_iter(watches.flatten()) {
            let filter_id = self.sessions[&chain].filters.get_filter(source).0;
            self.queue_control(source, chain, RouterItem::Subscribed(filter_id), true);
        }
        self.filtering_chains.as_mut().is_some_and(|(list, set)| {
            let is_added = !is_default && set.insert(chain);
            list.extend(is_added.then_some(chain));
            is_added
        })
    }

    fn add_watch(&mut self, destination: ChainId, source: ChainId) {
        self.watches[0].entry(destination).or_default().insert(source);
    }

    pub fn is_current(&self, id: SessionId) -> bool {
        self.sessions.get(&id.chain).is_some_and(|session| session.number == id.number)
    }

    pub fn close_session(&mut self, id: SessionId) {
        if self.is_current(id) {
            self.sessions.remove(&id.chain);
        }
    }

    /// `source` has a session, and its credit window is `window`.
    pub fn forward_bundles(
        &mut self,
        (source, window): (ChainId, u64),
        context: &Bytes,
        bundles: Vec<PushedBundle>,
        now: Instant,
    ) {
        for PushedBundle { destination, filter_id, body } in bundles {
            self.add_watch(destination, source);
            let (has_exits, size_bytes) = (!body.is_empty(), context.len() + body.len());
            let reply = match self.sessions.get(&destination) {
                None => Some(RouterItem::Unreachable),
                Some(session) if session.filters.get_filter(source).0 != filter_id => {
                    Some(RouterItem::Subscribed(session.filters.get_filter(source).0))
                }
                Some(it) if !has_exits || it.is_suspended(source, now) => None,
                Some(_) => {
                    let item = RouterItem::Bundle { context: context.clone(), body };
                    let share_bytes = QUEUED_BYTES_PER_CREDIT * window;
                    if self.queue_item(
                        (destination, source),
                        (item, size_bytes),
                        share_bytes,
                        false,
                    ) {
                        continue;
                    }
                    Some(RouterItem::Unreachable)
                }
            };
            self.discarded_bundle_count += u64::from(has_exits);
            if let Some(reply) = reply {
                self.queue_control(source, destination, reply, true);
            }
        }
        let session = self.sessions.get_mut(&source).expect("the source has a session");
        session.receipt_count = session.receipt_count.saturating_add(1);
        self.wakeups.push((source, true));
    }

    pub fn forward_messages(
        &mut self,
        sender: ChainId,
        is_urgent: bool,
        messages: Vec<AddressedMessage>,
        now: Instant,
    ) {
        for AddressedMessage { recipient, is_watching, message } in messages {
            if is_watching {
                self.add_watch(recipient, sender);
            }
            match self.sessions.get(&recipient) {
                Some(session) if session.is_suspended(sender, now) => {}
                Some(_) => {
                    self.queue_control(recipient, sender, RouterItem::Message(message), is_urgent);
                }
                None if is_watching => {
                    self.queue_control(sender, recipient, RouterItem::Unreachable, is_urgent);
                }
                None => {}
            }
        }
    }

    /// Returns the size of the answer in bytes.
    pub fn send_filter(&mut self, source: ChainId, destination: ChainId) -> usize {
        self.add_watch(destination, source);
        let item = self.sessions.get(&destination).map_or(RouterItem::Unreachable, |session| {
            RouterItem::Filter(session.filters.get_filter(source).1.clone())
        });
        self.queue_control(source, destination, item, true)
    }

    /// `destination` has a session.
    pub fn suspend_source(&mut self, destination: ChainId, source: ChainId, end: Instant) {
        let session = self.sessions.get_mut(&destination).expect("the destination has a session");
        session.suspensions.insert(source, end);
    }

    pub fn record_problem(&mut self, chain: ChainId, now: Instant) {
        self.problem_ends.insert(chain, now + PROBLEM_DURATION);
    }

    pub fn list_chains_with_problem(&self, now: Instant) -> Vec<ChainId> {
        self.problem_ends.iter().filter(|(_, end)| **end > now).map(|(chain, _)| *chain).collect()
    }

    /// Returns the size of `item` in bytes.
    fn queue_control(
        &mut self,
        recipient: ChainId,
        subject: ChainId,
        item: RouterItem,
        is_urgent: bool,
    ) -> usize {
        let size_bytes = measure_encoding(&item);
        self.queue_item((recipient, subject), (item, size_bytes), CONTROL_SHARE_BYTES, is_urgent);
        size_bytes
    }

    /// Returns false if the recipient has no session, or `subject` would exceed `share_bytes` of its queue.
    fn queue_item(
        &mut self,
        (recipient, subject): (ChainId, ChainId),
        (item, size_bytes): (RouterItem, usize),
        share_bytes: u64,
        is_urgent: bool,
    ) -> bool {
        let Some(session) = self.sessions.get_mut(&recipient) else { return false };
        let Session { next_items, next_cost, queue, .. } = session;
        let cost = (size_bytes + ITEM_OVERHEAD_BYTES) as u64;
        let was_empty = next_items.is_empty() && queue.is_empty();
        if queue.is_empty() && *next_cost < TARGET_MESSAGE_BYTES as u64 {
            next_items.push((subject, item));
            *next_cost += cost;
        } else if queue.get_key_cost(&subject) + cost > share_bytes
            || queue.push(subject, cost, (item, cost)).is_err()
        {
            return false;
        }
        // A full message gains nothing from a linger.
        let is_urgent = is_urgent || queue.len() == 1;
        if was_empty || is_urgent {
            self.wakeups.push((recipient, is_urgent));
        }
        true
    }

    /// Returns the session's next message and whether more items wait, or `None` if it has been replaced.
    pub fn take_message(&mut self, id: SessionId) -> Option<(RouterMessage, bool)> {
        let session = self.sessions.get_mut(&id.chain).filter(|it| it.number == id.number)?;
        let (mut items, mut total_cost) =
            (take(&mut session.next_items), take(&mut session.next_cost));
        while total_cost < TARGET_MESSAGE_BYTES as u64
            && let Some((subject, (item, cost))) = session.queue.pop()
        {
            items.push((subject, item));
            total_cost += cost;
        }
        for (_, item) in &items {
            if let RouterItem::Bundle { context, body } = item {
                self.delivered_bundle_count += 1;
                self.delivered_bytes += (context.len() + body.len()) as u64;
            }
        }
        if let Some((chains, _)) = &self.filtering_chains
            && session.listed_count != Some(chains.len())
        {
            let start = session.listed_count.replace(chains.len()).unwrap_or(0);
            items.insert(0, (id.chain, RouterItem::FilteringChains(chains[start..].to_vec())));
        }
        let message = RouterMessage { receipt_count: take(&mut session.receipt_count), items };
        self.message_count += u64::from(message != RouterMessage::default());
        Some((message, !session.queue.is_empty()))
    }

    /// Starts the next watch period. Returns the expired watches, for the caller to drop outside its lock.
    pub fn expire_entries(&mut self, now: Instant) -> Watches {
        self.problem_ends.retain(|_, end| *end > now);
        for session in self.sessions.values_mut() {
            session.suspensions.retain(|_, end| *end > now);
        }
        self.watches.swap(0, 1);
        take(&mut self.watches[0])
    }

    /// One lost chain may be down itself, and a new network has no sequencer yet.
    pub fn check_readiness(&self) -> Result<(), String> {
        match (self.sessions.len(), self.max_session_count) {
            (0, count @ 2..) => Err(format!("none of {count} chains' sequencers is connected")),
            _ => Ok(()),
        }
    }

    pub fn collect_metrics(&self, scrape: &mut Scrape, now: Instant) {
        let build_name = |name| format!("buttonwood_relayer_{name}");
        let sessions = self.sessions.values();
        let queued_bytes =
            sessions.clone().map(|it| it.next_cost + it.queue.get_total_cost()).sum();
        let suspensions = sessions.flat_map(|session| session.suspensions.values());
        let suspended_count = suspensions.filter(|end| **end > now).count() as u64;
        let session_count = self.sessions.len() as u64;
        for (name, help, value) in [
            ("sessions", "Connected sequencers", session_count),
            ("connected_sources", "Connected sequencers", session_count),
            ("queued_bytes", "Bundles that wait for their destinations", queued_bytes),
            ("paused_routes", "Pairs whose destination has suspended the source", suspended_count),
        ] {
            scrape.add_gauge(&build_name(name), help, value as f64);
        }
        for (name, help, total) in [
            ("delivered_bundles", "Bundles sent to destinations", self.delivered_bundle_count),
            ("delivered_bytes", "Their size", self.delivered_bytes),
            ("sent_messages", "Messages to sequencers", self.message_count),
            ("discarded_bundles", "Bundles that were not forwarded", self.discarded_bundle_count),
        ] {
            scrape.add_total(&build_name(name), help, total as f64);
        }
    }
}

impl Session {
    fn new(number: u64, filters: SourceFilters) -> Self {
        let (next_items, next_cost, listed_count, receipt_count, suspensions) = Default::default();
        let queue = FairQueue::new(QUEUE_LIMITS);
        Self {
            number,
            filters,
            next_items,
            next_cost,
            queue,
            listed_count,
            receipt_count,
            suspensions,
        }
    }

    fn is_suspended(&self, source: ChainId, now: Instant) -> bool {
        self.suspensions.get(&source).is_some_and(|end| *end > now)
    }
}

#[cfg(test)]
mod tests;
