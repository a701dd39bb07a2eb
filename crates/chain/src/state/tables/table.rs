//! [`Table`]: typed access to the keys of a store that start with one byte.

use std::marker::PhantomData;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{Address, ChainId, Hash, Height, Position, TokenId, decode};
use buttonwood_storage::{Store, StoreSnapshot};

pub fn decode_value<V: BorshDeserialize>(bytes: &[u8]) -> V {
    decode(bytes).expect("a checksummed value has the format in which it was stored")
}

/// The keys that start with one byte, with Borsh values.
pub struct Table<K, V> {
    pub(super) prefix: u8,
    types: PhantomData<(K, V)>,
}

/// Room for the longest key, and for every value on the hot path, without an allocation.
pub(super) type Buffer = smallvec::SmallVec<[u8; 48]>;

impl<K: OrderedKey, V: BorshSerialize + BorshDeserialize> Table<K, V> {
    pub(super) const fn new(prefix: u8) -> Self {
        Self { prefix, types: PhantomData }
    }

    pub(super) fn build_key(&self, key: &K) -> Buffer {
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

    /// Returns the values of up to `limit` keys above `after`, in key order.
    pub fn list_after(&self, store: &Store, after: Option<&K>, limit: usize) -> Vec<V> {
        let mut start = after.map_or(Buffer::from_slice(&[self.prefix]), |key| self.build_key(key));
        // A key followed by a zero byte is its successor.
        start.extend(after.map(|_| 0));
        let rows = store.scan(&start, &[self.prefix + 1], limit);
        rows.iter().map(|(_, value)| decode_value(value)).collect()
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
    TokenId: |token| u64::from(*token).to_be_bytes();
}

impl<A: OrderedKey, B: OrderedKey> OrderedKey for (A, B) {
    fn write_key(&self, bytes: &mut Buffer) {
        self.0.write_key(bytes);
        self.1.write_key(bytes);
    }
}
