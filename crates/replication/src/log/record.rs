//! The format of a segment file: records of `length: u32, checksum: u32, Record`, little-endian.
//!
//! The checksum covers the segment's sequence number, so the records that a recycled file still
//! holds from its earlier use are invalid. Each write is a *batch* of whole blocks that ends with
//! a [`Record::Padding`], so that it shares no block with a synced record.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::measure_encoding;
use buttonwood_runtime::DIRECT_IO_ALIGNMENT_BYTES;

use crate::history::StoredHistory;
use crate::types::{Entry, HardState, LogId};

const HEADER_BYTES: usize = 8;
/// More than a header, two log ids, and the start and end of a padding.
const ENTRY_OVERHEAD_BYTES: usize = 128;
const CHECKSUM_OFFSET: usize = 4;

#[derive(Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) enum Record {
    /// Replaces the hard state. Every segment has one before its entries.
    HardState(Box<HardState>),
    /// Replaces all entries after `previous_id`, so truncations and purges need no record.
    Entry { previous_id: Option<LogId>, entry: Entry },
    /// Replaces the history. Once the log has one, every later segment starts with one.
    History(Box<StoredHistory>),
    /// Fills the last block of a batch. Segments of format version 1 have none.
    Padding { zeros: Vec<u8>, trailer: BatchTrailer },
}

/// The last bytes of a batch, by which a reader finds the batches after a damaged one.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct BatchTrailer {
    pub start_offset: u64,
    /// Random, and the same in a whole log. It keeps a client from forging a batch inside a command.
    pub salt: u64,
}

impl Record {
    /// Returns at least the encoded size of an entry's record.
    pub fn estimate_size_bytes(&self) -> usize {
        match self {
            Self::Entry { entry, .. } => entry.get_size_bytes() + ENTRY_OVERHEAD_BYTES,
            _ => ENTRY_OVERHEAD_BYTES,
        }
    }

    /// Returns whether an entry's index follows `previous_id` and has a successor. A 32-bit checksum
    /// alone lets one corrupt record in 2^32 through.
    fn is_well_formed(&self) -> bool {
        let Self::Entry { previous_id, entry } = self else { return true };
        let index = entry.id.index;
        index < u64::MAX && previous_id.map(|id| id.index) == index.checked_sub(1)
    }
}

fn compute_checksum(sequence: u64, payload: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&sequence.to_le_bytes());
    hasher.update(payload);
    hasher.finalize()
}

/// Appends `record` of segment `sequence` to `buffer`.
pub(super) fn encode_record(sequence: u64, record: &Record, buffer: &mut Vec<u8>) {
    let start = buffer.len();
    buffer.extend([0; HEADER_BYTES]);
    record.serialize(buffer).expect("a bounded record can be encoded in memory");
    let (header, payload) = buffer[start..].split_at_mut(HEADER_BYTES);
    let length = u32::try_from(payload.len()).expect("MAX_COMMAND_BYTES bounds a record");
    header[..CHECKSUM_OFFSET].copy_from_slice(&length.to_le_bytes());
    header[CHECKSUM_OFFSET..].copy_from_slice(&compute_checksum(sequence, payload).to_le_bytes());
}

/// Appends the record that ends a batch at a block boundary. The batch starts at `batch_start` in `buffer`.
pub(super) fn encode_padding(
    sequence: u64,
    trailer: BatchTrailer,
    batch_start: usize,
    buffer: &mut Vec<u8>,
) {
    let empty_padding = Record::Padding { zeros: Vec::new(), trailer };
    let batch_bytes = buffer.len() - batch_start + HEADER_BYTES + measure_encoding(&empty_padding);
    let zeros = vec![0; batch_bytes.next_multiple_of(DIRECT_IO_ALIGNMENT_BYTES) - batch_bytes];
    encode_record(sequence, &Record::Padding { zeros, trailer }, buffer);
}

/// Returns the checksum and the payload that the header at the start of `bytes` declares.
fn split_record(bytes: &[u8]) -> Option<(u32, &[u8])> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    Some((u32::from_le_bytes(*checksum), rest.get(..u32::from_le_bytes(*length) as usize)?))
}

/// Returns the record at the start of `bytes` and its length, or `None` if it is invalid.
pub(super) fn decode_record(sequence: u64, bytes: &[u8]) -> Option<(Record, usize)> {
    let (checksum, payload) = split_record(bytes)?;
    if compute_checksum(sequence, payload) != checksum {
        return None;
    }
    let record = borsh::from_slice(payload).ok().filter(Record::is_well_formed)?;
    Some((record, HEADER_BYTES + payload.len()))
}

/// Returns the index of the first entry in `prefix`, the first bytes of
/// segment `sequence`. The entry itself may be cut off, so its checksum is not verified.
pub(super) fn peek_first_index(sequence: u64, mut prefix: &[u8]) -> Option<u64> {
    let mut is_in_use = false;
    while let Some((record, length)) = decode_record(sequence, prefix) {
        if let Record::Entry { entry, .. } = record {
            return Some(entry.id.index);
        }
        (is_in_use, prefix) = (matches!(record, Record::HardState(_)), &prefix[length..]);
    }
    // Only an entry follows a hard state without a padding. Other bytes may be of the file's earlier use.
    let mut payload = prefix.get(HEADER_BYTES..).filter(|_| is_in_use)?;
    let (_tag, previous_id) = <(u8, Option<LogId>)>::deserialize(&mut payload).ok()?;
    previous_id.map_or(Some(0), |id| id.index.checked_add(1))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::Payload;

    #[test]
    fn the_record_format_is_frozen_and_bound_to_its_segment() {
        let record = Record::Entry {
            previous_id: Some(LogId { term: 1, index: 2 }),
            entry: Entry {
                id: LogId { term: 3, index: 3 },
                payload: Payload::Command(b"ab"[..].into()),
            },
        };
        let mut buffer = Vec::new();
        encode_record(5, &record, &mut buffer);
        let expected = "2900000070f8befb010101000000000000000200000000000000\
                        0300000000000000030000000000000002020000006162";
        assert_eq!(hex::encode(&buffer), expected);
        assert_eq!(decode_record(5, &buffer), Some((record, buffer.len())));
        assert_eq!(decode_record(6, &buffer), None);
    }

    #[test]
    fn an_entry_that_does_not_follow_its_previous_id_is_invalid_despite_its_checksum() {
        for (previous_index, index) in [(None, 1), (Some(2), 2), (Some(u64::MAX - 1), u64::MAX)] {
            let previous_id = previous_index.map(|index| LogId { term: 1, index });
            let entry = Entry { id: LogId { term: 1, index }, payload: Payload::Blank };
            let mut buffer = Vec::new();
            encode_record(5, &Record::Entry { previous_id, entry }, &mut buffer);
            assert_eq!(decode_record(5, &buffer), None);
        }
    }
}
