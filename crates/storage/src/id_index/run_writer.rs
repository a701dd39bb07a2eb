//! [`RunWriter`]: writes ascending entries to a run's file, one segment at a time.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use buttonwood_runtime::{File, FileSystem};
use xxhash_rust::xxh3::Xxh3Default;

use super::fingerprint::Entry;
use super::layout::{
    BLOCK_BYTES, BLOCK_FINGERPRINTS, Block, FilterBits, PAGE_ENTRIES, SEGMENT_ENTRIES, Segment,
    encode_fingerprints, encode_page, write_checksum,
};
use super::run::{IdRange, RunRecord, build_run_path};
use crate::error::{IoContext, Result};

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
    /// By written segment.
    first_fingerprints: Vec<u128>,
}

impl RunWriter {
    pub fn new(output: RunOutput, ids: IdRange) -> Self {
        Self { output, ids, entries: Vec::new(), written_count: 0, first_fingerprints: Vec::new() }
    }

    pub fn add_entry(&mut self, entry: Entry) -> Result<()> {
        self.entries.push(entry);
        if self.entries.len() == SEGMENT_ENTRIES { self.write_segment() } else { Ok(()) }
    }

    fn write_segment(&mut self) -> Result<()> {
        let Some(first) = self.entries.first() else { return Ok(()) };
        let segment =
            Segment { index: self.first_fingerprints.len(), entry_count: self.entries.len() };
        self.first_fingerprints.push(first.fingerprint);
        let pages = self.entries.chunks(PAGE_ENTRIES);
        let mut blocks = Vec::with_capacity(segment.get_end_block() - segment.get_first_block());
        blocks.extend(pages.clone().map(encode_page));
        blocks.push(encode_fingerprints(pages.map(|page| page[0].fingerprint)));
        let filter_start = blocks.len();
        blocks.resize(filter_start + segment.count_filter_blocks(), [0; _]);
        for entry in self.entries.drain(..) {
            let bits = FilterBits::new(entry.fingerprint);
            bits.add_to(&mut blocks[filter_start + bits.select_block(segment)]);
        }
        self.written_count += segment.entry_count as u64;
        self.write_blocks(blocks)
    }

    fn write_blocks(&mut self, mut blocks: Vec<Block>) -> Result<()> {
        for (block, index) in blocks.iter_mut().zip(self.output.length as usize / BLOCK_BYTES..) {
            write_checksum(block, self.output.number, index);
        }
        self.output.append_bytes(blocks.as_flattened())
    }

    /// Syncs the file. The record is invalid if the run has no entry.
    pub fn finish(mut self) -> Result<RunRecord> {
        self.write_segment()?;
        let footer = self.first_fingerprints.chunks(BLOCK_FINGERPRINTS);
        self.write_blocks(
            footer.map(|chunk| encode_fingerprints(chunk.iter().copied())).collect(),
        )?;
        let (number, checksum) = (self.output.number, self.output.sync_file()?);
        Ok(RunRecord { number, entry_count: self.written_count, ids: self.ids, checksum })
    }
}
