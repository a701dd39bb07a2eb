//! A fingerprint has 34 bits of a keyed hash of the id, the sender's first 14 bits, and 16 bits of a
//! keyed hash of both, its *tag*. So the senders of one id are adjacent and nearly in order, and no
//! client can compute another's fingerprint. Different pairs may share one.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{Address, TransferId};
use buttonwood_runtime::Host;
use siphasher::sip::SipHasher24;

pub const TAG_BITS: u32 = u16::BITS;
const SENDER_BITS: u32 = 14;
const ID_SHIFT: u32 = SENDER_BITS + TAG_BITS;
/// Leaves 3 bits of the id's hash, the sender's bits, and 1 bit of the tag.
const COLLIDING_MASK: u64 = 0b111 << 61 | ((1 << SENDER_BITS) - 1) << TAG_BITS | 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry {
    pub fingerprint: u64,
    pub location: u64,
}

/// A fingerprint, followed by 16 more bits of the id's hash and 48 of the pair's. Two senders of one id
/// share it with a probability of at most 2^-64, and any other two pairs with at most 2^-114.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct LongFingerprint {
    pub fingerprint: u64,
    pub extension: u64,
}

/// Random for each new store. A snapshot carries it along with the runs.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct FingerprintKey {
    secret: [u8; 16],
    /// The bits of a fingerprint that are used: all, except in a simulation.
    mask: u64,
}

impl FingerprintKey {
    pub fn generate(host: &Host) -> Self {
        Self {
            secret: *host.get_random_seed().first_chunk().expect("a seed has 32 bytes"),
            mask: if host.get_platform().has_hash_collisions() { COLLIDING_MASK } else { u64::MAX },
        }
    }

    pub fn compute_fingerprint(&self, sender: Address, transfer_id: TransferId) -> LongFingerprint {
        let mut pair = [0; 36];
        pair[..20].copy_from_slice(&sender.0);
        pair[20..].copy_from_slice(&transfer_id.0);
        let hasher = SipHasher24::new_with_key(&self.secret);
        let (id_hash, pair_hash) = (hasher.hash(&transfer_id.0), hasher.hash(&pair));
        let prefix = u16::from_be_bytes([sender.0[0], sender.0[1]]) >> (u16::BITS - SENDER_BITS);
        let tag_mask = u64::from(u16::MAX);
        let fingerprint =
            id_hash >> ID_SHIFT << ID_SHIFT | u64::from(prefix) << TAG_BITS | pair_hash & tag_mask;
        LongFingerprint {
            fingerprint: fingerprint & self.mask,
            extension: id_hash << (u64::BITS - TAG_BITS) | pair_hash >> TAG_BITS,
        }
    }

    /// Returns the fingerprints that `transfer_id` can have with `first_sender` or a higher one.
    pub fn compute_sender_range(
        &self,
        first_sender: Address,
        transfer_id: TransferId,
    ) -> RangeInclusive<u64> {
        let first = self.compute_fingerprint(first_sender, transfer_id).fingerprint;
        first >> TAG_BITS << TAG_BITS..=first | ((1 << ID_SHIFT) - 1)
    }
}

/// Returns the part of `fingerprint` that depends only on the id.
pub fn get_id_hash(fingerprint: u64) -> u64 {
    fingerprint >> ID_SHIFT
}

/// Selects the entries of an id's first senders, one *chunk* at a time.
#[derive(Clone)]
pub struct SenderQuery {
    pub(super) transfer_id: TransferId,
    /// From [`FingerprintKey::compute_sender_range`].
    pub(super) fingerprints: RangeInclusive<u64>,
    pub(super) sender_count: usize,
    /// A chunk ends with the last entry that shares the fingerprint of the one at this count.
    pub(super) chunk_entry_count: usize,
}

impl SenderQuery {
    /// Of the `entries` that ascend from the start of its range, takes those with the first sender's
    /// prefix, `sender_count` more, and all that share the last one's prefix, up to the end of a chunk. It
    /// skips the locations from `end` on.
    pub(super) fn take_entries(
        &self,
        entries: impl IntoIterator<Item = Entry>,
        end: u64,
    ) -> Vec<Entry> {
        let mut last_fingerprint = *self.fingerprints.start();
        let (mut sender_count, mut entry_count) = (0, 0);
        let is_taken = |entry: &Entry| {
            let is_selected = sender_count < self.sender_count
                || entry.fingerprint >> TAG_BITS == last_fingerprint >> TAG_BITS;
            let is_in_chunk =
                entry_count < self.chunk_entry_count || entry.fingerprint == last_fingerprint;
            last_fingerprint = entry.fingerprint;
            sender_count += usize::from(self.is_after_first_prefix(entry));
            entry_count += 1;
            is_selected && is_in_chunk
        };
        let of_id =
            entries.into_iter().take_while(|it| self.fingerprints.contains(&it.fingerprint));
        of_id.filter(|entry| entry.location < end).take_while(is_taken).collect()
    }

    /// Returns the query for the entries after `chunk`, which this one has taken, if there may be any.
    pub(super) fn build_next_query(&self, chunk: &[Entry]) -> Option<Self> {
        let last = chunk.last().filter(|_| chunk.len() >= self.chunk_entry_count)?;
        let fingerprints = last.fingerprint.checked_add(1)?..=*self.fingerprints.end();
        let taken_count = chunk.iter().filter(|entry| self.is_after_first_prefix(entry)).count();
        let sender_count = self.sender_count.saturating_sub(taken_count);
        (!fingerprints.is_empty()).then_some(Self { fingerprints, sender_count, ..*self })
    }

    fn is_after_first_prefix(&self, entry: &Entry) -> bool {
        entry.fingerprint >> TAG_BITS != self.fingerprints.start() >> TAG_BITS
    }
}
