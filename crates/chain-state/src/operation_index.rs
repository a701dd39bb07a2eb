//! Locates an executed operation by its sender and transfer id.
//!
//! The store's id index has every operation but those that release 0.1.0 executed, which stay in the
//! table [`OPERATIONS`].

use buttonwood_protocol::{Address, Height, TransferId};
use buttonwood_storage::{
    IdMatch, LOCATION_INDEX_BITS, SenderQuery, StorageError, Store, StoreView, UnflushedId,
    decode_value,
};

use super::machine::OPERATION_COST;
use super::tables::{ItemLocation, OPERATIONS, OperationKey};

const _: () = assert!(crate::MAX_EPOCH_BYTES / 64 < 1 << LOCATION_INDEX_BITS);

fn encode_location(height: Height, index: u32) -> u64 {
    height.0 << LOCATION_INDEX_BITS | u64::from(index)
}

fn decode_location(number: u64) -> ItemLocation {
    let index = (number % (1 << LOCATION_INDEX_BITS)) as u32;
    ItemLocation { height: Height(number >> LOCATION_INDEX_BITS), index }
}

/// Indexes the `keys` of the operations at `height`, while `work` makes the epoch's other changes.
pub fn index_operations_beside<T>(
    store: &mut Store,
    keys: &[OperationKey],
    (height, timestamp_ms): (Height, u64),
    work: impl FnOnce(&mut Store) -> T,
) -> T {
    let ids = keys.iter().enumerate().map(|(index, &(sender, transfer_id))| {
        (sender, transfer_id, encode_location(height, index as u32))
    });
    let cost = OPERATION_COST * keys.len() as u32;
    store.insert_transfer_ids_beside(ids, timestamp_ms, cost, work)
}

/// Removes the operations above `height` from the id index.
pub fn truncate_operations(store: &mut Store, height: Height) {
    store.truncate_transfer_ids(encode_location(height.next(), 0));
}

pub fn has_table_operations(store: &Store) -> bool {
    !store.scan(&[OPERATIONS.prefix], &[OPERATIONS.prefix + 1], 1).is_empty()
}

/// [`find_operation`] for a store of which [`has_table_operations`] is false.
pub fn find_indexed_operation(
    view: &StoreView,
    &(sender, transfer_id): &OperationKey,
    unflushed: Option<UnflushedId>,
) -> Result<IdMatch<ItemLocation>, StorageError> {
    Ok(match view.find_transfer_id(sender, transfer_id, unflushed)? {
        IdMatch::Absent => IdMatch::Absent,
        IdMatch::Exact(number) => IdMatch::Exact(decode_location(number)),
        IdMatch::Candidates(numbers) => {
            IdMatch::Candidates(numbers.into_iter().map(decode_location).collect())
        }
    })
}

pub fn find_operation(
    view: &StoreView,
    key: &OperationKey,
) -> Result<IdMatch<ItemLocation>, StorageError> {
    match find_indexed_operation(view, key, None)? {
        found @ IdMatch::Exact(_) => Ok(found),
        found => Ok(OPERATIONS.read(view, key)?.map_or(found, IdMatch::Exact)),
    }
}

/// [`StoreView::list_transfer_id_locations`] with decoded locations.
pub fn list_sender_candidates(
    view: &StoreView,
    query: &SenderQuery,
) -> Result<(Vec<ItemLocation>, Option<SenderQuery>), StorageError> {
    let (numbers, next_query) = view.list_transfer_id_locations(query)?;
    Ok((numbers.into_iter().map(decode_location).collect(), next_query))
}

/// Locates the operations of the table's first `count` senders of `transfer_id` above `after`.
pub fn list_table_senders(
    view: &StoreView,
    transfer_id: TransferId,
    after: Option<Address>,
    count: usize,
) -> Result<Vec<ItemLocation>, StorageError> {
    let [mut start, mut end] = [after.unwrap_or(Address([0; _])), Address([u8::MAX; _])]
        .map(|sender| OPERATIONS.build_key(&(sender, transfer_id)));
    // A key followed by a zero byte is its successor.
    start.extend(after.map(|_| 0));
    end.push(0);
    Ok(view.scan(&start, &end, count)?.into_iter().map(|(_, value)| decode_value(&value)).collect())
}
