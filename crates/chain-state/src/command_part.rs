//! Carries a command that may exceed one Raft entry, such as the record of a large epoch, in several.
//!
//! Each part waits in a table row, so a flush or a snapshot between two of them loses nothing.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_merkle::hash_parts;
use buttonwood_protocol::Hash;
use buttonwood_replication::MAX_COMMAND_BYTES;
use buttonwood_storage::Store;
use bytes::Bytes;

use super::Command;
use super::tables::COMMAND_PARTS;

const MAX_PART_BYTES: usize = MAX_COMMAND_BYTES / 2;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct CommandPart {
    index: u32,
    bytes: Vec<u8>,
    /// In the last part, the hash of the whole compressed command.
    command_hash: Option<Hash>,
}

impl Command {
    /// Returns the Raft entries to propose, in order.
    pub fn split_into_entries(&self) -> Vec<Bytes> {
        let compressed = self.compress();
        if compressed.len() <= MAX_PART_BYTES {
            return vec![compressed];
        }
        let parts = compressed.chunks(MAX_PART_BYTES);
        let last_index = parts.len() as u32 - 1;
        let build_entry = |(index, bytes): (u32, &[u8])| {
            let command_hash = (index == last_index).then(|| hash_parts(&[&compressed]));
            Self::Part(CommandPart { index, bytes: bytes.to_vec(), command_hash }).compress()
        };
        (0..).zip(parts).map(build_entry).collect()
    }
}

impl CommandPart {
    /// Returns the compressed command if this part completes it. A last part removes all stored parts,
    /// also those that a deposed sequencer has left.
    pub fn assemble_command(self, store: &mut Store) -> Option<Vec<u8>> {
        let Some(command_hash) = self.command_hash else {
            COMMAND_PARTS.put(store, &self.index, &self);
            return None;
        };
        let mut command = Vec::new();
        for part in COMMAND_PARTS.list_after(store, None, usize::MAX) {
            COMMAND_PARTS.delete(store, &part.index);
            if part.index < self.index {
                command.extend(part.bytes);
            }
        }
        command.extend(self.bytes);
        (hash_parts(&[&command]) == command_hash).then_some(command)
    }
}
