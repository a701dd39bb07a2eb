//! Splits an epoch's exits by destination, and packs bundles into pushes.

use std::time::Duration;

use borsh::BorshSerialize;
use buttonwood_protocol::limits::MAX_BUNDLE_EXITS;
use buttonwood_protocol::{ChainId, ClaimMode, ClaimedExit, Exit, Gap, Position, Registry};
use bytes::Bytes;

use crate::wire::{BundleBody, PushedBundle, RouterRequest, TARGET_MESSAGE_BYTES};
use crate::{ExitFilter, ExitLog, compute_credit_window};

/// Of an exit that is its bundle's only one. Larger bundles take less.
const EXIT_COST: Duration = Duration::from_nanos(1_500);
/// What an exit takes in a small bundle, with its share of the proof.
const TYPICAL_EXIT_BYTES: usize = 200;
/// The encoding of a [`PushedBundle`] without its body.
const BUNDLE_HEADER_BYTES: usize = 24;

/// One epoch's exits to one destination.
pub(super) struct ExitRun<'a> {
    pub destination: ChainId,
    pub automatic_exits: &'a [Exit],
    /// Holds no other exit to `destination` than those, and the manual ones that follow them.
    pub range: Gap,
}

/// A bundle of consecutive exits.
pub(super) struct EncodedBundle {
    pub range: Gap,
    pub first_position: Position,
    pub exit_count: usize,
    pub body_bytes: std::ops::Range<usize>,
}

/// An epoch's bundles under the default filter. Building them needs no state of the publisher, so a busy source
/// does that on another thread, and its main thread reads no exit.
#[derive(Default)]
pub(super) struct EncodedEpoch {
    /// Each destination of an automatic exit, with the indexes of its bundles. It has none if the default filter
    /// refuses one of its exits, or if they exceed the window.
    pub runs: Vec<(ChainId, std::ops::Range<usize>)>,
    pub bundles: Vec<EncodedBundle>,
    pub bodies: Bytes,
}

impl EncodedEpoch {
    pub fn estimate_cost(log: &ExitLog) -> Duration {
        EXIT_COST * log.get_exits().len() as u32
    }

    pub fn new(log: &ExitLog, registry: &Registry) -> Self {
        let (mut epoch, mut bodies) = (Self::default(), Vec::new());
        let mut body = BundleBody { exits: Vec::new(), exit_proof: Vec::new() };
        let Some(first) = log.get_exits().first() else { return epoch };
        let window = compute_credit_window(registry, first.source) as usize;
        bodies.reserve(TYPICAL_EXIT_BYTES * log.get_exits().len().min(window));
        let (filter, listed_tokens) = (ExitFilter::default(), registry.get_listed_tokens());
        let is_accepted = |exit: &Exit| filter.find_refusal(&exit.payment, listed_tokens).is_none();
        for run in iterate_exit_runs(log).filter(|run| !run.automatic_exits.is_empty()) {
            let (exits, first_index) = (run.automatic_exits, epoch.bundles.len());
            let is_encoded = exits.len() < window && exits.iter().all(is_accepted);
            for exits in exits.chunks(MAX_BUNDLE_EXITS).take_while(|_| is_encoded) {
                body.exits.clear();
                body.exits.extend(exits.iter().map(ClaimedExit::from));
                body.exit_proof = log.prove_exits(&body.exits);
                let (offset, end) = (bodies.len(), exits[exits.len() - 1].position.next());
                body.serialize(&mut bodies).expect("a bundle can be encoded in memory");
                epoch.bundles.push(EncodedBundle {
                    range: Gap { start: exits[0].range_start, end },
                    first_position: exits[0].position,
                    exit_count: exits.len(),
                    body_bytes: offset..bodies.len(),
                });
            }
            epoch.runs.push((run.destination, first_index..epoch.bundles.len()));
        }
        Self { bodies: bodies.into(), ..epoch }
    }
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
