//! Cuts an epoch's automatic exits into the bundles and messages that subscriptions allow.

use buttonwood_protocol::{ChainId, ClaimMode, ClaimedExit, Exit, Gap, Position, measure_encoding};

use crate::wire::{EpochExits, ExitFilter, PublishedBundle, TARGET_MESSAGE_BYTES};
use crate::{CertifiedExits, DeliveryPath, ExitLog, Subscription};

/// One epoch's automatic exits to one destination.
pub(super) struct ExitRun<'a> {
    pub destination: ChainId,
    /// Not empty.
    pub exits: &'a [Exit],
    /// No earlier epoch has a deliverable exit to `destination` at or after this position, so a
    /// subscription that has reached it skips nothing by receiving this run.
    pub previous_end: Position,
}

/// Lists an epoch's exits by destination: its automatic exits, then its manual ones.
fn split_exits(log: &ExitLog) -> impl Iterator<Item = (&[Exit], &[Exit])> {
    let mut remaining = log.get_exits();
    std::iter::from_fn(move || {
        let destination = remaining.first()?.destination;
        let exits;
        (exits, remaining) =
            remaining.split_at(remaining.partition_point(|exit| exit.destination == destination));
        let count = exits.partition_point(|exit| exit.payment.claim_mode == ClaimMode::Automatic);
        Some(exits.split_at(count))
    })
}

pub(super) fn list_exit_runs(log: &ExitLog) -> Vec<ExitRun<'_>> {
    let runs = split_exits(log).filter_map(|(exits, _)| {
        let Exit { destination, range_start, .. } = *exits.first()?;
        Some(ExitRun { destination, exits, previous_end: range_start })
    });
    runs.collect()
}

/// Lists, for each destination of a manual exit, a range that holds no automatic exit to it.
pub(super) fn list_manual_ranges(log: &ExitLog) -> impl Iterator<Item = (ChainId, Gap)> {
    split_exits(log).filter_map(|(_, exits)| {
        let (first, last) = (exits.first()?, exits.last()?);
        Some((first.destination, Gap { start: first.range_start, end: last.position.next() }))
    })
}

impl ExitRun<'_> {
    pub fn get_end(&self) -> Position {
        self.exits[self.exits.len() - 1].position.next()
    }

    /// Returns the exits at or after `position`.
    pub fn get_exits_from(&self, position: Position) -> &[Exit] {
        &self.exits[self.exits.partition_point(|exit| exit.position < position)..]
    }

    /// Appends the bundles that `subscription` allows beside `reserved_credit`, and advances it
    /// past them and past the exits that `filter` refuses.
    pub fn append_bundles(
        &self,
        log: &ExitLog,
        filter: &ExitFilter,
        subscription: &mut Subscription,
        reserved_credit: u64,
        bundles: &mut Vec<PublishedBundle>,
    ) {
        while let capacity @ 1.. = subscription.get_bundle_capacity(reserved_credit) {
            match self.take_bundle(log, filter, subscription, capacity, false) {
                Some(bundle) => bundles.push(bundle),
                None => return subscription.advance_to(self.get_end()),
            }
        }
    }

    /// `subscription` has credit for `capacity` exits.
    pub fn take_bundle(
        &self,
        log: &ExitLog,
        filter: &ExitFilter,
        subscription: &mut Subscription,
        capacity: usize,
        is_fresh: bool,
    ) -> Option<PublishedBundle> {
        let from = if is_fresh { subscription.fresh_position } else { subscription.get_position() };
        let exits = (self.get_exits_from(from).iter())
            .filter(|exit| subscription.contains_position(exit.position))
            .filter(|exit| filter.accepts_payment(&exit.payment))
            .take(capacity)
            .map(ClaimedExit::from)
            .collect::<Vec<_>>();
        if exits.is_empty() {
            return None;
        }
        subscription.accept_bundle(&exits, is_fresh).expect("the subscription selected the exits");
        Some(PublishedBundle {
            destination: self.destination,
            subscription_id: subscription.id,
            is_fresh,
            exit_proof: log.prove_exits(&exits),
            exits,
        })
    }
}

/// Returns the messages that carry `bundles`, each with its encoded size.
pub(super) fn build_messages(
    certified: &CertifiedExits,
    path: DeliveryPath,
    bundles: Vec<PublishedBundle>,
) -> Vec<(EpochExits, usize)> {
    let mut messages = Vec::<(EpochExits, usize)>::new();
    for bundle in bundles {
        if messages.last().is_none_or(|(_, size_bytes)| *size_bytes >= TARGET_MESSAGE_BYTES) {
            let source = certified.certificate.header.compute_summary();
            let inclusion = certified.certificate.inclusion.clone();
            let (source_durations, bundles) = Default::default();
            let message = EpochExits { source, inclusion, path, source_durations, bundles };
            let size_bytes = measure_encoding(&message);
            messages.push((message, size_bytes));
        }
        let (message, size_bytes) = messages.last_mut().expect("a message was just added");
        *size_bytes += measure_encoding(&bundle);
        message.bundles.push(bundle);
    }
    messages
}
