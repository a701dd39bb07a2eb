//! A fingerprint has 48 bits of a keyed hash of the id, the sender's first 32 bits, and 48 bits of a
//! keyed hash of both. So the senders of one id are adjacent and nearly in order, and no client can
//! aim at another's fingerprint or at one part of a filter.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{Address, TransferId};
use siphasher::sip::SipHasher24;

const HASH_BITS: u32 = 48;
const ID_SHIFT: u32 = HASH_BITS + u32::BITS;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry {
    pub fingerprint: u128,
    pub location: u64,
}

/// Random for each new store. A snapshot carries it along with the runs.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct FingerprintKey(pub [u8; 16]);

impl FingerprintKey {
    fn compute_hash(&self, bytes: &[u8]) -> u128 {
        (SipHasher24::new_with_key(&self.0).hash(bytes) >> (u64::BITS - HASH_BITS)).into()
    }

    /// Returns the fingerprint without its last hash.
    pub fn compute_lower_bound(&self, sender: Address, transfer_id: TransferId) -> u128 {
        let prefix = u32::from_be_bytes(*sender.0.first_chunk().expect("an address has 20 bytes"));
        self.compute_hash(&transfer_id.0) << ID_SHIFT | u128::from(prefix) << HASH_BITS
    }

    pub fn compute_fingerprint(&self, sender: Address, transfer_id: TransferId) -> u128 {
        let mut pair = [0; 36];
        pair[..20].copy_from_slice(&sender.0);
        pair[20..].copy_from_slice(&transfer_id.0);
        self.compute_lower_bound(sender, transfer_id) | self.compute_hash(&pair)
    }
}

/// Returns the part of `fingerprint` that depends only on the id.
pub fn get_id_hash(fingerprint: u128) -> u64 {
    (fingerprint >> ID_SHIFT) as u64
}

/// Of the `entries` that ascend from `start` and share its id, takes those with its sender's prefix,
/// `count` more, and all that share the last one's prefix. It skips the locations from `end` on.
pub fn take_senders(
    entries: impl IntoIterator<Item = Entry>,
    start: u128,
    count: usize,
    end: u64,
) -> Vec<Entry> {
    let (first_prefix, mut last_prefix, mut taken_count) =
        (start >> HASH_BITS, start >> HASH_BITS, 0);
    let is_taken = |entry: &Entry| {
        let prefix = entry.fingerprint >> HASH_BITS;
        let is_within_count = taken_count < count || prefix == last_prefix;
        (last_prefix, taken_count) = (prefix, taken_count + usize::from(prefix != first_prefix));
        is_within_count
    };
    let of_id =
        entries.into_iter().take_while(|entry| entry.fingerprint >> ID_SHIFT == start >> ID_SHIFT);
    of_id.filter(|entry| entry.location < end).take_while(is_taken).collect()
}
