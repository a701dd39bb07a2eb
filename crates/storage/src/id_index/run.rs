//! [`Run`]: reads one immutable file of sorted entries.

use std::ops::{Range, RangeInclusive};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::TransferId;
use buttonwood_runtime::{File, FileSystem};

use super::bloom_filter::{BloomBlock, BloomFilter};
use super::fingerprint::Entry;
use super::layout::{
    CHECKSUM_BYTES, Filter, PAGE_ENTRIES, SEGMENT_ENTRIES, Segment, compute_checksum,
};
use super::location::LocationRange;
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
    pub locations: LocationRange,
}

impl IdRange {
    /// `other` has the same kind of ids.
    pub fn merge_range(self, other: Self) -> Self {
        Self {
            has_time_prefixes: self.has_time_prefixes,
            min_id: self.min_id.min(other.min_id),
            max_id: self.max_id.max(other.max_id),
            locations: self.locations.merge_range(other.locations),
        }
    }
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

/// By segment, the filters that have been read.
pub struct FilterCache(Box<[OnceLock<Box<BloomFilter>>]>);

pub struct Run {
    pub record: RunRecord,
    pub path: Arc<PathBuf>,
    pub file_bytes: u64,
    file: Arc<dyn File>,
    /// By segment.
    last_fingerprints: Vec<u64>,
    segment_offsets: Vec<u64>,
}

impl Run {
    pub fn open(file_system: &dyn FileSystem, directory: &Path, record: RunRecord) -> Result<Self> {
        let path = Arc::new(build_run_path(directory, record.number));
        let file = file_system.open(&path).with_path("open", &path);
        let file = file.map_err(StorageError::classify_read_failure)?;
        let file_bytes = file.get_length().with_path("read", &path)?;
        let (last_fingerprints, segment_offsets) = Default::default();
        let mut run = Self { record, path, file_bytes, file, last_fingerprints, segment_offsets };
        if !run.read_footer()? {
            let cause = format!("its {file_bytes} bytes are not {} entries", record.entry_count);
            return Err(StorageError::corrupt(&run.path, cause));
        }
        Ok(run)
    }

    /// Returns whether the record, the footer and the file's length agree.
    fn read_footer(&mut self) -> Result<bool> {
        let segment_count = (self.record.entry_count as usize).div_ceil(SEGMENT_ENTRIES);
        let footer_bytes = segment_count * size_of::<u64>() + CHECKSUM_BYTES;
        let footer_offset = self.file_bytes.saturating_sub(footer_bytes as u64);
        if segment_count == 0 || footer_offset == 0 || !self.record.ids.locations.is_valid() {
            return Ok(false);
        }
        let footer = self.read_payload(footer_offset, footer_bytes)?;
        self.last_fingerprints.extend(footer.as_chunks().0.iter().copied().map(u64::from_le_bytes));
        if !self.last_fingerprints.is_sorted() {
            return Ok(false);
        }
        let mut offset = 0;
        self.segment_offsets.reserve_exact(segment_count);
        for index in 0..segment_count {
            self.segment_offsets.push(offset);
            offset += self.get_segment(index).count_bytes() as u64;
        }
        Ok(offset == footer_offset)
    }

    fn get_fingerprint_range(&self, segment_index: usize) -> RangeInclusive<u64> {
        let start = segment_index.checked_sub(1).map_or(0, |index| self.last_fingerprints[index]);
        start..=self.last_fingerprints[segment_index]
    }

    fn get_segment(&self, index: usize) -> Segment {
        let remaining_count = self.record.entry_count as usize - index * SEGMENT_ENTRIES;
        let fingerprints = self.get_fingerprint_range(index);
        Segment::new(remaining_count.min(SEGMENT_ENTRIES), fingerprints, self.record.ids.locations)
    }

    pub fn read_bytes(&self, offset: u64, bytes: &mut [u8]) -> Result<()> {
        let result = self.file.read_at(offset, bytes).with_path("read", &self.path);
        result.map_err(StorageError::classify_read_failure)
    }

    /// Returns `bytes`, which were read at `offset`, without their checksum.
    fn verify_payload<'a>(&self, offset: u64, bytes: &'a [u8]) -> Result<&'a [u8]> {
        let (payload, checksum) = bytes.split_at(bytes.len() - CHECKSUM_BYTES);
        if checksum != compute_checksum(payload, self.record.number, offset) {
            let cause =
                format!("checksum mismatch in the {} bytes at offset {offset}", bytes.len());
            return Err(StorageError::corrupt(&self.path, cause));
        }
        Ok(payload)
    }

    /// `byte_count` includes the checksum.
    fn read_payload(&self, offset: u64, byte_count: usize) -> Result<Vec<u8>> {
        let mut bytes = vec![0; byte_count];
        self.read_bytes(offset, &mut bytes)?;
        bytes.truncate(self.verify_payload(offset, &bytes)?.len());
        Ok(bytes)
    }

    /// Returns the most bytes that its cache can hold.
    pub fn count_cache_bytes(&self) -> usize {
        self.last_fingerprints.len() * size_of::<BloomFilter>()
    }

    pub fn create_cache(&self) -> FilterCache {
        FilterCache(self.last_fingerprints.iter().map(|_| OnceLock::new()).collect())
    }

    fn read_filter(&self, segment_index: usize) -> Result<Filter> {
        let byte_count = self.get_segment(segment_index).count_filter_bytes();
        self.read_payload(self.segment_offsets[segment_index], byte_count).map(Filter)
    }

    /// Fingerprints are nearly uniform, so this is mostly within a few segments.
    fn estimate_segment(&self, fingerprint: u64) -> usize {
        ((u128::from(fingerprint) * self.last_fingerprints.len() as u128) >> u64::BITS) as usize
    }

    /// Loads what [`Self::find_cached_block`] probably reads into the CPU's cache.
    pub fn prefetch_segment(&self, fingerprint: u64, cache: &FilterCache) {
        let index = self.estimate_segment(fingerprint);
        std::hint::black_box((self.last_fingerprints[index], cache.0[index].get().is_some()));
    }

    /// Returns the index of the first segment that ends at `fingerprint` or above it, or else the number
    /// of segments. It is an exponential search around the estimate.
    fn find_segment(&self, fingerprint: u64) -> usize {
        let lasts = &self.last_fingerprints[..];
        let estimate = self.estimate_segment(fingerprint);
        let mut radius = 2;
        loop {
            let (start, end) =
                (estimate.saturating_sub(radius), lasts.len().min(estimate + radius));
            if (start == 0 || lasts[start - 1] < fingerprint)
                && lasts.get(end).is_none_or(|last| *last >= fingerprint)
            {
                return start + lasts[start..end].partition_point(|last| *last < fingerprint);
            }
            radius *= 4;
        }
    }

    /// Returns the indexes of the segments that may have any of `fingerprints`.
    fn find_segments(&self, fingerprints: &RangeInclusive<u64>) -> Range<usize> {
        let segment_count = self.last_fingerprints.len();
        let next = fingerprints.end().checked_add(1);
        let end = next.map_or(segment_count, |next| segment_count.min(self.find_segment(next) + 1));
        self.find_segment(*fingerprints.start())..end
    }

    /// Returns the block that has `fingerprint` if the run has it, unless that is not in `cache`. It does
    /// not read the block's memory.
    pub fn find_cached_block<'a>(
        &self,
        fingerprint: u64,
        cache: &'a FilterCache,
    ) -> Option<&'a BloomBlock> {
        let index = self.find_segment(fingerprint).min(self.last_fingerprints.len() - 1);
        Some(&cache.0[index].get()?.0[self.get_segment(index).find_bucket(fingerprint)])
    }

    /// Returns the entries at `indexes` of the segment that has `filter`.
    fn read_entries(
        &self,
        segment_index: usize,
        filter: &Filter,
        indexes: Range<usize>,
    ) -> Result<Vec<Entry>> {
        let (segment, offset) =
            (self.get_segment(segment_index), self.segment_offsets[segment_index]);
        let pages = indexes.start / PAGE_ENTRIES..indexes.end.div_ceil(PAGE_ENTRIES);
        let first_offset = segment.compute_page_offset(pages.start);
        let mut bytes = vec![0; segment.compute_page_offset(pages.end) - first_offset];
        self.read_bytes(offset + first_offset as u64, &mut bytes)?;
        let mut entries = Vec::with_capacity(indexes.len());
        for page_index in pages {
            let [start, end] =
                [page_index, page_index + 1].map(|it| segment.compute_page_offset(it));
            let page = &bytes[start - first_offset..end - first_offset];
            let page = self.verify_payload(offset + start as u64, page)?;
            let end_index = indexes.end.min((page_index + 1) * PAGE_ENTRIES);
            let page_indexes = indexes.start + entries.len()..end_index;
            entries.extend(segment.decode_entries(filter, page, page_indexes));
        }
        Ok(entries)
    }

    /// Returns the entries with `fingerprint`. It reads a page only if a filter has the tag, and adds
    /// the filters that it reads to `cache`.
    pub fn find_entries(
        &self,
        fingerprint: u64,
        cache: Option<&FilterCache>,
    ) -> Result<Vec<Entry>> {
        let mut entries = Vec::new();
        for index in self.find_segments(&(fingerprint..=fingerprint)) {
            let filter = self.read_filter(index)?;
            if let Some(cache) = cache {
                cache.0[index].get_or_init(|| Box::new(BloomFilter::new(&filter)));
            }
            let bucket = filter.get_bucket(self.get_segment(index).find_bucket(fingerprint));
            if let Some(indexes) = filter.find_tag(bucket, fingerprint) {
                entries.append(&mut self.read_entries(index, &filter, indexes)?);
            }
        }
        entries.retain(|entry| entry.fingerprint == fingerprint);
        Ok(entries)
    }
}

/// Yields the entries of a range in order, and reads one segment at a time.
pub struct RunCursor {
    run: Arc<Run>,
    fingerprints: RangeInclusive<u64>,
    unread_segments: Range<usize>,
    entries: std::vec::IntoIter<Entry>,
}

impl RunCursor {
    pub fn new(run: Arc<Run>, fingerprints: RangeInclusive<u64>) -> Self {
        let unread_segments = run.find_segments(&fingerprints);
        Self { run, fingerprints, unread_segments, entries: Default::default() }
    }

    fn read_segment(&self, index: usize) -> Result<Vec<Entry>> {
        let Self { run, fingerprints, .. } = self;
        let filter = run.read_filter(index)?;
        let [first, last] = [fingerprints.start(), fingerprints.end()]
            .map(|fingerprint| filter.get_bucket(run.get_segment(index).find_bucket(*fingerprint)));
        let mut entries = run.read_entries(index, &filter, first.start..last.end)?;
        entries.retain(|entry| fingerprints.contains(&entry.fingerprint));
        Ok(entries)
    }
}

impl Iterator for RunCursor {
    type Item = Result<Entry>;

    fn next(&mut self) -> Option<Result<Entry>> {
        while self.entries.as_slice().is_empty() {
            let index = self.unread_segments.next()?;
            match self.read_segment(index) {
                Ok(entries) => self.entries = entries.into_iter(),
                Err(error) => return Some(Err(error)),
            }
        }
        self.entries.next().map(Ok)
    }
}

#[cfg(test)]
mod tests {
    use buttonwood_runtime::simulation::SimulatedDisk;
    use xxhash_rust::xxh3::xxh3_64;

    use super::super::run_writer::{RunOutput, RunWriter};
    use super::*;

    fn write_run(entries: &[Entry]) -> Arc<Run> {
        let (disk, directory, id) = (SimulatedDisk::default(), Path::new("/"), TransferId([0; _]));
        let ranges = entries.iter().map(|entry| LocationRange::new(entry.location));
        let locations = ranges.reduce(LocationRange::merge_range).unwrap();
        let ids = IdRange { has_time_prefixes: false, min_id: id, max_id: id, locations };
        let mut writer = RunWriter::new(RunOutput::create(&disk, directory, 7).unwrap(), ids);
        entries.iter().for_each(|entry| writer.add_entry(*entry).unwrap());
        Arc::new(Run::open(&disk, directory, writer.finish().unwrap()).unwrap())
    }

    fn check_run(entries: &[Entry]) {
        let run = write_run(entries);
        let cache = run.create_cache();
        let check_range = |range: RangeInclusive<u64>| {
            let in_range = entries.iter().filter(|entry| range.contains(&entry.fingerprint));
            let expected = Vec::from_iter(in_range.copied());
            let cursor = RunCursor::new(run.clone(), range);
            assert!(Vec::from_iter(cursor.map(Result::unwrap)) == expected);
            expected
        };
        check_range(0..=u64::MAX);
        let samples = entries.iter().step_by(89).map(|entry| &entry.fingerprint);
        for sample in samples.chain(&run.last_fingerprints) {
            for fingerprint in [sample.wrapping_sub(1), *sample, sample.wrapping_add(1)] {
                check_range(fingerprint..=fingerprint.saturating_add(1 << 58));
                let expected = check_range(fingerprint..=fingerprint);
                assert!(run.find_entries(fingerprint, Some(&cache)).unwrap() == expected);
                if !expected.is_empty() {
                    assert!(
                        run.find_cached_block(fingerprint, &cache)
                            .unwrap()
                            .contains_bits(&BloomBlock::new(fingerprint))
                    );
                }
            }
        }
    }

    #[test]
    fn uniform_skewed_equal_and_extreme_entries_are_all_found() {
        let distributions: [fn(u64) -> u64; 6] = [
            |hash| hash,
            |hash| hash >> (hash % 64),
            |hash| !(hash >> 40),
            |hash| hash % 3 * (u64::MAX / 3),
            |_| 0,
            |_| u64::MAX,
        ];
        for distribute in distributions {
            for entry_count in [1, 257, SEGMENT_ENTRIES, 11 * SEGMENT_ENTRIES + 1] {
                let mut entries = Vec::from_iter((0..entry_count).map(|index| {
                    let [fingerprint, location] =
                        [index, !index].map(|seed| distribute(xxh3_64(&seed.to_le_bytes())));
                    Entry { fingerprint, location }
                }));
                entries.sort_unstable();
                check_run(&entries);
            }
        }
    }
}
