//! Copies one group's bases from its replicas into the store, part by part.

use std::sync::Arc;
use std::time::Duration;

use buttonwood_protocol::{GroupId, NodeId, REPLICA_COUNT};
use buttonwood_replication::{BackupChunk, BackupEditor, BackupStream};
use buttonwood_runtime::Backoff;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};

use crate::catalog::{Base, Tail};
use crate::format::{BasePart, PartName, encode_record};
use crate::session::{GroupSignals, RunningBase, Session};

/// A part ends with the chunk that reaches this.
const PART_BYTES: usize = 4 << 20;
/// Bounds what a lying replica can put into the store with one base: about 4 TiB.
const MAX_PART_COUNT: u32 = 999_999;
/// A replica has this long, and another second for each `MIN_BYTES_PER_SECOND` that it has sent.
const COPY_TIMEOUT: Duration = Duration::from_secs(60);
const MIN_BYTES_PER_SECOND: u64 = 64 << 10;
/// For a connection, and for each chunk. It doubles with each failure in a row, for a slow replica.
const MIN_REPLY_TIMEOUT: Duration = Duration::from_secs(5);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
/// Bounds the catalog of a group whose runs keep ending.
const MIN_BASE_INTERVAL: Duration = Duration::from_secs(2);
const RUN_ENDED: &str = "its run has ended meanwhile";

pub(crate) struct BaseSlots {
    /// For the aggregator and the chains of the genesis.
    own_groups: Semaphore,
    /// Separate, so that slow members delay only each other.
    admitted_chains: Semaphore,
    /// Leaves bandwidth to the log objects.
    uploads: Semaphore,
}

impl Default for BaseSlots {
    fn default() -> Self {
        let [own_groups, admitted_chains, uploads] = [32, 16, 4].map(Semaphore::new);
        Self { own_groups, admitted_chains, uploads }
    }
}

pub(crate) async fn copy_bases(session: Arc<Session>, group: GroupId, signals: Arc<GroupSignals>) {
    let slots = match group {
        GroupId::Chain(chain) if session.context.is_admitted_chain(chain) => {
            &session.base_slots.admitted_chains
        }
        _ => &session.base_slots.own_groups,
    };
    let host = session.context.get_host();
    let mut index = (host.get_random_u64() % u64::from(REPLICA_COUNT)) as u8;
    let mut backoff = Backoff::new(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
    let mut reply_timeout = Backoff::new(MIN_REPLY_TIMEOUT, COPY_TIMEOUT);
    loop {
        signals.is_base_due.notified().await;
        let slot = slots.acquire().await;
        let (tail, first_object) = {
            let state = session.state.lock();
            let (tail, first_object) = (state.catalog.tails[&group], state.next_object);
            let running = RunningBase { run_id: tail.run_id, first_object };
            session.running_bases.lock().insert(group, running);
            (tail, first_object)
        };
        let name = PartName { group, first_object, base_id: host.get_random_u64(), index: 0 };
        let replica = NodeId::Replica { group, index };
        let copy = Box::pin(copy_base(&session, replica, tail, name, reply_timeout.take_delay()));
        let result = tokio::select! {
            biased;
            result = copy => result,
            // A replica of the next history may never reach `tail`.
            () = signals.is_base_obsolete.notified() => Err(RUN_ENDED.to_owned()),
        };
        let result = result.and_then(|base| {
            let is_added = session.state.lock().add_base(group, base);
            is_added.then_some(()).ok_or_else(|| RUN_ENDED.to_owned())
        });
        session.running_bases.lock().remove(&group);
        drop(slot);
        if let Err(cause) = result {
            tracing::info!(%group, index, %cause, "cannot copy a base");
            session.board.failed_bases.inc();
            index = (index + 1) % REPLICA_COUNT;
            sleep(backoff.take_delay()).await;
        } else {
            backoff.reset_delay();
            reply_timeout.reset_delay();
            sleep(MIN_BASE_INTERVAL).await;
        }
    }
}

/// The base reaches `tail`, so every entry after it arrives in a log object from `name.first_object` on.
async fn copy_base(
    session: &Session,
    replica: NodeId,
    tail: Tail,
    mut name: PartName,
    reply_timeout: Duration,
) -> Result<Base, String> {
    let describe_timeout = |_| format!("it has not answered within {reply_timeout:?}");
    let opening = BackupStream::open(&session.context.endpoint, replica, None);
    let mut stream = timeout(reply_timeout, opening).await.map_err(describe_timeout)??;
    let (mut editor, mut chunks, mut chunk_bytes) = (BackupEditor::default(), Vec::new(), 0);
    let (mut deadline, mut byte_count, mut is_complete) = (Instant::now() + COPY_TIMEOUT, 0, false);
    while !is_complete {
        let chunk = timeout(reply_timeout, stream.receive_chunk(tail.position.index)).await;
        let chunk = chunk.map_err(describe_timeout)??;
        is_complete = chunk.get_last_index().is_some();
        if Instant::now() > deadline || name.index == MAX_PART_COUNT {
            return Err(format!("it has not ended after {} parts", name.index));
        }
        if let Some(chunk) = editor.filter_chunk(chunk)? {
            chunk_bytes += borsh::object_length(&chunk).map_err(|error| error.to_string())?;
            chunks.push(chunk);
        }
        if is_complete || chunk_bytes >= PART_BYTES {
            let upload_start = Instant::now();
            let length = upload_part(session, name, std::mem::take(&mut chunks)).await?;
            deadline += upload_start.elapsed() + Duration::from_secs(length / MIN_BYTES_PER_SECOND);
            (name.index, byte_count, chunk_bytes) = (name.index + 1, byte_count + length, 0);
        }
    }
    if editor.get_history_id() != Some(tail.position.history_id)
        || editor.get_next_index() <= tail.position.index
    {
        return Err("it is of another history, or ends before the archived entries".to_owned());
    }
    Ok(Base {
        id: name.base_id,
        run_id: tail.run_id,
        last_index: editor.get_next_index() - 1,
        part_count: name.index,
        byte_count,
        first_object: name.first_object,
        recorded_object: name.first_object,
        end_object: None,
    })
}

/// Returns the length of the object.
async fn upload_part(
    session: &Session,
    name: PartName,
    chunks: Vec<BackupChunk>,
) -> Result<u64, String> {
    let _slot = session.base_slots.uploads.acquire().await;
    let part = BasePart { base_id: name.base_id, index: name.index, chunks };
    let bytes = session.context.get_host().run_blocking(move || encode_record(&part)).await;
    let length = bytes.len() as u64;
    let written = session.store.write_object(&name.format(), bytes.into()).await;
    written.map_err(|error| error.to_string())?;
    session.board.base_bytes.inc_by(length);
    Ok(length)
}
