//! The stream that copies a running replica, and its client. The vote is left out: the restart gate
//! makes up for it.

mod import;
mod server;

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::NodeId;
use buttonwood_storage::MAX_VALUE_BYTES;
use buttonwood_transport::{Endpoint, Receiver, Sender, Service};
use tokio::time::timeout;

pub use self::import::import_backup;
pub(crate) use self::server::serve_backups;
use crate::MAX_COMMAND_BYTES;
use crate::types::{Entry, LogId};

const CHUNK_BYTES: usize = 256 << 10;
const CHUNK_TIMEOUT: Duration = Duration::from_secs(60);
/// The largest encoded [`BackupChunk`].
pub const MAX_BACKUP_CHUNK_BYTES: usize = 2 * CHUNK_BYTES + MAX_COMMAND_BYTES + MAX_VALUE_BYTES;

/// A backup is one `Start`, any number of `Entries`, then of `State`, then one `End`.
#[derive(BorshSerialize, BorshDeserialize)]
enum Content {
    Start { flushed_id: Option<LogId> },
    Entries(Vec<Entry>),
    State(Vec<u8>),
    End { last_index: u64 },
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct BackupChunk(Content);

impl BackupChunk {
    /// Returns the index of the backup's last log entry, if this is its last chunk.
    pub fn get_last_index(&self) -> Option<u64> {
        if let Content::End { last_index } = self.0 { Some(last_index) } else { None }
    }
}

struct BackupService;

impl Service for BackupService {
    const ID: u8 = 8;
    const NAME: &str = "replica-backup";
    type Request = ();
    type Response = Result<BackupChunk, String>;
    const MAX_REQUEST_BYTES: usize = 64;
    const MAX_RESPONSE_BYTES: usize = MAX_BACKUP_CHUNK_BYTES;

    /// Only for a holder of the replica's own credential.
    fn is_allowed(client: NodeId, server: NodeId) -> bool {
        client == server
    }
}

/// The client's end of one backup.
pub struct BackupStream(Sender<()>, Receiver<Result<BackupChunk, String>>);

impl BackupStream {
    /// Connects to the replica whose credential `endpoint` has.
    pub async fn open(endpoint: &Endpoint) -> Result<Self, String> {
        let opening =
            timeout(CHUNK_TIMEOUT, endpoint.open::<BackupService>(endpoint.get_node_id()));
        let opened = opening.await.map_err(|_| "the replica does not answer".to_owned())?;
        opened.map(|(sender, receiver)| Self(sender, receiver)).map_err(|error| error.to_string())
    }

    pub async fn receive_chunk(&mut self) -> Result<BackupChunk, String> {
        let received = timeout(CHUNK_TIMEOUT, self.1.receive()).await;
        let received = received.map_err(|_| "the replica is stopped or serves another backup")?;
        let chunk = received.map_err(|error| error.to_string())??;
        self.0.send(&()).await.map_err(|error| error.to_string())?;
        Ok(chunk)
    }
}
