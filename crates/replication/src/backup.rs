//! The stream that copies a running replica, and its client. The vote is left out: the restart gate
//! makes up for it.

mod import;
mod replay;
mod server;

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::NodeId;
use buttonwood_storage::MAX_VALUE_BYTES;
use buttonwood_transport::{Endpoint, Receiver, Sender, Service};
use tokio::time::timeout;

pub use self::import::{RESTORE_MARKER_FILE, import_backup};
pub use self::replay::{has_log_entries, replay_log};
pub(crate) use self::server::serve_backups;
use crate::MAX_COMMAND_BYTES;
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
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct BackupChunk(Content);

impl BackupChunk {
    /// Returns whether this chunk only says that the replica has sent all that it has.
    pub fn is_idle(&self) -> bool {
        matches!(self.0, Content::Idle)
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
    /// Acknowledges a chunk, with the log index that the backup must reach before it ends.
    type Request = u64;
    type Response = Result<BackupChunk, String>;
    const MAX_REQUEST_BYTES: usize = 64;
    const MAX_RESPONSE_BYTES: usize = MAX_BACKUP_CHUNK_BYTES;

    /// Only for the operator, and for a holder of the replica's own credential.
    fn is_allowed(client: NodeId, server: NodeId) -> bool {
        client == server || client == NodeId::Operator
    }
}

/// The client's end of one backup.
pub struct BackupStream(Sender<u64>, Receiver<Result<BackupChunk, String>>);

impl BackupStream {
    pub async fn open(endpoint: &Endpoint, replica: NodeId) -> Result<Self, String> {
        let opening = timeout(CHUNK_TIMEOUT, endpoint.open::<BackupService>(replica));
        let opened = opening.await.map_err(|_| "the replica does not answer".to_owned())?;
        opened.map(|(sender, receiver)| Self(sender, receiver)).map_err(|error| error.to_string())
    }

    /// The stream follows the replica's log until it has reached `min_last_index`.
    pub async fn receive_chunk(&mut self, min_last_index: u64) -> Result<BackupChunk, String> {
        let received = timeout(CHUNK_TIMEOUT, self.1.receive()).await;
        let received = received.map_err(|_| "the replica is stopped or serves another backup")?;
        let chunk = received.map_err(|error| error.to_string())??;
        self.0.send(&min_last_index).await.map_err(|error| error.to_string())?;
        Ok(chunk)
    }
}
