//! One segment file: its allocation, direct reads and synced appends. All but a write through the ring blocks.

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use buttonwood_runtime::{DIRECT_IO_ALIGNMENT_BYTES, File, FileStatus, FileSystem, WriteRing};
use bytes::Bytes;

use super::record::{BatchTrailer, Record, decode_record, encode_padding, encode_record};

const BLOCK_BYTES: u64 = DIRECT_IO_ALIGNMENT_BYTES as u64;
const ZERO_FILL_BYTES: u64 = 256 << 10;

/// Aligned, so that a direct write needs no copy, whose fresh pages would each cost a fault.
#[repr(align(4096))]
struct Zeros([u8; ZERO_FILL_BYTES as usize]);

const _: () = assert!(align_of::<Zeros>() == DIRECT_IO_ALIGNMENT_BYTES);
static ZEROS: Zeros = Zeros([0; _]);

pub(super) struct Segment {
    pub sequence: u64,
    /// The length up to which a write does not extend the file.
    pub capacity_bytes: u64,
    file: Arc<dyn File>,
    path: PathBuf,
    /// As of its opening.
    status: FileStatus,
}

/// How a segment's new blocks are prepared.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Filling {
    /// An append changes no file metadata, so its sync is cheapest. Each byte is written twice.
    Zeros,
    Sparse,
}

/// Where a record is stored, with the padding that follows it.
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
        let path = get_segment_path(directory, sequence);
        let file = file_system.open_direct(&path)?;
        // The previous process may have ended between a write and its sync.
        file.wait_for_orphaned_writes()?;
        file.sync()?;
        let status = file_system.get_status(&path)?;
        Ok(Self {
            sequence,
            capacity_bytes: status.length / BLOCK_BYTES * BLOCK_BYTES,
            file,
            path,
            status,
        })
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
        let recycle = |recycled| file_system.rename(&get_segment_path(directory, recycled), &path);
        match recycled_sequence.map(recycle) {
            Some(Ok(())) => {}
            Some(Err(error)) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => drop(file_system.create(&path)?),
        }
        let file = file_system.open_direct(&path)?;
        let mut length = file.get_length()? / BLOCK_BYTES * BLOCK_BYTES;
        if length < capacity_bytes {
            if filling == Filling::Sparse {
                length = capacity_bytes.next_multiple_of(BLOCK_BYTES);
                file.set_length(length)?;
            }
            while length < capacity_bytes {
                file.write_at(length, &ZEROS.0)?;
                length += ZERO_FILL_BYTES;
            }
            file.sync()?;
        }
        file_system.sync_directory(directory)?;
        let status = file_system.get_status(&path)?;
        Ok(Self { sequence, capacity_bytes: length, file, path, status })
    }

    /// Returns the file's status, or fails if the next start would not find this file at its path.
    pub fn check_path(&self, file_system: &dyn FileSystem) -> io::Result<FileStatus> {
        match file_system.get_status(&self.path) {
            Ok(status) if status.id == self.status.id => Ok(status),
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => {
                let cause = format!("segment {} was deleted or replaced", self.sequence);
                Err(io::Error::new(io::ErrorKind::NotFound, cause))
            }
        }
    }

    /// Returns the records that fill `range`.
    pub fn read_records(&self, range: Range<u64>) -> io::Result<Vec<Record>> {
        let bytes = self.read_range(range.clone())?;
        let (mut records, mut offset) = (Vec::new(), 0);
        while offset < bytes.len() {
            let Some((record, length)) = decode_record(self.sequence, &bytes[offset..]) else {
                let (sequence, offset) = (self.sequence, range.start + offset as u64);
                let cause = format!("segment {sequence} is corrupt at offset {offset}");
                return Err(io::Error::new(io::ErrorKind::InvalidData, cause));
            };
            records.push(record);
            offset += length;
        }
        Ok(records)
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
    last_record_offset: u64,
    salt: u64,
    /// As of the last append.
    status: FileStatus,
    /// Whether the log's one ring has selected this segment's file.
    is_selected_by_ring: bool,
}

impl Appender {
    pub fn new(segment: Segment, salt: u64) -> Self {
        let status = segment.status;
        Self {
            segment: Arc::new(segment),
            length: 0,
            last_record_offset: 0,
            salt,
            status,
            is_selected_by_ring: false,
        }
    }

    /// Appends `records` with one write and one sync, and returns their locations. Fails if the
    /// file has been deleted, replaced or overwritten, because a sync alone would still succeed.
    pub fn append_records(
        &mut self,
        file_system: &dyn FileSystem,
        records: &[Record],
    ) -> io::Result<Vec<Location>> {
        if !self.is_file_unchanged() {
            // Another program has changed the file. An older copy lacks the last record, and the
            // scan repairs damage to earlier ones.
            self.segment.read_records(self.last_record_offset..self.length)?;
        }
        let (offset, buffer, locations) = self.encode_records(records);
        self.segment.file.write_at(offset, &buffer)?;
        self.segment.file.sync()?;
        self.status = self.segment.check_path(file_system)?;
        Ok(locations)
    }

    /// Atomically replaces the empty segment's file by one with `records`, and returns their locations.
    /// Each is a batch of its own, so that damage to one hides no other.
    pub fn replace_file(
        &mut self,
        file_system: &dyn FileSystem,
        records: &[Record],
    ) -> io::Result<Vec<Location>> {
        assert_eq!(self.length, 0, "only an empty segment is replaced");
        let (mut contents, mut locations) = (Vec::new(), Vec::new());
        for record in records.chunks(1) {
            let (_, buffer, location) = self.encode_records(record);
            contents.extend_from_slice(&buffer);
            locations.extend(location);
        }
        let Segment { sequence, capacity_bytes, path, .. } = &*self.segment;
        contents.resize(self.length.max(*capacity_bytes) as usize, 0);
        self.segment.check_path(file_system)?;
        file_system.write_file_atomically(path, &contents)?;
        let directory = path.parent().expect("a segment's path has a directory");
        self.segment = Arc::new(Segment::open(file_system, directory, *sequence)?);
        (self.status, self.is_selected_by_ring) = (self.segment.status, false);
        locations.iter_mut().for_each(|location| location.segment = self.segment.clone());
        Ok(locations)
    }

    /// Returns whether the file's length and modification time are as the last append left them.
    fn is_file_unchanged(&self) -> bool {
        self.segment.file.get_status().is_ok_and(|status| status == self.status)
    }

    pub fn can_use_ring(&self) -> bool {
        self.segment.file.get_descriptor().is_some() && self.is_file_unchanged()
    }

    /// [`Self::append_records`] after [`Self::can_use_ring`], without a blocking thread. The open file keeps
    /// its path's entries in memory, so checking the path does not wait for the disk.
    ///
    /// Returns `None`, at the previous position, if the kernel could not start a worker for the write.
    pub async fn append_through_ring(
        &mut self,
        mut ring: WriteRing,
        file_system: &dyn FileSystem,
        records: &[Record],
    ) -> io::Result<Option<(WriteRing, Vec<Location>)>> {
        if !self.is_selected_by_ring {
            ring.select_file(
                self.segment.file.get_descriptor().ok_or(io::ErrorKind::Unsupported)?,
            )?;
            self.is_selected_by_ring = true;
        }
        let previous_position = (self.last_record_offset, self.length);
        let (offset, buffer, locations) = self.encode_records(records);
        let Some(ring) = ring.write_durably(offset, &buffer).await? else {
            (self.last_record_offset, self.length) = previous_position;
            return Ok(None);
        };
        self.status = self.segment.check_path(file_system)?;
        Ok(Some((ring, locations)))
    }

    /// Advances past `records`. Returns the offset and the whole blocks to write, and the locations.
    fn encode_records(&mut self, records: &[Record]) -> (u64, Bytes, Vec<Location>) {
        // Unless the buffer has to grow, its blocks are aligned in memory, and a direct write needs no copy.
        let estimated_bytes: usize = records.iter().map(Record::estimate_size_bytes).sum();
        let mut buffer = Vec::<u8>::with_capacity(estimated_bytes + 2 * DIRECT_IO_ALIGNMENT_BYTES);
        let start = buffer.as_ptr().addr().wrapping_neg() % DIRECT_IO_ALIGNMENT_BYTES;
        buffer.resize(start, 0);
        let (start_offset, mut locations) = (self.length, Vec::with_capacity(records.len()));
        for record in records {
            encode_record(self.segment.sequence, record, &mut buffer);
            if locations.len() + 1 == records.len() {
                let trailer = BatchTrailer { start_offset, salt: self.salt };
                encode_padding(self.segment.sequence, trailer, start, &mut buffer);
            }
            let end = start_offset + (buffer.len() - start) as u64;
            locations.push(Location { segment: self.segment.clone(), range: self.length..end });
            (self.last_record_offset, self.length) = (self.length, end);
        }
        (start_offset, Bytes::from(buffer).split_off(start), locations)
    }
}
