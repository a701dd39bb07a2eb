//! Streams a running replica's last flush and its committed entries after that, and builds a data
//! directory from such a stream. The vote is left out: the restart gate makes up for it.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::NodeId;
use buttonwood_storage::{DataDirectory, MAX_VALUE_BYTES, Store};
use buttonwood_transport::{Endpoint, Receiver, Sender, Service};
use openraft::async_runtime::WatchReceiver;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::MAX_COMMAND_BYTES;
use crate::applier::{APPLIED_ID_KEY, decode_applied_id};
use crate::log::Log;
use crate::member::{LOG_DIRECTORY, Member};
use crate::snapshot_transfer::export_chunk;
use crate::types::{Entry, LogId, get_next_index};

const CHUNK_BYTES: usize = 256 << 10;
/// Leaves the disk and the main thread to the replica's own work.
const STATE_BYTES_PER_SECOND: f64 = (64 << 20) as f64;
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

type ChunkSender = Sender<Result<BackupChunk, String>>;

/// Serves one backup at a time, forever.
pub(crate) async fn serve_backups(member: Arc<Member>) {
    let mut incoming = member.peers.endpoint.accept::<BackupService>();
    loop {
        let (_, sender, mut receiver) = incoming.next().await;
        // Boxed, so that a replica without a backup reserves no memory for one.
        let result = Box::pin(send_backup(&member, &sender, &mut receiver)).await;
        if let Err(cause) = result {
            _ = timeout(CHUNK_TIMEOUT, sender.send(&Err(cause))).await;
            _ = timeout(CHUNK_TIMEOUT, receiver.receive()).await;
        }
    }
}

/// Waits for the client's acknowledgement, which bounds the chunks in flight to one.
async fn send_chunk(
    sender: &ChunkSender,
    receiver: &mut Receiver<()>,
    content: Content,
) -> Result<(), String> {
    let exchange = async {
        sender.send(&Ok(BackupChunk(content))).await?;
        receiver.receive().await
    };
    let result = timeout(CHUNK_TIMEOUT, exchange).await.map_err(|error| error.to_string())?;
    result.map_err(|error| error.to_string())
}

async fn send_backup(
    member: &Member,
    sender: &ChunkSender,
    receiver: &mut Receiver<()>,
) -> Result<(), String> {
    let flushed = member.flushed.borrow().clone();
    let raft = member.raft.get().filter(|_| member.may_campaign());
    let applied_id = raft.and_then(|raft| raft.metrics().borrow_watched().last_applied);
    let applied_id =
        applied_id.ok_or_else(|| format!("the replica is {}", *member.role.borrow()))?;
    let mut index = get_next_index(flushed.id);
    send_chunk(sender, receiver, Content::Start { flushed_id: flushed.id }).await?;
    // The entries come first, because the next flush lets the log purge them.
    while index <= applied_id.index {
        let entries = member.peers.log.read_entries(index..applied_id.index + 1, CHUNK_BYTES).await;
        if entries.first().is_none_or(|entry| entry.id.index != index) {
            return Err(format!("log entry {index} was purged during the backup"));
        }
        index += entries.len() as u64;
        send_chunk(sender, receiver, Content::Entries(entries)).await?;
    }
    let host = member.peers.endpoint.get_host();
    let mut exporter = host.run_blocking(move || flushed.snapshot.begin_export()).await;
    let describe_corruption =
        |error| format!("{error}; the replica has asked its peers for that block, so try again");
    while let Some((chunk, returned)) =
        export_chunk(&member.peers, exporter, CHUNK_BYTES).await.map_err(describe_corruption)?
    {
        exporter = returned;
        let pause = sleep(Duration::from_secs_f64(chunk.len() as f64 / STATE_BYTES_PER_SECOND));
        send_chunk(sender, receiver, Content::State(chunk)).await?;
        pause.await;
    }
    send_chunk(sender, receiver, Content::End { last_index: index - 1 }).await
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

/// Fills the empty `directory` with the chunks of `read_chunk`, checking their order and the
/// store's checksums. Returns the index of the last log entry. It blocks its runtime.
pub async fn import_backup(
    directory: &DataDirectory,
    mut read_chunk: impl FnMut() -> Result<BackupChunk, String>,
) -> Result<u64, String> {
    fn describe_error(error: impl ToString) -> String {
        error.to_string()
    }
    let Content::Start { flushed_id } = read_chunk()?.0 else {
        return Err("the first chunk does not start a backup".to_owned());
    };
    let store = Store::open(directory).map_err(describe_error)?;
    let mut importer = store.begin_import();
    let log_path = directory.create_subdirectory(LOG_DIRECTORY).map_err(describe_error)?;
    let opened = Log::open(directory.get_host().clone(), log_path, flushed_id).await;
    let (log, writer) = opened.map_err(describe_error)?;
    let mut tasks = JoinSet::new();
    tasks.spawn(writer);
    let mut next_index = get_next_index(flushed_id);
    let last_index = loop {
        match read_chunk()?.0 {
            Content::Entries(entries)
                if entries
                    .iter()
                    .zip(next_index..)
                    .all(|(entry, index)| entry.id.index == index) =>
            {
                next_index += entries.len() as u64;
                log.append_entries(entries, || {});
                log.wait_until_synced().await.map_err(describe_error)?;
            }
            Content::State(chunk) => importer.write_chunk(&chunk).map_err(describe_error)?,
            Content::End { last_index } if next_index.checked_sub(1) == Some(last_index) => {
                break last_index;
            }
            _ => return Err(format!("the chunk at log index {next_index} is out of order")),
        }
    };
    let imported = importer.finish().map_err(describe_error)?;
    if decode_applied_id(imported.get(APPLIED_ID_KEY)) != flushed_id {
        return Err("the state does not end where the log starts".to_owned());
    }
    drop(imported.commit());
    tasks.shutdown().await;
    Ok(last_index)
}
