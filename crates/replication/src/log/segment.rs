//! One segment file: its allocation, direct reads and synced appends. Everything here blocks.

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use buttonwood_runtime::{DIRECT_IO_ALIGNMENT_BYTES, File, FileSystem};

use super::record::{Record, encode_record};

const BLOCK_BYTES: u64 = DIRECT_IO_ALIGNMENT_BYTES as u64;
const ZERO_FILL_BYTES: u64 = 256 << 10;

pub(super) struct Segment {
    pub sequence: u64,
    /// The length up to which a write does not extend the file.
    pub capacity_bytes: u64,
    file: Arc<dyn File>,
}

/// How a segment's new blocks are prepared.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Filling {
    /// An append changes no file metadata, so its sync is cheapest. Each byte is written twice.
    Zeros,
    Sparse,
}

/// Where a record is stored.
#[derive(Clone)]
pub(super) struct Location {
    pub segment: Arc<Segment>,
    pub range: Range<u64>,
}

pub(super) fn get_segment_path(directory: &Path, sequence: u64) -> PathBuf {
    directory.join(format!("{sequence:020}.log"))
}

pub(super) fn parse_segment_name(name: &str) -> Option<u64> {
    name.strip_suffix(".log")?.parse().ok()
}

impl Segment {
    pub fn open(file_system: &dyn FileSystem, directory: &Path, sequence: u64) -> io::Result<Self> {
        let file = file_system.open_direct(&get_segment_path(directory, sequence))?;
        // The previous process may have ended between a write and its sync.
        file.sync()?;
        Ok(Self { sequence, capacity_bytes: file.get_length()? / BLOCK_BYTES * BLOCK_BYTES, file })
    }

    /// Durably creates a segment of at least `capacity_bytes`. It reuses the file of segment
    /// `recycled_sequence` if there is one.
    pub fn allocate(
        file_system: &dyn FileSystem,
        directory: &Path,
        sequence: u64,
        capacity_bytes: u64,
        filling: Filling,
        recycled_sequence: Option<u64>,
    ) -> io::Result<Self> {
        let path = get_segment_path(directory, sequence);
        match recycled_sequence {
            Some(recycled) => file_system.rename(&get_segment_path(directory, recycled), &path)?,
            None => drop(file_system.create(&path)?),
        }
        let file = file_system.open_direct(&path)?;
        let mut length = file.get_length()? / BLOCK_BYTES * BLOCK_BYTES;
        if length < capacity_bytes {
            if filling == Filling::Sparse {
                length = capacity_bytes.next_multiple_of(BLOCK_BYTES);
                file.set_length(length)?;
            }
            let zeros = vec![0; ZERO_FILL_BYTES as usize];
            while length < capacity_bytes {
                file.write_at(length, &zeros)?;
                length += ZERO_FILL_BYTES;
            }
            file.sync()?;
        }
        file_system.sync_directory(directory)?;
        Ok(Self { sequence, capacity_bytes: length, file })
    }

    pub fn read_range(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        let start = range.start / BLOCK_BYTES * BLOCK_BYTES;
        let mut bytes = vec![0; (range.end.next_multiple_of(BLOCK_BYTES) - start) as usize];
        self.file.read_at(start, &mut bytes)?;
        bytes.truncate((range.end - start) as usize);
        bytes.drain(..(range.start - start) as usize);
        Ok(bytes)
    }
}

/// The write position in the newest segment.
pub(super) struct Appender {
    pub segment: Arc<Segment>,
    pub length: u64,
    /// The contents of the last, partly filled block, which the next append writes again.
    partial_block: Vec<u8>,
}

impl Appender {
    pub fn new(segment: Segment) -> Self {
        Self { segment: Arc::new(segment), length: 0, partial_block: Vec::new() }
    }

    /// Appends `records` with one write and one sync, and returns their locations.
    pub fn append_records(&mut self, records: &[Record]) -> io::Result<Vec<Location>> {
        let mut buffer = std::mem::take(&mut self.partial_block);
        let buffer_offset = self.length - buffer.len() as u64;
        let mut locations = Vec::with_capacity(records.len());
        for record in records {
            encode_record(self.segment.sequence, record, &mut buffer);
            let end = buffer_offset + buffer.len() as u64;
            locations.push(Location { segment: self.segment.clone(), range: self.length..end });
            self.length = end;
        }
        self.partial_block = buffer[buffer.len() - (self.length % BLOCK_BYTES) as usize..].to_vec();
        buffer.resize(buffer.len().next_multiple_of(DIRECT_IO_ALIGNMENT_BYTES), 0);
        self.segment.file.write_at(buffer_offset, &buffer)?;
        self.segment.file.sync()?;
        Ok(locations)
    }
}
