//! [`RunWriter`]: writes ascending entries to a run's file, one segment at a time.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use buttonwood_runtime::{File, FileSystem};
use xxhash_rust::xxh3::Xxh3Default;

use super::fingerprint::Entry;
use super::layout::{PAGE_ENTRIES, SEGMENT_ENTRIES, Segment, compute_checksum};
use super::run::{IdRange, RunRecord, build_run_path};
use crate::error::{IoContext, Result};

const WRITE_BUFFER_BYTES: usize = 256 << 10;

/// A run's file while it is written, with the checksum of its bytes so far.
pub struct RunOutput {
    pub number: u64,
    pub path: PathBuf,
    file: Arc<dyn File>,
    length: u64,
    hasher: Box<Xxh3Default>,
}

impl RunOutput {
    pub fn create(file_system: &dyn FileSystem, directory: &Path, number: u64) -> Result<Self> {
        let path = build_run_path(directory, number);
        let file = file_system.create(&path).with_path("create", &path)?;
        Ok(Self { number, path, file, length: 0, hasher: Box::default() })
    }

    pub fn append_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        self.file.write_at(self.length, bytes).with_path("write", &self.path)?;
        self.hasher.update(bytes);
        self.length += bytes.len() as u64;
        Ok(())
    }

    /// Returns the checksum. The caller syncs the directory.
    pub fn sync_file(&self) -> Result<u128> {
        self.file.sync().with_path("sync", &self.path).map(|()| self.hasher.digest128())
    }
}

pub struct RunWriter {
    pub output: RunOutput,
    ids: IdRange,
    /// Of the segment that is not written yet.
    entries: Vec<Entry>,
    written_count: u64,
    /// By encoded segment.
    last_fingerprints: Vec<u64>,
    /// The encoded bytes that follow those of `output`.
    buffer: Vec<u8>,
}

impl RunWriter {
    /// `ids` covers every entry that will be added.
    pub fn new(output: RunOutput, ids: IdRange) -> Self {
        let (entries, last_fingerprints, buffer) = Default::default();
        Self { output, ids, entries, written_count: 0, last_fingerprints, buffer }
    }

    pub fn add_entry(&mut self, entry: Entry) -> Result<()> {
        self.entries.push(entry);
        if self.entries.len() == SEGMENT_ENTRIES { self.write_segment() } else { Ok(()) }
    }

    fn write_segment(&mut self) -> Result<()> {
        let Some(last) = self.entries.last() else { return Ok(()) };
        let start = self.last_fingerprints.last().copied().unwrap_or(0);
        let segment =
            Segment::new(self.entries.len(), start..=last.fingerprint, self.ids.locations);
        self.last_fingerprints.push(last.fingerprint);
        let mut payloads = vec![segment.encode_filter(&self.entries)];
        payloads.extend(self.entries.chunks(PAGE_ENTRIES).map(|page| segment.encode_page(page)));
        payloads.iter().for_each(|payload| self.append_payload(payload));
        self.entries.clear();
        self.written_count += segment.entry_count as u64;
        if self.buffer.len() >= WRITE_BUFFER_BYTES { self.write_buffer() } else { Ok(()) }
    }

    fn append_payload(&mut self, payload: &[u8]) {
        let offset = self.output.length + self.buffer.len() as u64;
        self.buffer.extend(payload);
        self.buffer.extend(compute_checksum(payload, self.output.number, offset));
    }

    fn write_buffer(&mut self) -> Result<()> {
        self.output.append_bytes(&self.buffer).map(|()| self.buffer.clear())
    }

    /// Syncs the file. The record is invalid if the run has no entry.
    pub fn finish(mut self) -> Result<RunRecord> {
        self.write_segment()?;
        let footer = Vec::from_iter(self.last_fingerprints.iter().flat_map(|it| it.to_le_bytes()));
        self.append_payload(&footer);
        self.write_buffer()?;
        let (number, checksum) = (self.output.number, self.output.sync_file()?);
        Ok(RunRecord { number, entry_count: self.written_count, ids: self.ids, checksum })
    }
}
