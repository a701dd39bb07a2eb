//! Reads a snapshot as chunks, and verifies the archive's checksums on the way.

use std::ops::Bound;

use buttonwood_protocol::encode;

use super::{Chunk, StoreSnapshot};
use crate::error::Result;
use crate::id_index::RunExport;
use crate::record::RecordVerifier;
use crate::tables::EntryIterator;
use crate::{ArchivePrefix, Direction, PrefixSummary};

/// The two length prefixes of an encoded entry.
const ENTRY_FRAMING_BYTES: usize = 8;

impl StoreSnapshot {
    /// Starts an export for an importer with `base`, which it leaves out if this archive agrees.
    pub fn resume_export(&self, base: PrefixSummary) -> SnapshotExporter {
        let own = self.get_archive_prefix();
        // The base may come from a later flush of another replica.
        let is_shared = (base.start..=base.length).contains(&own.start)
            && base.length <= own.generation.archive.get_length()
            && ArchivePrefix { length: base.length, ..own.clone() }.summarize()
                == PrefixSummary { start: *own.start, ..base };
        let reused_length = if is_shared { base.length.min(own.length) } else { *own.start };
        let (archive_offset, verifier) = (reused_length, RecordVerifier::new(reused_length));
        SnapshotExporter { reused_length, archive_offset, verifier, ..self.begin_export() }
    }

    /// Starts an export from the beginning.
    pub fn begin_export(&self) -> SnapshotExporter {
        SnapshotExporter {
            entries: Some(
                self.tables
                    .iterate_range((Bound::Unbounded, Bound::Unbounded), Direction::Ascending),
            ),
            entry_count: 0,
            reused_length: *self.archive_start,
            archive_offset: *self.archive_start,
            verifier: RecordVerifier::new(*self.archive_start),
            id_runs: RunExport::new(&self.id_runs),
            is_finished: false,
            snapshot: self.clone(),
        }
    }
}

pub struct SnapshotExporter {
    /// `None` after the last entry.
    entries: Option<EntryIterator>,
    entry_count: u64,
    /// Includes the discarded start. 0 once it has been announced.
    reused_length: u64,
    archive_offset: u64,
    verifier: RecordVerifier,
    pub(super) id_runs: RunExport,
    is_finished: bool,
    snapshot: StoreSnapshot,
}

impl SnapshotExporter {
    /// Starts the archive at `offset`, where a block starts, without a chunk that says so.
    pub(super) fn skip_archive_silently(&mut self, offset: u64) {
        (self.reused_length, self.archive_offset) = (0, offset);
        self.verifier = RecordVerifier::new(offset);
    }

    /// Returns the next chunk, or `None` after the last. A chunk exceeds `target_bytes` by at most
    /// one entry and 16 bytes. It blocks. A failure ends the export, and a corruption is reported as
    /// the store's damage.
    pub fn read_chunk(&mut self, target_bytes: usize) -> Result<Option<Vec<u8>>> {
        let target_bytes = target_bytes.max(1);
        if self.reused_length > 0 {
            let length = std::mem::take(&mut self.reused_length);
            return Ok(Some(encode(&match *self.snapshot.archive_start {
                0 => Chunk::ReusePrefix { length },
                start => Chunk::SkipPrefix { start, length },
            })));
        }
        let mut parts = [Self::read_archive, Self::read_id_run, Self::read_entries].into_iter();
        let chunk = parts.find_map(|read| read(self, target_bytes).transpose()).transpose()?;
        let chunk = chunk.or_else(|| {
            let was_finished = std::mem::replace(&mut self.is_finished, true);
            (!was_finished).then_some(Chunk::End { entry_count: self.entry_count })
        });
        Ok(chunk.map(|chunk| encode(&chunk)))
    }

    fn read_id_run(&mut self, target_bytes: usize) -> Result<Option<Chunk>> {
        let result = self.id_runs.read_bytes(target_bytes);
        let part = self.snapshot.generation.get_tracker().observe_result(result)?;
        Ok(part.map(|(number, bytes)| Chunk::IdRun { number, bytes }))
    }

    fn read_entries(&mut self, target_bytes: usize) -> Result<Option<Chunk>> {
        let (mut entries, mut chunk_bytes) = (Vec::new(), 0);
        while chunk_bytes < target_bytes {
            let Some(entry) = self.entries.as_mut().and_then(Iterator::next) else {
                self.entries = None;
                break;
            };
            let (key, value) = self.snapshot.generation.get_tracker().observe_result(entry)?;
            chunk_bytes += ENTRY_FRAMING_BYTES + key.len() + value.len();
            entries.push((key.to_vec(), value.to_vec()));
        }
        self.entry_count += entries.len() as u64;
        Ok((!entries.is_empty()).then_some(Chunk::Entries(entries)))
    }

    fn read_archive(&mut self, target_bytes: usize) -> Result<Option<Chunk>> {
        let ArchivePrefix { generation, length: archive_length, .. } =
            self.snapshot.get_archive_prefix();
        let length = (archive_length - self.archive_offset).min(target_bytes as u64);
        let bytes = generation.archive.read_bytes(self.archive_offset, length as usize);
        let block_offset = self.verifier.get_verified_length();
        let bytes =
            bytes.map_err(|error| generation.archive.report_failed_read(block_offset, error))?;
        self.archive_offset += length;
        let report_corruption = |offset| generation.archive.report_corrupt_block(offset);
        self.verifier.verify_bytes(&bytes).map_err(report_corruption)?;
        // A corrupt length can make a block end after the archive.
        let verified_length = self.verifier.get_verified_length();
        if self.archive_offset == archive_length && verified_length < archive_length {
            return Err(report_corruption(verified_length));
        }
        Ok((length > 0).then_some(Chunk::Archive(bytes)))
    }
}
