//! The layout of a chain's store: each table's key and value, and the look-ups on it.

use std::marker::PhantomData;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_merkle::map::{NodeSource, StoredNode};
use buttonwood_protocol::{
    Address, Amount, ChainId, Hash, Height, Position, TokenId, TokenSupply, TransferId,
    VersionedPolicy, decode,
};
use buttonwood_storage::{RecordLocation, Store, StoreSnapshot};

use super::machine::MachineSnapshot;

pub const SNAPSHOT: Table<(), MachineSnapshot> = Table::new(1);
/// The nodes of the three Merkle maps.
pub const MAP_NODES: Table<Hash, StoredNode> = Table::new(2);
/// Nonzero balances only.
pub const BALANCES: Table<(Address, TokenId), Amount> = Table::new(3);
/// The chain's own tokens, by index.
pub const SUPPLIES: Table<u32, TokenSupply> = Table::new(4);
pub const OPERATIONS: Table<OperationKey, ItemLocation> = Table::new(5);
/// By source and the last position of the run.
pub const CLAIM_RUNS: Table<(ChainId, Position), ClaimRun> = Table::new(6);
pub const EPOCHS: Table<Height, EpochLocation> = Table::new(7);
/// The certificates up to `stored_height`.
pub const CERTIFICATES: Table<Height, RecordLocation> = Table::new(8);
/// Each epoch that has exits, by the position of its last exit.
pub const EXIT_EPOCHS: Table<Position, Height> = Table::new(9);
/// Each epoch up to `stored_height` that is within quota, by a destination and the position of its
/// last automatic exit to that destination.
pub const DELIVERY_EPOCHS: Table<(ChainId, Position), Height> = Table::new(10);
/// The prefixes of the two posting indexes in `wallet_index.rs`.
pub const ENTRY_INDEX_PREFIX: u8 = 11;
pub const RECIPIENT_INDEX_PREFIX: u8 = 12;
/// Absent until the policy is first set.
pub const POLICY: Table<(), VersionedPolicy> = Table::new(20);

/// Stored with the transfer id first, so that one range holds every sender of an id.
type OperationKey = (Address, TransferId);

/// An operation or a credit, by its epoch and its index there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ItemLocation {
    pub height: Height,
    pub index: u32,
}

/// Credits with consecutive positions and consecutive indexes in one epoch.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct ClaimRun {
    pub first_position: Position,
    pub first_credit: ItemLocation,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct EpochLocation {
    /// An encoded `EpochRecord`.
    pub record: RecordLocation,
    /// An encoded `EpochLayout`.
    pub layout: RecordLocation,
    pub first_position: Position,
    pub exit_count: u32,
    pub operation_count: u32,
    pub witness_bytes: u32,
    /// By level, the perfect subtrees of the exit tree that end with this epoch.
    pub completed_subtrees: Vec<Hash>,
}

/// Returns where `position` of `source` was credited, if it was.
pub fn find_claim(store: &Store, source: ChainId, position: Position) -> Option<ItemLocation> {
    let run = CLAIM_RUNS.find_first(store, &(source, position), &(source, Position(u64::MAX)))?;
    let offset = position.0.checked_sub(run.first_position.0)?;
    Some(ItemLocation { index: run.first_credit.index + offset as u32, ..run.first_credit })
}

/// Returns the location of the applied epoch at `height`.
pub fn locate_epoch(store: &Store, height: Height) -> EpochLocation {
    EPOCHS.get(store, &height).expect("the epoch is applied")
}

/// Returns the height of the first epoch with an exit at or after `position`.
pub fn find_exit_height(store: &Store, position: Position) -> Option<Height> {
    EXIT_EPOCHS.find_first(store, &position, &Position(u64::MAX))
}

/// Returns, in order, up to `limit` of the senders above `after` that have used `transfer_id`.
pub fn list_senders(
    store: &Store,
    transfer_id: TransferId,
    after: Option<Address>,
    limit: usize,
) -> Vec<(Address, Height)> {
    let [mut start, mut end] = [after.unwrap_or(Address([0; _])), Address([u8::MAX; _])]
        .map(|sender| OPERATIONS.build_key(&(sender, transfer_id)));
    // A key followed by a zero byte is its successor.
    start.extend(after.map(|_| 0));
    end.push(0);
    let decode_row = |key: &[u8], value: &[u8]| {
        let sender = Address(*key.last_chunk().expect("the key ends with a sender"));
        (sender, decode_value::<ItemLocation>(value).height)
    };
    store.scan(&start, &end, limit).iter().map(|(key, value)| decode_row(key, value)).collect()
}

/// Returns up to `limit` nonzero balances of `wallet`, in token order.
pub fn list_balances(store: &Store, wallet: Address, limit: usize) -> Vec<(TokenId, Amount)> {
    let build_key = |issuer| BALANCES.build_key(&(wallet, TokenId { issuer, index: 0 }));
    let rows = store.scan(&build_key(ChainId(0)), &build_key(ChainId(u32::MAX)), limit);
    rows.iter().map(|(key, value)| (decode_balance_key(key).1, decode_value(value))).collect()
}

/// Returns up to `limit` nonzero balances in key order from `first`, of the wallets whose address
/// starts with a byte up to `last_address_byte`.
pub fn list_balances_from(
    store: &Store,
    first: (Address, TokenId),
    last_address_byte: u8,
    limit: usize,
) -> Vec<((Address, TokenId), Amount)> {
    let end = (u16::from_be_bytes([BALANCES.prefix, last_address_byte]) + 1).to_be_bytes();
    let rows = store.scan(&BALANCES.build_key(&first), &end, limit);
    rows.iter().map(|(key, value)| (decode_balance_key(key), decode_value(value))).collect()
}

fn decode_balance_key(key: &[u8]) -> (Address, TokenId) {
    let wallet = *key[1..].first_chunk().expect("a wallet follows the prefix");
    let token = u64::from_be_bytes(*key.last_chunk().expect("the key ends with a token"));
    (Address(wallet), TokenId { issuer: ChainId((token >> 32) as u32), index: token as u32 })
}

/// Loads the Merkle maps' nodes from the store.
pub struct StoredNodes<'a>(pub &'a Store);

impl NodeSource for StoredNodes<'_> {
    fn load_node(&self, hash: &Hash) -> Option<StoredNode> {
        MAP_NODES.get(self.0, hash)
    }
}

pub fn decode_value<V: BorshDeserialize>(bytes: &[u8]) -> V {
    decode(bytes).expect("a checksummed value has the format in which it was stored")
}

/// The keys that start with one byte, with Borsh values.
pub struct Table<K, V> {
    prefix: u8,
    types: PhantomData<(K, V)>,
}

/// Room for the longest key, and for every value on the hot path, without an allocation.
type Buffer = smallvec::SmallVec<[u8; 48]>;

impl<K: OrderedKey, V: BorshSerialize + BorshDeserialize> Table<K, V> {
    const fn new(prefix: u8) -> Self {
        Self { prefix, types: PhantomData }
    }

    fn build_key(&self, key: &K) -> Buffer {
        let mut bytes = Buffer::from_slice(&[self.prefix]);
        key.write_key(&mut bytes);
        bytes
    }

    pub fn get(&self, store: &Store, key: &K) -> Option<V> {
        store.get(&self.build_key(key)).map(|value| decode_value(&value))
    }

    /// See [`Store::get_since`].
    pub fn get_since(
        &self,
        store: &Store,
        key: &K,
        absent_from: Option<&StoreSnapshot>,
    ) -> Option<V> {
        store.get_since(&self.build_key(key), absent_from).map(|value| decode_value(&value))
    }

    pub fn is_in_snapshot(&self, snapshot: &StoreSnapshot, key: &K) -> bool {
        snapshot.get(&self.build_key(key)).is_some()
    }

    pub fn put(&self, store: &mut Store, key: &K, value: &V) {
        let mut bytes = Buffer::new();
        value.serialize(&mut bytes).expect("a value can be encoded in memory");
        store.put(&self.build_key(key), &bytes);
    }

    pub fn delete(&self, store: &mut Store, key: &K) {
        store.delete(&self.build_key(key));
    }

    /// Returns the value of the smallest key from `start` up to, but not including, `end`.
    pub fn find_first(&self, store: &Store, start: &K, end: &K) -> Option<V> {
        let rows = store.scan(&self.build_key(start), &self.build_key(end), 1);
        rows.first().map(|(_, value)| decode_value(value))
    }
}

/// A key whose bytes sort as its values do.
pub trait OrderedKey {
    fn write_key(&self, bytes: &mut Buffer);
}

macro_rules! implement_ordered_key {
    ($($key:ty: |$value:ident| $bytes:expr;)*) => {
        $(impl OrderedKey for $key {
            fn write_key(&self, bytes: &mut Buffer) {
                let $value = self;
                bytes.extend_from_slice(&$bytes);
            }
        })*
    };
}

implement_ordered_key! {
    (): |_unit| [];
    u32: |number| number.to_be_bytes();
    Hash: |hash| *hash;
    Address: |address| address.0;
    ChainId: |chain| chain.0.to_be_bytes();
    Height: |height| height.0.to_be_bytes();
    Position: |position| position.0.to_be_bytes();
    TokenId: |token| (u64::from(token.issuer.0) << 32 | u64::from(token.index)).to_be_bytes();
}

impl OrderedKey for OperationKey {
    fn write_key(&self, bytes: &mut Buffer) {
        bytes.extend_from_slice(&self.1.0);
        self.0.write_key(bytes);
    }
}

impl<A: OrderedKey, B: OrderedKey> OrderedKey for (A, B) {
    fn write_key(&self, bytes: &mut Buffer) {
        self.0.write_key(bytes);
        self.1.write_key(bytes);
    }
}
