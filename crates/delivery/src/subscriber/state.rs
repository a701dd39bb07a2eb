//! A destination's accounting: what each source has queued, and what it has wasted, at each router.
//!
//! A bad bundle may be the fault of its source or of its relayer, and the destination cannot tell which.
//! So each budget belongs to the combination, and neither can use up what the other has elsewhere.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use buttonwood_protocol::{ChainId, Gap, NodeId};
use buttonwood_runtime::RateLimiter;
use tokio::time::Instant;

use crate::ranges::RangeMap;
use crate::wire::PeerMessage;
use crate::{CREDIT_WINDOW, DeliveryOutcome, compute_bundle_credit};

/// Credit is returned once this much has accumulated. The acknowledgements return the rest.
const MIN_RETURNED_CREDIT: u64 = CREDIT_WINDOW / 8;
/// The credit that may bring nothing, a second. The burst is one window, which a failover may repeat.
const WASTE_PER_SECOND: u64 = 256;
/// A message counts as waste of 1, and one more for this many ranges.
const RANGES_PER_WASTE: usize = 64;
/// The gaps that are read for notices, a second and in a burst.
const GAP_READS_PER_SECOND: u64 = 2_048;
const GAP_READ_BURST: u64 = 4 * GAP_READS_PER_SECOND;
/// A suspension doubles if the previous one ended within [`SUSPENSION_MEMORY`].
const MIN_SUSPENSION: Duration = Duration::from_millis(50);
const MAX_SUSPENSION: Duration = Duration::from_secs(10);
const SUSPENSION_MEMORY: Duration = Duration::from_secs(5);
/// A relayer is left while this many of its sources were suspended for invalid bundles within
/// [`RELAYER_EXCLUSION`]. Sources may conspire, so only one relayer is left at a time.
const MIN_INVALID_SOURCES: usize = 3;
pub(crate) const RELAYER_EXCLUSION: Duration = Duration::from_secs(60);
const CLEANUP_INTERVAL: Duration = Duration::from_secs(10);

/// A router, and the chain that it names as the sender.
pub(super) type Sender = (NodeId, ChainId);

/// A bundle that was passed to the sink.
#[derive(Clone, Copy, Debug)]
pub(super) struct QueuedBundle {
    pub sender: Sender,
    pub range: Gap,
    number: u64,
    exit_count: usize,
}

pub(super) enum Action {
    Suspend(Sender, Duration),
    ReturnCredit(Sender, Vec<Gap>),
    Reject(ChainId, Gap),
    LeaveRelayer(NodeId),
}

#[derive(Default)]
pub(super) struct SubscriberState {
    /// Only the sources with queued bundles: their credit, and each one's range by its number.
    queues: BTreeMap<ChainId, (u64, BTreeMap<u64, Gap>)>,
    last_number: u64,
    /// Only those with recent traffic.
    accounts: BTreeMap<Sender, Account>,
    cleanup_time: Option<Instant>,
    /// The senders of invalid bundles since the last exclusion or the start of the present period.
    invalid_senders: BTreeSet<Sender>,
    invalid_period_end: Option<Instant>,
    exclusion_end: Option<Instant>,
    pub actions: Vec<Action>,
}

struct Account {
    window: u64,
    queued_credit: u64,
    /// The bundles whose credit has not been returned, and its sum.
    committed: Vec<Gap>,
    committed_credit: u64,
    waste: RateLimiter,
    gap_reads: RateLimiter,
    /// The duration and end of the last suspension.
    suspension: Option<(Duration, Instant)>,
    used_at: Instant,
}

impl SubscriberState {
    /// Returns false while `sender` is suspended. It has to precede the other calls for an item.
    pub fn admit_sender(&mut self, sender: Sender, window: u64, now: Instant) -> bool {
        if self.cleanup_time.is_none_or(|time| time <= now) {
            self.cleanup_time = Some(now + CLEANUP_INTERVAL);
            self.accounts.retain(|_, account| {
                account.queued_credit > 0
                    || account.used_at + MAX_SUSPENSION + SUSPENSION_MEMORY > now
                    || account.waste.get_available(now) < account.window
            });
        }
        let account = self.accounts.entry(sender).or_insert_with(|| Account {
            window,
            queued_credit: 0,
            committed: Vec::new(),
            committed_credit: 0,
            waste: RateLimiter::new(WASTE_PER_SECOND, window, now),
            gap_reads: RateLimiter::new(GAP_READS_PER_SECOND, GAP_READ_BURST, now),
            suspension: None,
            used_at: now,
        });
        if std::mem::replace(&mut account.window, window) != window {
            account.waste = RateLimiter::new(WASTE_PER_SECOND, window, now);
        }
        account.used_at = now;
        account.suspension.is_none_or(|(_, end)| end <= now)
    }

    /// Returns `None` for a bundle beyond the window.
    pub fn queue_bundle(
        &mut self,
        sender: Sender,
        range: Gap,
        exit_count: usize,
        now: Instant,
    ) -> Option<QueuedBundle> {
        let credit = compute_bundle_credit(exit_count);
        let account = self.accounts.get_mut(&sender).expect("the sender was admitted");
        let source_credit = self.queues.get(&sender.1).map_or(0, |(credit, _)| *credit);
        if account.queued_credit + credit > account.window
            || source_credit + credit > 2 * account.window
        {
            self.charge_waste(sender, credit, now);
            return None;
        }
        account.queued_credit += credit;
        self.last_number += 1;
        let (source_credit, ranges) = self.queues.entry(sender.1).or_default();
        *source_credit += credit;
        ranges.insert(self.last_number, range);
        Some(QueuedBundle { sender, range, number: self.last_number, exit_count })
    }

    pub fn record_outcome(&mut self, bundle: QueuedBundle, outcome: DeliveryOutcome, now: Instant) {
        let QueuedBundle { sender: sender @ (_, source), range, number, exit_count } = bundle;
        let credit = compute_bundle_credit(exit_count);
        let (source_credit, ranges) = self.queues.get_mut(&source).expect("the bundle is queued");
        *source_credit -= credit;
        ranges.remove(&number);
        if ranges.is_empty() {
            self.queues.remove(&source);
        }
        let account = self.accounts.get_mut(&sender).expect("the bundle keeps its account");
        account.queued_credit -= credit;
        match outcome {
            DeliveryOutcome::Committed { credited_count } => {
                account.committed.push(range);
                account.committed_credit += credit;
                if account.committed_credit >= MIN_RETURNED_CREDIT {
                    account.committed_credit = 0;
                    let ranges = unite_ranges(account.committed.drain(..));
                    let ranges = ranges.iter().map(|(range, ())| range).collect();
                    self.actions.push(Action::ReturnCredit(sender, ranges));
                }
                let waste =
                    if credited_count == 0 { credit } else { (exit_count - credited_count) as u64 };
                self.charge_waste(sender, waste, now);
            }
            DeliveryOutcome::Dropped => {
                self.actions.push(Action::Reject(source, range));
                self.charge_waste(sender, credit, now);
            }
            DeliveryOutcome::Invalid => {
                self.actions.push(Action::Reject(source, range));
                self.record_invalid(sender, now);
            }
        }
    }

    pub fn record_invalid(&mut self, sender @ (router, _): Sender, now: Instant) {
        self.suspend_sender(sender, now);
        if self.invalid_period_end.is_none_or(|end| end <= now) {
            self.invalid_period_end = Some(now + RELAYER_EXCLUSION);
            self.invalid_senders.clear();
        }
        self.invalid_senders.insert(sender);
        let mut sources =
            self.invalid_senders.range((router, ChainId(0))..=(router, ChainId(u32::MAX)));
        if matches!(router, NodeId::Relayer(_))
            && sources.nth(MIN_INVALID_SOURCES - 1).is_some()
            && self.exclusion_end.is_none_or(|end| end <= now)
        {
            self.exclusion_end = Some(now + RELAYER_EXCLUSION);
            self.actions.push(Action::LeaveRelayer(router));
        }
    }

    pub fn charge_message(&mut self, sender: Sender, message: &PeerMessage, now: Instant) {
        self.charge_waste(sender, 1 + (message.get_ranges().len() / RANGES_PER_WASTE) as u64, now);
    }

    pub fn charge_waste(&mut self, sender: Sender, waste: u64, now: Instant) {
        let account = self.accounts.get_mut(&sender).expect("the sender was admitted");
        if waste > 0 && !account.waste.try_take(waste, now) {
            account.waste.take_saturating(waste, now);
            self.suspend_sender(sender, now);
        }
    }

    fn suspend_sender(&mut self, sender: Sender, now: Instant) {
        let account = self.accounts.get_mut(&sender).expect("the sender was admitted");
        let duration = match account.suspension {
            Some((_, end)) if now < end => return,
            Some((last, end)) if now < end + SUSPENSION_MEMORY => (2 * last).min(MAX_SUSPENSION),
            _ => MIN_SUSPENSION,
        };
        account.suspension = Some((duration, now + duration));
        self.actions.push(Action::Suspend(sender, duration));
    }

    /// Returns how many gaps a notice of `sender` may read. The caller charges what it reads.
    pub fn get_gap_budget(&self, sender: Sender, now: Instant) -> usize {
        let account = self.accounts.get(&sender);
        account.map_or(GAP_READ_BURST, |account| account.gap_reads.get_available(now)) as usize
    }

    pub fn charge_gap_reads(&mut self, sender: Sender, count: usize, now: Instant) {
        if let Some(account) = self.accounts.get_mut(&sender) {
            account.gap_reads.take_saturating(count as u64, now);
        }
    }

    pub fn list_queued_ranges(&self, source: ChainId) -> Vec<Gap> {
        let ranges = self.queues.get(&source).into_iter().flat_map(|(_, ranges)| ranges.values());
        ranges.copied().collect()
    }
}

pub(super) fn unite_ranges(ranges: impl IntoIterator<Item = Gap>) -> RangeMap<()> {
    let mut ranges = Vec::from_iter(ranges);
    ranges.sort_unstable_by_key(|range| range.start);
    ranges.dedup_by(|next, previous| {
        let is_joined = next.start <= previous.end;
        if is_joined {
            previous.end = previous.end.max(next.end);
        }
        is_joined
    });
    let mut united = RangeMap::default();
    ranges.into_iter().for_each(|range| united.fill_range(range, ()));
    united
}
