//! [`Run`]: reads one immutable file of sorted entries.

use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::TransferId;
use buttonwood_runtime::{File, FileSystem};

use super::fingerprint::Entry;
use super::layout::{
    BLOCK_BYTES, BLOCK_FINGERPRINTS, Block, FilterBits, PAGE_ENTRIES, SEGMENT_ENTRIES,
    SEGMENT_TRAILER_BLOCKS, Segment, decode_entry, get_fingerprints, has_valid_checksum,
};
use crate::error::{IoContext, Result, StorageError};

pub const RUN_FILE_PREFIX: &str = "ids-";

pub fn build_run_path(directory: &Path, number: u64) -> PathBuf {
    directory.join(format!("{RUN_FILE_PREFIX}{number}"))
}

/// The ids that a run covers.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct IdRange {
    /// Whether they start with their time. Others are kept apart, since one would widen the range.
    pub has_time_prefixes: bool,
    pub min_id: TransferId,
    pub max_id: TransferId,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct RunRecord {
    pub number: u64,
    /// At least 1.
    pub entry_count: u64,
    pub ids: IdRange,
    /// The XXH3 of the whole file.
    pub checksum: u128,
}

/// The blocks of a run's filters and page indexes that have been read.
pub struct TrailerCache(Box<[OnceLock<Box<Block>>]>);

impl TrailerCache {
    fn get_slot(&self, segment: Segment, index: usize) -> &OnceLock<Box<Block>> {
        &self.0[segment.index * SEGMENT_TRAILER_BLOCKS + index]
    }
}

pub struct Run {
    pub record: RunRecord,
    pub path: Arc<PathBuf>,
    pub file_bytes: u64,
    file: Arc<dyn File>,
    /// By segment.
    first_fingerprints: Vec<u128>,
}

impl Run {
    pub fn open(file_system: &dyn FileSystem, directory: &Path, record: RunRecord) -> Result<Self> {
        let path = Arc::new(build_run_path(directory, record.number));
        let file = file_system.open(&path).with_path("open", &path);
        let file = file.map_err(StorageError::classify_read_failure)?;
        let file_bytes = file.get_length().with_path("read", &path)?;
        if !(1..file_bytes).contains(&record.entry_count) {
            let cause = format!("{file_bytes} bytes cannot hold {} entries", record.entry_count);
            return Err(StorageError::corrupt(&path, cause));
        }
        let run = Self { record, path, file_bytes, file, first_fingerprints: Vec::new() };
        let segment_count = (record.entry_count as usize).div_ceil(SEGMENT_ENTRIES);
        let mut footer = vec![[0; BLOCK_BYTES]; segment_count.div_ceil(BLOCK_FINGERPRINTS)];
        run.read_blocks(run.get_segment(segment_count - 1).get_end_block(), &mut footer)?;
        let fingerprints = footer.iter().flat_map(get_fingerprints).take(segment_count);
        Ok(Self {
            first_fingerprints: fingerprints.copied().map(u128::from_le_bytes).collect(),
            ..run
        })
    }

    fn get_segment(&self, index: usize) -> Segment {
        Segment::new(index, self.record.entry_count as usize)
    }

    pub fn read_bytes(&self, offset: u64, bytes: &mut [u8]) -> Result<()> {
        let result = self.file.read_at(offset, bytes).with_path("read", &self.path);
        result.map_err(StorageError::classify_read_failure)
    }

    fn read_blocks(&self, first_index: usize, blocks: &mut [Block]) -> Result<()> {
        self.read_bytes((first_index * BLOCK_BYTES) as u64, blocks.as_flattened_mut())?;
        let mut blocks = blocks.iter().zip(first_index..);
        match blocks.find(|(block, index)| !has_valid_checksum(block, self.record.number, *index)) {
            Some((_, index)) => Err(StorageError::corrupt(
                &self.path,
                format!("checksum mismatch in block {index}"),
            )),
            None => Ok(()),
        }
    }

    /// Returns the most blocks that its cache can hold.
    pub fn count_trailer_blocks(&self) -> usize {
        let last = self.get_segment(self.first_fingerprints.len() - 1);
        last.index * SEGMENT_TRAILER_BLOCKS + 1 + last.count_filter_blocks()
    }

    pub fn create_cache(&self) -> TrailerCache {
        TrailerCache((0..self.count_trailer_blocks()).map(|_| OnceLock::new()).collect())
    }

    /// Calls `read` on the block at `index` after the pages of `segment`.
    fn read_trailer<T>(
        &self,
        segment: Segment,
        index: usize,
        cache: Option<&TrailerCache>,
        read: impl FnOnce(&Block) -> T,
    ) -> Result<T> {
        let slot = cache.map(|cache| cache.get_slot(segment, index));
        if let Some(block) = slot.and_then(OnceLock::get) {
            return Ok(read(block));
        }
        let mut block = Box::new([0; BLOCK_BYTES]);
        let block_index = segment.get_first_block() + segment.count_pages() + index;
        self.read_blocks(block_index, std::slice::from_mut(&mut block))?;
        Ok(match slot {
            Some(slot) => read(slot.get_or_init(|| block)),
            None => read(&block),
        })
    }

    /// Returns the segment that would hold `fingerprint`.
    fn find_segment(&self, fingerprint: u128) -> Segment {
        self.get_segment(
            self.first_fingerprints[1..].partition_point(|first| *first <= fingerprint),
        )
    }

    /// `bits` are those of `fingerprint`.
    pub fn may_contain(
        &self,
        fingerprint: u128,
        bits: &FilterBits,
        cache: Option<&TrailerCache>,
    ) -> Result<bool> {
        let segment = self.find_segment(fingerprint);
        self.read_trailer(segment, 1 + bits.select_block(segment), cache, |block| {
            bits.are_set_in(block)
        })
    }

    /// Returns the filter block that [`Self::may_contain`] would test, if it is in `cache`. It does not
    /// read the block's memory.
    pub fn find_cached_filter<'a>(
        &self,
        fingerprint: u128,
        bits: &FilterBits,
        cache: &'a TrailerCache,
    ) -> Option<&'a Block> {
        let segment = self.find_segment(fingerprint);
        cache.get_slot(segment, 1 + bits.select_block(segment)).get().map(Box::as_ref)
    }

    /// Yields the entries from `start` on, and reads one page at a time.
    pub fn iterate_from(
        self: &Arc<Self>,
        start: u128,
        cache: Option<&TrailerCache>,
    ) -> Result<impl Iterator<Item = Result<Entry>> + use<>> {
        let segment = self.find_segment(start);
        let page_index = self.read_trailer(segment, 0, cache, |block| {
            get_fingerprints(block)[1..segment.count_pages()]
                .partition_point(|first| u128::from_le_bytes(*first) <= start)
        })?;
        let next_index = segment.index * SEGMENT_ENTRIES + page_index * PAGE_ENTRIES;
        let cursor = RunCursor { next_index, ..RunCursor::new(self.clone(), 1) };
        Ok(cursor.skip_while(move |entry| entry.as_ref().is_ok_and(|it| it.fingerprint < start)))
    }
}

pub struct RunCursor {
    run: Arc<Run>,
    pages_per_read: usize,
    /// Of an entry in the run.
    next_index: usize,
    pages: Vec<Block>,
    /// Of that entry in `pages`.
    offset: usize,
}

impl RunCursor {
    pub fn new(run: Arc<Run>, pages_per_read: usize) -> Self {
        Self { run, pages_per_read, next_index: 0, pages: Vec::new(), offset: 0 }
    }

    fn read_entry(&mut self) -> Result<Entry> {
        if self.offset == self.pages.len() * PAGE_ENTRIES {
            let segment = self.run.get_segment(self.next_index / SEGMENT_ENTRIES);
            let page_index = self.next_index % SEGMENT_ENTRIES / PAGE_ENTRIES;
            let mut pages = std::mem::take(&mut self.pages);
            self.offset = 0;
            pages.resize(self.pages_per_read.min(segment.count_pages() - page_index), [0; _]);
            self.run.read_blocks(segment.get_first_block() + page_index, &mut pages)?;
            self.pages = pages;
        }
        let entry =
            decode_entry(&self.pages[self.offset / PAGE_ENTRIES], self.offset % PAGE_ENTRIES);
        (self.next_index, self.offset) = (self.next_index + 1, self.offset + 1);
        Ok(entry)
    }
}

impl Iterator for RunCursor {
    type Item = Result<Entry>;

    fn next(&mut self) -> Option<Result<Entry>> {
        (self.next_index < self.run.record.entry_count as usize).then(|| self.read_entry())
    }
}
