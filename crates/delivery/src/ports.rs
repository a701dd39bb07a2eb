//! What delivery needs from a chain's sequencer, as a source and as a destination.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{Certificate, ChainId, ClaimBundle, Gap, Position};

use crate::ExitLog;

/// A certified epoch of the source.
#[derive(Clone, Debug)]
pub struct CertifiedExits {
    pub certificate: Arc<Certificate>,
    pub log: ExitLog,
}

/// A source's certified history.
pub trait ExitHistory: Send + Sync + 'static {
    /// Returns the first certified epoch that is within quota and has an automatic exit to
    /// `destination` at `gap.start` or later. It may return `None` instead if that exit is after
    /// `gap`. It covers at least the epochs that were passed to the publisher before the call.
    fn find_epoch(
        &self,
        destination: ChainId,
        gap: Gap,
    ) -> impl Future<Output = Option<CertifiedExits>> + Send;
}

/// Why a destination received a bundle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum DeliveryPath {
    /// In position order from its subscription. Committing the bundle advances the source's cursor.
    Subscription,
    /// Out of order: in answer to a request for open gaps, or ahead of a subscription's backlog.
    Rescan,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DeliveryOutcome {
    /// Each exit is now in a committed epoch, was claimed before, or is refused by policy.
    Committed { credited_count: usize },
    /// The proof is wrong, or the bundle is not one that the destination asked for.
    Invalid,
    /// Not processed, for a reason that passes. The bundle has to be delivered again.
    Dropped,
}

/// The claim queue and committed state of a destination.
pub trait ClaimSink: Send + Sync + 'static {
    /// Returns the position from which to subscribe to each source. An absent source starts at 0.
    fn get_cursors(&self) -> impl Future<Output = BTreeMap<ChainId, Position>> + Send;

    /// Returns up to `limit` open gaps of `source` that end after `from`, in ascending order. The
    /// last gap of a source ends at [`Gap::OPEN_END`].
    fn list_gaps(
        &self,
        source: ChainId,
        from: Position,
        limit: usize,
    ) -> impl Future<Output = Vec<Gap>> + Send;

    /// Queues an unverified bundle before it returns, behind the earlier ones of its source, and
    /// calls `report` once later. The queue of each source holds a full credit window.
    fn submit(
        &self,
        bundle: ClaimBundle,
        path: DeliveryPath,
        report: Box<dyn FnOnce(DeliveryOutcome) + Send>,
    );
}

/// The credit that one bundle takes from its source's window, beside one for each exit.
pub const BUNDLE_CREDIT_OVERHEAD: u64 = 8;
/// The most credit that a destination has outstanding for one source on each path, by default.
pub const CREDIT_WINDOW: u64 = 32_768;
/// A subscription's window holds one second of its source's quota, up to this.
pub const MAX_CREDIT_WINDOW: u64 = 8 * CREDIT_WINDOW;
