//! A replica's backup file: writing it from the running replica, and restoring a data directory.
//!
//! The file is [`BACKUP_MAGIC`] and then frames: a `u32` length, that many bytes, and the SHA-256 of the
//! previous frame's hash and those bytes. The first frame is the header, and the others are chunks.

use std::fs::{self, File};
use std::io::{self, BufReader, Read, Write};
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{Hash, NetworkId, NodeId, decode, encode};
use buttonwood_replication::{BackupStream, MAX_BACKUP_CHUNK_BYTES, import_backup};
use buttonwood_runtime::Host;
use buttonwood_storage::{DataDirectory, DirectoryIdentity, FORMAT_VERSION};
use sha2::{Digest, Sha256};
use tempfile::TempDir;

use crate::error::IoContext;
use crate::files::{create_directory, get_parent, sync_parent_directory};
use crate::{DeploymentError, LoadedNode};

pub const BACKUP_MAGIC: &[u8; 17] = b"buttonwood-backup";
/// Syncing this often keeps a burst of dirty pages from delaying the replica's own syncs.
const SYNC_INTERVAL_BYTES: usize = 8 << 20;

#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    #[error("{0} has no data; only a replica of a chain or of the aggregator has")]
    NotReplica(NodeId),
    #[error("{0}")]
    Exists(String),
    #[error("cannot back up {node}: {cause}")]
    Unavailable { node: NodeId, cause: String },
    #[error("the backup is of {found}, but the node is of {expected}")]
    Foreign { found: String, expected: String },
    #[error("the backup cannot be restored: {0}")]
    Invalid(String),
    #[error(transparent)]
    Local(#[from] DeploymentError),
}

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
}

fn chain_hash(previous: &Hash, bytes: &[u8]) -> Hash {
    Sha256::new().chain_update(previous).chain_update(bytes).finalize().into()
}

struct FrameWriter<'a> {
    file: &'a File,
    hash: Hash,
    unsynced_bytes: usize,
}

impl FrameWriter<'_> {
    fn write_frame(&mut self, value: &impl BorshSerialize) -> io::Result<()> {
        let bytes = encode(value);
        self.hash = chain_hash(&self.hash, &bytes);
        self.unsynced_bytes += bytes.len();
        self.file.write_all(&encode(&(bytes, self.hash)))?;
        if self.unsynced_bytes >= SYNC_INTERVAL_BYTES {
            self.unsynced_bytes = 0;
            self.file.sync_data()?;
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

impl LoadedNode {
    /// Copies the running replica to a new file, which gets the name `path` only once a trial
    /// restore of it has succeeded.
    pub async fn write_backup(&self, path: &Path) -> Result<BackupSummary, BackupError> {
        let (node, network) = (self.config.node, self.config.network);
        describe_group(node)?;
        if path.exists() {
            return Err(BackupError::Exists(format!("{} exists already", path.display())));
        }
        let mut builder = tempfile::Builder::new();
        let file =
            builder.prefix(".backup-").tempfile_in(get_parent(path)).with_path("create", path)?;
        let mut writer =
            FrameWriter { file: file.as_file(), hash: Hash::default(), unsynced_bytes: 0 };
        writer.file.write_all(BACKUP_MAGIC).with_path("write", path)?;
        let header = Header { format_version: FORMAT_VERSION, network, node };
        writer.write_frame(&header).with_path("write", path)?;

        let report_unavailable = |cause| BackupError::Unavailable { node, cause };
        let endpoint = self.create_local_client(Host::real());
        let mut stream = BackupStream::open(&endpoint).await.map_err(report_unavailable)?;
        loop {
            let chunk = stream.receive_chunk().await.map_err(report_unavailable)?;
            writer.write_frame(&chunk).with_path("write", path)?;
            if chunk.get_last_index().is_some() {
                break;
            }
        }
        endpoint.close().await;
        file.as_file().sync_all().with_path("sync", path)?;
        let (summary, _) = self.unpack_backup(file.path(), get_parent(path)).await?;
        file.persist_noclobber(path).with_path("create", path)?;
        sync_parent_directory(path)?;
        Ok(summary)
    }

    /// Creates the replica's data directory, which must be absent or empty, from a backup of any
    /// replica of its group. A failure leaves the directory as it was.
    pub async fn restore_backup(&self, path: &Path) -> Result<BackupSummary, BackupError> {
        let target = self.config.data_directory.as_ref();
        let target =
            self.resolve_state_path(target.ok_or(BackupError::NotReplica(self.config.node))?);
        if fs::read_dir(&target).is_ok_and(|mut entries| entries.next().is_some()) {
            return Err(BackupError::Exists(format!(
                "the data directory {} is not empty; stop the node and move the directory away",
                target.display()
            )));
        }
        let parent = get_parent(&target);
        create_directory(parent)?;
        let (summary, mut unpacked) = self.unpack_backup(path, parent).await?;
        // This fails if the node has started meanwhile: it replaces only an empty directory.
        fs::rename(unpacked.path(), &target).with_path("create", &target)?;
        unpacked.disable_cleanup(true);
        sync_parent_directory(&target)?;
        Ok(summary)
    }

    /// Builds this node's data directory in a temporary directory under `parent`.
    async fn unpack_backup(
        &self,
        path: &Path,
        parent: &Path,
    ) -> Result<(BackupSummary, TempDir), BackupError> {
        let file = BufReader::new(File::open(path).with_path("open", path)?);
        let mut reader = FrameReader { file, hash: Hash::default(), offset: 0 };
        if reader.read_bytes(BACKUP_MAGIC.len()).ok().is_none_or(|magic| magic != BACKUP_MAGIC) {
            return Err(BackupError::Invalid(format!("{} is not a backup file", path.display())));
        }
        let header: Header = reader.read_frame().map_err(BackupError::Invalid)?;
        let (node, network) = (self.config.node, self.config.network);
        let describe_origin = |version, network, node| {
            let group = describe_group(node);
            group.map(|group| {
                [format!("format version {version}"), format!("network {network}"), group]
            })
        };
        let found = describe_origin(header.format_version, header.network, header.node)?;
        let mut fields = found.into_iter().zip(describe_origin(FORMAT_VERSION, network, node)?);
        if let Some((found, expected)) = fields.find(|(found, expected)| found != expected) {
            return Err(BackupError::Foreign { found, expected });
        }
        let unpacked =
            TempDir::with_prefix_in(".restore-", parent).with_path("write in", parent)?;
        let directory = DataDirectory::open(
            &Host::real(),
            unpacked.path(),
            DirectoryIdentity { network, node },
        );
        let directory = directory.map_err(io::Error::other).with_path("write in", parent)?;
        let imported = import_backup(&directory, || reader.read_frame()).await;
        let last_log_index = imported.map_err(BackupError::Invalid)?;
        if reader.read_bytes(1).is_ok() {
            return Err(BackupError::Invalid("bytes follow its last frame".to_owned()));
        }
        Ok((BackupSummary { node: header.node, last_log_index }, unpacked))
    }
}
