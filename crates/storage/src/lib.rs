//! A replica's data directory and its derived state.
//!
//! The Raft log is the only write-ahead log. A [`Store`] keeps its writes in memory, and a
//! [`FlushJob`] makes them durable atomically, together with the length of the append-only
//! archive. After a crash the store reopens at its last flush, and the log is replayed from there.
//!
//! ```text
//! identity                          format version, network and node
//! state/current                     the name of the current generation; absent means number 0
//! state/generation-N/tables/        keys and values
//! state/generation-N/archive-M      segment M of the archive
//! state/generation-N/ids-M          run M of the transfer id index
//! state/generation-N/damage         the corruption that stopped the previous process
//! state/generation-N/scan-offset    where the scan of the archive continues
//! ```

mod archive;
mod archive_prefix;
mod archive_reader;
mod cold;
mod damage;
mod data_directory;
mod direction;
mod error;
mod generation;
mod id_index;
mod overlay;
mod packed_rows;
mod packed_table;
mod parity;
mod posting_index;
mod record;
mod snapshot;
mod sorted_runs;
mod store;
mod table;
mod table_scan;
mod tables;
mod view;

pub use archive::ArchiveRepairer;
pub use archive_prefix::{ArchivePrefix, PrefixSummary};
pub use archive_reader::ArchiveReader;
pub use cold::{ColdError, ColdSegment, ColdStatus, ColdTier, ColdTotals, MAX_SEGMENT_BYTES};
pub use damage::Damage;
pub use data_directory::{DataDirectory, DirectoryIdentity};
pub use direction::Direction;
pub use error::{StorageError, indicates_damage};
pub use id_index::{IdMatch, IdRuns, LOCATION_INDEX_BITS, SenderQuery, UnflushedId};
pub use packed_rows::{pack_rows, unpack_rows};
pub use packed_table::{PackedTable, PackedValue};
pub use parity::{ParityRepair, ParityWriter};
pub use posting_index::{PostingIndex, PostingMatches, PostingQuery, PostingStorage};
pub use record::{MAX_RECORD_BYTES, RecordLocation};
pub use snapshot::{
    ImportedSnapshot, MAX_SNAPSHOT_PARTS, SnapshotExporter, SnapshotImporter, SnapshotPart,
    SnapshotParts, StoreSnapshot,
};
pub use store::{DamagedStore, FlushJob, Store, StoreSettings};
pub use table::{KeyBuffer, OrderedKey, Table, decode_value};
pub use table_scan::TableScan;
pub use view::StoreView;

/// A key. Up to 64 bytes are stored inline.
pub type Key = smallvec::SmallVec<[u8; 64]>;
/// An immutable value. Up to 20 bytes are stored inline; a longer one is reference-counted.
pub type Value = lsm_tree::Slice;

pub const MAX_KEY_BYTES: usize = 1024;
/// Larger data belongs in the archive.
pub const MAX_VALUE_BYTES: usize = 16 << 20;
