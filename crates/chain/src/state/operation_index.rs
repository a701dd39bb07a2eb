//! Locates an executed operation by its sender and transfer id.
//!
//! The store's id index has every operation but those that release 0.1.0 executed, which stay in the
//! table [`OPERATIONS`].

use buttonwood_protocol::{Address, Height, SignedOperation, TransferId};
use buttonwood_storage::{StorageError, Store, StoreView, UnflushedId, decode_value};

use super::machine::OPERATION_COST;
use super::tables::{ItemLocation, OPERATIONS, OperationKey};

/// A stored location is the height, followed by this many bits of the index in the epoch.
const OPERATION_INDEX_BITS: u32 = 24;
const _: () = assert!(crate::sequencer::MAX_EPOCH_BYTES / 64 < 1 << OPERATION_INDEX_BITS);
/// A listing reads this many more operations, in case some are of another id with the same hash.
const SPARE_CANDIDATE_COUNT: usize = 4;

fn encode_location(height: Height, index: u32) -> u64 {
    height.0 << OPERATION_INDEX_BITS | u64::from(index)
}

fn decode_location(number: u64) -> ItemLocation {
    let index = (number % (1 << OPERATION_INDEX_BITS)) as u32;
    ItemLocation { height: Height(number >> OPERATION_INDEX_BITS), index }
}

/// Indexes the `operations` of the epoch at `height`, while `work` makes the epoch's other changes.
pub fn index_operations_beside<T>(
    store: &mut Store,
    operations: &[SignedOperation],
    (height, timestamp_ms): (Height, u64),
    work: impl FnOnce(&mut Store) -> T,
) -> T {
    let ids = operations.iter().enumerate().map(|(index, signed)| {
        let location = encode_location(height, index as u32);
        (signed.compute_sender(), signed.operation.transfer_id, location)
    });
    let cost = OPERATION_COST * operations.len() as u32;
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
) -> Result<Option<ItemLocation>, StorageError> {
    Ok(view.find_transfer_id_with(sender, transfer_id, unflushed)?.map(decode_location))
}

pub fn find_operation(
    view: &StoreView,
    key: &OperationKey,
) -> Result<Option<ItemLocation>, StorageError> {
    match find_indexed_operation(view, key, None)? {
        None => OPERATIONS.read(view, key),
        location => Ok(location),
    }
}

/// Locates the operations of the first `count` senders of `transfer_id` above `after`, among others.
pub fn list_sender_candidates(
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
    let rows = view.scan(&start, &end, count)?.into_iter().map(|(_, value)| decode_value(&value));
    let indexed =
        view.list_transfer_id_locations(transfer_id, after, count + SPARE_CANDIDATE_COUNT)?;
    Ok(indexed.into_iter().map(decode_location).chain(rows).collect())
}
