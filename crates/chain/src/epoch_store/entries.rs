//! Reads the history entries of certified epochs: by id, or all of a range.

use std::sync::Arc;

use buttonwood_messages::ApiError;
use buttonwood_messages::chain::ClientId;
use buttonwood_messages::listing::{CursorPage, EntryId, HistoryEntry};
use buttonwood_protocol::Height;
use buttonwood_runtime::FairLockGuard;
use buttonwood_storage::StorageError;
use futures::future::try_join_all;
use tokio::time::Instant;

use super::history::LOOKUPS_PER_EPOCH;
use super::{EpochStore, MAX_READ_LOOKUPS, acquire_permit};
use crate::state::{ChainSnapshot, EntryLocation, EntryReader, EpochSource, ItemReader};

/// No item adds fewer bytes to its epoch's record.
const MIN_ITEM_BYTES: usize = 80;

/// Adjacent entries are read together. This many take about as long as a read is charged.
const MAX_RUN_ENTRIES: usize = 32;

/// Locates the sources from `height` to `last_height`, as long as they are likely to hold at most
/// `max_item_count` items together. It returns at least one.
fn locate_sources(
    snapshot: &ChainSnapshot,
    (mut height, last_height): (Height, Height),
    max_item_count: usize,
) -> Result<Vec<EpochSource>, StorageError> {
    let (mut sources, mut item_count) = (Vec::new(), 0);
    while height <= last_height && sources.len() < MAX_READ_LOOKUPS / LOOKUPS_PER_EPOCH {
        let source = snapshot.locate_epoch(height)?;
        item_count += source.get_record_bytes() / MIN_ITEM_BYTES;
        if item_count > max_item_count && !sources.is_empty() {
            break;
        }
        height = source.get_heights().end().next();
        sources.push(source);
    }
    Ok(sources)
}

impl EpochStore {
    /// Bounds the memory of the calls that read pages of entries. They may wait for the object store, so
    /// they hold no permit that other reads of local data need.
    pub async fn acquire_statement_permit(
        &self,
        client: ClientId,
    ) -> Result<FairLockGuard, ApiError> {
        acquire_permit(&self.get_cold_read_limits().statements, client).await
    }

    /// Returns the entries with the sorted `ids`. After `deadline` it returns only the first of them, but
    /// at least one.
    pub async fn read_entries(
        &self,
        client: ClientId,
        ids: &[EntryId],
        deadline: Option<Instant>,
    ) -> Result<Vec<HistoryEntry>, ApiError> {
        let (chain, locate) = (self.chain.id, |id: &EntryId| EntryLocation::from_id(*id));
        let is_next = |left: &EntryId, right: &EntryId| {
            let (left, right) = (locate(left), locate(right));
            (left.height, left.kind, left.index + 1) == (right.height, right.kind, right.index)
        };
        let runs = ids.chunk_by(is_next).flat_map(|run| run.chunks(MAX_RUN_ENTRIES));
        let items = Vec::from_iter(runs.map(|run| (locate(&run[0]).height, (run[0], run.len()))));
        let read = move |epoch: &dyn ItemReader, (first_id, count): (EntryId, usize)| {
            let height = EntryLocation::from_id(first_id).height;
            EntryReader { epoch, chain, height }.read_run(first_id, count as u32)
        };
        Ok(self.read_items_until(client, &items, deadline, read).await?.concat())
    }

    /// Lists at most `max_count` of all wallets' entries that follow `after`. The next id is at a height
    /// from 1 to `last_height`. The page always has a cursor, which is above `after`.
    pub async fn list_entries(
        &self,
        client: ClientId,
        after: EntryId,
        last_height: Height,
        max_count: usize,
    ) -> Result<CursorPage<HistoryEntry, EntryId>, ApiError> {
        let (chain, first_height) =
            (self.chain.id, EntryLocation::from_id(EntryId(after.0 + 1)).height);
        let locate = move |snapshot: &Arc<ChainSnapshot>| {
            locate_sources(snapshot, (first_height, last_height), max_count)
        };
        let sources = self.read_snapshot(client, MAX_READ_LOOKUPS, locate).await?;
        let reads = sources.into_iter().map(|source| {
            let (start, end) = source.get_heights().into_inner();
            let heights = (start.max(first_height).0..=end.min(last_height).0).map(Height);
            let items = Vec::from_iter(heights.map(|height| (height, height)));
            let read = move |epoch: &dyn ItemReader, height| {
                let reader = EntryReader { epoch, chain, height };
                Ok((height, reader.list_entries(after, max_count as u32)?))
            };
            source.get_cold_archive().inspect(|archive| archive.enable_read_ahead());
            let cost = source.estimate_item_cost(max_count);
            self.read_source(client, cost, source, move |source| source.read_items(&items, read))
        });
        let mut page = CursorPage { items: Vec::new(), next: None };
        for (height, part) in try_join_all(Vec::from_iter(reads)).await?.into_iter().flatten() {
            page.items.extend(part.items);
            page.next = part.next.or(Some(EntryId(EntryLocation::compute_id_bound(height) - 1)));
            if part.next.is_some() || page.items.len() >= max_count {
                break;
            }
        }
        if page.items.len() > max_count {
            page.items.truncate(max_count);
            page.next = page.items.last().map(|entry| entry.id);
        }
        Ok(page)
    }
}
