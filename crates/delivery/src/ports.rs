//! What delivery needs from a chain's sequencer, as a source and as a destination.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{Certificate, ChainId, ClaimBundle, Gap, Height, Position, Registry};

use crate::{ExitLog, FilterId};

/// A certified epoch of the source.
#[derive(Clone, Debug)]
pub struct CertifiedExits {
    pub certificate: Arc<Certificate>,
    pub log: ExitLog,
}

/// Identifies the network's last recovery, which is the only event that undoes a certified claim.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Generation(pub u128);

/// What a source stores for its next sequencer. In `generation`, each deliverable exit before `end` is
/// claimed in a certified epoch, unless one of the lists covers it. So an older value is safe too.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DeliveryProgress {
    pub generation: Generation,
    pub end: Position,
    /// By destination, the first position that is not acknowledged.
    pub unacknowledged: Vec<(ChainId, Position)>,
    pub held: Vec<(ChainId, HeldExits)>,
    /// Each covers the returnable ones among the held exits, which wait for the destination's budget of returns.
    pub postponed: Vec<(ChainId, Gap)>,
}

/// Covers the exits that a destination's filter has refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeldExits {
    pub range: Gap,
    pub filter_id: FilterId,
    /// If the token of one was unlisted, the number of listed tokens at that time.
    pub listed_token_count: Option<u64>,
}

/// A source's certified history. An exit is *deliverable* if it is automatic and its epoch is within quota.
pub trait ExitHistory: Send + Sync + 'static {
    /// Returns the first certified epoch with a deliverable exit to `destination` at `gap.start` or
    /// later. It may return `None` instead if that exit is after `gap`.
    fn find_epoch(
        &self,
        destination: ChainId,
        gap: Gap,
    ) -> impl Future<Output = Option<CertifiedExits>> + Send;

    /// Returns for each destination and gap a position from which the gap has no deliverable exit to that
    /// destination. It is the gap's start if the gap has none. It reads only indexes.
    fn find_delivery_ends(
        &self,
        gaps: &[(ChainId, Gap)],
    ) -> impl Future<Output = Vec<Position>> + Send;

    /// Returns the position after the last certified exit, and at least each destination of a deliverable
    /// exit from `start` up to that position.
    fn list_destinations(
        &self,
        start: Position,
    ) -> impl Future<Output = (Position, Vec<ChainId>)> + Send;

    /// Returns a value that was stored, or the default.
    fn load_progress(&self) -> impl Future<Output = DeliveryProgress> + Send;

    /// Returns whether it has stored `progress`.
    fn store_progress(&self, progress: DeliveryProgress) -> impl Future<Output = bool> + Send;
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DeliveryOutcome {
    /// Each exit is now in a committed epoch, was claimed before, is refused by policy or is postponed.
    /// `credited_count` includes the returned ones.
    Committed { credited_count: usize, postponed: PostponedExits },
    /// The proof is wrong.
    Invalid,
    /// Not processed, for a reason that passes. The bundle has to be delivered again.
    Dropped,
}

/// What the destination's budget of returns has done to a bundle.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PostponedExits {
    /// The exits that it has left unclaimed.
    pub count: usize,
    /// Each source's share of it, a second, if the bundle has needed any.
    pub share: Option<u16>,
}

/// The claim queue and committed state of a destination.
pub trait ClaimSink: Send + Sync + 'static {
    /// Passes `read` a function that returns a source's first open gap that ends after a position. Also
    /// returns the height of the state that it has read.
    fn read_gaps<T: Send>(
        &self,
        read: impl FnOnce(&mut dyn FnMut(ChainId, Position) -> Gap) -> T + Send,
    ) -> impl Future<Output = (T, Height)> + Send;

    /// Never returns if the epoch that [`Self::read_gaps`] has read at `height` is abandoned.
    fn wait_for_certificate(&self, height: Height) -> impl Future<Output = ()> + Send;

    /// Queues an unverified bundle, and calls `report` once. The queue of each source holds two credit
    /// windows.
    fn submit(&self, bundle: ClaimBundle, report: Box<dyn FnOnce(DeliveryOutcome) + Send>);
}

/// The credit that one bundle takes from its source's window, beside one for each exit.
pub const BUNDLE_CREDIT_OVERHEAD: u64 = 8;
/// The most credit that a source has in flight to one destination, by default.
pub const CREDIT_WINDOW: u64 = 32_768;
/// A window holds one second of its source's quota, up to this.
pub const MAX_CREDIT_WINDOW: u64 = 8 * CREDIT_WINDOW;

pub fn compute_bundle_credit(exit_count: usize) -> u64 {
    BUNDLE_CREDIT_OVERHEAD + exit_count as u64
}

pub fn compute_credit_window(registry: &Registry, source: ChainId) -> u64 {
    let rate = registry.get_chain(source).map_or(0, |record| record.quota.exits_per_second);
    u64::from(rate).clamp(CREDIT_WINDOW, MAX_CREDIT_WINDOW)
}
