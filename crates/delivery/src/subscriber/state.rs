//! A destination's credit accounting: decides what to ask of relayers and which bundles to accept.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use buttonwood_protocol::{ChainId, Gap, Position};
use tokio::time::Instant;

use super::blame::Blame;
use crate::wire::{CreditGrant, Delivery, ExitFilter, RescanProgress};
use crate::{
    CREDIT_WINDOW, DeliveryOutcome, DeliveryPath, Subscription, Violation, compute_bundle_credit,
};

/// Credit is returned once this much has accumulated for a source.
const MIN_CREDIT_GRANT: u64 = CREDIT_WINDOW / 8;
/// A source is suspended after a dropped or invalid bundle. The delay doubles with each failure
/// that follows the previous suspension within [`FAILURE_MEMORY`].
const MIN_SUSPENSION: Duration = Duration::from_millis(50);
const MAX_DROPPED_SUSPENSION: Duration = Duration::from_secs(1);
const MAX_INVALID_SUSPENSION: Duration = Duration::from_secs(10);
const FAILURE_MEMORY: Duration = Duration::from_secs(5);
/// Within this time, further reports that one source is unreachable start no rescan.
const UNREACHABLE_REPORT_INTERVAL: Duration = Duration::from_secs(60);

/// A reason to leave a relayer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum RelayerFault {
    #[error("it forwarded a bundle of chain {0} that was not requested: {1}")]
    Violation(ChainId, Violation),
    #[error("it forwarded an invalid bundle of chain {0}")]
    InvalidBundle(ChainId),
    #[error("rescans keep crediting exits that it did not deliver, last of chain {0}")]
    MissedExits(ChainId),
}

/// A bundle that was passed to the sink.
#[derive(Clone, Copy, Debug)]
pub(super) struct QueuedBundle {
    source: ChainId,
    path: DeliveryPath,
    subscription_id: u64,
    credit: u64,
    /// The subscription's position before the bundle.
    previous_position: Position,
    /// The primary connection at the time of arrival.
    connection_number: u64,
    /// For a rescan's bundle that the primary relayer should have delivered, the rescan's round.
    missed_round: Option<u64>,
    is_from_full_scan: bool,
}

#[derive(Default)]
pub(super) struct SubscriberState {
    sources: BTreeMap<ChainId, SourceState>,
    pub filter: Arc<ExitFilter>,
    last_subscription_id: u64,
    connection_number: u64,
    rescan_round: u64,
    /// The sources that have no subscription, and when each is due for one.
    unsubscribed: BTreeMap<ChainId, Instant>,
    /// The sources that have at least [`MIN_CREDIT_GRANT`] to return.
    grantable: BTreeSet<ChainId>,
    /// The sources whose gaps may have changed since the last rescan round.
    changed: BTreeSet<ChainId>,
    /// The sources that need a new full scan.
    unscanned: BTreeSet<ChainId>,
    has_rescan_credited: bool,
    /// Set when the primary relayer reports an unreachable source, until a rescan round starts.
    pub needs_urgent_rescan: bool,
    blame: Blame,
    fault: Option<RelayerFault>,
    /// When the primary relayer last sent a message, and when it last sent a bundle.
    pub last_message_at: Option<Instant>,
    pub last_bundle_at: Option<Instant>,
}

#[derive(Default)]
struct SourceState {
    /// By path.
    subscriptions: [Option<Subscription>; 2],
    /// By path, the credit of the bundles that the sink has not reported yet.
    queued_credits: [u64; 2],
    /// That of the subscription, or 0 for a source that has been blocked. A rescan's is [`CREDIT_WINDOW`].
    window: u64,
    /// The credit of the bundles that have arrived in order since the last rescan round.
    received_credit: u64,
    /// Where the present subscription started.
    first_position: Position,
    /// Precedes the failed bundles. The sink's cursor passes them if a later bundle commits.
    retry_position: Option<Position>,
    /// The duration and end of the last suspension.
    suspension: Option<(Duration, Instant)>,
    /// When a report that it is unreachable last set `needs_urgent_rescan`.
    reported_at: Option<Instant>,
}

impl SourceState {
    fn compute_free_credit(&self, path: DeliveryPath) -> u64 {
        let granted =
            self.subscriptions[path as usize].as_ref().map_or(0, |current| current.credit);
        let window = [self.window, CREDIT_WINDOW][path as usize];
        window.saturating_sub(self.queued_credits[path as usize] + granted)
    }

    fn is_subscription_backlogged(&self) -> bool {
        self.queued_credits[DeliveryPath::Subscription as usize] >= MIN_CREDIT_GRANT
    }
}

/// Returns the union of `gaps` as ascending, disjoint ones.
fn merge_gaps(mut gaps: Vec<Gap>) -> Vec<Gap> {
    gaps.sort_by_key(|gap| gap.start);
    gaps.dedup_by(|next, previous| {
        let overlaps = next.start < previous.end;
        if overlaps {
            previous.end = previous.end.max(next.end);
        }
        overlaps
    });
    gaps
}

impl SubscriberState {
    pub fn start_connection(&mut self) {
        self.connection_number += 1;
        self.fault = None;
        self.blame.clear_suspicion();
    }

    /// Drops every subscription, so that [`Self::take_subscriptions`] replaces it.
    pub fn drop_subscriptions(&mut self, now: Instant) {
        for (chain, source) in &mut self.sources {
            source.subscriptions[DeliveryPath::Subscription as usize] = None;
            self.unsubscribed.entry(*chain).or_insert(now);
        }
    }

    /// Subscribes to `chain` anew unless it already has this `window`.
    pub fn set_source_window(&mut self, chain: ChainId, window: u64, now: Instant) {
        if window == 0 && !self.sources.contains_key(&chain) {
            return;
        }
        let source = self.sources.entry(chain).or_default();
        if std::mem::replace(&mut source.window, window) != window {
            source.subscriptions[DeliveryPath::Subscription as usize] = None;
            self.unsubscribed.entry(chain).or_insert(now);
        }
    }

    /// Handles a change of the policy or of the listed tokens. Even with the same `filter`, the sink
    /// may have refused exits that it now accepts.
    pub fn set_filter(&mut self, filter: Arc<ExitFilter>, now: Instant) {
        if std::mem::replace(&mut self.filter, filter) != self.filter {
            self.drop_subscriptions(now);
        }
        self.unscanned.extend(self.list_sources());
    }

    pub fn record_unreachable_sources(&mut self, sources: BTreeSet<ChainId>, now: Instant) {
        for (_, source) in self.sources.iter_mut().filter(|(chain, _)| sources.contains(chain)) {
            if source.window > 0
                && source.reported_at.is_none_or(|time| time + UNREACHABLE_REPORT_INTERVAL <= now)
            {
                (source.reported_at, self.needs_urgent_rescan) = (Some(now), true);
            }
        }
    }

    /// Leaves out the blocked ones.
    pub fn list_sources(&self) -> Vec<ChainId> {
        let sources = self.sources.iter().filter(|(_, source)| source.window > 0);
        sources.map(|(chain, _)| *chain).collect()
    }

    pub fn take_unscanned_sources(&mut self) -> BTreeSet<ChainId> {
        std::mem::take(&mut self.unscanned)
    }

    pub fn get_next_subscription_time(&self) -> Option<Instant> {
        self.unsubscribed.values().min().copied()
    }

    pub fn get_fault(&self) -> Option<RelayerFault> {
        self.fault.clone()
    }

    pub fn has_grants(&self) -> bool {
        !self.grantable.is_empty()
    }

    pub fn has_changes(&self) -> bool {
        !self.changed.is_empty() || !self.unscanned.is_empty()
    }

    /// Creates the subscriptions that are due. `cursors` are the sink's.
    pub fn take_subscriptions(
        &mut self,
        cursors: &BTreeMap<ChainId, Position>,
        now: Instant,
    ) -> Vec<(ChainId, Subscription)> {
        let unsubscribed = std::mem::take(&mut self.unsubscribed).into_iter();
        let due: BTreeMap<_, _>;
        (due, self.unsubscribed) = unsubscribed.partition(|(_, time)| *time <= now);
        let subscriptions = due.into_keys().map(|chain| {
            let source = self.sources.get_mut(&chain).expect("the source was added");
            let cursor = cursors.get(&chain).copied().unwrap_or_default();
            source.first_position = source.retry_position.take().unwrap_or(cursor).min(cursor);
            self.last_subscription_id += 1;
            let credit = source.compute_free_credit(DeliveryPath::Subscription);
            let subscription = Subscription {
                window: source.window,
                ..Subscription::from_cursor(
                    self.last_subscription_id,
                    credit,
                    source.first_position,
                )
            };
            source.subscriptions[DeliveryPath::Subscription as usize] = Some(subscription.clone());
            (chain, subscription)
        });
        subscriptions.collect()
    }

    pub fn take_grants(&mut self) -> Vec<CreditGrant> {
        let grants = std::mem::take(&mut self.grantable).into_iter().filter_map(|chain| {
            let source = self.sources.get_mut(&chain)?;
            let credit = source.compute_free_credit(DeliveryPath::Subscription);
            let subscription =
                source.subscriptions[DeliveryPath::Subscription as usize].as_mut()?;
            subscription.add_credit(credit);
            Some(CreditGrant { chain, subscription_id: subscription.id, credit })
        });
        grants.collect()
    }

    /// Returns the sources whose gaps may have changed, and whether a rescan has credited an exit,
    /// since the last call.
    pub fn take_changes(&mut self) -> (BTreeSet<ChainId>, bool) {
        (std::mem::take(&mut self.changed), std::mem::take(&mut self.has_rescan_credited))
    }

    /// Replaces the previous round's rescans by ones for `gaps` and `full_scan_gaps`.
    pub fn start_rescan_round(
        &mut self,
        mut gaps: BTreeMap<ChainId, Vec<Gap>>,
        full_scan_gaps: &BTreeMap<ChainId, Vec<Gap>>,
    ) -> Vec<(ChainId, Subscription)> {
        self.rescan_round += 1;
        let rescans = self.sources.iter_mut().filter_map(|(chain, source)| {
            source.subscriptions[DeliveryPath::Rescan as usize] = None;
            let mut gaps = gaps.remove(chain)?;
            if std::mem::take(&mut source.received_credit) >= MIN_CREDIT_GRANT
                || source.is_subscription_backlogged()
            {
                // The rescan would only repeat what the subscription is working through.
                let subscription =
                    source.subscriptions[DeliveryPath::Subscription as usize].as_ref();
                let position = subscription.map_or(Gap::OPEN_END, Subscription::get_position);
                gaps.retain(|gap| gap.end < position);
            }
            self.last_subscription_id += 1;
            let credit = source.compute_free_credit(DeliveryPath::Rescan);
            gaps.extend(full_scan_gaps.get(chain).into_iter().flatten());
            let rescan = Subscription {
                reports_progress: full_scan_gaps.contains_key(chain),
                ..Subscription::from_gaps(self.last_subscription_id, credit, merge_gaps(gaps))
            };
            source.subscriptions[DeliveryPath::Rescan as usize] = Some(rescan.clone());
            Some((*chain, rescan))
        });
        rescans.collect()
    }

    /// Returns the position before which this round's rescan of `chain` has received every exit.
    pub fn finish_rescan(&mut self, chain: ChainId, progress: Option<RescanProgress>) -> Position {
        let source = self.sources.get_mut(&chain).expect("the source was added");
        let rescan = source.subscriptions[DeliveryPath::Rescan as usize].take();
        let mut rescan = rescan.expect("the round has a rescan of the source");
        progress.into_iter().for_each(|progress| rescan.apply_progress(progress));
        rescan.get_position()
    }

    /// Returns `None` for a bundle that belongs to no present subscription.
    pub fn accept_delivery(
        &mut self,
        path: DeliveryPath,
        Delivery { subscription_id, is_fresh, bundle, .. }: &Delivery,
    ) -> Result<Option<QueuedBundle>, RelayerFault> {
        let chain = bundle.source.chain;
        let Some(source) = self.sources.get_mut(&chain) else { return Ok(None) };
        let subscription = source.subscriptions[path as usize].as_mut();
        let Some(subscription) = subscription.filter(|current| current.id == *subscription_id)
        else {
            return Ok(None);
        };
        let previous_position = subscription.get_position();
        let is_from_full_scan = subscription.reports_progress;
        let accepted = subscription.accept_bundle(&bundle.exits, *is_fresh);
        accepted.map_err(|violation| RelayerFault::Violation(chain, violation))?;
        let credit = compute_bundle_credit(bundle.exits.len());
        source.queued_credits[path as usize] += credit;
        if path == DeliveryPath::Subscription && !is_fresh {
            source.received_credit += credit;
        }
        let is_missed = path == DeliveryPath::Rescan
            && source.subscriptions[DeliveryPath::Subscription as usize].is_some()
            && !source.is_subscription_backlogged()
            && bundle.exits[0].position >= source.first_position;
        Ok(Some(QueuedBundle {
            source: chain,
            path,
            subscription_id: *subscription_id,
            credit,
            previous_position,
            connection_number: self.connection_number,
            missed_round: is_missed.then_some(self.rescan_round),
            is_from_full_scan,
        }))
    }

    pub fn record_outcome(&mut self, bundle: QueuedBundle, outcome: DeliveryOutcome, now: Instant) {
        let (chain, path) = (bundle.source, bundle.path);
        let source = self.sources.get_mut(&chain).expect("the source was added");
        source.queued_credits[path as usize] -= bundle.credit;
        if source.compute_free_credit(DeliveryPath::Subscription) >= MIN_CREDIT_GRANT {
            self.grantable.insert(chain);
        }
        let is_same_relayer = bundle.connection_number == self.connection_number;
        match (outcome, path) {
            (DeliveryOutcome::Committed { credited_count }, _) => {
                self.changed.insert(chain);
                self.has_rescan_credited |= path == DeliveryPath::Rescan && credited_count > 0;
                if let Some(round) = bundle.missed_round
                    && credited_count > 0
                    && is_same_relayer
                    && self.blame.record_missed_exit(chain, round, now)
                {
                    self.fault = Some(RelayerFault::MissedExits(chain));
                }
            }
            // A later round asks again.
            (_, DeliveryPath::Rescan) => {
                self.unscanned.extend(bundle.is_from_full_scan.then_some(chain));
            }
            (DeliveryOutcome::Dropped, _) => {
                self.suspend_source(bundle, MAX_DROPPED_SUSPENSION, now);
            }
            (DeliveryOutcome::Invalid, _) => {
                self.suspend_source(bundle, MAX_INVALID_SUSPENSION, now);
                if is_same_relayer && self.blame.record_invalid_bundle(chain, now) {
                    self.fault = Some(RelayerFault::InvalidBundle(chain));
                }
            }
        }
    }

    fn suspend_source(&mut self, bundle: QueuedBundle, max_duration: Duration, now: Instant) {
        let source = self.sources.get_mut(&bundle.source).expect("the source was added");
        let subscription = &mut source.subscriptions[DeliveryPath::Subscription as usize];
        let is_covered_by_replacement = subscription.as_ref().is_some_and(|subscription| {
            subscription.id != bundle.subscription_id
                && source.first_position <= bundle.previous_position
        });
        if is_covered_by_replacement {
            return;
        }
        let retry_position = source.retry_position.get_or_insert(bundle.previous_position);
        *retry_position = bundle.previous_position.min(*retry_position);
        if subscription.take().is_some() {
            let duration = match source.suspension {
                Some((duration, end)) if now < end + FAILURE_MEMORY => 2 * duration,
                _ => MIN_SUSPENSION,
            };
            let duration = duration.min(max_duration);
            source.suspension = Some((duration, now + duration));
            self.unsubscribed.insert(bundle.source, now + duration);
        }
    }
}
