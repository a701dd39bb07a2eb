//! Reads a whole segment at a start. Damage costs only the rest of the batch that it is in.

use std::io;
use std::ops::Range;
use std::time::Duration;

use buttonwood_protocol::decode;
use buttonwood_runtime::DIRECT_IO_ALIGNMENT_BYTES as BLOCK_BYTES;
use buttonwood_storage::indicates_damage;

use super::record::{BatchTrailer, Record, decode_record};
use super::segment::Segment;

/// An error of the device may be transient, so the blocks that have failed are read again after each.
const READ_RETRY_DELAYS_MS: [u64; 4] = [0, 20, 200, 2000];

pub(super) struct SegmentContents {
    sequence: u64,
    /// With zeros for each unreadable block.
    pub bytes: Vec<u8>,
    pub has_unreadable_blocks: bool,
}

impl SegmentContents {
    /// Blocks.
    pub fn read(segment: &Segment) -> io::Result<Self> {
        let Segment { sequence, capacity_bytes, .. } = *segment;
        let read_range = |range| match segment.read_range(range) {
            Err(error) if indicates_damage(&error) => Ok(None),
            result => result.map(Some),
        };
        if let Some(bytes) = read_range(0..capacity_bytes)? {
            return Ok(Self { sequence, bytes, has_unreadable_blocks: false });
        }
        let mut bytes = vec![0; capacity_bytes as usize];
        let mut offsets = Vec::from_iter((0..bytes.len()).step_by(BLOCK_BYTES));
        for delay_ms in READ_RETRY_DELAYS_MS {
            std::thread::sleep(Duration::from_millis(delay_ms));
            for offset in std::mem::take(&mut offsets) {
                match read_range(offset as u64..(offset + BLOCK_BYTES) as u64)? {
                    Some(block) => bytes[offset..][..BLOCK_BYTES].copy_from_slice(&block),
                    None => offsets.push(offset),
                }
            }
            let Some(offset) = offsets.first() else { break };
            tracing::warn!(sequence, offset, "a block of a log segment is unreadable");
        }
        Ok(Self { sequence, bytes, has_unreadable_blocks: !offsets.is_empty() })
    }

    /// Calls `visit` with each valid record and its range, which includes the padding after it. `salt`
    /// is the saved one or that of the log's earlier segments, and then that of this one.
    pub fn visit_records(&self, salt: &mut Option<u64>, mut visit: impl FnMut(Record, Range<u64>)) {
        let mut end = 0;
        loop {
            let mut records = self.iterate_records(end).peekable();
            while let Some((record, range)) = records.next() {
                end = range.end;
                let padding = records.next_if(|(next, _)| matches!(next, Record::Padding { .. }));
                if let Some((Record::Padding { trailer, .. }, padding_range)) = padding {
                    (*salt, end) = (Some(trailer.salt), padding_range.end);
                }
                visit(record, range);
            }
            let Some(start) = self.find_next_batch(end, *salt) else { return };
            tracing::warn!(self.sequence, offset = end, "skipped a corrupt batch of a log segment");
            end = start;
        }
    }

    /// Iterates over the records from `offset` up to the first invalid one.
    pub fn iterate_records(&self, mut offset: u64) -> impl Iterator<Item = (Record, Range<u64>)> {
        std::iter::from_fn(move || {
            let (record, length) = decode_record(self.sequence, &self.bytes[offset as usize..])?;
            offset += length as u64;
            Some((record, offset - length as u64..offset))
        })
    }

    /// Returns the start of the first complete batch after the invalid record at `offset`.
    fn find_next_batch(&self, offset: u64, salt: Option<u64>) -> Option<u64> {
        let first_end = (offset as usize + 1).next_multiple_of(BLOCK_BYTES);
        (first_end..=self.bytes.len()).step_by(BLOCK_BYTES).find_map(|end| {
            let trailer: BatchTrailer =
                decode(&self.bytes[end - size_of::<BatchTrailer>()..end]).ok()?;
            // The file of segment 0 holds no commands from an earlier use.
            let is_batch = salt.map_or(self.sequence == 0, |salt| salt == trailer.salt)
                && (offset + 1..end as u64).contains(&trailer.start_offset)
                && self.iterate_records(trailer.start_offset).any(|(record, range)| {
                    range.end == end as u64 && matches!(record, Record::Padding { .. })
                });
            is_batch.then_some(trailer.start_offset)
        })
    }
}
