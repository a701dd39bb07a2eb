//! [`ReplayedChain`]: finds which headers a backup holds, and continues it with exported epochs.

use std::collections::{BTreeMap, BTreeSet};

use buttonwood_protocol::{
    CertifiedEpoch, ChainGenesis, CheckpointInclusion, ClaimPolicy, EpochHeader, Hash, Height,
    RegistryVersion, VersionedPolicy,
};
use buttonwood_replication::{ReplicatedState, StateMachine, replay_log_with};
use buttonwood_storage::{DataDirectory, Store};
use bytes::Bytes;

use super::ChainMachine;
use super::rewind::ReplayableEpoch;
use crate::Command;

/// Bounds the memory of the exported epochs that have been applied.
const MAX_UNFLUSHED_BYTES: usize = 64 << 20;

/// The last headers of a backup: from that of its state to that of its last entry.
#[derive(Clone, Debug, Default)]
pub struct HeldHeaders {
    first_height: u64,
    hashes: Vec<Hash>,
    /// Orders the backups of one chain, as Raft does within one history. A recovery raises the version.
    pub recency: (RegistryVersion, u64, u64),
}

impl HeldHeaders {
    fn record_header(&mut self, header: &EpochHeader, hash: Hash) {
        let kept_count = header.height.0.saturating_sub(self.first_height) as usize;
        // One entry can also replace several epochs.
        if kept_count > 0 && self.hashes.get(kept_count - 1) == Some(&header.previous_hash) {
            self.hashes.truncate(kept_count);
        } else {
            (self.first_height, self.hashes) = (header.height.0, Vec::new());
        }
        self.hashes.push(hash);
    }

    pub fn get_last_height(&self) -> Height {
        Height((self.first_height + self.hashes.len() as u64).saturating_sub(1))
    }

    /// Returns `None` for a header from before the backup's state, which only a rewind shows.
    pub fn has_header(&self, height: Height, hash: &Hash) -> Option<bool> {
        let index = height.0.checked_sub(self.first_height)?;
        Some(self.hashes.get(index as usize) == Some(hash))
    }
}

pub struct ReplayedChain {
    pub(super) state: ReplicatedState<ChainMachine>,
    pub headers: HeldHeaders,
    /// Of the exported epochs whose certificates no entry stores yet.
    inclusions: BTreeMap<Height, CheckpointInclusion>,
}

impl ReplayedChain {
    /// Replays the backup that was imported into `directory`, which the caller must discard afterwards.
    /// It blocks its runtime.
    pub async fn open(directory: &DataDirectory, genesis: &ChainGenesis) -> Result<Self, String> {
        let load = |store: &mut Store| {
            ChainMachine::load(store).unwrap_or_else(|| ChainMachine::from_genesis(genesis, store))
        };
        let mut headers = HeldHeaders::default();
        let replay = replay_log_with(directory, load, |machine: &ChainMachine, position| {
            let header = machine.get_header();
            headers.record_header(header, machine.header_hash);
            headers.recency = (header.registry_version, position.term, position.index);
        });
        let state = replay.await.map_err(|error| error.to_string())?;
        Ok(Self { state, headers, inclusions: BTreeMap::new() })
    }

    pub fn get_header(&self) -> &EpochHeader {
        self.state.machine.get_header()
    }

    /// Takes an export's epochs in order. If `epoch` is the next one, it applies it, and returns the
    /// log entries that do so. A record that is not the certified one fails or panics.
    pub fn add_epoch(&mut self, epoch: CertifiedEpoch) -> Result<Vec<Bytes>, String> {
        let (CertifiedEpoch { certificate, record }, current) = (epoch, self.get_header().clone());
        let (header, height) = (&certificate.header, certificate.header.height);
        let hash = header.compute_hash();
        if height <= current.stored_height {
            return Ok(Vec::new());
        }
        if height <= current.height && self.headers.has_header(height, &hash) == Some(false)
            || height > current.height && header.previous_hash != self.state.machine.header_hash
        {
            return Err(format!(
                "it ends at height {}, and the exported epoch {height} does not continue it",
                current.height
            ));
        }
        let verified = certificate.inclusion.verify_proof(&hash);
        verified.map_err(|error| format!("the certificate of exported epoch {height}: {error}"))?;
        self.inclusions.insert(height, certificate.inclusion);
        if height <= current.height {
            return Ok(Vec::new());
        }
        let inclusions = (current.stored_height.0 + 1..=header.stored_height.0).map(|height| {
            let inclusion = self.inclusions.remove(&Height(height));
            inclusion.ok_or_else(|| format!("the exports lack the certificate of epoch {height}"))
        });
        let epoch = ReplayableEpoch { record, inclusions: inclusions.collect::<Result<_, _>>()? };
        let ReplicatedState { machine, store } = &mut self.state;
        let commands = Command::from_entry(machine.build_entry(store, epoch)).split_into_entries();
        commands.iter().for_each(|command| _ = machine.apply(store, command));
        if machine.header_hash != hash {
            return Err(format!("exported epoch {height} does not yield its certified header"));
        }
        self.headers.record_header(header, hash);
        if store.get_unflushed_bytes() >= MAX_UNFLUSHED_BYTES {
            machine.prepare_flush(store);
            store.freeze().try_run().map_err(|error| error.to_string())?;
        }
        Ok(commands)
    }

    /// Returns the command after which the chain accepts no token, until its authority sets a policy.
    pub fn build_closed_policy(&self) -> Bytes {
        let current = self.state.machine.policy.borrow();
        let policy =
            ClaimPolicy { accepted_tokens: Some(BTreeSet::new()), ..current.policy.clone() };
        let version = current.version.saturating_add(1);
        Command::SetPolicy(VersionedPolicy::new(version, policy)).compress()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MigrationStep;
    use crate::testing::{FIRST_EXTENDED_KEY_SEED, TestChain};

    #[test]
    fn exported_epochs_with_every_feature_leave_nothing_to_migrate() {
        let mut original = TestChain::new();
        (0..140).for_each(|index| original.apply_random_epoch(FIRST_EXTENDED_KEY_SEED + index, 6));
        let (exports, empty) = (original.export_epochs(), TestChain::new());
        let state = ReplicatedState { machine: empty.machine, store: empty.store };
        let mut rebuilt =
            ReplayedChain { state, headers: HeldHeaders::default(), inclusions: BTreeMap::new() };
        let mut replica = TestChain::new();
        for epoch in exports.clone() {
            for command in rebuilt.add_epoch(epoch).unwrap() {
                replica.machine.apply(&mut replica.store, &command);
            }
        }
        assert_eq!(replica.machine.get_header(), &exports.last().unwrap().certificate.header);
        let (view, chunks) = (replica.store.get_view(), replica.machine.get_genesis_chunks());
        assert!(MigrationStep::prepare(&view, chunks).unwrap().is_none());
        assert!(replica.machine.find_offload_limit(&replica.store) > 0);
        let stored = replica.export_epochs();
        assert!(stored.len() > 130 && exports.starts_with(&stored));
    }

    #[test]
    fn a_header_that_a_rewind_has_replaced_is_no_longer_held() {
        let (mut chain, mut headers) = (TestChain::new(), HeldHeaders::default());
        let mut apply_epochs = |chain: &mut TestChain, item_count, epoch_count| {
            Vec::from_iter((0..epoch_count).map(|_| {
                chain.apply_epoch(item_count);
                headers.record_header(chain.machine.get_header(), chain.machine.header_hash);
                chain.machine.header_hash
            }))
        };
        let old_hashes = apply_epochs(&mut chain, 1, 4);
        chain.machine.rewind_to(&mut chain.store, Height(2), drop);
        let new_hashes = apply_epochs(&mut chain, 2, 1);
        let found =
            (1..).map(Height).zip(&old_hashes).map(|(it, hash)| headers.has_header(it, hash));
        assert_eq!(Vec::from_iter(found), [true, true, false, false].map(Some));
        assert_eq!(headers.has_header(Height(3), &new_hashes[0]), Some(true));
        assert_eq!(headers.has_header(Height(0), &old_hashes[0]), None);
        assert_eq!(headers.get_last_height(), Height(3));
    }
}
