//! The file that holds one group's backup. Its first frame is the header, and the others are chunks.
//! In a network's backup, the snapshot's immutable parts are in files of their own.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{GroupId, Hash, NetworkId, NodeId};
use buttonwood_replication::{BackupChunk, BackupStream, ImportedBackup, import_backup};
use buttonwood_runtime::{FormatVersion, Host, IoFailureWatch, ObjectStore};
use buttonwood_storage::{ColdSegment, DataDirectory, DirectoryIdentity};
use buttonwood_transport::Endpoint;
use tempfile::{NamedTempFile, TempDir};
use tokio::time::Instant;

use super::frames::{FrameReader, FrameWriter};
use super::part_files::{BackupBase, PartChunks, PartWriter};
use super::{BackupError, ObjectDirectory, check_io_failures};
use crate::error::IoContext;
use crate::files::get_parent;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Header {
    format_version: u32,
    network: NetworkId,
    node: NodeId,
}

impl Header {
    /// The previous release must read a backup from before the finalization, whichever executable has made it.
    /// The import checks the version of the log and the state.
    pub fn new(network: NetworkId, node: NodeId) -> Self {
        Self { format_version: FormatVersion::MIN.0.into(), network, node }
    }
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

fn describe_group(node: NodeId) -> Result<String, BackupError> {
    match node {
        NodeId::Replica { .. } => Ok(node
            .get_chain()
            .map_or("the aggregator".to_owned(), |chain| format!("chain {chain}"))),
        _ => Err(BackupError::NotReplica(node)),
    }
}

/// A backup's synced temporary file.
pub struct ReplicaCopy {
    pub file: NamedTempFile,
    /// The bytes of the parts that came from the base instead of the replica.
    pub reused_bytes: u64,
}

/// What a backup's stream has received so far.
#[derive(Clone, Copy, Default)]
pub struct CopyProgress {
    pub is_idle: bool,
    /// How long it has taken to receive the log entries since the last chunk of another kind.
    pub log_backlog_duration: Duration,
}

/// Streams `replica` into a temporary file beside `path`. With a `base`, which may be empty, the
/// parts go into the part directory of `path`. Before each chunk, `get_min_last_index` gets the
/// progress, and returns the log index that the backup must reach.
pub async fn copy_replica(
    endpoint: &Endpoint,
    replica: NodeId,
    path: &Path,
    base: Option<BackupBase>,
    mut get_min_last_index: impl AsyncFnMut(CopyProgress) -> Result<u64, String>,
) -> Result<ReplicaCopy, BackupError> {
    describe_group(replica)?;
    let mut frames = FrameWriter::create(get_parent(path)).with_path("create", path)?;
    let (host, network) = (endpoint.get_host(), endpoint.get_network_id());
    let header = Header::new(network, replica);
    frames.write_frame(&header).with_path("write", path)?;
    let base_parts = base.as_ref().map(|base| base.parts.clone());
    let parts = base.map(|base| PartWriter::create(path, base));
    let mut parts = parts.transpose().with_path("create the parts of", path)?;

    let report_unavailable = |cause| BackupError::Unavailable { node: replica, cause };
    let stream = BackupStream::open(endpoint, replica, base_parts).await;
    let mut stream = stream.map_err(report_unavailable)?;
    let (mut progress, mut is_complete) = (CopyProgress::default(), false);
    while !is_complete {
        let min_last_index = get_min_last_index(progress).await.map_err(report_unavailable)?;
        let requested_at = Instant::now();
        let chunk = stream.receive_chunk(min_last_index).await.map_err(report_unavailable)?;
        (progress.is_idle, is_complete) = (chunk.is_idle(), chunk.get_last_index().is_some());
        progress.log_backlog_duration = match chunk.has_entries() {
            true => progress.log_backlog_duration + requested_at.elapsed(),
            false => Duration::ZERO,
        };
        if !progress.is_idle {
            let write = move || {
                if !parts.as_mut().map_or(Ok(false), |parts| parts.take_chunk(&chunk))? {
                    frames.write_frame(&chunk)?;
                }
                io::Result::Ok((frames, parts))
            };
            (frames, parts) = host.run_blocking(write).await.with_path("write", path)?;
        }
    }
    let finish = move || {
        let reused_bytes = parts.map_or(Ok(0), PartWriter::finish)?;
        frames.sync_file().map(|file| ReplicaCopy { file, reused_bytes })
    };
    Ok(host.run_blocking(finish).await.with_path("sync", path)?)
}

/// Returns the parts of the backup at `path`, after verifying their files. Blocks.
pub fn read_backup_base(
    path: &Path,
    identity: DirectoryIdentity,
) -> Result<BackupBase, BackupError> {
    let (mut reader, _) = open_backup(path, identity)?;
    let mut read_parts = || {
        let [_start, chunk]: [BackupChunk; 2] = [reader.read_frame()?, reader.read_frame()?];
        let parts = chunk.get_parts().cloned().unwrap_or_default();
        let mut chunks = PartChunks::new(path, parts.clone());
        while chunks.read_chunk()?.is_some() {}
        Ok(BackupBase { backup_path: path.to_owned(), parts })
    };
    read_parts().map_err(BackupError::Invalid)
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
    /// The objects that the directory needs, and where the backup should have them.
    pub cold_segments: Vec<ColdSegment>,
    pub objects: ObjectDirectory,
}

fn read_header(path: &Path) -> Result<(FrameReader, Header), BackupError> {
    let watch = IoFailureWatch::start();
    let result = FrameReader::open(path).and_then(|mut reader| {
        let header = reader.read_frame().map_err(BackupError::Invalid)?;
        Ok((reader, header))
    });
    check_io_failures(&watch, result)
}

/// Reads the header, which must be of the group of `identity`. Returns the replica that it names.
fn open_backup(
    path: &Path,
    identity: DirectoryIdentity,
) -> Result<(FrameReader, NodeId), BackupError> {
    let (reader, header) = read_header(path)?;
    let DirectoryIdentity { network, node } = identity;
    let describe_origin = |version, network, node| {
        let group = describe_group(node);
        group
            .map(|group| [format!("format version {version}"), format!("network {network}"), group])
    };
    let found = describe_origin(header.format_version, header.network, header.node)?;
    let max_version = Host::real().get_max_format_version().0.into();
    let expected_version = header.format_version.clamp(1, max_version);
    let mut fields = found.into_iter().zip(describe_origin(expected_version, network, node)?);
    if let Some((found, expected)) = fields.find(|(found, expected)| found != expected) {
        return Err(BackupError::Foreign { found, expected });
    }
    Ok((reader, header.node))
}

/// Reads only the file's header.
pub fn read_backup_group(path: &Path) -> Result<GroupId, BackupError> {
    let (_, header) = read_header(path)?;
    header.node.get_group().ok_or(BackupError::NotReplica(header.node))
}

/// Yields a backup's chunks, with those of its parts' files in their place.
pub(super) struct ChunkReader<'a> {
    path: &'a Path,
    /// The replica that the backup was taken from.
    node: NodeId,
    frames: FrameReader,
    part_chunks: PartChunks<'a>,
}

impl<'a> ChunkReader<'a> {
    pub fn open(path: &'a Path, identity: DirectoryIdentity) -> Result<Self, BackupError> {
        let (frames, node) = open_backup(path, identity)?;
        Ok(Self { path, node, frames, part_chunks: PartChunks::new(path, Default::default()) })
    }

    pub fn read_chunk(&mut self) -> Result<BackupChunk, String> {
        if let Some(chunk) = self.part_chunks.read_chunk()? {
            return Ok(chunk);
        }
        let chunk: BackupChunk = self.frames.read_frame()?;
        let Some(parts) = chunk.get_parts() else { return Ok(chunk) };
        self.part_chunks = PartChunks::new(self.path, parts.clone());
        Ok(BackupChunk::from_state(parts.build_first_chunk()))
    }
}

/// Builds the data directory of `identity` under `parent`, from a backup of any replica of its
/// group. It blocks its runtime.
pub async fn unpack_backup(
    path: &Path,
    identity: DirectoryIdentity,
    parent: &Path,
) -> Result<UnpackedBackup, BackupError> {
    unpack_backup_with_objects(path, identity, parent, None).await
}

/// As [`unpack_backup`]. The directory reads its history from `store`, or else from the backup's objects.
pub async fn unpack_backup_with_objects(
    path: &Path,
    identity: DirectoryIdentity,
    parent: &Path,
    store: Option<Arc<dyn ObjectStore>>,
) -> Result<UnpackedBackup, BackupError> {
    let watch = IoFailureWatch::start();
    check_io_failures(&watch, import_file(path, identity, parent, store).await)
}

async fn import_file(
    path: &Path,
    identity: DirectoryIdentity,
    parent: &Path,
    store: Option<Arc<dyn ObjectStore>>,
) -> Result<UnpackedBackup, BackupError> {
    let mut reader = ChunkReader::open(path, identity)?;
    let node = reader.node;
    let temporary_directory =
        TempDir::with_prefix_in(".restore-", parent).with_path("write in", parent)?;

    let objects =
        ObjectDirectory::new(path, node.get_group().ok_or(BackupError::NotReplica(node))?);
    let host = Host::real().with_object_store(store.or_else(|| Some(Arc::new(objects.clone()))));
    let opened = DataDirectory::open(&host, temporary_directory.path(), identity);
    let data_directory = opened.map_err(io::Error::other).with_path("write in", parent)?;
    let imported = import_backup(&data_directory, || reader.read_chunk()).await;
    let ImportedBackup { last_log_index, cold_segments } =
        imported.map_err(BackupError::Invalid)?;
    reader.frames.check_end().map_err(BackupError::Invalid)?;
    let summary = BackupSummary { node, last_log_index, hash: reader.frames.hash };
    Ok(UnpackedBackup { summary, data_directory, temporary_directory, cold_segments, objects })
}
