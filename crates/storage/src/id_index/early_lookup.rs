//! Searches the runs ahead of time, outside the ordered stage that needs the answer.
//!
//! The runs change only with a flush, so a later view mostly has the same ones, and then needs to
//! search only the entries in memory.

use std::sync::{Arc, Weak};

use buttonwood_protocol::{Address, TransferId};

use super::RunSet;
use super::fingerprint::LongFingerprint;
use crate::StoreView;

/// The runs of a view. It does not keep them alive.
#[derive(Clone, Default)]
pub struct IdRuns(Weak<RunSet>);

/// Says that one set of runs lacks one pair of a sender and a transfer id.
#[derive(Clone, Copy)]
pub struct UnflushedId {
    pub(super) run_set_number: u64,
    pub(super) long: LongFingerprint,
}

impl StoreView {
    pub fn get_id_runs(&self) -> IdRuns {
        IdRuns(Arc::downgrade(&self.flushed.id_runs))
    }
}

impl IdRuns {
    /// Returns a result for each of `pairs`, for [`StoreView::find_transfer_id`]. It is `None` if the
    /// runs may have the pair, have been replaced or cannot be read. The later look-up then searches them itself.
    pub fn search_pairs(&self, pairs: &[(Address, TransferId)]) -> Vec<Option<UnflushedId>> {
        let search_runs = |runs: Arc<RunSet>| {
            let (keys, mut results): (Vec<_>, Vec<_>) = pairs
                .iter()
                .map(|&(sender, id)| {
                    let long = runs.key.compute_fingerprint(sender, id);
                    (
                        (id, long.fingerprint),
                        Some(UnflushedId { run_set_number: runs.number, long }),
                    )
                })
                .unzip();
            runs.search_keys(&keys, |index, _| results[index] = None).ok()?;
            Some(results)
        };
        self.0.upgrade().and_then(search_runs).unwrap_or_else(|| vec![None; pairs.len()])
    }
}
