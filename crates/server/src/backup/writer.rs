//! [`BackupWriter`]: writes a backup's file from chunks that come from no running replica.

use std::io;
use std::path::Path;

use buttonwood_archiver::ChunkSink;
use buttonwood_protocol::Hash;
use buttonwood_replication::{BackupChunk, BackupEditor};
use buttonwood_runtime::IoFailureWatch;
use buttonwood_storage::DirectoryIdentity;

use super::file::{ChunkReader, Header};
use super::frames::FrameWriter;
use super::{BackupError, check_io_failures};
use crate::error::IoContext;
use crate::files::get_parent;

/// Every method blocks.
pub struct BackupWriter(FrameWriter);

impl BackupWriter {
    /// Creates a temporary file beside `path`.
    pub fn create(path: &Path, identity: DirectoryIdentity) -> Result<Self, BackupError> {
        let DirectoryIdentity { network, node } = identity;
        let mut frames = FrameWriter::create(get_parent(path)).with_path("create", path)?;
        let header = Header::new(network, node);
        frames.write_frame(&header).with_path("write", path)?;
        Ok(Self(frames))
    }

    /// Writes what `editor` leaves of the backup at `source`, with its parts.
    pub fn copy_backup(
        &mut self,
        source: &Path,
        identity: DirectoryIdentity,
        editor: &mut BackupEditor,
    ) -> Result<(), BackupError> {
        let mut reader = ChunkReader::open(source, identity)?;
        loop {
            let watch = IoFailureWatch::start();
            let chunk =
                check_io_failures(&watch, reader.read_chunk().map_err(BackupError::Invalid))?;
            let is_last = chunk.get_last_index().is_some();
            if let Some(chunk) = editor.filter_chunk(chunk).map_err(BackupError::Invalid)? {
                self.write_chunk(chunk).with_path("write a copy of", source)?;
            }
            if is_last {
                return Ok(());
            }
        }
    }

    /// Syncs the file, gives it the new name `path`, and returns its hash.
    pub fn persist(self, path: &Path) -> Result<Hash, BackupError> {
        let hash = self.0.get_hash();
        let file = self.0.sync_file().with_path("sync", path)?;
        file.persist_noclobber(path).with_path("create", path)?;
        Ok(hash)
    }
}

impl ChunkSink for BackupWriter {
    fn write_chunk(&mut self, chunk: BackupChunk) -> io::Result<()> {
        self.0.write_frame(&chunk)
    }
}
