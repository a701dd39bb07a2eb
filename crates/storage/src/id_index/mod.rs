//! The index from a sender and a transfer id to a number that locates the operation.
//!
//! An entry is a keyed *fingerprint* and that number. New entries are in memory. Each flush writes
//! them as an immutable sorted *run*, and advances the merges that turn eight runs into one. A look-up
//! asks one filter of each run whose range of ids includes its id. A run's fingerprints are short, so the
//! caller confirms each match against the stored operation. See `journal/chain/transfer-id-index.md`.
//!
//! The *manifest* lists the runs. It is a row of the tables, so it changes atomically with a flush.

mod bloom_filter;
mod cache_budget;
mod early_lookup;
mod files;
mod fingerprint;
mod layout;
mod location;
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
pub use self::fingerprint::SenderQuery;
pub use self::location::LOCATION_INDEX_BITS;
pub(crate) use self::recent::RecentIds;
pub(crate) use self::run_set::{MANIFEST_KEY, RunSet};
pub(crate) use self::transfer::{RunExport, RunImport};
use crate::StoreView;
use crate::error::Result;

/// What the index has for a sender and a transfer id.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum IdMatch<L = u64> {
    #[default]
    Absent,
    Exact(L),
    /// At least one location, in descending order. If the pair was inserted, its location is among them.
    /// The others are of other pairs.
    Candidates(Vec<L>),
}

impl StoreView {
    /// Returns the entries in memory, newest first, each with the bound on its valid locations, and
    /// the bound for the runs.
    fn list_id_layers(&self) -> ([(&RecentIds, u64); 2], u64) {
        let (recent, frozen) = (&self.recent_ids, &self.frozen_ids);
        ([(recent, u64::MAX), (frozen, recent.older_end)], recent.older_end.min(frozen.older_end))
    }

    /// `unflushed` is the result of an earlier search for the same pair, if there was one.
    pub fn find_transfer_id(
        &self,
        sender: Address,
        transfer_id: TransferId,
        unflushed: Option<UnflushedId>,
    ) -> Result<IdMatch> {
        let (runs, (layers, stored_end)) = (&self.flushed.id_runs, self.list_id_layers());
        let unflushed = unflushed.filter(|id| id.run_set_number == runs.number);
        let long = unflushed
            .map_or_else(|| runs.key.compute_fingerprint(sender, transfer_id), |id| id.long);
        for (layer, end) in layers {
            if let Some(location) = layer.find_location(long).filter(|found| *found < end) {
                return Ok(IdMatch::Exact(location));
            }
        }
        if unflushed.is_some() {
            return Ok(IdMatch::Absent);
        }
        let mut locations = Vec::new();
        let result =
            runs.search_keys(&[(transfer_id, long.fingerprint)], |_, it| locations.push(it));
        self.flushed.generation.get_tracker().observe_result(result)?;
        locations.retain(|location| *location < stored_end);
        locations.sort_unstable_by(|left, right| right.cmp(left));
        Ok(if locations.is_empty() { IdMatch::Absent } else { IdMatch::Candidates(locations) })
    }

    /// Returns a query for this view. If `n` of the locations in all its chunks are of other ids, they
    /// include those of the first `sender_count - n` senders of `transfer_id` above `after`. They may also
    /// include other senders', so read each operation's sender and id.
    pub fn build_sender_query(
        &self,
        transfer_id: TransferId,
        after: Option<Address>,
        sender_count: usize,
        chunk_entry_count: usize,
    ) -> SenderQuery {
        let first_sender = after.unwrap_or(Address([0; _]));
        let fingerprints = self.flushed.id_runs.key.compute_sender_range(first_sender, transfer_id);
        SenderQuery { transfer_id, fingerprints, sender_count, chunk_entry_count }
    }

    /// Returns the locations of the first chunk of `query` in any order, and the query for the others.
    pub fn list_transfer_id_locations(
        &self,
        query: &SenderQuery,
    ) -> Result<(Vec<u64>, Option<SenderQuery>)> {
        let (runs, (layers, stored_end)) = (&self.flushed.id_runs, self.list_id_layers());
        let stored = runs.list_senders(query, stored_end);
        let mut entries = self.flushed.generation.get_tracker().observe_result(stored)?;
        for (layer, end) in layers {
            entries.extend(layer.list_senders(query, end));
        }
        entries.sort_unstable();
        let chunk = query.take_entries(entries, u64::MAX);
        Ok((chunk.iter().map(|entry| entry.location).collect(), query.build_next_query(&chunk)))
    }
}
