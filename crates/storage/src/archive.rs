//! The append-only archive: one byte sequence, split into segment files of a fixed size.
//!
//! A record may span segments. The archive does not record its own durable length; the tables do.

mod repair;
mod salvage;
mod start;

use std::num::NonZeroU64;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Weak};

use buttonwood_runtime::{File, FileSystem};
use parking_lot::Mutex;

pub use self::repair::ArchiveRepairer;
pub(crate) use self::start::ArchiveStart;
use crate::damage::DamageTracker;
use crate::error::{IoContext, Result, StorageError};
use crate::record::{BLOCK_BYTES, HEADER_BYTES, MAX_RECORD_BYTES, RecordLocation};

const SEGMENT_PREFIX: &str = "archive-";
/// Appends are collected up to this size before they are written to the page cache.
const WRITE_BUFFER_BYTES: usize = 128 << 10;
/// A longer record passes through one buffer of about this size, which stays in the processor's cache.
const MAX_PIECE_BYTES: usize = 2 * WRITE_BUFFER_BYTES;
const COPY_BYTES: usize = 1 << 20;

pub(crate) struct Archive {
    pub tracker: DamageTracker,
    file_system: Arc<dyn FileSystem>,
    directory: PathBuf,
    segment_bytes: u64,
    tail: Mutex<Tail>,
    pinned_starts: Mutex<Vec<Weak<u64>>>,
    /// The start up to which this process has freed disk space.
    freed_start: AtomicU64,
}

#[derive(Default)]
struct Tail {
    synced_length: u64,
    /// The bytes below this offset are in files, and `buffer` holds the rest.
    written_length: u64,
    buffer: Vec<u8>,
    /// Whether `buffer` may exceed `WRITE_BUFFER_BYTES`.
    is_write_deferred: bool,
    /// The index and file of the segment that was written last. No other segment stays open.
    segment: Option<(u64, Arc<dyn File>)>,
}

/// The part of a byte range that lies in one segment.
struct Extent {
    segment_index: u64,
    segment_offset: u64,
    /// Relative to the start of the byte range.
    range: Range<usize>,
}

impl Archive {
    /// Returns an empty archive. `directory` must exist before the first append.
    pub fn new(file_system: Arc<dyn FileSystem>, directory: &Path, segment_bytes: u64) -> Self {
        let tracker = DamageTracker::new(file_system.clone(), directory);
        let directory = directory.to_owned();
        Self {
            tracker,
            file_system,
            directory,
            segment_bytes,
            pinned_starts: Mutex::default(),
            freed_start: AtomicU64::new(0),
            tail: Mutex::default(),
        }
    }

    /// Removes the segments outside `indexes`, and returns how many remain.
    fn retain_segments(&self, indexes: Range<u64>) -> Result<u64> {
        let mut retained_count = 0;
        for name in self.file_system.list(&self.directory).with_path("list", &self.directory)? {
            let path = self.directory.join(&name);
            match parse_segment_name(&name) {
                Some(index) if indexes.contains(&index) => retained_count += 1,
                Some(_) => self.file_system.remove(&path).with_path("remove", &path)?,
                None => {}
            }
        }
        Ok(retained_count)
    }

    /// Adopts the files on disk from the offset `start` up to `length`, and removes everything else.
    pub fn recover(&self, start: u64, length: u64) -> Result<()> {
        let (first_index, segment_count) =
            (start / self.segment_bytes, length.div_ceil(self.segment_bytes));
        let retained_count = self.retain_segments(first_index..segment_count)?;
        let expected_count = segment_count.saturating_sub(first_index);
        if retained_count != expected_count {
            let cause =
                format!("found {retained_count} archive segments, expected {expected_count}");
            return Err(StorageError::corrupt(&self.directory, cause));
        }
        let mut tail = Tail { synced_length: length, written_length: length, ..Tail::default() };
        if let Some(index) = segment_count.checked_sub(1) {
            let path = self.get_segment_path(index);
            let file = self.file_system.open(&path).with_path("open", &path)?;
            let expected = length - index * self.segment_bytes;
            let found = file.get_length().with_path("read the length of", &path)?;
            if found < expected {
                let cause = format!("the length is {found} bytes, expected at least {expected}");
                return Err(StorageError::corrupt(&path, cause));
            }
            // Truncating or extending a partial page reads it.
            let last_byte = file.read_at(expected - 1, &mut [0]).with_path("read", &path);
            last_byte.map_err(StorageError::classify_read_failure)?;
            file.set_length(expected).with_path("truncate", &path)?;
            tail.segment = Some((index, file));
        }
        *self.tail.lock() = tail;
        self.tracker.ignore_blocks_before(start);
        Ok(())
    }

    pub fn get_length(&self) -> u64 {
        self.tail.lock().get_length()
    }

    pub fn append_record(&self, payload: &[u8]) -> Result<RecordLocation> {
        let length = payload.len();
        assert!(length <= MAX_RECORD_BYTES, "record length {length} exceeds {MAX_RECORD_BYTES}");
        let mut tail = self.tail.lock();
        let location = RecordLocation { offset: tail.get_length(), length: length as u32 };
        let buffered_length = length.min(MAX_PIECE_BYTES + BLOCK_BYTES);
        tail.buffer.reserve(buffered_length + HEADER_BYTES * (buffered_length / BLOCK_BYTES + 1));
        for block in location.list_blocks(0..length) {
            if tail.buffer.len() >= MAX_PIECE_BYTES && !tail.is_write_deferred {
                let mut buffer = std::mem::take(&mut tail.buffer);
                self.write_to_segments(&mut tail, &buffer)?;
                buffer.clear();
                tail.buffer = buffer;
            }
            let payload = &payload[block.payload_start..][..block.length];
            tail.buffer.extend_from_slice(&block.build_header(payload));
            tail.buffer.extend_from_slice(payload);
        }
        if tail.buffer.len() > WRITE_BUFFER_BYTES && !tail.is_write_deferred {
            self.write_buffer(&mut tail)?;
        }
        Ok(location)
    }

    /// Returns whether appends now stay in memory. That is refused while the buffer is full.
    pub fn set_write_deferral(&self, is_deferred: bool) -> bool {
        let mut tail = self.tail.lock();
        tail.is_write_deferred = is_deferred && tail.buffer.len() <= WRITE_BUFFER_BYTES;
        tail.is_write_deferred
    }

    /// Appends a piece of another archive's byte sequence.
    pub fn append_bytes(&self, bytes: &[u8]) -> Result<()> {
        let mut tail = self.tail.lock();
        self.write_buffer(&mut tail)?;
        self.write_to_segments(&mut tail, bytes)
    }

    /// Fills this empty archive with `source` from the offset `start` up to `length`. A full
    /// segment never changes, so the two share its file.
    pub fn adopt_prefix(&self, source: &Self, start: u64, length: u64) -> Result<()> {
        source.write_buffer(&mut source.tail.lock())?;
        let full_count = length / self.segment_bytes;
        let first_index = start / self.segment_bytes;
        self.skip_to_offset(if first_index < full_count {
            first_index * self.segment_bytes
        } else {
            start
        })?;
        for index in first_index..full_count {
            let path = self.get_segment_path(index);
            self.file_system
                .link(&source.get_segment_path(index), &path)
                .with_path("link", &path)?;
        }
        let shared_length = start.max(full_count * self.segment_bytes);
        self.tail.lock().written_length = shared_length;
        for offset in (shared_length..length).step_by(COPY_BYTES) {
            let count = (length - offset).min(COPY_BYTES as u64) as usize;
            self.append_bytes(&source.read_bytes(offset, count)?)?;
        }
        Ok(())
    }

    /// Reads `offsets`, at which blocks start and end, and marks an unreadable block for repair.
    pub fn read_block_bytes(&self, offsets: Range<u64>) -> Result<Vec<u8>> {
        self.read_bytes(offsets.start, (offsets.end - offsets.start) as usize)
            .map_err(|error| self.report_failed_read(offsets.start, error))
    }

    /// Returns `range` of a record's payload, and verifies the blocks that hold it, which `read_blocks`
    /// returns for their offsets.
    pub fn read_range_with(
        &self,
        location: RecordLocation,
        range: Range<usize>,
        read_blocks: impl FnOnce(Range<u64>) -> Result<Vec<u8>>,
    ) -> Result<Vec<u8>> {
        assert!(range.end <= location.get_length(), "range {range:?} exceeds {location:?}");
        let blocks = location.list_blocks(range.clone());
        let start = blocks.clone().next().map_or(0, |block| block.offset);
        let end = blocks.clone().last().map_or(0, |block| block.get_end_offset());
        let mut bytes = read_blocks(start..end)?;
        let mut length = 0;
        for block in blocks {
            let payload_index = (block.offset - start) as usize + HEADER_BYTES;
            let header = block.build_header(&bytes[payload_index..][..block.length]);
            if bytes[payload_index - HEADER_BYTES..payload_index] != header {
                return Err(self.report_corrupt_block(block.offset));
            }
            let first = range.start.saturating_sub(block.payload_start);
            let end = block.length.min(range.end - block.payload_start);
            bytes.copy_within(payload_index + first..payload_index + end, length);
            length += end - first;
        }
        bytes.truncate(length);
        Ok(bytes)
    }

    pub fn read_bytes(&self, offset: u64, length: usize) -> Result<Vec<u8>> {
        let tail = self.tail.lock();
        let (end, archive_length) = (offset.saturating_add(length as u64), tail.get_length());
        if end > archive_length {
            let cause = format!("range {offset}..{end} exceeds archive length {archive_length}");
            return Err(StorageError::corrupt(&self.directory, cause));
        }
        let mut bytes = vec![0; length];
        let file_bytes = (tail.written_length.clamp(offset, end) - offset) as usize;
        let buffer_start = offset.saturating_sub(tail.written_length) as usize;
        bytes[file_bytes..].copy_from_slice(&tail.buffer[buffer_start..][..length - file_bytes]);
        let open_segment = tail.segment.clone();
        drop(tail);
        self.read_segments(&open_segment, offset, &mut bytes[..file_bytes])?;
        Ok(bytes)
    }

    fn read_segments(
        &self,
        open_segment: &Option<(u64, Arc<dyn File>)>,
        offset: u64,
        bytes: &mut [u8],
    ) -> Result<()> {
        self.split_into_extents(offset, bytes.len()).try_for_each(|extent| {
            self.use_segment(open_segment, extent.segment_index, "read", |file| {
                file.read_at(extent.segment_offset, &mut bytes[extent.range])
            })
        })
    }

    /// Makes everything that was appended before the call durable. Calls must not overlap.
    pub fn sync(&self) -> Result<()> {
        let mut tail = self.tail.lock();
        self.write_buffer(&mut tail)?;
        let (start, end) = (tail.synced_length, tail.written_length);
        let open_segment = tail.segment.clone();
        drop(tail);
        for extent in self.split_into_extents(start, (end - start) as usize) {
            self.use_segment(&open_segment, extent.segment_index, "sync", |file| file.sync())?;
        }
        if end.div_ceil(self.segment_bytes) > start.div_ceil(self.segment_bytes) {
            self.file_system.sync_directory(&self.directory).with_path("sync", &self.directory)?;
        }
        self.tail.lock().synced_length = end;
        // It is only a hint. The scan reports a segment that is missing.
        _ = self.evict_before(start, &open_segment);
        Ok(())
    }

    /// Drops from the page cache the bytes below `offset` in the last segment that has any. Old
    /// records are rarely read, and their pages would displace the tables'.
    fn evict_before(&self, offset: u64, open_segment: &Option<(u64, Arc<dyn File>)>) -> Result<()> {
        let Some(last_offset) = offset.checked_sub(1) else { return Ok(()) };
        let end_offset = NonZeroU64::MIN.saturating_add(last_offset % self.segment_bytes);
        self.use_segment(open_segment, last_offset / self.segment_bytes, "evict", |file| {
            file.evict_from_cache(end_offset)
        })
    }

    fn write_buffer(&self, tail: &mut Tail) -> Result<()> {
        let buffer = std::mem::take(&mut tail.buffer);
        self.write_to_segments(tail, &buffer)
    }

    fn write_to_segments(&self, tail: &mut Tail, bytes: &[u8]) -> Result<()> {
        for extent in self.split_into_extents(tail.written_length, bytes.len()) {
            if extent.segment_offset == 0 {
                let path = self.get_segment_path(extent.segment_index);
                let file = self.file_system.create(&path).with_path("create", &path)?;
                tail.segment = Some((extent.segment_index, file));
            }
            self.use_segment(&tail.segment, extent.segment_index, "write", |file| {
                file.write_at(extent.segment_offset, &bytes[extent.range])
            })?;
        }
        tail.written_length += bytes.len() as u64;
        Ok(())
    }

    /// Calls `action` on segment `index`, which is opened unless it is `open_segment`.
    fn use_segment(
        &self,
        open_segment: &Option<(u64, Arc<dyn File>)>,
        index: u64,
        operation: &'static str,
        action: impl FnOnce(&dyn File) -> std::io::Result<()>,
    ) -> Result<()> {
        let result = match open_segment {
            Some((open_index, file)) if *open_index == index => action(&**file),
            _ => {
                self.file_system.open(&self.get_segment_path(index)).and_then(|file| action(&*file))
            }
        };
        result.or_else(|error| Err(error).with_path(operation, &self.get_segment_path(index)))
    }

    fn split_into_extents(&self, offset: u64, length: usize) -> impl Iterator<Item = Extent> {
        let mut start = 0;
        std::iter::from_fn(move || {
            let position = offset + start as u64;
            let segment_offset = position % self.segment_bytes;
            let range = start..length.min(start + (self.segment_bytes - segment_offset) as usize);
            start = range.end;
            let segment_index = position / self.segment_bytes;
            (!range.is_empty()).then_some(Extent { segment_index, segment_offset, range })
        })
    }

    fn get_segment_path(&self, index: u64) -> PathBuf {
        self.directory.join(format!("{SEGMENT_PREFIX}{index:08}"))
    }
}

fn parse_segment_name(name: &str) -> Option<u64> {
    name.strip_prefix(SEGMENT_PREFIX)?.parse().ok()
}

impl Tail {
    fn get_length(&self) -> u64 {
        self.written_length + self.buffer.len() as u64
    }
}

#[cfg(test)]
mod tests {
    use buttonwood_runtime::simulation::SimulatedDisk;

    use super::*;

    impl Archive {
        fn read_record(&self, location: RecordLocation) -> Result<Vec<u8>> {
            self.read_range(location, 0..location.get_length())
        }

        fn read_range(&self, location: RecordLocation, range: Range<usize>) -> Result<Vec<u8>> {
            self.read_range_with(location, range, |offsets| self.read_block_bytes(offsets))
        }
    }

    fn open_archive(disk: &SimulatedDisk, length: u64) -> Result<Archive> {
        let archive = Archive::new(Arc::new(disk.clone()), Path::new("/"), 100);
        archive.recover(0, length).map(|()| archive)
    }

    #[test]
    fn synced_records_span_segments_and_survive_power_loss_at_any_length() {
        for length in 0..400 {
            let disk = SimulatedDisk::default();
            let archive = open_archive(&disk, 0).unwrap();
            let payload: Vec<u8> = (0..length).map(|index| index as u8).collect();
            let first = archive.append_record(&payload).unwrap();
            archive.sync().unwrap();
            let synced_length = archive.get_length();
            archive.append_record(&[1; 300]).unwrap();
            archive.sync().unwrap();

            let disk = disk.copy_after_power_loss(length);
            let archive = open_archive(&disk, synced_length).unwrap();
            let second = archive.append_record(&[2; 150]).unwrap();
            assert_eq!(second.offset, synced_length);
            archive.sync().unwrap();

            let disk = disk.copy_after_power_loss(length);
            let archive = open_archive(&disk, archive.get_length()).unwrap();
            assert_eq!(archive.read_record(first).unwrap(), payload);
            assert_eq!(archive.read_record(second).unwrap(), [2; 150]);
        }
    }

    #[test]
    fn adopted_prefix_survives_power_loss_and_leaves_its_source_unchanged() {
        for length in [0, 92, 192, 250] {
            let disk = SimulatedDisk::default();
            let source = open_archive(&disk, 0).unwrap();
            let shared = source.append_record(&vec![1; length]).unwrap();
            let prefix_length = source.get_length();
            let later = source.append_record(&[2; 150]).unwrap();
            disk.create_directory(Path::new("/copy")).unwrap();
            disk.sync_directory(Path::new("/")).unwrap();
            let open_copy = |disk: &SimulatedDisk| {
                Archive::new(Arc::new(disk.clone()), Path::new("/copy"), 100)
            };
            let copy = open_copy(&disk);
            copy.adopt_prefix(&source, 0, prefix_length).unwrap();
            let own = copy.append_record(&[3; 150]).unwrap();
            copy.sync().unwrap();
            assert_eq!(source.read_record(later).unwrap(), [2; 150]);

            let recovered = open_copy(&disk.copy_after_power_loss(length as u64));
            recovered.recover(0, copy.get_length()).unwrap();
            assert_eq!(recovered.read_record(shared).unwrap(), vec![1; length]);
            assert_eq!(recovered.read_record(own).unwrap(), [3; 150]);
        }
    }

    #[test]
    fn missing_or_short_segment_is_corruption() {
        let disk = SimulatedDisk::default();
        let archive = open_archive(&disk, 0).unwrap();
        archive.append_record(&[1; 242]).unwrap();
        archive.sync().unwrap();
        assert!(matches!(open_archive(&disk, 251), Err(StorageError::Corrupt { .. })));
        disk.remove(&archive.get_segment_path(1)).unwrap();
        assert!(matches!(open_archive(&disk, 250), Err(StorageError::Corrupt { .. })));
    }

    #[test]
    fn any_range_of_a_record_is_read_from_its_own_blocks() {
        let disk = SimulatedDisk::default();
        let archive = Archive::new(Arc::new(disk.clone()), Path::new("/"), 1 << 20);
        let payload = Vec::from_iter((0..3 * BLOCK_BYTES).map(|index| (index % 251) as u8));
        let location = archive.append_record(&payload).unwrap();
        archive.sync().unwrap();
        let bounds = [0, 1, BLOCK_BYTES - 1, BLOCK_BYTES, BLOCK_BYTES + 1, payload.len()];
        for (start, end) in itertools::iproduct!(bounds, bounds).filter(|pair| pair.0 <= pair.1) {
            assert_eq!(archive.read_range(location, start..end).unwrap(), payload[start..end]);
        }
        let file = disk.open(&archive.get_segment_path(0)).unwrap();
        file.write_at(BLOCK_BYTES as u64 + 100, &[255]).unwrap();
        assert!(archive.read_range(location, 0..BLOCK_BYTES).is_ok());
        let result = archive.read_range(location, 0..BLOCK_BYTES + 1);
        assert!(matches!(result, Err(StorageError::Corrupt { .. })));
    }

    #[test]
    fn record_format_is_stable() {
        let archive = open_archive(&SimulatedDisk::default(), 0).unwrap();
        let location = archive.append_record(b"abc").unwrap();
        assert_eq!(hex::encode(archive.read_bytes(0, 11).unwrap()), "03000000aa815e2c616263");
        assert_eq!(hex::encode(borsh::to_vec(&location).unwrap()), "000000000000000003000000");
    }
}
