//! Decides what a router forwards. It does no IO.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use buttonwood_delivery::wire::{
    AddressedMessage, PushedBundle, RouterItem, RouterMessage, SourceFilters, TARGET_MESSAGE_BYTES,
};
use buttonwood_delivery::{CREDIT_WINDOW, FilterCache, MAX_CREDIT_WINDOW};
use buttonwood_metrics::Scrape;
use buttonwood_protocol::{ChainId, measure_encoding};
use buttonwood_runtime::{FairQueue, FairQueueLimits};
use bytes::Bytes;
use tokio::time::Instant;

/// In bytes, for the items that wait for one session, keyed by the chain that they are from or about.
const QUEUE_LIMITS: FairQueueLimits = FairQueueLimits {
    per_key_cost: QUEUED_BYTES_PER_CREDIT * MAX_CREDIT_WINDOW,
    total_cost: QUEUED_BYTES_PER_CREDIT * MAX_CREDIT_WINDOW + (8 << 20),
    quantum: 16 << 10,
};
/// One source's share of that follows its window, and holds all of it: 4 MiB by default.
const QUEUED_BYTES_PER_CREDIT: u64 = 128;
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

#[derive(Default)]
pub(crate) struct Router {
    sessions: BTreeMap<ChainId, Session>,
    filters: FilterCache,
    /// The `(destination, source)` pairs whose source gets the destination's next subscription: those of the
    /// present period, and of the previous one.
    watches: [BTreeSet<(ChainId, ChainId)>; 2],
    problem_ends: BTreeMap<ChainId, Instant>,
    /// The sessions that have something to take, and whether that is urgent.
    pub wakeups: Vec<(ChainId, bool)>,
    max_session_count: usize,
    delivered_bundle_count: u64,
    delivered_bytes: u64,
    discarded_bundle_count: u64,
}

struct Session {
    number: u64,
    filters: SourceFilters,
    queue: FairQueue<ChainId, (RouterItem, usize)>,
    receipt_count: u32,
    /// By source, the end of its suspension.
    suspensions: BTreeMap<ChainId, Instant>,
}

impl Router {
    /// Replaces the chain's filters, and its session if that has an earlier number.
    pub fn subscribe(
        &mut self,
        SessionId { chain, number }: SessionId,
        mut filters: SourceFilters,
    ) {
        filters.share_filter(&mut self.filters);
        match self.sessions.get_mut(&chain) {
            Some(session) if session.number > number => return,
            Some(session) if session.number == number => session.filters = filters,
            _ => {
                let (queue, suspensions) = (FairQueue::new(QUEUE_LIMITS), BTreeMap::new());
                let session = Session { number, filters, queue, receipt_count: 0, suspensions };
                self.sessions.insert(chain, session);
                self.max_session_count = self.max_session_count.max(self.sessions.len());
            }
        }
        let pairs = (chain, ChainId(0))..=(chain, ChainId(u32::MAX));
        let watches = self.watches.iter_mut().flat_map(|it| it.extract_if(pairs.clone(), |_| true));
        for (_, source) in BTreeSet::from_iter(watches) {
            let filter_id = self.sessions[&chain].filters.get_filter(source).0;
            self.queue_control(source, chain, RouterItem::Subscribed(filter_id), true);
        }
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
            self.watches[0].insert((destination, source));
            let (has_exits, size_bytes) = (!body.is_empty(), context.len() + body.len());
            let reply = match self.sessions.get(&destination) {
                None => Some(RouterItem::Unreachable),
                Some(session) if session.filters.get_filter(source).0 != filter_id => {
                    Some(RouterItem::Subscribed(session.filters.get_filter(source).0))
                }
                Some(it)
                    if !has_exits
                        || it.filters.is_blocked(source)
                        || it.is_suspended(source, now) =>
                {
                    None
                }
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
                self.watches[0].insert((recipient, sender));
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
        self.watches[0].insert((destination, source));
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
        let Some(Session { queue, .. }) = self.sessions.get_mut(&recipient) else { return false };
        let (was_empty, cost) = (queue.is_empty(), (size_bytes + ITEM_OVERHEAD_BYTES) as u64);
        let is_queued = queue.get_key_cost(&subject) + cost <= share_bytes
            && queue.push(subject, cost, (item, size_bytes)).is_ok();
        if is_queued && (was_empty || is_urgent) {
            self.wakeups.push((recipient, is_urgent));
        }
        is_queued
    }

    /// Returns the session's next message and whether more items wait, or `None` if it has been replaced.
    pub fn take_message(&mut self, id: SessionId) -> Option<(RouterMessage, bool)> {
        let session = self.sessions.get_mut(&id.chain).filter(|it| it.number == id.number)?;
        let (mut items, mut total_bytes) = (Vec::new(), 0);
        while total_bytes < TARGET_MESSAGE_BYTES
            && let Some((subject, (item, size_bytes))) = session.queue.pop()
        {
            if let RouterItem::Bundle { .. } = item {
                self.delivered_bundle_count += 1;
                self.delivered_bytes += size_bytes as u64;
            }
            items.push((subject, item));
            total_bytes += size_bytes + ITEM_OVERHEAD_BYTES;
        }
        let receipt_count = std::mem::take(&mut session.receipt_count);
        Some((RouterMessage { receipt_count, items }, !session.queue.is_empty()))
    }

    /// Starts the next watch period. Returns the expired watches, for the caller to drop outside its lock.
    pub fn expire_entries(&mut self, now: Instant) -> BTreeSet<(ChainId, ChainId)> {
        self.problem_ends.retain(|_, end| *end > now);
        for session in self.sessions.values_mut() {
            session.suspensions.retain(|_, end| *end > now);
        }
        self.watches.swap(0, 1);
        std::mem::take(&mut self.watches[0])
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
        let queued_bytes = sessions.clone().map(|session| session.queue.get_total_cost()).sum();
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
            ("discarded_bundles", "Bundles that were not forwarded", self.discarded_bundle_count),
        ] {
            scrape.add_total(&build_name(name), help, total as f64);
        }
    }
}

impl Session {
    fn is_suspended(&self, source: ChainId, now: Instant) -> bool {
        self.suspensions.get(&source).is_some_and(|end| *end > now)
    }
}
