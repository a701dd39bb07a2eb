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

pub(super) fn iterate_exit_runs(log: &ExitLog) -> impl Iterator<Item = ExitRun<'_>> {
    let mut remaining = log.get_exits();
    std::iter::from_fn(move || {
        let Exit { destination, range_start, .. } = *remaining.first()?;
        let exits;
        (exits, remaining) =
            remaining.split_at(remaining.partition_point(|exit| exit.destination == destination));
        let count = exits.partition_point(|exit| exit.payment.claim_mode == ClaimMode::Automatic);
        let range = Gap { start: range_start, end: exits.last()?.position.next() };
        Some(ExitRun { destination, automatic_exits: &exits[..count], range })
    })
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
