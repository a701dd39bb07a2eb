//! The file that holds one group's backup.
//!
//! It is [`BACKUP_MAGIC`] and then frames: a `u32` length, that many bytes, and the SHA-256 of the
//! previous frame's hash and those bytes. The first frame is the header, and the others are chunks.

use std::fs::File;
use std::io::{self, BufReader, Read, Write};
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{Hash, NetworkId, NodeId, decode, encode};
use buttonwood_replication::{BackupStream, MAX_BACKUP_CHUNK_BYTES, import_backup};
use buttonwood_runtime::Host;
use buttonwood_storage::{DataDirectory, DirectoryIdentity, FORMAT_VERSION};
use buttonwood_transport::Endpoint;
use sha2::{Digest, Sha256};
use tempfile::{NamedTempFile, TempDir};

use super::BackupError;
use crate::error::IoContext;
use crate::files::get_parent;

pub const BACKUP_MAGIC: &[u8; 17] = b"buttonwood-backup";
/// Syncing this often keeps a burst of dirty pages from delaying the replica's own syncs.
const SYNC_INTERVAL_BYTES: usize = 8 << 20;

#[derive(BorshSerialize, BorshDeserialize)]
struct Header {
    format_version: u32,
    network: NetworkId,
    node: NodeId,
}

pub struct BackupSummary {
    /// The replica that the backup was taken from.
    pub node: NodeId,
    pub last_log_index: u64,
    /// That of the last frame, which covers the whole file.
    pub hash: Hash,
}

impl BackupSummary {
    pub fn check_hash(&self, expected: Option<Hash>) -> Result<(), BackupError> {
        if expected.is_some_and(|expected| expected != self.hash) {
            let cause = "the file is not the one that the backup's manifest lists";
            return Err(BackupError::Invalid(cause.to_owned()));
        }
        Ok(())
    }
}

fn chain_hash(previous: &Hash, bytes: &[u8]) -> Hash {
    Sha256::new().chain_update(previous).chain_update(bytes).finalize().into()
}

struct FrameWriter {
    file: NamedTempFile,
    hash: Hash,
    unsynced_bytes: usize,
}

impl FrameWriter {
    fn write_frame(&mut self, value: &impl BorshSerialize) -> io::Result<()> {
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
}

struct FrameReader {
    file: BufReader<File>,
    hash: Hash,
    offset: usize,
}

impl FrameReader {
    fn read_bytes(&mut self, length: usize) -> Result<Vec<u8>, String> {
        let mut bytes = vec![0; length];
        self.file.read_exact(&mut bytes).map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => format!("it is truncated after byte {}", self.offset),
            _ => error.to_string(),
        })?;
        self.offset += length;
        Ok(bytes)
    }

    fn read_frame<T: BorshDeserialize>(&mut self) -> Result<T, String> {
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
}

fn describe_group(node: NodeId) -> Result<String, BackupError> {
    match node {
        NodeId::Replica { .. } => Ok(node
            .get_chain()
            .map_or("the aggregator".to_owned(), |chain| format!("chain {chain}"))),
        _ => Err(BackupError::NotReplica(node)),
    }
}

/// Streams `replica` into a synced temporary file beside `path`. Before each chunk,
/// `get_min_last_index` learns whether the replica is idle, and returns the log index that the
/// backup must reach.
pub async fn copy_replica(
    endpoint: &Endpoint,
    replica: NodeId,
    path: &Path,
    mut get_min_last_index: impl AsyncFnMut(bool) -> Result<u64, String>,
) -> Result<NamedTempFile, BackupError> {
    describe_group(replica)?;
    let file =
        NamedTempFile::with_prefix_in(".backup-", get_parent(path)).with_path("create", path)?;
    let mut writer = FrameWriter { file, hash: Hash::default(), unsynced_bytes: 0 };
    writer.file.write_all(BACKUP_MAGIC).with_path("write", path)?;
    let (host, network) = (endpoint.get_host(), endpoint.get_network_id());
    let header = Header { format_version: FORMAT_VERSION, network, node: replica };
    writer.write_frame(&header).with_path("write", path)?;

    let report_unavailable = |cause| BackupError::Unavailable { node: replica, cause };
    let mut stream = BackupStream::open(endpoint, replica).await.map_err(report_unavailable)?;
    let (mut is_idle, mut is_complete) = (false, false);
    while !is_complete {
        let min_last_index = get_min_last_index(is_idle).await.map_err(report_unavailable)?;
        let chunk = stream.receive_chunk(min_last_index).await.map_err(report_unavailable)?;
        (is_idle, is_complete) = (chunk.is_idle(), chunk.get_last_index().is_some());
        if !is_idle {
            let write = move || writer.write_frame(&chunk).map(|()| writer);
            writer = host.run_blocking(write).await.with_path("write", path)?;
        }
    }
    let sync = move || writer.file.as_file().sync_all().map(|()| writer.file);
    Ok(host.run_blocking(sync).await.with_path("sync", path)?)
}

/// Runs `task`, which may block, on a thread and runtime of its own.
pub async fn run_isolated<T: Send + 'static>(
    task: impl AsyncFnOnce() -> Result<T, BackupError> + Send + 'static,
) -> Result<T, BackupError> {
    let run = move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build();
        runtime.with_action("build the async runtime")?.block_on(task())
    };
    Host::real().run_blocking(run).await
}

/// A data directory that is deleted when this value is dropped.
pub struct UnpackedBackup {
    pub summary: BackupSummary,
    pub data_directory: DataDirectory,
    pub temporary_directory: TempDir,
}

/// Builds the data directory of `identity` under `parent`, from a backup of any replica of its
/// group. It blocks its runtime.
pub async fn unpack_backup(
    path: &Path,
    identity: DirectoryIdentity,
    parent: &Path,
) -> Result<UnpackedBackup, BackupError> {
    let file = BufReader::new(File::open(path).with_path("open", path)?);
    let mut reader = FrameReader { file, hash: Hash::default(), offset: 0 };
    if reader.read_bytes(BACKUP_MAGIC.len()).ok().is_none_or(|magic| magic != BACKUP_MAGIC) {
        return Err(BackupError::Invalid(format!("{} is not a backup file", path.display())));
    }
    let header: Header = reader.read_frame().map_err(BackupError::Invalid)?;
    let DirectoryIdentity { network, node } = identity;
    let describe_origin = |version, network, node| {
        let group = describe_group(node);
        group
            .map(|group| [format!("format version {version}"), format!("network {network}"), group])
    };
    let found = describe_origin(header.format_version, header.network, header.node)?;
    let mut fields = found.into_iter().zip(describe_origin(FORMAT_VERSION, network, node)?);
    if let Some((found, expected)) = fields.find(|(found, expected)| found != expected) {
        return Err(BackupError::Foreign { found, expected });
    }
    let temporary_directory =
        TempDir::with_prefix_in(".restore-", parent).with_path("write in", parent)?;

    let opened = DataDirectory::open(&Host::real(), temporary_directory.path(), identity);
    let data_directory = opened.map_err(io::Error::other).with_path("write in", parent)?;
    let imported = import_backup(&data_directory, || reader.read_frame()).await;
    let last_log_index = imported.map_err(BackupError::Invalid)?;
    if reader.read_bytes(1).is_ok() {
        return Err(BackupError::Invalid("bytes follow its last frame".to_owned()));
    }
    let summary = BackupSummary { node: header.node, last_log_index, hash: reader.hash };
    Ok(UnpackedBackup { summary, data_directory, temporary_directory })
}
