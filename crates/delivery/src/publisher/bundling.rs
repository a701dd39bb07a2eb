//! Splits an epoch's exits by destination, and packs bundles into pushes.

use buttonwood_protocol::{ChainId, ClaimMode, Exit, Gap};
use bytes::Bytes;

use crate::ExitLog;
use crate::wire::{PushedBundle, RouterRequest, TARGET_MESSAGE_BYTES};

/// The encoding of a [`PushedBundle`] without its body.
const BUNDLE_HEADER_BYTES: usize = 24;

/// One epoch's exits to one destination.
pub(super) struct ExitRun<'a> {
    pub destination: ChainId,
    pub automatic_exits: &'a [Exit],
    /// Holds no other exit to `destination` than those, and the manual ones that follow them.
    pub range: Gap,
}

/// Removes the first run from `exits`.
fn take_exit_run<'a>(exits: &mut &'a [Exit]) -> Option<ExitRun<'a>> {
    let Exit { destination, range_start, .. } = *exits.first()?;
    // Most runs are short, so the search doubles its range instead of bisecting the epoch.
    let mut bound = 1;
    while exits.get(bound).is_some_and(|exit| exit.destination == destination) {
        bound *= 2;
    }
    let candidates = &exits[..bound.min(exits.len())];
    let run;
    (run, *exits) = exits.split_at(candidates.partition_point(|it| it.destination == destination));
    let count = run.partition_point(|exit| exit.payment.claim_mode == ClaimMode::Automatic);
    let range = Gap { start: range_start, end: run.last()?.position.next() };
    Some(ExitRun { destination, automatic_exits: &run[..count], range })
}

pub(super) fn iterate_exit_runs(log: &ExitLog) -> impl Iterator<Item = ExitRun<'_>> {
    let mut remaining = log.get_exits();
    std::iter::from_fn(move || take_exit_run(&mut remaining))
}

pub(super) fn find_exit_run(log: &ExitLog, destination: ChainId) -> Option<ExitRun<'_>> {
    let exits = log.get_exits();
    let mut remaining = &exits[exits.partition_point(|exit| exit.destination < destination)..];
    take_exit_run(&mut remaining).filter(|run| run.destination == destination)
}

impl ExitRun<'_> {
    pub fn get_exits_within(&self, range: Gap) -> &[Exit] {
        let find_index =
            |position| self.automatic_exits.partition_point(|it| it.position < position);
        &self.automatic_exits[find_index(range.start)..find_index(range.end)]
    }
}

/// Returns the requests that carry `bundles`, each with its approximate size in bytes.
pub(super) fn build_pushes(
    context: &Bytes,
    bundles: Vec<PushedBundle>,
) -> impl Iterator<Item = (RouterRequest, usize)> {
    let mut remaining = bundles.into_iter().peekable();
    std::iter::from_fn(move || {
        remaining.peek()?;
        let (mut bundles, mut size_bytes) = (Vec::new(), context.len());
        while let Some(bundle) = remaining.next_if(|_| size_bytes < TARGET_MESSAGE_BYTES) {
            size_bytes += BUNDLE_HEADER_BYTES + bundle.body.len();
            bundles.push(bundle);
        }
        Some((RouterRequest::Push { context: context.clone(), bundles }, size_bytes))
    })
}
