//! The stream that copies a running replica, and its client. The vote is left out: the restart gate
//! makes up for it.

mod advance;
mod editor;
mod export;
mod import;
mod objects;
mod replay;
mod server;
mod tail;
mod tail_server;

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::NodeId;
use buttonwood_storage::{MAX_SNAPSHOT_PARTS, MAX_VALUE_BYTES, SnapshotParts};
use buttonwood_transport::{Endpoint, Receiver, Sender, Service};
use tokio::time::timeout;

pub use self::advance::{has_running_replica_advanced, has_stopped_replica_advanced};
pub use self::editor::BackupEditor;
pub use self::export::{export_directory, export_empty_group};
pub use self::import::{ImportedBackup, RESTORE_MARKER_FILE, import_backup};
pub use self::objects::ObjectClient;
pub(crate) use self::objects::serve_objects;
pub use self::replay::{
    has_log_entries, list_cold_segments, read_history_start, replay_log, replay_log_with,
};
pub(crate) use self::server::serve_backups;
pub use self::tail::{
    AppliedMark, CheckpointMark, HeaderMark, LogPosition, TailBatch, TailRequest, TailStream,
};
use crate::MAX_COMMAND_BYTES;
use crate::history::History;
use crate::types::{Entry, LogId};

const CHUNK_BYTES: usize = 256 << 10;
const CHUNK_TIMEOUT: Duration = Duration::from_secs(60);
/// The largest encoded [`BackupChunk`].
pub const MAX_BACKUP_CHUNK_BYTES: usize = 2 * CHUNK_BYTES + MAX_COMMAND_BYTES + MAX_VALUE_BYTES;

/// A backup is one `Start`, then `Entries` and `State` in any interleaving, then one `End`.
#[derive(BorshSerialize, BorshDeserialize)]
enum Content {
    Start {
        flushed_id: Option<LogId>,
    },
    Entries(Vec<Entry>),
    State(Vec<u8>),
    End {
        last_index: u64,
    },
    /// The state is complete, and the replica waits for further entries. It is never stored.
    Idle,
    /// Follows `Start` if the client has asked for parts. `State` then lacks those of its base. A file
    /// stores this chunk, and none of the parts' bytes.
    Parts(SnapshotParts),
    /// Precedes `End`. A backup without it is of the default history.
    History(History),
}

#[derive(BorshSerialize, BorshDeserialize)]
enum BackupRequest {
    /// The first request. With a base, which may be empty, the state is sent in parts.
    Begin { base: Option<SnapshotParts> },
    /// Follows each chunk, with the log index that the backup must reach before it ends.
    Acknowledge { min_last_index: u64 },
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct BackupChunk(Content);

impl BackupChunk {
    /// Wraps a chunk of the store's export.
    pub fn from_state(chunk: Vec<u8>) -> Self {
        Self(Content::State(chunk))
    }

    pub fn get_state(&self) -> Option<&[u8]> {
        if let Content::State(chunk) = &self.0 { Some(chunk) } else { None }
    }

    pub fn get_parts(&self) -> Option<&SnapshotParts> {
        if let Content::Parts(parts) = &self.0 { Some(parts) } else { None }
    }

    /// Returns whether this chunk only says that the replica has sent all that it has.
    pub fn is_idle(&self) -> bool {
        matches!(self.0, Content::Idle)
    }

    pub fn has_entries(&self) -> bool {
        matches!(self.0, Content::Entries(_))
    }

    /// Returns the index of the backup's last log entry, if this is its last chunk.
    pub fn get_last_index(&self) -> Option<u64> {
        if let Content::End { last_index } = self.0 { Some(last_index) } else { None }
    }
}

struct BackupService;

impl Service for BackupService {
    const ID: u8 = 8;
    const NAME: &str = "replica-backup";
    type Request = BackupRequest;
    type Response = Result<BackupChunk, String>;
    const MAX_REQUEST_BYTES: usize = 64 * MAX_SNAPSHOT_PARTS;
    const MAX_RESPONSE_BYTES: usize = MAX_BACKUP_CHUNK_BYTES;

    /// Only for the operator and its archiver, and for a holder of the replica's own credential.
    fn is_allowed(client: NodeId, server: NodeId) -> bool {
        client == server || matches!(client, NodeId::Operator | NodeId::Archiver)
    }
}

/// The client's end of one backup.
pub struct BackupStream(Sender<BackupRequest>, Receiver<Result<BackupChunk, String>>);

impl BackupStream {
    /// With a `base`, the stream lists the state's parts, and leaves out those of `base`.
    pub async fn open(
        endpoint: &Endpoint,
        replica: NodeId,
        base: Option<SnapshotParts>,
    ) -> Result<Self, String> {
        let opening = timeout(CHUNK_TIMEOUT, endpoint.open::<BackupService>(replica));
        let opened = opening.await.map_err(|_| "the replica does not answer".to_owned())?;
        let (sender, receiver) = opened.map_err(|error| error.to_string())?;
        sender.send(&BackupRequest::Begin { base }).await.map_err(|error| error.to_string())?;
        Ok(Self(sender, receiver))
    }

    /// The stream follows the replica's log until it has reached `min_last_index`.
    pub async fn receive_chunk(&mut self, min_last_index: u64) -> Result<BackupChunk, String> {
        let received = timeout(CHUNK_TIMEOUT, self.1.receive()).await;
        let received = received.map_err(|_| "the replica is stopped or serves another backup")?;
        let chunk = received.map_err(|error| error.to_string())??;
        let acknowledgement = BackupRequest::Acknowledge { min_last_index };
        self.0.send(&acknowledgement).await.map_err(|error| error.to_string())?;
        Ok(chunk)
    }
}
