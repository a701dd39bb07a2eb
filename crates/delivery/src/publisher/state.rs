//! Decides what a source sends to each router. It does no IO: the shell takes its requests and look-ups.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use buttonwood_messages::health::LatePair;
use buttonwood_protocol::{ChainId, Gap, NodeId, Position, Registry, encode, measure_encoding};
use bytes::Bytes;
use tokio::time::Instant;

use super::bundling::{
    EncodedBundle, EncodedEpoch, ExitRun, build_pushes, find_exit_run, iterate_exit_runs,
};
use super::pair::{ExitClass, Pair, Selection};
use super::recent_epochs::RecentEpochs;
use super::routers::{MAX_UNRECEIPTED_BYTES, MAX_UNRECEIPTED_LOOKUP_BYTES, Routers};
use crate::wire::{
    Acknowledgement, AddressedMessage, BundleBody, EpochContext, MAX_UNKNOWN_CHAINS, PeerMessage,
    PushedBundle, RouterItem, RouterMessage, RouterRequest, SourceDurations,
};
use crate::{
    CertifiedExits, DeliveryProgress, ExitFilter, FilterCache, FilterId, Generation,
    compute_credit_window,
};

/// The interval of the periodic notices, which share one message.
const TICK_INTERVAL: Duration = Duration::from_secs(1);
/// A younger bundle gets no periodic notice, which could overtake it. Congestion lengthens this.
const MIN_NOTICE_AGE: Duration = Duration::from_millis(600);
const MAX_NOTICE_AGE: Duration = Duration::from_secs(4);
/// Spaces a pair's urgent notices, which relayers and the destination can cause, by their size too. They share
/// the source's budget at the relayer with its bundles.
const MIN_URGENT_INTERVAL: Duration = Duration::from_millis(50);
const URGENT_INTERVAL_PER_RANGE: Duration = Duration::from_micros(500);
/// After this many repeats without an answer through a gateway, a relayer carries the notice too.
const MAX_GATEWAY_ONLY_REPEATS: usize = 2;
/// Likewise spaces its requests for the filter: by up to 5 s for the largest.
const FILTER_INTERVAL_PER_BYTE: Duration = Duration::from_micros(14);
const FILTER_REQUEST_INTERVAL: Duration = Duration::from_millis(500);
/// An acknowledgement normally takes up to 3.6 s. The delivery report lists the pairs with an older range.
const LATE_AGE: Duration = Duration::from_secs(5);
/// With an older range the gateways are asked to examine this source, before `status` has to fail.
const PROBLEM_AGE: Duration = Duration::from_secs(8);

/// A source spreads its destinations over the nearby relayers once an epoch has this many of them, or of exits.
const MIN_STRIPED_DESTINATIONS: usize = 256;
const MIN_STRIPED_EXITS: usize = 4_096;
/// One read of the index trims this many ranges, or one of each destination.
const TRIM_BATCH_RANGES: usize = 2_048;
/// The handling of a router's message pauses after this many visits of ranges.
const MAX_UNINTERRUPTED_VISITS: usize = 1 << 16;
/// A search only reads, so this many of its ranges count as one visit.
const SEARCHED_RANGES_PER_VISIT: usize = 8;

/// What a source has done since its sequencer started.
#[derive(Clone, Copy, Default)]
pub(crate) struct PublisherCounts {
    pub pushed_exit_count: u64,
    /// Those of them that were not pushed when their epoch was certified, or were pushed again.
    pub delayed_exit_count: u64,
    pub history_lookup_count: u64,
}

/// A call of `ExitHistory::find_epoch`.
#[derive(Clone, Copy, Debug)]
pub(super) struct Lookup {
    pub destination: ChainId,
    pub gap: Gap,
    class: ExitClass,
}

/// The part of a router's message that has not been handled.
pub(crate) struct PendingMessage {
    receipt_count: Option<u32>,
    items: std::vec::IntoIter<(ChainId, RouterItem)>,
    /// The destinations whose filter check the receipts complete, unless an item objects.
    checked_chains: Vec<ChainId>,
}

impl PendingMessage {
    pub fn new(RouterMessage { receipt_count, items }: RouterMessage) -> Self {
        let (receipt_count, items) = (Some(receipt_count), items.into_iter());
        Self { receipt_count, items, checked_chains: Vec::new() }
    }

    pub fn is_finished(&self) -> bool {
        self.receipt_count.is_none() && self.items.len() == 0
    }
}

/// A destination's filter. Without `filter`, the cache was full, and the destination refuses on arrival.
struct CachedFilter {
    id: FilterId,
    filter: Option<Arc<ExitFilter>>,
}

pub(super) struct PublisherState {
    chain: ChainId,
    generation: Generation,
    registry: Arc<Registry>,
    /// The factor by which the host's congestion lengthens timeouts.
    pub stretch: f64,
    pub routers: Routers,
    /// Only the destinations with unacknowledged or held exits.
    pairs: BTreeMap<ChainId, Box<Pair>>,
    /// Only those that are not the default.
    filters: BTreeMap<ChainId, CachedFilter>,
    filter_cache: FilterCache,
    /// The position after the last certified exit that is known here.
    end: Position,
    /// From this position on, `pairs` may lack exits, until the history has listed their destinations.
    undiscovered_start: Option<Position>,
    /// Those of the stored progress, until then.
    restored_starts: Vec<(ChainId, Position)>,
    /// Counts the times that epochs were missed, and the changes of the progress.
    lag_count: u64,
    pub change_count: u64,
    next_revision: u64,
    recent_epochs: RecentEpochs,
    pub counts: PublisherCounts,

    tick_time: Option<Instant>,
    pair_timers: BTreeSet<(Instant, ChainId)>,
    /// The destinations that may need a look-up, by the time that their look-ups have taken.
    lookup_queue: BTreeSet<(Duration, ChainId)>,
    lookup_times: BTreeMap<ChainId, Duration>,
    /// That of the last look-up that has started. No destination's is lower.
    min_lookup_time: Duration,
    running_lookups: BTreeSet<ChainId>,
    /// The destinations that may have untrimmed ranges.
    trim_queue: BTreeSet<ChainId>,

    /// By relayer, the destinations whose filter it has to compare with the cached one.
    filter_checks: BTreeMap<NodeId, Vec<ChainId>>,
    pub requests: Vec<(NodeId, RouterRequest)>,
    /// By router, and whether they are urgent.
    pub messages: BTreeMap<(NodeId, bool), Vec<AddressedMessage>>,
}

impl PublisherState {
    pub fn new(
        (chain, generation): (ChainId, Generation),
        registry: Arc<Registry>,
        progress: DeliveryProgress,
        first_revision: u64,
        now: Instant,
    ) -> Self {
        // A recovery may have undone any acknowledged claim.
        let progress = Some(progress).filter(|it| it.generation == generation).unwrap_or_default();
        let mut state = Self {
            chain,
            generation,
            registry: registry.clone(),
            stretch: 1.0,
            routers: Routers::default(),
            pairs: BTreeMap::new(),
            filters: BTreeMap::new(),
            filter_cache: FilterCache::default(),
            end: progress.end,
            undiscovered_start: Some(progress.end),
            restored_starts: progress.unacknowledged,
            lag_count: 0,
            change_count: 0,
            next_revision: first_revision,
            recent_epochs: RecentEpochs::default(),
            counts: PublisherCounts::default(),
            tick_time: None,
            pair_timers: BTreeSet::new(),
            lookup_queue: BTreeSet::new(),
            lookup_times: BTreeMap::new(),
            min_lookup_time: Duration::ZERO,
            running_lookups: BTreeSet::new(),
            trim_queue: BTreeSet::new(),
            filter_checks: BTreeMap::new(),
            requests: Vec::new(),
            messages: BTreeMap::new(),
        };
        let held = BTreeMap::from_iter(progress.held);
        let postponed = BTreeMap::from_iter(progress.postponed);
        for chain in BTreeSet::from_iter(held.keys().chain(postponed.keys())) {
            let (held, postponed) = (held.get(chain).copied(), postponed.get(chain).copied());
            state.open_pair(*chain, now).restore_held(held, postponed, now);
        }
        state.set_registry(registry, now);
        state.schedule_tick(now);
        state
    }

    fn open_pair(&mut self, destination: ChainId, now: Instant) -> &mut Pair {
        self.schedule_tick(now);
        self.pairs.entry(destination).or_insert_with(|| {
            self.next_revision = self.next_revision.wrapping_add(1 << 32);
            let mut pair = Box::<Pair>::default();
            pair.revision = self.next_revision;
            pair
        })
    }

    fn schedule_tick(&mut self, now: Instant) {
        let time = now + TICK_INTERVAL;
        self.tick_time = Some(self.tick_time.map_or(time, |scheduled| scheduled.min(time)));
    }

    pub fn set_registry(&mut self, registry: Arc<Registry>, now: Instant) {
        let listed_count = registry.get_listed_tokens().len() as u64;
        self.registry = registry;
        self.modify_pairs(now, |pair| {
            let count = pair.held.and_then(|held| held.listed_token_count);
            if count.is_some_and(|count| count < listed_count) {
                pair.release_held(now);
            }
        });
    }

    fn modify_pairs(&mut self, now: Instant, modify: impl Fn(&mut Pair)) {
        self.pairs.values_mut().for_each(|pair| modify(pair));
        for destination in Vec::from_iter(self.pairs.keys().copied()) {
            self.advance_pair(destination, now);
        }
    }

    pub fn get_end(&self) -> Position {
        self.end
    }

    /// Returns `None` while `pairs` may lack exits.
    pub fn get_progress(&self) -> Option<DeliveryProgress> {
        let pairs = || self.pairs.iter().map(|(destination, pair)| (*destination, pair));
        self.undiscovered_start.is_none().then(|| DeliveryProgress {
            generation: self.generation,
            end: self.end,
            unacknowledged: Vec::from_iter(
                pairs()
                    .filter_map(|(chain, pair)| Some((chain, pair.find_first_prompt_position()?))),
            ),
            held: pairs()
                .filter_map(|(chain, pair)| Some((chain, pair.compute_stored_held()?)))
                .collect(),
            postponed: Vec::from_iter(
                pairs().filter_map(|(chain, pair)| Some((chain, pair.compute_postponed_span()?))),
            ),
        })
    }

    /// Lists the active destinations with a range or a postponed exit of at least `min_age`.
    fn iterate_late_pairs(
        &self,
        min_age: Duration,
        now: Instant,
    ) -> impl Iterator<Item = LatePair> {
        self.pairs.iter().filter_map(move |(&destination, pair)| {
            let is_late = pair.get_max_age(LATE_AGE, now)? >= min_age
                && self.registry.get_chain(destination)?.is_active;
            let (start, revision) = (pair.find_first_waiting_position()?, pair.revision);
            is_late.then_some(LatePair { destination, start, revision })
        })
    }

    pub fn list_late_pairs(&self, now: Instant) -> Vec<LatePair> {
        self.iterate_late_pairs(LATE_AGE, now).collect()
    }

    pub fn count_pairs(&self) -> usize {
        self.pairs.len()
    }

    /// Handles the loss of some certified epochs.
    pub fn record_lag(&mut self) {
        self.lag_count += 1;
        self.undiscovered_start.get_or_insert(self.end);
    }

    /// Returns the position from which the history has to list destinations, and a token for the result.
    pub fn get_discovery(&self) -> Option<(Position, u64)> {
        Some((self.undiscovered_start?, self.lag_count))
    }

    pub fn complete_discovery(
        &mut self,
        (start, lag_count): (Position, u64),
        (end, destinations): (Position, Vec<ChainId>),
        now: Instant,
    ) {
        let mut starts = BTreeMap::from_iter(destinations.into_iter().map(|it| (it, start)));
        starts.extend(std::mem::take(&mut self.restored_starts));
        for (destination, start) in starts {
            if !self.registry.lacks_replicas(destination) {
                self.open_pair(destination, now).add_unknown(Gap { start, end }, now);
                self.advance_pair(destination, now);
            }
        }
        self.end = self.end.max(end);
        self.undiscovered_start = (lag_count != self.lag_count).then_some(end.max(start));
        self.change_count += 1;
    }

    /// Handles the next certified epoch.
    pub fn publish_epoch(
        &mut self,
        (certified, encoded): (&CertifiedExits, EncodedEpoch),
        durations: SourceDurations,
        now: Instant,
    ) {
        let Some(last) = certified.log.get_exits().last() else { return };
        self.end = self.end.max(last.position.next());
        self.change_count += 1;
        if certified.certificate.inclusion.is_over_quota {
            return;
        }
        let mut bundles = BTreeMap::new();
        self.routers.is_striping |= encoded.runs.len() >= MIN_STRIPED_DESTINATIONS
            || certified.log.get_exits().len() >= MIN_STRIPED_EXITS;
        for (destination, indexes) in encoded.runs {
            let encoded_run = (&encoded.bundles[indexes], &encoded.bodies);
            if self.registry.lacks_replicas(destination)
                || self.select_encoded_run(destination, encoded_run, &mut bundles, now)
            {
                continue;
            }
            let run = find_exit_run(&certified.log, destination).expect("the epoch has the run");
            let bounds = self.open_pair(destination, now).add_run(&run, now);
            if !self.select_bundles((certified, &run), bounds, None, &mut bundles, now) {
                self.advance_pair(destination, now);
            }
        }
        self.push_bundles(certified, durations, bundles, now);
        self.keep_epoch(certified, now);
    }

    /// Adds a whole new run to `bundles`, and returns true, if the default filter applies and nothing holds it back.
    fn select_encoded_run(
        &mut self,
        destination: ChainId,
        (run, bodies): (&[EncodedBundle], &Bytes),
        bundles: &mut BTreeMap<NodeId, Vec<PushedBundle>>,
        now: Instant,
    ) -> bool {
        let relayer = self.routers.select_relayer(destination, MAX_UNRECEIPTED_BYTES, now);
        let is_default = !run.is_empty() && !self.filters.contains_key(&destination);
        let Some(relayer) = relayer.filter(|_| is_default) else { return false };
        let (window, may_filter) =
            (self.compute_window(), self.routers.may_filter(relayer, destination));
        let pair = self.open_pair(destination, now);
        if !pair.is_filter_known(may_filter) || !pair.add_sent_run(run, (relayer, window), now) {
            return false;
        }
        self.counts.pushed_exit_count += run.iter().map(|it| it.exit_count as u64).sum::<u64>();
        bundles.entry(relayer).or_default().extend(run.iter().map(|bundle| {
            let body = bodies.slice(bundle.body_bytes.clone());
            PushedBundle { destination, filter_id: FilterId::default(), body }
        }));
        true
    }

    /// The next tick evicts the epoch unless a range needs it.
    fn keep_epoch(&mut self, certified: &CertifiedExits, now: Instant) {
        if !self.pairs.is_empty() {
            self.recent_epochs.insert_epoch(certified, self.compute_window(), now);
            self.schedule_tick(now);
        }
    }

    /// Adds the unsent exits in `bounds` to `bundles`, and returns whether none is left. `class` is
    /// `None` for a new epoch.
    fn select_bundles(
        &mut self,
        (certified, run): (&CertifiedExits, &ExitRun),
        mut bounds: Gap,
        class: Option<ExitClass>,
        bundles: &mut BTreeMap<NodeId, Vec<PushedBundle>>,
        now: Instant,
    ) -> bool {
        let (destination, window) = (run.destination, self.compute_window());
        let pair = self.pairs.get_mut(&destination).expect("the caller has found the pair");
        let max_bytes = class.map_or(MAX_UNRECEIPTED_BYTES, |_| MAX_UNRECEIPTED_LOOKUP_BYTES);
        let mut relayer = self.routers.select_relayer(destination, max_bytes, now);
        if class == Some(ExitClass::Paced) {
            let rotated =
                self.routers.rotate_relayers(destination, pair.returns.relayer_index, now);
            relayer = rotated.filter(|it| self.routers.is_ready(*it, max_bytes)).or(relayer);
        }
        let relayer =
            relayer.filter(|it| pair.is_filter_known(self.routers.may_filter(*it, destination)));
        let Some(relayer) = relayer else { return false };
        let (cached, mut fallback) = (self.filters.get(&destination), ExitFilter::default());
        if cached.is_some_and(|cached| cached.filter.is_none()) {
            let tokens = run.automatic_exits.iter().map(|exit| exit.payment.token);
            fallback.accepted_tokens = Some(tokens.collect());
        }
        let selection = Selection {
            filter: cached.and_then(|cached| cached.filter.as_deref()).unwrap_or(&fallback),
            filter_id: cached.map(|cached| cached.id).unwrap_or_default(),
            listed_tokens: self.registry.get_listed_tokens(),
            relayer,
            window,
            class: class.unwrap_or(ExitClass::Recent),
        };
        while bounds.start < bounds.end
            && let Some(exits) = pair.take_bundle(run, &mut bounds, &selection, now)
        {
            self.counts.pushed_exit_count += exits.len() as u64;
            self.counts.delayed_exit_count += class.map_or(0, |_| exits.len() as u64);
            let body = match exits.is_empty() {
                true => Vec::new(),
                false => {
                    encode(&BundleBody { exit_proof: certified.log.prove_exits(&exits), exits })
                }
            };
            let bundle =
                PushedBundle { destination, filter_id: selection.filter_id, body: body.into() };
            bundles.entry(relayer).or_default().push(bundle);
        }
        bounds.start >= bounds.end
    }

    fn push_bundles(
        &mut self,
        CertifiedExits { certificate, .. }: &CertifiedExits,
        source_durations: SourceDurations,
        bundles: BTreeMap<NodeId, Vec<PushedBundle>>,
        now: Instant,
    ) {
        if bundles.is_empty() {
            return;
        }
        let (source, inclusion) =
            (certificate.header.compute_summary(), certificate.inclusion.clone());
        let context = encode(&EpochContext { source, inclusion, source_durations }).into();
        for (relayer, bundles) in bundles {
            for (request, size_bytes) in build_pushes(&context, bundles) {
                self.routers.record_push(relayer, (size_bytes, Vec::new()), self.stretch, now);
                self.requests.push((relayer, request));
            }
        }
    }

    /// Pushes an empty bundle for each check. The relayer objects to another filter before its receipt.
    pub fn push_filter_checks(&mut self, now: Instant) {
        for (relayer, mut destinations) in std::mem::take(&mut self.filter_checks) {
            let checks = Vec::from_iter(destinations.iter().map(|&destination| {
                let filter_id = self.get_cached_filter_id(destination);
                PushedBundle { destination, filter_id, body: Bytes::new() }
            }));
            let context = Bytes::new();
            let mut pushes = build_pushes(&context, checks).peekable();
            while let Some((request, size_bytes)) = pushes.next() {
                let is_last = pushes.peek().is_none();
                let checked = if is_last { std::mem::take(&mut destinations) } else { Vec::new() };
                self.routers.record_push(relayer, (size_bytes, checked), self.stretch, now);
                self.requests.push((relayer, request));
            }
        }
    }

    /// An urgent notice has no receipt, so only a push shows whether its relayer is silent.
    pub fn probe_notice_relayers(&mut self, now: Instant) {
        for (router, is_urgent) in Vec::from_iter(self.messages.keys().copied()) {
            if is_urgent && matches!(router, NodeId::Relayer(_)) {
                self.push_probe(router, now);
            }
        }
    }

    fn push_probe(&mut self, relayer: NodeId, now: Instant) {
        self.routers.record_push(relayer, (0, Vec::new()), self.stretch, now);
        let probe = RouterRequest::Push { context: Bytes::new(), bundles: Vec::new() };
        self.requests.push((relayer, probe));
    }

    fn get_cached_filter_id(&self, destination: ChainId) -> FilterId {
        self.filters.get(&destination).map(|cached| cached.id).unwrap_or_default()
    }

    fn compute_window(&self) -> u64 {
        compute_credit_window(&self.registry, self.chain)
    }

    /// Starts whatever the pair can do now, and removes it if nothing is left.
    fn advance_pair(&mut self, destination: ChainId, now: Instant) {
        let Some(pair) = self.pairs.get_mut(&destination) else { return };
        pair.advance_postponed(now);
        if pair.is_empty() {
            self.pairs.remove(&destination);
            if let Some(time) = self.lookup_times.remove(&destination) {
                self.lookup_queue.remove(&(time, destination));
            }
            if self.pairs.is_empty() {
                self.recent_epochs = RecentEpochs::default();
                self.tick_time.take_if(|_| self.routers.count_connected_relayers() > 0);
            }
            return;
        }
        if pair.has_untrimmed_range() {
            self.trim_queue.insert(destination);
        }
        let has_ranges = pair.get_first_position().is_some();
        let needs_tick = has_ranges || pair.returns.get_span().is_some();
        let find_relayer = |routers: &Routers| routers.select_relayer(destination, usize::MAX, now);
        if pair.is_filter_stale
            && has_ranges
            && let Some(relayer) = find_relayer(&self.routers)
        {
            match pair.filter_request.map(|(_, time)| time + FILTER_REQUEST_INTERVAL) {
                Some(time) if time > now => _ = self.pair_timers.insert((time, destination)),
                _ => {
                    pair.filter_request = Some((relayer, now));
                    self.requests.push((relayer, RouterRequest::GetFilter(destination)));
                }
            }
        }
        if !pair.is_filter_stale
            && !pair.is_filter_checked
            && pair.has_unsent_range()
            && let Some(relayer) = find_relayer(&self.routers)
            && self.routers.may_filter(relayer, destination)
            && pair.filter_check_relayer.replace(relayer) != Some(relayer)
        {
            self.filter_checks.entry(relayer).or_default().push(destination);
        }
        if pair.has_suspect_range()
            && let Some(relayer) = find_relayer(&self.routers)
        {
            match pair.next_urgent_time {
                Some(time) if time > now => _ = self.pair_timers.insert((time, destination)),
                _ => {
                    pair.notice_relayers[0] = Some(relayer);
                    let ranges = pair.take_urgent_notice(now);
                    let interval =
                        MIN_URGENT_INTERVAL + URGENT_INTERVAL_PER_RANGE * ranges.len() as u32;
                    pair.next_urgent_time = Some(now + interval);
                    let message = PeerMessage::Notice(ranges);
                    let message =
                        AddressedMessage { recipient: destination, is_watching: true, message };
                    self.messages.entry((relayer, true)).or_default().push(message);
                }
            }
        }
        if let Some(time) = pair.get_resend_time(now) {
            self.pair_timers.insert((time, destination));
        } else if self.find_lookup(destination, now).is_some() {
            let time = self.lookup_times.entry(destination).or_default();
            self.lookup_queue.remove(&(*time, destination));
            *time = self.min_lookup_time.max(*time);
            self.lookup_queue.insert((*time, destination));
        }
        if needs_tick {
            self.schedule_tick(now);
        }
    }

    fn find_lookup(&self, destination: ChainId, now: Instant) -> Option<Lookup> {
        let pair = self.pairs.get(&destination)?;
        if pair.get_resend_time(now).is_some() || self.running_lookups.contains(&destination) {
            return None;
        }
        let (gap, class) = pair.find_lookup(self.compute_window(), now)?;
        let relayer =
            self.routers.select_relayer(destination, MAX_UNRECEIPTED_LOOKUP_BYTES, now)?;
        pair.is_filter_known(self.routers.may_filter(relayer, destination)).then_some(Lookup {
            destination,
            gap,
            class,
        })
    }

    pub fn may_need_trim(&self) -> bool {
        !self.trim_queue.is_empty()
    }

    /// Returns the arguments of `ExitHistory::find_delivery_ends`, with an equal share for each destination.
    pub fn take_untrimmed_ranges(&mut self) -> Vec<(ChainId, Gap)> {
        let destinations = std::mem::take(&mut self.trim_queue);
        let share = TRIM_BATCH_RANGES.div_ceil(destinations.len().max(1));
        let pairs = destinations.iter().filter_map(|chain| self.pairs.get_key_value(chain));
        Vec::from_iter(pairs.flat_map(|(&destination, pair)| {
            pair.iterate_untrimmed().take(share).map(move |gap| (destination, gap))
        }))
    }

    pub fn trim_ranges(&mut self, ranges: &[(ChainId, Gap)], ends: Vec<Position>, now: Instant) {
        for (&(destination, gap), end) in ranges.iter().zip(ends) {
            if let Some(pair) = self.pairs.get_mut(&destination) {
                pair.trim_range(gap, end);
            }
        }
        self.change_count += 1;
        for group in ranges.chunk_by(|left, right| left.0 == right.0) {
            self.advance_pair(group[0].0, now);
        }
    }

    pub fn may_need_lookup(&self) -> bool {
        !self.lookup_queue.is_empty()
    }

    /// Also returns the look-up's result if that is in memory.
    pub fn take_lookup(&mut self, now: Instant) -> Option<(Lookup, Option<CertifiedExits>)> {
        loop {
            let (time, destination) = self.lookup_queue.pop_first()?;
            if let Some(lookup) = self.find_lookup(destination, now) {
                self.min_lookup_time = self.min_lookup_time.max(time);
                self.running_lookups.insert(destination);
                self.pairs.get_mut(&destination)?.record_lookup(lookup.class);
                let found = self.recent_epochs.find_epoch(destination, lookup.gap);
                self.counts.history_lookup_count += u64::from(found.is_none());
                return Some((lookup, found));
            }
        }
    }

    /// Returns at least the runs of `destination`, and of the others that wait for a look-up.
    fn list_needed_runs<'a>(
        &self,
        destination: ChainId,
        CertifiedExits { log, .. }: &'a CertifiedExits,
    ) -> Vec<ExitRun<'a>> {
        if self.lookup_queue.len() + self.running_lookups.len() >= log.get_exits().len() / 4 {
            return iterate_exit_runs(log).collect();
        }
        let queued = self.lookup_queue.iter().map(|(_, chain)| chain);
        let chains = BTreeSet::from_iter(queued.chain(&self.running_lookups).chain([&destination]));
        chains.into_iter().filter_map(|chain| find_exit_run(log, *chain)).collect()
    }

    /// Every destination that waits for exits of the epoch shares the look-up.
    pub fn complete_lookup(
        &mut self,
        Lookup { destination, gap, .. }: Lookup,
        found: Option<(CertifiedExits, SourceDurations)>,
        duration: Duration,
        now: Instant,
    ) {
        self.running_lookups.remove(&destination);
        self.lookup_times.entry(destination).and_modify(|time| *time += duration);
        self.change_count += 1;
        let runs =
            found.as_ref().map(|(certified, _)| self.list_needed_runs(destination, certified));
        let runs = runs.unwrap_or_default();
        let own_run = runs.iter().find(|run| run.destination == destination);
        if let Some(pair) = self.pairs.get_mut(&destination) {
            let end = own_run.map_or(gap.end, |run| run.range.start);
            assert_eq!(own_run.is_some(), found.is_some(), "the epoch has the destination's exit");
            pair.remove_unsent(Gap { start: gap.start, end: end.max(gap.start) });
        }
        if let Some((certified, durations)) = &found {
            assert!(!certified.certificate.inclusion.is_over_quota, "the epoch is deliverable");
            let mut bundles = BTreeMap::new();
            for (run, is_paced) in runs.iter().flat_map(|run| [(run, false), (run, true)]) {
                let pair = self.pairs.get(&run.destination);
                let pair = pair.filter(|pair| pair.get_resend_time(now).is_none());
                if let Some(class) = pair.and_then(|it| it.find_class(run.range, is_paced, now)) {
                    self.select_bundles(
                        (certified, run),
                        run.range,
                        Some(class),
                        &mut bundles,
                        now,
                    );
                    self.advance_pair(run.destination, now);
                }
            }
            self.push_bundles(certified, *durations, bundles, now);
            self.keep_epoch(certified, now);
        }
        self.advance_pair(destination, now);
    }

    pub fn set_ranking(&mut self, nearby: &[NodeId], distant: &[NodeId], now: Instant) {
        self.routers.set_ranking(nearby, distant);
        self.repeat_rerouted_notices(now);
    }

    /// A new sequencer's notices take whichever relayer has answered first, and that may discard them.
    fn repeat_rerouted_notices(&mut self, now: Instant) {
        for (&destination, pair) in &mut self.pairs {
            let preferred = self.routers.select_relayer(destination, usize::MAX, now);
            if pair.notice_relayers[0].is_some_and(|relayer| Some(relayer) != preferred) {
                pair.suspect_unknown_ranges();
            }
        }
        self.modify_pairs(now, |_| {});
    }

    pub fn set_connected(&mut self, router: NodeId, is_connected: bool, now: Instant) {
        let is_first_gateway = self.routers.gateways.is_empty();
        self.routers.set_connected(router, is_connected);
        match (router, is_connected) {
            (NodeId::Relayer(_), true) => self.repeat_rerouted_notices(now),
            (NodeId::Relayer(_), false) => self.modify_pairs(now, |it| it.suspect_ranges(router)),
            // The gateway has forgotten the notices in its queues, and who watches whom.
            _ if !is_connected || is_first_gateway => {
                self.pairs.values_mut().for_each(|pair| pair.is_repeat_due = true);
            }
            _ => {}
        }
        self.schedule_tick(now);
    }

    /// Handles the next items of `message`, and returns how many more ranges they have visited than they list.
    /// Each item is from or about the chain beside it. A [`PeerMessage`] is well formed.
    pub fn handle_message(
        &mut self,
        router: NodeId,
        message: &mut PendingMessage,
        now: Instant,
    ) -> usize {
        if let Some(count) = message.receipt_count.take() {
            let checked_chains = &mut message.checked_chains;
            if self.routers.record_message(router, count, checked_chains, self.stretch, now) {
                let waiting = self.pairs.iter().filter(|(_, pair)| pair.has_unsent_range());
                for destination in Vec::from_iter(waiting.map(|(destination, _)| *destination)) {
                    self.advance_pair(destination, now);
                }
            }
            if self.routers.take_recovery(router) {
                self.modify_pairs(now, |pair| pair.void_notices(router));
            }
        }
        let mut visit_count = 0;
        while visit_count < MAX_UNINTERRUPTED_VISITS
            && let Some((destination, item)) = message.items.next()
        {
            if let RouterItem::FilteringChains(chains) = item {
                let end = ChainId(self.registry.get_chain_count() + MAX_UNKNOWN_CHAINS);
                self.routers
                    .add_filtering_chains(router, chains.into_iter().filter(|it| *it < end));
            } else if let Some(pair) = self.pairs.get_mut(&destination)
                && pair.item_budget.admits_item(router, now)
            {
                let count = pair.count_visits(&item);
                visit_count += pair.item_budget.charge_visits(router, count, now);
                self.handle_item(router, destination, item, now);
                visit_count += self.advance_after_item(destination, now);
            }
        }
        if message.is_finished() {
            // An objection among the items has cancelled its check.
            for destination in message.checked_chains.drain(..) {
                if let Some(pair) = self.pairs.get_mut(&destination)
                    && pair.filter_check_relayer.take_if(|relayer| *relayer == router).is_some()
                {
                    pair.is_filter_checked = true;
                    visit_count += self.advance_after_item(destination, now);
                }
            }
        }
        visit_count
    }

    /// A pair with many ranges advances once for several items. Returns the visits that this has added.
    fn advance_after_item(&mut self, destination: ChainId, now: Instant) -> usize {
        let pair = self.pairs.get_mut(&destination).expect("the caller has found the pair");
        let range_count = pair.count_searched_ranges();
        match pair.item_budget.start_search(range_count, now) {
            Ok(()) => self.advance_pair(destination, now),
            Err(time) if self.pair_timers.insert((time, destination)) => {}
            Err(_) => return 0,
        }
        range_count / SEARCHED_RANGES_PER_VISIT
    }

    fn handle_item(
        &mut self,
        router: NodeId,
        destination: ChainId,
        item: RouterItem,
        now: Instant,
    ) {
        let cached_id = self.get_cached_filter_id(destination);
        let is_gateway = matches!(router, NodeId::Gateway(_));
        // A relayer's word only ever causes notices and repeated bundles.
        let is_credible = is_gateway || self.routers.gateways.is_empty();
        let pair = self.pairs.get_mut(&destination).expect("the caller has found the pair");
        let may_answer = is_gateway || pair.notice_relayers.contains(&Some(router));
        let mut lossy_relayers = BTreeSet::new();
        match item {
            RouterItem::Message(PeerMessage::Missing(missing, filter_id)) if may_answer => {
                pair.is_filter_stale |= filter_id != cached_id;
                pair.is_filter_checked = true;
                lossy_relayers = pair.record_missing(&missing, true, now);
            }
            RouterItem::Message(PeerMessage::Rejected(range)) if is_gateway => {
                lossy_relayers = pair.record_missing(&[range], false, now);
            }
            RouterItem::Message(PeerMessage::Committed(ranges)) => {
                pair.record_unconfirmed(&ranges, router, now);
            }
            RouterItem::Message(PeerMessage::Acknowledgement(acknowledgement))
                if may_answer && acknowledgement.generation == self.generation =>
            {
                let Acknowledgement { claimed, filter_id, is_truncated, return_share, .. } =
                    acknowledgement;
                pair.reset_repeats();
                pair.is_repeat_due |= is_truncated;
                if is_gateway {
                    pair.remove_claimed(&claimed, now);
                    pair.unconfirmed_count = 0;
                    self.change_count += 1;
                } else {
                    pair.record_unconfirmed(&claimed, router, now);
                }
                // Until a gateway has answered, a relayer's word is better than none.
                if is_credible || pair.unconfirmed_count >= MAX_GATEWAY_ONLY_REPEATS {
                    return_share.inspect(|share| pair.returns.set_share(*share));
                    let is_held_current = pair.held.is_none_or(|held| held.filter_id == filter_id);
                    pair.is_held_confirmed = is_held_current && is_gateway;
                    if !is_held_current {
                        pair.release_held(now);
                    }
                    pair.is_filter_stale = filter_id != cached_id;
                    if is_held_current && !pair.is_filter_stale {
                        pair.filter_mismatch_count = 0;
                    } else if pair.get_first_position().is_some() {
                        // The relayer has given no filter, or a wrong one.
                        pair.filter_mismatch_count += 1;
                        let request =
                            pair.filter_request.filter(|_| pair.filter_mismatch_count > 1);
                        if let Some((relayer, _)) = request {
                            self.routers.record_loss(relayer, destination, now);
                        }
                    }
                }
            }
            RouterItem::Unreachable if !is_gateway => {
                self.routers.set_reachable(router, destination, false, now);
                pair.suspect_ranges(router);
                pair.filter_request.take_if(|(relayer, _)| *relayer == router);
            }
            RouterItem::Subscribed(_) if is_gateway => {
                pair.reset_repeats();
                pair.is_repeat_due = true;
                self.schedule_tick(now);
            }
            RouterItem::Subscribed(filter_id) => {
                self.routers.set_reachable(router, destination, true, now);
                pair.reset_repeats();
                pair.suspect_ranges(router);
                if self.routers.select_relayer(destination, usize::MAX, now) == Some(router) {
                    pair.is_filter_stale |= filter_id != cached_id;
                    if pair.held.is_some_and(|held| held.filter_id != filter_id) {
                        pair.release_held(now);
                    }
                }
            }
            RouterItem::Filter(filter)
                if pair.is_filter_stale
                    && pair.filter_request.is_some_and(|(relayer, _)| relayer == router)
                    && filter.is_well_formed() =>
            {
                let id = filter.compute_id();
                let delay = FILTER_INTERVAL_PER_BYTE * measure_encoding(&filter) as u32;
                pair.filter_request = Some((router, now + delay));
                (pair.is_filter_stale, pair.is_filter_checked) = (false, true);
                if pair.held.is_some_and(|held| held.filter_id != id) {
                    pair.release_held(now);
                }
                self.cache_filter(destination, id, &filter);
            }
            _ => {}
        }
        for relayer in lossy_relayers.into_iter().filter(|_| is_credible) {
            self.routers.record_loss(relayer, destination, now);
        }
    }

    fn cache_filter(&mut self, destination: ChainId, id: FilterId, filter: &Arc<ExitFilter>) {
        self.filters.remove(&destination);
        if id != FilterId::default() {
            let filter = self.filter_cache.intern_filter(id, filter).or_else(|| {
                self.filters.retain(|chain, _| self.pairs.contains_key(chain));
                self.filter_cache.intern_filter(id, filter)
            });
            self.filters.insert(destination, CachedFilter { id, filter });
        }
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        let pair_time = self.pair_timers.first().map(|(time, _)| *time);
        [self.tick_time, pair_time, self.routers.get_receipt_deadline()].into_iter().flatten().min()
    }

    pub fn handle_deadline(&mut self, now: Instant) {
        while let Some(relayer) = self.routers.take_silent_relayer(now) {
            if self.routers.has_responsive_relayer() {
                self.modify_pairs(now, |pair| pair.suspect_ranges(relayer));
            }
        }
        while let Some(&(_, destination)) = self.pair_timers.first().filter(|it| it.0 <= now) {
            self.pair_timers.pop_first();
            self.advance_pair(destination, now);
        }
        if self.tick_time.take_if(|time| *time <= now).is_some() {
            self.send_periodic_notices(now);
        }
    }

    fn send_periodic_notices(&mut self, now: Instant) {
        self.routers.remove_expired_entries(now);
        for relayer in self.routers.compare_relayers(now).into_iter().flatten() {
            self.push_probe(relayer, now);
        }
        let min_age = MIN_NOTICE_AGE.mul_f64(self.stretch).min(MAX_NOTICE_AGE);
        // A silent relayer may only be slow. If another one works, an urgent notice has gone through that.
        let get_min_age = |it| if self.routers.is_silent(it) { MAX_NOTICE_AGE } else { min_age };
        let gateways = &self.routers.gateways;
        for (&recipient, pair) in &mut self.pairs {
            pair.merge_backlog(now);
            pair.returns.renew_allowance();
            let notice = pair.take_periodic_notice(get_min_age, !gateways.is_empty(), now);
            let Some((ranges, is_repeat)) = notice else { continue };
            let attempt = pair.unconfirmed_count;
            // All sources start at the same gateway for one destination, which lets that batch.
            let index = (recipient.0 as usize + attempt).checked_rem(gateways.len());
            let gateway = index.map(|index| gateways[index]);
            // The first attempt goes to another relayer than the bundles did.
            pair.notice_relayers[1] = (gateway.is_none() || attempt >= MAX_GATEWAY_ONLY_REPEATS)
                .then(|| self.routers.rotate_relayers(recipient, attempt + 1, now))
                .flatten();
            let is_watching = is_repeat || pair.held.is_some() || pair.is_filter_stale;
            let message =
                AddressedMessage { recipient, is_watching, message: PeerMessage::Notice(ranges) };
            for router in gateway.into_iter().chain(pair.notice_relayers[1]) {
                self.messages.entry((router, false)).or_default().push(message.clone());
            }
        }
        let lacks_relayer = self.routers.count_connected_relayers() == 0;
        if lacks_relayer || self.iterate_late_pairs(PROBLEM_AGE, now).next().is_some() {
            self.requests.extend(gateways.iter().map(|it| (*it, RouterRequest::ReportProblem)));
        }
        self.modify_pairs(now, |_| {});
        let positions = self.pairs.values().filter_map(|pair| pair.find_first_needed_position());
        self.recent_epochs.remove_unneeded(positions.min().unwrap_or(Gap::OPEN_END), now);
        let filter_times = self.pairs.values().filter_map(|pair| pair.get_filter_notice_time(now));
        let times = filter_times.chain(self.tick_time).chain(lacks_relayer.then_some(now));
        self.tick_time = times.min().map(|time| time.max(now + TICK_INTERVAL));
    }
}
