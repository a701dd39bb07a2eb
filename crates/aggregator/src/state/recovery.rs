//! The replicated part of a halt: the commands that begin and end it. Deterministic.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_messages::recovery::{AcceptedLoss, Halt, LossList, RecoveryStatus};
use buttonwood_protocol::{PublicKey, RegistryEntry, RegistryVersion, Signature, decode, encode};
use buttonwood_storage::Store;

use super::hash_backfill::HashBatch;
use super::tables::Key;
use super::{AggregatorState, Proposal};

/// The first byte of a [`RecoveryCommand`] in the log.
const COMMAND_TAG: u8 = 2;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecoveryState {
    pub halt: Option<Halt>,
    pub last_loss: Option<AcceptedLoss>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum RecoveryCommand {
    /// A no-op once `key` is no longer the aggregator's.
    Halt { key: PublicKey, halt: Halt },
    /// During a halt, applies an entry without a checkpoint, whose sequence would be a used one.
    ApplyEntry(RegistryEntry),
    /// Ends a halt with the first checkpoint of the key that `rotation` installs.
    Resume {
        signatures: Vec<(u64, Signature)>,
        rotation: RegistryEntry,
        loss_accepted_at_ms: Option<u64>,
    },
    /// Applies `lost_entries`, which rotate the aggregator's key, and resumes with `revert`. Between
    /// the two, the registry would pin checkpoints that the log lacks. Without `lost_entries`, `revert`
    /// is a rotation. Only release 0.2.0 accepted a loss with `Resume`.
    ResumeWithRevert {
        signatures: Vec<(u64, Signature)>,
        lost_entries: Vec<RegistryEntry>,
        revert: RegistryEntry,
        loss_accepted_at_ms: u64,
    },
    /// It concerns no halt and no registry entry, so its output is `false`.
    StoreHashes(HashBatch),
}

impl RecoveryCommand {
    pub fn to_bytes(&self) -> Vec<u8> {
        encode(&(COMMAND_TAG, self))
    }

    /// Returns `None` for a committed command of another kind.
    pub fn from_bytes(command: &[u8]) -> Option<Self> {
        let command = decode(command.strip_prefix(&[COMMAND_TAG])?);
        Some(command.expect("a committed command has the format in which it was proposed"))
    }
}

impl AggregatorState {
    pub fn get_halt(&self) -> Option<Halt> {
        self.recovery.halt
    }

    /// Returns the lowest `registry_version` with which a header can be certified.
    pub fn get_min_registry_version(&self) -> RegistryVersion {
        self.recovery.last_loss.map_or(RegistryVersion(0), |loss| loss.registry_version)
    }

    pub fn build_recovery_status(&self) -> RecoveryStatus {
        let RecoveryState { halt, last_loss } = self.recovery;
        let certified_heights = self.chains.iter().map(|entry| entry.header.height).collect();
        RecoveryStatus { halt, last_loss, certified_heights }
    }

    pub fn list_losses(&self) -> LossList {
        let losses = self.earlier_losses.iter().copied().chain(self.recovery.last_loss).collect();
        LossList { losses, first_recorded_version: self.first_recorded_loss }
    }

    /// Returns `false`, and changes nothing, if the command does not fit the state.
    pub fn apply_recovery_command(&mut self, store: &mut Store, command: RecoveryCommand) -> bool {
        let (current_halt, version) = (self.recovery.halt, self.registry.get_version());
        match command {
            RecoveryCommand::Halt { key, halt } => {
                // Only an accepted loss ends the halt of a restore, so no other halt replaces it.
                if key != self.registry.get_aggregator_key().0
                    || current_halt == Some(Halt::Restored)
                {
                    return false;
                }
                self.recovery.halt = Some(halt);
            }
            RecoveryCommand::StoreHashes(batch) => {
                batch.write_to(store);
                return false;
            }
            RecoveryCommand::ApplyEntry(entry) => {
                if current_halt.is_some() && entry.retirement.is_none() {
                    self.apply_registry_entry(store, entry, self.get_time_ms());
                }
                return self.registry.get_version() > version;
            }
            RecoveryCommand::Resume { signatures, rotation, loss_accepted_at_ms } => {
                return self.resume_signing(
                    store,
                    signatures,
                    Vec::new(),
                    rotation,
                    loss_accepted_at_ms,
                );
            }
            RecoveryCommand::ResumeWithRevert {
                signatures,
                lost_entries,
                revert,
                loss_accepted_at_ms,
            } => {
                let accepted_at_ms = Some(loss_accepted_at_ms);
                let has_resumed =
                    self.resume_signing(store, signatures, lost_entries, revert, accepted_at_ms);
                if has_resumed && self.first_recorded_loss.is_none() {
                    let version = self.first_recorded_loss.insert(self.registry.get_version());
                    Key::FirstRecordedLoss.write_value(store, version);
                }
                return has_resumed;
            }
        }
        Key::Recovery.write_value(store, &self.recovery);
        true
    }

    fn resume_signing(
        &mut self,
        store: &mut Store,
        signatures: Vec<(u64, Signature)>,
        lost_entries: Vec<RegistryEntry>,
        rotation: RegistryEntry,
        loss_accepted_at_ms: Option<u64>,
    ) -> bool {
        let pinned = rotation.retirement.map(|pin| (pin.checkpoint_count, pin.checkpoints_root));
        let is_allowed = self
            .recovery
            .halt
            .is_some_and(|halt| halt != Halt::Restored || loss_accepted_at_ms.is_some());
        let signed_sequence = signatures.last().map_or(0, |(sequence, _)| *sequence);
        let mut registry = self.registry.as_ref().clone();
        let is_valid = signed_sequence == self.get_sequence()
            && pinned == Some(self.compute_key_log_root())
            && lost_entries
                .iter()
                .chain([&rotation])
                .all(|entry| registry.apply_entry(entry.clone()).is_ok());
        if !(is_allowed && is_valid) {
            return false;
        }
        let (cut_sequence, cut_time_ms) = (self.get_sequence(), self.get_time_ms());
        for entry in lost_entries {
            self.extend_registry(store, entry, cut_time_ms);
        }
        let proposal = Proposal {
            sequence: cut_sequence + 1,
            registry_version: self.registry.get_version(),
            signatures,
            registry_entry: Some(rotation),
            ..Proposal::default()
        };
        self.append_checkpoint(store, proposal);
        let registry_version = self.registry.get_version();
        let loss = loss_accepted_at_ms.map(|accepted_at_ms| AcceptedLoss {
            cut_sequence,
            cut_time_ms,
            registry_version,
            accepted_at_ms,
        });
        if let Some(previous) = loss.and(self.recovery.last_loss) {
            self.earlier_losses.push(previous);
            Key::EarlierLosses.write_value(store, &self.earlier_losses);
        }
        self.recovery = RecoveryState { halt: None, last_loss: loss.or(self.recovery.last_loss) };
        Key::Recovery.write_value(store, &self.recovery);
        true
    }
}
