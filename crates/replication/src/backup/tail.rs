//! The stream with which the archiver follows a replica's applied entries, and its client.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{EpochHeader, Hash, Height, NodeId, PublicKey, RegistryVersion};
use buttonwood_transport::{Endpoint, Receiver, Sender, Service};

use crate::MAX_COMMAND_BYTES;
use crate::types::{Entry, LogId};

/// A batch holds entries up to this total, or one larger entry.
pub(super) const MAX_BATCH_BYTES: usize = 1 << 20;

/// What a state machine has reached after the entries that it has applied.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum AppliedMark {
    /// A chain's headers whose certificates it has not stored, or else its last one. In ascending order.
    Epochs(Vec<HeaderMark>),
    Checkpoint(CheckpointMark),
}

/// Identifies a header. Its height does not: a recovery, a rebuild and an abandonment use heights again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeaderMark {
    pub height: Height,
    pub registry_version: RegistryVersion,
    pub hash_prefix: u64,
}

impl HeaderMark {
    /// `hash` is that of `header`.
    pub fn new(header: &EpochHeader, hash: &Hash) -> Self {
        let hash_prefix = u64::from_le_bytes(*hash.first_chunk().expect("a hash has 32 bytes"));
        Self { height: header.height, registry_version: header.registry_version, hash_prefix }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CheckpointMark {
    pub sequence: u64,
    pub time_ms: u64,
    /// By chain id. `None` for a retired chain, which no recovery needs.
    pub certified_headers: Vec<Option<HeaderMark>>,
    /// Oldest first.
    pub aggregator_keys: Vec<PublicKey>,
}

/// Names one committed entry of a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogPosition {
    pub history_id: u64,
    pub term: u64,
    pub index: u64,
}

impl LogPosition {
    pub(super) fn new(history_id: u64, LogId { term, index }: LogId) -> Self {
        Self { history_id, term, index }
    }

    pub(super) fn get_id(self) -> LogId {
        LogId { term: self.term, index: self.index }
    }
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct TailRequest {
    /// The stream continues after this entry if the replica's log still does, and otherwise after the
    /// last applied one.
    pub last_position: Option<LogPosition>,
    /// The least time between two batches, unless the first is full.
    pub batch_interval_ms: u32,
    /// Otherwise the stream starts only once the group has made an epoch or a checkpoint in its present
    /// history. So a restore whose loss nobody has accepted replaces nothing in the archive.
    pub accepts_revocable_history: bool,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct TailBatch {
    /// The entry that precedes `entries`.
    pub start: LogPosition,
    pub(super) entries: Vec<Entry>,
    /// As of the last entry. `None` while further entries wait.
    pub mark: Option<AppliedMark>,
    /// The replica that leads, as far as the sender knows.
    pub leader: Option<u8>,
}

impl TailBatch {
    /// Returns `None` unless the entries follow `start` consecutively.
    pub fn find_end(&self) -> Option<LogPosition> {
        self.entries.iter().try_fold(self.start, |previous, entry| {
            (previous.index.checked_add(1) == Some(entry.id.index))
                .then(|| LogPosition::new(previous.history_id, entry.id))
        })
    }

    /// Appends the entries in the form that [`super::BackupEditor::append_entries`] reads.
    pub fn encode_entries(&self, bytes: &mut Vec<u8>) {
        for entry in &self.entries {
            entry.serialize(bytes).expect("writing to a vector succeeds");
        }
    }
}

pub(super) struct TailService;

impl Service for TailService {
    const ID: u8 = 72;
    const NAME: &str = "log-tail";
    type Request = TailRequest;
    type Response = Result<TailBatch, String>;
    const MAX_REQUEST_BYTES: usize = 1 << 10;
    const MAX_RESPONSE_BYTES: usize = MAX_COMMAND_BYTES + 2 * MAX_BATCH_BYTES;
    const MAX_CONNECTIONS_PER_PEER: usize = 2;
    const SEND_QUEUE_BYTES: usize = MAX_BATCH_BYTES;

    fn is_allowed(client: NodeId, server: NodeId) -> bool {
        client == NodeId::Archiver && server.get_group().is_some()
    }
}

/// The client's end. It sends nothing after its request, so an idle group costs no message.
pub struct TailStream(Sender<TailRequest>, Receiver<Result<TailBatch, String>>);

impl TailStream {
    pub async fn open(
        endpoint: &Endpoint,
        replica: NodeId,
        request: TailRequest,
    ) -> Result<Self, String> {
        let opened = endpoint.open::<TailService>(replica).await;
        let (sender, receiver) = opened.map_err(|error| error.to_string())?;
        sender.send(&request).await.map_err(|error| error.to_string())?;
        Ok(Self(sender, receiver))
    }

    /// Cancelling the call loses no batch.
    pub async fn receive_batch(&mut self) -> Result<TailBatch, String> {
        self.1.receive().await.map_err(|error| error.to_string())?
    }
}

impl Drop for TailStream {
    /// A paused replica would never finish an orderly close.
    fn drop(&mut self) {
        self.0.abort_channel();
    }
}
