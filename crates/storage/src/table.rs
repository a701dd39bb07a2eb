//! [`Table`]: typed access to the keys of a store that start with one byte.

use std::marker::PhantomData;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{
    Address, ChainId, Hash, Height, Position, RecordKey, TokenId, TransferId, decode,
};

use crate::error::Result;
use crate::sorted_runs::RunEntry;
use crate::{Store, StoreView};

pub fn decode_value<V: BorshDeserialize>(bytes: &[u8]) -> V {
    decode(bytes).expect("a checksummed value has the format in which it was stored")
}

/// The keys that start with one byte, with Borsh values.
pub struct Table<K, V> {
    pub prefix: u8,
    types: PhantomData<fn(K, V)>,
}

/// Room for the longest key, and for every value on the hot path, without an allocation.
pub type KeyBuffer = smallvec::SmallVec<[u8; 48]>;

fn encode_value(value: &impl BorshSerialize) -> KeyBuffer {
    let mut bytes = KeyBuffer::new();
    value.serialize(&mut bytes).expect("a value can be encoded in memory");
    bytes
}

impl<K: OrderedKey, V: BorshSerialize + BorshDeserialize> Table<K, V> {
    pub const fn new(prefix: u8) -> Self {
        Self { prefix, types: PhantomData }
    }

    pub fn build_key(&self, key: &K) -> KeyBuffer {
        let mut bytes = KeyBuffer::from_slice(&[self.prefix]);
        key.write_key(&mut |part| bytes.extend_from_slice(part));
        bytes
    }

    pub fn get(&self, store: &Store, key: &K) -> Option<V> {
        store.get(&self.build_key(key)).map(|value| decode_value(&value))
    }

    pub fn contains_key(&self, store: &Store, key: &K) -> bool {
        store.get(&self.build_key(key)).is_some()
    }

    pub fn read(&self, view: &StoreView, key: &K) -> Result<Option<V>> {
        Ok(view.get(&self.build_key(key))?.map(|value| decode_value(&value)))
    }

    /// [`Self::read`] for a read without which the state cannot advance. Panics on a failure.
    pub fn read_or_stop(&self, view: &StoreView, key: &K) -> Option<V> {
        view.stop_on_failure(self.read(view, key))
    }

    pub fn put(&self, store: &mut Store, key: &K, value: &V) {
        store.put(&self.build_key(key), &encode_value(value));
    }

    /// Writes `rows`, on another thread if `estimated_cost` is high, while `work` makes other changes.
    /// `work` must neither use this table nor freeze the store.
    ///
    /// The keys ascend strictly and have at most 30 bytes. A value has at most 16, and `None` deletes its row. A
    /// table that is written this way is written in no other.
    pub fn write_sorted_beside<T>(
        &self,
        store: &mut Store,
        rows: impl Iterator<Item = (K, Option<V>)> + Send,
        estimated_cost: Duration,
        work: impl FnOnce(&mut Store) -> T,
    ) -> T {
        let entries = rows.map(|(key, value)| {
            let mut entry = RunEntry::new();
            entry.extend_key(&[self.prefix]);
            key.write_key(&mut |part| entry.extend_key(part));
            if let Some(value) = value {
                entry.set_value(|free| value.serialize(free));
            }
            entry
        });
        store.write_run_beside(self.prefix, entries, estimated_cost, work)
    }

    pub fn delete(&self, store: &mut Store, key: &K) {
        store.delete(&self.build_key(key));
    }

    /// Returns the values of up to `limit` keys above `after`, in key order.
    pub fn list_after(&self, store: &Store, after: Option<&K>, limit: usize) -> Vec<V> {
        let mut start =
            after.map_or(KeyBuffer::from_slice(&[self.prefix]), |key| self.build_key(key));
        // A key followed by a zero byte is its successor.
        start.extend(after.map(|_| 0));
        let rows = store.scan(&start, &[self.prefix + 1], limit);
        rows.iter().map(|(_, value)| decode_value(value)).collect()
    }

    /// Returns the value of the smallest key from `start` up to, but not including, `end`.
    pub fn find_first(&self, view: &StoreView, start: &K, end: &K) -> Result<Option<V>> {
        let rows = view.scan(&self.build_key(start), &self.build_key(end), 1)?;
        Ok(rows.first().map(|(_, value)| decode_value(value)))
    }
}

/// A key whose bytes sort as its values do.
pub trait OrderedKey {
    fn write_key(&self, append: &mut impl FnMut(&[u8]));
}

macro_rules! implement_ordered_key {
    ($($key:ty: |$value:ident| $bytes:expr;)*) => {
        $(impl OrderedKey for $key {
            #[inline(always)]
            fn write_key(&self, append: &mut impl FnMut(&[u8])) {
                let $value = self;
                append(&$bytes);
            }
        })*
    };
}

implement_ordered_key! {
    (): |_unit| [];
    u32: |number| number.to_be_bytes();
    u64: |number| number.to_be_bytes();
    Hash: |hash| *hash;
    Address: |address| address.0;
    RecordKey: |key| key.0;
    ChainId: |chain| chain.0.to_be_bytes();
    Height: |height| height.0.to_be_bytes();
    Position: |position| position.0.to_be_bytes();
    TokenId: |token| u64::from(*token).to_be_bytes();
}

impl<A: OrderedKey, B: OrderedKey> OrderedKey for (A, B) {
    #[inline(always)]
    fn write_key(&self, append: &mut impl FnMut(&[u8])) {
        self.0.write_key(append);
        self.1.write_key(append);
    }
}

/// The transfer id comes first, so that one range holds every sender of an id.
impl OrderedKey for (Address, TransferId) {
    fn write_key(&self, append: &mut impl FnMut(&[u8])) {
        append(&self.1.0);
        self.0.write_key(append);
    }
}
