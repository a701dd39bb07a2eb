//! The index from a sender and a transfer id to a number that locates the operation.
//!
//! An entry is a keyed *fingerprint* and that number. New entries are in memory. Each flush writes
//! them as an immutable sorted *run*, and advances the merges that turn eight runs into one. A look-up
//! asks one filter of each run whose range of ids includes its id. See `journal/transfer-id-index.md`.
//!
//! The *manifest* lists the runs. It is a row of the tables, so it changes atomically with a flush.

mod cache_budget;
mod early_lookup;
mod files;
mod fingerprint;
mod layout;
mod merge;
mod recent;
mod run;
mod run_set;
mod run_writer;
mod transfer;

use buttonwood_protocol::{Address, TransferId};

pub use self::early_lookup::{IdRuns, UnflushedId};
pub(crate) use self::files::RunFiles;
pub(crate) use self::fingerprint::FingerprintKey;
use self::fingerprint::{Entry, take_senders};
pub(crate) use self::recent::RecentIds;
pub(crate) use self::run_set::{MANIFEST_KEY, RunSet};
pub(crate) use self::transfer::{RunExport, RunImport};
use crate::StoreView;
use crate::error::Result;

impl StoreView {
    /// Returns the entries in memory, newest first, each with the bound on its valid locations, and
    /// the bound for the runs.
    fn list_id_layers(&self) -> ([(&RecentIds, u64); 2], u64) {
        let (recent, frozen) = (&self.recent_ids, &self.frozen_ids);
        ([(recent, u64::MAX), (frozen, recent.older_end)], recent.older_end.min(frozen.older_end))
    }

    /// Returns the location that was inserted for `sender` and `transfer_id`. Another sender's operation
    /// with this id matches with a probability of 2^-48 if both addresses start with the same 32 bits,
    /// and any other operation with at most 2^-96.
    pub fn find_transfer_id(
        &self,
        sender: Address,
        transfer_id: TransferId,
    ) -> Result<Option<u64>> {
        self.find_transfer_id_with(sender, transfer_id, None)
    }

    /// [`Self::find_transfer_id`], given the result of an earlier search for the same pair.
    pub fn find_transfer_id_with(
        &self,
        sender: Address,
        transfer_id: TransferId,
        unflushed: Option<UnflushedId>,
    ) -> Result<Option<u64>> {
        let (runs, (layers, stored_end)) = (&self.flushed.id_runs, self.list_id_layers());
        let unflushed = unflushed.filter(|id| id.run_set_number == runs.number);
        let fingerprint = unflushed
            .map_or_else(|| runs.key.compute_fingerprint(sender, transfer_id), |id| id.fingerprint);
        for (layer, end) in layers {
            if let Some(location) = layer.find_location(fingerprint).filter(|found| *found < end) {
                return Ok(Some(location));
            }
        }
        if unflushed.is_some() {
            return Ok(None);
        }
        let result = runs.find_location(transfer_id, fingerprint, stored_end);
        self.flushed.generation.get_tracker().observe_result(result)
    }

    /// Returns the locations of the first `sender_count` senders of `transfer_id` above `after`, in
    /// any order. It may add a few others, so read each operation's sender and id.
    pub fn list_transfer_id_locations(
        &self,
        transfer_id: TransferId,
        after: Option<Address>,
        sender_count: usize,
    ) -> Result<Vec<u64>> {
        let (runs, (layers, stored_end)) = (&self.flushed.id_runs, self.list_id_layers());
        let start = runs.key.compute_lower_bound(after.unwrap_or(Address([0; _])), transfer_id);
        let stored = runs.list_senders(transfer_id, start, sender_count, stored_end);
        let mut entries: Vec<Entry> =
            self.flushed.generation.get_tracker().observe_result(stored)?;
        for (layer, end) in layers {
            entries.extend(layer.list_senders(start, sender_count, end));
        }
        entries.sort_unstable();
        Ok(take_senders(entries, start, sender_count, u64::MAX)
            .iter()
            .map(|entry| entry.location)
            .collect())
    }
}
