//! The epoch header and its two-level hash.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_merkle::{log, map};

use crate::encoding::{Domain, hash_value};
use crate::{ChainId, Hash, Height, Position, RegistryVersion};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EpochHeader {
    pub chain: ChainId,
    pub height: Height,
    /// The position of this epoch's first exit.
    pub first_position: Position,
    pub exit_count: u32,
    /// The root of the Merkle log of this epoch's exits.
    pub epoch_exit_root: Hash,
    pub previous_hash: Hash,
    /// The latest checkpoint time that the chain had seen.
    pub timestamp_ms: u64,
    pub registry_version: RegistryVersion,
    /// The chain has stored its certificates up to this height.
    pub stored_height: Height,
    pub balance_root: Hash,
    pub nullifier_root: Hash,
    pub exit_cursor_root: Hash,
    /// The root of the Merkle log with one leaf for each epoch from height 1 to this one.
    pub exit_root: Hash,
    pub claim_count: u32,
    /// The root of the Merkle log of the exits that this epoch credits.
    pub claim_root: Hash,
    /// Commits to the epoch's wallet operations. Opaque to the checker.
    pub ledger_hash: Hash,
}

/// The part of a header that a claim needs: the exit fields and one digest of the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ExitSummary {
    pub chain: ChainId,
    pub height: Height,
    pub first_position: Position,
    pub exit_count: u32,
    pub epoch_exit_root: Hash,
    pub state_hash: Hash,
}

impl EpochHeader {
    /// Returns the first header of a chain that holds nothing.
    pub fn new_empty(chain: ChainId, ledger_hash: Hash) -> Self {
        let (empty_log, empty_map) = (log::compute_root(&[]), map::compute_empty_root());
        Self {
            chain,
            height: Height(0),
            first_position: Position(0),
            exit_count: 0,
            epoch_exit_root: empty_log,
            previous_hash: Hash::default(),
            timestamp_ms: 0,
            registry_version: RegistryVersion(0),
            stored_height: Height(0),
            balance_root: empty_map,
            nullifier_root: empty_map,
            exit_cursor_root: empty_map,
            exit_root: empty_log,
            claim_count: 0,
            claim_root: empty_log,
            ledger_hash,
        }
    }

    pub fn compute_summary(&self) -> ExitSummary {
        let state = (
            &self.previous_hash,
            self.timestamp_ms,
            self.registry_version,
            self.stored_height,
            &self.balance_root,
            &self.nullifier_root,
            &self.exit_cursor_root,
            &self.exit_root,
            self.claim_count,
            &self.claim_root,
            &self.ledger_hash,
        );
        ExitSummary {
            chain: self.chain,
            height: self.height,
            first_position: self.first_position,
            exit_count: self.exit_count,
            epoch_exit_root: self.epoch_exit_root,
            state_hash: hash_value(Domain::HeaderState, &state),
        }
    }

    pub fn compute_hash(&self) -> Hash {
        self.compute_summary().compute_header_hash()
    }

    /// Returns one past the position of this epoch's last exit. Saturates on an invalid header.
    pub fn get_next_position(&self) -> Position {
        Position(self.first_position.0.saturating_add(self.exit_count.into()))
    }
}

impl ExitSummary {
    pub fn compute_header_hash(&self) -> Hash {
        hash_value(Domain::Header, self)
    }

    /// Returns the index of `position` among this epoch's exits, if it is one of them.
    pub fn get_exit_index(&self, position: Position) -> Option<u64> {
        let index = position.0.checked_sub(self.first_position.0)?;
        (index < u64::from(self.exit_count)).then_some(index)
    }
}
