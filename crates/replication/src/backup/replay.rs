//! Reads the data directory of a replica that is not running. Each function blocks its runtime.

use buttonwood_storage::{ColdSegment, DataDirectory, Store};

use super::import::find_cold_segment;
use super::{CHUNK_BYTES, LogPosition};
use crate::applier::FlushedState;
use crate::context::LOG_DIRECTORY;
use crate::log::{Log, RecoveryScope, inspect_log};
use crate::types::get_next_index;
use crate::{ReplicatedState, ReplicationError, StateMachine};

/// Bounds the memory of a replay.
const MAX_UNFLUSHED_BYTES: usize = 64 << 20;

/// Returns the store, the log, and the index of the first entry that the store lacks.
pub(super) async fn open_for_reading(
    directory: &DataDirectory,
) -> Result<(Store, Log, u64), ReplicationError> {
    let store = Store::open(directory)?;
    let (log, next_index) = open_log(directory, &store).await?;
    Ok((store, log, next_index))
}

/// Returns the log, and the index of the first entry that `store` lacks.
pub(super) async fn open_log(
    directory: &DataDirectory,
    store: &Store,
) -> Result<(Log, u64), ReplicationError> {
    let path = directory.create_subdirectory(LOG_DIRECTORY)?;
    let flushed_id = FlushedState::new(store.get_flushed_snapshot()).id;
    let opened =
        Log::open(directory.get_host().clone(), path.clone(), flushed_id, RecoveryScope::WholeLog)
            .await;
    let (log, _writer) = opened.map_err(|cause| ReplicationError::Log { path, cause })?;
    Ok((log, get_next_index(flushed_id)))
}

/// Returns false for a replica that has never received anything from an initialized group.
pub async fn has_log_entries(directory: &DataDirectory) -> Result<bool, ReplicationError> {
    // The log comes first: opening a store that has lost its tables removes its archive.
    Ok(inspect_log(directory)?.may_have_entries || open_for_reading(directory).await?.2 > 0)
}

/// Returns the index of the last entry that the history of an imported backup has inherited, or 0. Its log
/// cannot be ended before that.
pub async fn read_history_start(directory: &DataDirectory) -> Result<u64, ReplicationError> {
    let history = open_for_reading(directory).await?.1.get_history().unwrap_or_default().history;
    Ok(history.get_base_log_id().map_or(0, |id| id.index))
}

pub(super) fn open_undamaged_store(
    directory: &DataDirectory,
) -> Result<Option<Store>, ReplicationError> {
    let requires_flush = || Ok(inspect_log(directory)?.has_detached_entries);
    let (store, damage) = Store::open_or_substitute(directory, requires_flush)?;
    Ok(damage.is_none().then_some(store))
}

/// Returns the segments of the state's manifest, and those that the log may add to it. Returns none
/// for a damaged state, which the replica replaces by a peer's.
pub async fn list_cold_segments(
    directory: &DataDirectory,
) -> Result<Vec<ColdSegment>, ReplicationError> {
    let Some(store) = open_undamaged_store(directory)? else { return Ok(Vec::new()) };
    let mut segments = store.get_flushed_snapshot().list_cold_segments()?;
    let (log, mut index) = open_log(directory, &store).await?;
    let end_index = get_next_index(log.get_last_id());
    while index < end_index {
        let entries = log.read_entries(index..end_index, CHUNK_BYTES).await;
        index += entries.len() as u64;
        segments.extend(entries.iter().filter_map(find_cold_segment));
    }
    Ok(segments)
}

/// Returns the state after the last entry of an imported backup. The caller must discard `directory`
/// afterwards: its store no longer matches its log.
pub async fn replay_log<M: StateMachine>(
    directory: &DataDirectory,
    load: impl FnOnce(&mut Store) -> M,
) -> Result<ReplicatedState<M>, ReplicationError> {
    replay_log_with(directory, load, |_, _| {}).await
}

/// As [`replay_log`], and calls `visit` with the flushed state and with that after each entry.
pub async fn replay_log_with<M: StateMachine>(
    directory: &DataDirectory,
    load: impl FnOnce(&mut Store) -> M,
    mut visit: impl FnMut(&M, LogPosition),
) -> Result<ReplicatedState<M>, ReplicationError> {
    let (mut store, log, mut index) = open_for_reading(directory).await?;
    let history_id = log.get_history().unwrap_or_default().history.get_id();
    let flushed_id = FlushedState::new(store.get_flushed_snapshot()).id;
    let mut state = ReplicatedState { machine: load(&mut store), store };
    flushed_id.inspect(|id| visit(&state.machine, LogPosition::new(history_id, *id)));
    let end_index = get_next_index(log.get_last_id());
    while index < end_index {
        for entry in log.read_entries(index..end_index, CHUNK_BYTES).await {
            index += 1;
            if let Some(proposal) = entry.payload.to_proposal() {
                state.apply_proposal(&proposal);
            }
            visit(&state.machine, LogPosition::new(history_id, entry.id));
        }
        if state.store.get_unflushed_bytes() >= MAX_UNFLUSHED_BYTES {
            state.machine.prepare_flush(&mut state.store);
            state.store.freeze().try_run()?;
        }
    }
    Ok(state)
}
