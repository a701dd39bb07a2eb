//! The framing of a backup's files.
//!
//! A file is [`BACKUP_MAGIC`] and then frames: a `u32` length, that many bytes, and the SHA-256 of the
//! previous frame's hash and those bytes.

use std::fs::File;
use std::io::{self, BufReader, Read, Write};
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{Hash, decode, encode};
use buttonwood_replication::MAX_BACKUP_CHUNK_BYTES;
use buttonwood_runtime::record_io_failure;
use sha2::{Digest, Sha256};
use tempfile::NamedTempFile;

use super::BackupError;
use crate::error::IoContext;

pub const BACKUP_MAGIC: &[u8; 17] = b"buttonwood-backup";
/// Syncing this often keeps a burst of dirty pages from delaying the replica's own syncs.
const SYNC_INTERVAL_BYTES: usize = 8 << 20;

fn chain_hash(previous: &Hash, bytes: &[u8]) -> Hash {
    Sha256::new().chain_update(previous).chain_update(bytes).finalize().into()
}

pub(super) struct FrameWriter {
    file: NamedTempFile,
    hash: Hash,
    unsynced_bytes: usize,
}

impl FrameWriter {
    /// Creates a temporary file in `directory`.
    pub fn create(directory: &Path) -> io::Result<Self> {
        let mut file = NamedTempFile::with_prefix_in(".backup-", directory)?;
        file.write_all(BACKUP_MAGIC)?;
        Ok(Self { file, hash: Hash::default(), unsynced_bytes: 0 })
    }

    pub fn write_frame(&mut self, value: &impl BorshSerialize) -> io::Result<()> {
        let bytes = encode(value);
        self.hash = chain_hash(&self.hash, &bytes);
        self.unsynced_bytes += bytes.len();
        self.file.write_all(&encode(&(bytes, self.hash)))?;
        if self.unsynced_bytes >= SYNC_INTERVAL_BYTES {
            self.unsynced_bytes = 0;
            self.file.as_file().sync_data()?;
        }
        Ok(())
    }

    /// Returns that of the last frame.
    pub fn get_hash(&self) -> Hash {
        self.hash
    }

    pub fn sync_file(self) -> io::Result<NamedTempFile> {
        self.file.as_file().sync_all().map(|()| self.file)
    }
}

pub(super) struct FrameReader {
    file: BufReader<File>,
    /// That of the last frame, which covers all before it.
    pub hash: Hash,
    offset: usize,
}

impl FrameReader {
    pub fn open(path: &Path) -> Result<Self, BackupError> {
        let file = File::open(path).inspect_err(record_io_failure).with_path("open", path)?;
        let file = BufReader::new(file);
        let mut reader = Self { file, hash: Hash::default(), offset: 0 };
        if reader.read_bytes(BACKUP_MAGIC.len()).ok().is_none_or(|magic| magic != BACKUP_MAGIC) {
            return Err(BackupError::Invalid(format!("{} is not a backup file", path.display())));
        }
        Ok(reader)
    }

    fn read_bytes(&mut self, length: usize) -> Result<Vec<u8>, String> {
        let mut bytes = vec![0; length];
        let result = self.file.read_exact(&mut bytes).inspect_err(record_io_failure);
        result.map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => format!("it is truncated after byte {}", self.offset),
            _ => error.to_string(),
        })?;
        self.offset += length;
        Ok(bytes)
    }

    pub fn read_frame<T: BorshDeserialize>(&mut self) -> Result<T, String> {
        let damage = format!("the frame at byte {} is damaged", self.offset);
        let length = decode::<u32>(&self.read_bytes(4)?).map_err(|_| &damage)? as usize;
        if length > MAX_BACKUP_CHUNK_BYTES {
            return Err(damage);
        }
        let bytes = self.read_bytes(length)?;
        self.hash = chain_hash(&self.hash, &bytes);
        if self.read_bytes(size_of::<Hash>())? != self.hash {
            return Err(damage);
        }
        decode(&bytes).map_err(|_| damage)
    }

    pub fn check_end(&mut self) -> Result<(), String> {
        match self.read_bytes(1) {
            Ok(_) => Err("bytes follow its last frame".to_owned()),
            Err(_) => Ok(()),
        }
    }
}
