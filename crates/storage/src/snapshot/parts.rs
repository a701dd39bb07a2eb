//! The immutable *parts* of a snapshot: ranges of the archive, and runs of the transfer id index. A
//! backup keeps each in a file, which the next backup need not copy again.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{decode, encode};

use super::{Chunk, SnapshotExporter, StoreSnapshot};
use crate::PrefixSummary;

/// Each export adds one part of the archive. At this count it starts afresh.
pub const MAX_SNAPSHOT_PARTS: usize = 4_096;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SnapshotPart {
    /// The archive from the offset `start` up to the end of `prefix`.
    Archive {
        start: u64,
        prefix: PrefixSummary,
    },
    IdRun {
        number: u64,
        length: u64,
        checksum: u128,
    },
}

/// The parts of one snapshot. Those of the archive come first, and are consecutive.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct SnapshotParts {
    /// The first part may start earlier.
    archive_start: u64,
    pub parts: Vec<SnapshotPart>,
}

impl SnapshotPart {
    pub fn get_length(self) -> u64 {
        match self {
            Self::Archive { start, prefix } => prefix.length.saturating_sub(start),
            Self::IdRun { length, .. } => length,
        }
    }

    /// Returns the bytes of a part in an export's `chunk`, or `None` if it has other contents.
    pub fn extract_bytes(chunk: &[u8]) -> Option<Vec<u8>> {
        match decode(chunk).ok()? {
            Chunk::Archive(bytes) | Chunk::IdRun { bytes, .. } => Some(bytes),
            _ => None,
        }
    }
}

impl SnapshotParts {
    /// Returns the chunk with which an import of these parts starts.
    pub fn build_first_chunk(&self) -> Vec<u8> {
        encode(&Chunk::SkipPrefix { start: self.archive_start, length: self.archive_start })
    }

    /// Returns the chunk that imports `bytes`, which are at `offset` in `part`.
    pub fn build_chunk(&self, part: SnapshotPart, offset: u64, mut bytes: Vec<u8>) -> Vec<u8> {
        encode(&match part {
            SnapshotPart::IdRun { number, .. } => Chunk::IdRun { number, bytes },
            SnapshotPart::Archive { start, .. } => {
                let discarded_count =
                    self.archive_start.saturating_sub(start.saturating_add(offset));
                bytes.drain(..discarded_count.min(bytes.len() as u64) as usize);
                Chunk::Archive(bytes)
            }
        })
    }
}

impl StoreSnapshot {
    /// Returns this snapshot's parts, and an export without those that `base` has. The export has the
    /// bytes of the other parts in their order, and then the rest of the snapshot. Blocks.
    pub fn export_parts(&self, base: &SnapshotParts) -> (SnapshotParts, SnapshotExporter) {
        let archive = self.get_archive_prefix();
        let mut parts = self.list_reusable_parts(base);
        let start = match parts.last() {
            Some(SnapshotPart::Archive { prefix, .. }) => prefix.length,
            _ => archive.get_start(),
        };
        if start < archive.get_length() {
            // The summary of an unreadable end is empty, and the export then fails.
            let prefix = PrefixSummary { length: archive.get_length(), ..archive.summarize() };
            parts.push(SnapshotPart::Archive { start, prefix });
        }
        let mut exporter = self.begin_export();
        exporter.skip_archive_silently(start);
        parts.extend(exporter.id_runs.skip_known_runs(&base.parts));
        (SnapshotParts { archive_start: archive.get_start(), parts }, exporter)
    }

    /// Returns the archive parts of `base` that this archive starts with.
    fn list_reusable_parts(&self, base: &SnapshotParts) -> Vec<SnapshotPart> {
        let archive = self.get_archive_prefix();
        let ranges = Vec::from_iter(base.parts.iter().filter_map(|part| match *part {
            SnapshotPart::Archive { start, prefix } => Some((start, prefix)),
            SnapshotPart::IdRun { .. } => None,
        }));
        // The base may come from a later flush of another replica.
        let ranges = Vec::from_iter(ranges.into_iter().filter(|(_, prefix)| {
            archive.get_start() < prefix.length && prefix.length <= archive.get_length()
        }));
        let (Some(&(first_start, _)), Some(&(_, end))) = (ranges.first(), ranges.last()) else {
            return Vec::new();
        };
        let own_end = archive.clone().truncate(end.length).summarize();
        let is_reusable = ranges.len() < MAX_SNAPSHOT_PARTS
            && first_start <= archive.get_start()
            && own_end == PrefixSummary { start: own_end.start, ..end };
        let parts =
            ranges.into_iter().map(|(start, prefix)| SnapshotPart::Archive { start, prefix });
        parts.filter(|_| is_reusable).collect()
    }
}
