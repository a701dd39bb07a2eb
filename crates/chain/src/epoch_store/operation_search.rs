//! Finds executed operations by transfer id. The id index yields candidates, and the stored operations
//! confirm them. Each search reads one snapshot, because an uncertified epoch may be replaced.

use std::sync::Arc;
use std::time::Duration;

use buttonwood_messages::ApiError;
use buttonwood_messages::chain::ClientId;
use buttonwood_protocol::{Address, Height, PaymentTerms, SignedOperation, TransferId};
use buttonwood_storage::{IdMatch, StorageError};
use futures::future::join_all;

use super::history::{EpochAccess, LOOKUPS_PER_EPOCH, group_items};
use super::{EpochStore, LOOKUP_COST, MAX_READ_LOOKUPS};
use crate::state::operation_index::{find_operation, list_sender_candidates, list_table_senders};
use crate::state::tables::{ItemLocation, OperationKey};
use crate::state::{ChainSnapshot, Epoch, EpochSource, ItemReader, report_read_failure};

/// A listing first reads this many more operations, in case some are of another id with the same hash.
const SPARE_CANDIDATE_COUNT: usize = 4;
/// A listing holds about this many candidates at a time. It reads all that share an address prefix with
/// its first or last sender, and a client can generate such addresses.
const CHUNK_CANDIDATE_COUNT: usize = 16_384;
/// The time to list and sort that many.
const CHUNK_COST: Duration = Duration::from_millis(5);

pub struct OperationSearch {
    /// For each key. An unreadable epoch fails only the keys that it may have.
    pub results: Vec<Result<Option<ItemLocation>, ApiError>>,
    /// The state that was searched.
    pub snapshot: Arc<ChainSnapshot>,
}

fn read_key(epoch: &dyn ItemReader, index: u32) -> Result<OperationKey, ApiError> {
    epoch
        .read_operation(index)
        .map(|signed| (signed.compute_sender(), signed.operation.transfer_id))
}

/// An epoch in memory has the keys of its withdrawals only. A sweep's exits name the swept wallets, not its signer.
fn get_withdrawal_key(epoch: &Epoch, index: u32) -> Option<OperationKey> {
    let exit = &epoch.executed.exits[*epoch.get_exit_indexes(index).first()? as usize];
    let payment = &exit.payment;
    (payment.terms != PaymentTerms::Sweep).then_some((payment.sender, payment.transfer_id))
}

fn find_matches(
    snapshot: &ChainSnapshot,
    keys: &[OperationKey],
) -> Result<Vec<IdMatch<ItemLocation>>, StorageError> {
    keys.iter().map(|key| find_operation(&snapshot.view, key)).collect()
}

impl EpochStore {
    /// Locates the operation of `key` in a snapshot of all that was applied before this call.
    pub async fn find_operation(
        &self,
        client: ClientId,
        key: OperationKey,
    ) -> Result<Option<ItemLocation>, ApiError> {
        self.find_operations(client, &[key]).await?.results.remove(0)
    }

    /// Returns the operation that [`Self::find_operation`] locates, even if it is not certified.
    pub async fn read_operation(
        &self,
        client: ClientId,
        key: OperationKey,
    ) -> Result<Option<SignedOperation>, ApiError> {
        let OperationSearch { mut results, snapshot } =
            self.find_operations(client, &[key]).await?;
        let Some(ItemLocation { height, index }) = results.remove(0)? else { return Ok(None) };
        let group = move || group_items(&snapshot, &[(height, index)]).map_err(report_read_failure);
        let groups = self.run_work(client, LOOKUP_COST * LOOKUPS_PER_EPOCH as u32, group).await?;
        let mut reads =
            self.read_groups(client, groups, |epoch, index| epoch.read_operation(index));
        Ok(reads.remove(0).await?.pop())
    }

    /// [`Self::find_operation`] for each of `keys`.
    pub async fn find_operations(
        &self,
        client: ClientId,
        keys: &[OperationKey],
    ) -> Result<OperationSearch, ApiError> {
        let mut chunks = keys.chunks(MAX_READ_LOOKUPS);
        let first_keys = chunks.next().unwrap_or_default().to_vec();
        let first = self.read_snapshot(client, first_keys.len(), move |snapshot| {
            Ok((find_matches(snapshot, &first_keys)?, snapshot.clone()))
        });
        let (mut matches, snapshot) = first.await?;
        for keys in chunks {
            let (cost, keys, snapshot) =
                (LOOKUP_COST * keys.len() as u32, keys.to_vec(), snapshot.clone());
            let find = move || find_matches(&snapshot, &keys).map_err(report_read_failure);
            matches.append(&mut self.run_work(client, cost, find).await?);
        }
        let mut results = Vec::from_iter(matches.iter().map(|found| match found {
            IdMatch::Exact(location) => Ok(Some(*location)),
            _ => Ok(None),
        }));
        // The newest candidate comes first, so a recent operation never waits for the object store.
        for ranks in [0..1, 1..usize::MAX] {
            let mut candidates = Vec::new();
            for (index, found) in matches.iter().enumerate() {
                if let IdMatch::Candidates(locations) = found
                    && !matches!(results[index], Ok(Some(_)))
                {
                    let locations = locations.iter().take(ranks.end).skip(ranks.start);
                    candidates.extend(locations.map(|location| (*location, index)));
                }
            }
            candidates.sort_unstable_by_key(|(location, _)| (location.height, location.index));
            let locations = Vec::from_iter(candidates.iter().map(|candidate| candidate.0));
            let stored_keys = self.read_keys(client, &snapshot, &locations).await?;
            for ((location, index), stored_key) in candidates.into_iter().zip(stored_keys) {
                match stored_key {
                    Ok(key) if key == keys[index] => results[index] = Ok(Some(location)),
                    Err(error) if matches!(results[index], Ok(None)) => results[index] = Err(error),
                    _ => {}
                }
            }
        }
        Ok(OperationSearch { results, snapshot })
    }

    /// Returns the first `count` senders of `transfer_id` above `after` in order, with their heights.
    pub async fn list_senders(
        &self,
        client: ClientId,
        transfer_id: TransferId,
        after: Option<Address>,
        count: usize,
    ) -> Result<Vec<(Address, Height)>, ApiError> {
        let mut spare_count = SPARE_CANDIDATE_COUNT;
        // `spare_count` at least doubles, so the number of entries with the id's hash bounds the loop.
        loop {
            let sender_count = count + spare_count;
            let lookup_count = 16 + sender_count.min(CHUNK_CANDIDATE_COUNT) / 2;
            let listed = self.read_snapshot(client, lookup_count, move |snapshot| {
                let view = &snapshot.view;
                let query = view.build_sender_query(
                    transfer_id,
                    after,
                    sender_count,
                    CHUNK_CANDIDATE_COUNT,
                );
                let (mut locations, next_query) = list_sender_candidates(view, &query)?;
                locations.append(&mut list_table_senders(view, transfer_id, after, count)?);
                Ok((locations, next_query, snapshot.clone()))
            });
            let (mut locations, mut next_query, snapshot) = listed.await?;
            let (mut senders, mut other_id_count) = (Vec::new(), 0);
            loop {
                locations.sort_unstable_by_key(|location| (location.height, location.index));
                let keys = self.read_keys(client, &snapshot, &locations).await?;
                for (key, location) in keys.into_iter().zip(locations) {
                    let (sender, id) = key?;
                    other_id_count += usize::from(id != transfer_id);
                    if id == transfer_id && Some(sender) > after {
                        senders.push((sender, location.height));
                    }
                }
                senders.sort_unstable();
                senders.truncate(count);
                let (Some(query), snapshot) = (next_query, snapshot.clone()) else { break };
                let list_chunk = move || {
                    list_sender_candidates(&snapshot.view, &query).map_err(report_read_failure)
                };
                (locations, next_query) = self.run_work(client, CHUNK_COST, list_chunk).await?;
            }
            if other_id_count <= spare_count {
                return Ok(senders);
            }
            spare_count = 2 * other_id_count;
        }
    }

    /// Returns the key of the operation at each of `locations`, which are sorted by height.
    async fn read_keys(
        &self,
        client: ClientId,
        snapshot: &Arc<ChainSnapshot>,
        locations: &[ItemLocation],
    ) -> Result<Vec<Result<OperationKey, ApiError>>, ApiError> {
        let cached_keys = Vec::from_iter(locations.iter().map(|it| self.get_cached_key(*it)));
        let uncached = locations.iter().zip(&cached_keys).filter(|(_, key)| key.is_none());
        let items = uncached.map(|(location, _)| (location.height, location.index)).collect();
        let mut stored_keys = self.read_stored_keys(client, snapshot, items).await?.into_iter();
        let mut take_stored_key = || stored_keys.next().expect("each item has a result");
        Ok(cached_keys.into_iter().map(|key| key.map_or_else(&mut take_stored_key, Ok)).collect())
    }

    fn get_cached_key(&self, location: ItemLocation) -> Option<OperationKey> {
        let (epoch, _) = self.caches.lock().get_epoch(location.height)?;
        get_withdrawal_key(&epoch, location.index)
    }

    async fn read_stored_keys(
        &self,
        client: ClientId,
        snapshot: &Arc<ChainSnapshot>,
        all_items: Arc<[(Height, u32)]>,
    ) -> Result<Vec<Result<OperationKey, ApiError>>, ApiError> {
        let mut keys = Vec::with_capacity(all_items.len());
        while keys.len() < all_items.len() {
            let (snapshot, items, start) = (snapshot.clone(), all_items.clone(), keys.len());
            let lookup_count = MAX_READ_LOOKUPS.min(LOOKUPS_PER_EPOCH * (items.len() - start));
            let group =
                move || group_items(&snapshot, &items[start..]).map_err(report_read_failure);
            let groups = self.run_work(client, LOOKUP_COST * lookup_count as u32, group).await?;
            // A single key's receipt needs the block rebuilt, and a crowd of statuses shares that work.
            if let ([(source @ EpochSource::Compacted { .. }, _)], &[(height, index)]) =
                (&groups[..], &all_items[..])
                && source.get_cold_archive().is_none()
            {
                let load = self.load_source(client, source.clone(), height, EpochAccess::Items);
                let key = Box::pin(load).await.map(|(epoch, _)| get_withdrawal_key(&epoch, index));
                if let Some(result) = key.transpose() {
                    return Ok(vec![result]);
                }
            }
            let counts = Vec::from_iter(groups.iter().map(|group| group.1.len()));
            let results = join_all(self.read_groups(client, groups, read_key)).await;
            for (result, count) in results.into_iter().zip(counts) {
                match result {
                    Ok(found) => keys.extend(found.into_iter().map(Ok)),
                    Err(error) => keys.extend(std::iter::repeat_n(Err(error), count)),
                }
            }
        }
        Ok(keys)
    }
}
