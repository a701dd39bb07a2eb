//! A state machine that archives every command. A command starts with a `u64` id.

use buttonwood_protocol::{decode, encode};
use buttonwood_replication::{Replica, ReplicatedState, StateMachine};
use buttonwood_storage::{ArchiveReader, RecordLocation, StorageError, Store};
use bytes::Bytes;

const COUNT_KEY: &[u8] = b"count";
/// Only a command of this length is irrevocable.
pub const IRREVOCABLE_COMMAND_BYTES: usize = 2345;

pub struct History {
    /// Kept only in memory between flushes.
    command_count: u64,
}

pub fn build_key(position: u64) -> Vec<u8> {
    [b"h".as_slice(), &position.to_be_bytes()].concat()
}

pub fn build_command(id: u64, length: usize) -> Bytes {
    let mut command = id.to_le_bytes().to_vec();
    command.resize(length, id as u8);
    command.into()
}

pub fn load_history(store: &mut Store) -> History {
    History { command_count: store.get(COUNT_KEY).map_or(0, |value| decode(&value).unwrap()) }
}

/// Returns the ids of all applied commands, read from the archive.
pub fn read_ids(state: &ReplicatedState<History>) -> Vec<u64> {
    try_read_ids(state).unwrap()
}

pub fn try_read_ids(state: &ReplicatedState<History>) -> Result<Vec<u64>, StorageError> {
    read_records(&state.store.get_archive(), &list_locations(state))
}

/// As [`try_read_ids`], for an archive that may be in the object store.
pub async fn fetch_ids(replica: &Replica<History>) -> Result<Vec<u64>, StorageError> {
    let state = replica.lock_state().await;
    let (archive, locations) = (state.store.get_archive(), list_locations(&state));
    drop(state);
    archive.fetch_and_read(|| read_records(&archive, &locations)).await
}

fn list_locations(state: &ReplicatedState<History>) -> Vec<RecordLocation> {
    let read_location = |position| decode(&state.store.get(&build_key(position)).unwrap()).unwrap();
    (0..state.machine.command_count).map(read_location).collect()
}

fn read_records(
    archive: &ArchiveReader,
    locations: &[RecordLocation],
) -> Result<Vec<u64>, StorageError> {
    let read_id = |location: &RecordLocation| {
        let command = archive.try_read_record(*location)?;
        let id = decode(&command[..8]).unwrap();
        assert!(command == build_command(id, command.len()));
        Ok(id)
    };
    locations.iter().map(read_id).collect()
}

impl StateMachine for History {
    /// The command's position.
    type Output = u64;

    fn apply(&mut self, store: &mut Store, command: &[u8]) -> u64 {
        let location = store.append_record(command);
        store.put(&build_key(self.command_count), &encode(&location));
        self.command_count += 1;
        self.command_count - 1
    }

    fn is_irrevocable(command: &[u8]) -> bool {
        command.len() == IRREVOCABLE_COMMAND_BYTES
    }

    fn find_offload_limit(&self, _: &Store) -> u64 {
        u64::MAX
    }

    fn prepare_flush(&mut self, store: &mut Store) {
        store.put(COUNT_KEY, &encode(&self.command_count));
    }
}
