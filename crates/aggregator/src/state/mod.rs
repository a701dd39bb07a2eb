//! The replicated state, and how one committed proposal becomes one checkpoint. Deterministic.

mod activity;
mod chain_entry;
mod checkpoint_log;
mod checkpoint_reader;
mod hash_backfill;
mod key_log;
mod network_tree;
mod proposal;
mod quota;
mod recovery;
mod tables;
mod view;
mod withdrawal_lags;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use buttonwood_merkle::log::MerkleLog;
use buttonwood_messages::aggregator::{AggregatorError, TransferCounts};
use buttonwood_messages::recovery::AcceptedLoss;
use buttonwood_protocol::limits::MAX_UNSTORED_EPOCHS;
use buttonwood_protocol::{
    ChainId, Checkpoint, EpochHeader, Genesis, Hash, Registry, RegistryChange, RegistryEntry,
    RegistryVersion, Signature, SignedCheckpoint, SignedHeader, hash_checkpoint_leaf,
};
use buttonwood_storage::Store;

pub use self::chain_entry::{CertifiedHeader, ChainEntry};
#[cfg(test)]
pub use self::checkpoint_log::matches_local_hash;
pub use self::checkpoint_reader::{CheckpointReader, StoredRead};
use self::key_log::KeyLogs;
use self::network_tree::NetworkTree;
pub use self::proposal::Proposal;
use self::quota::CarryOver;
pub use self::recovery::RecoveryCommand;
use self::recovery::RecoveryState;
use self::tables::Key;
pub use self::view::{ChainSnapshot, StateView};
use self::withdrawal_lags::WithdrawalLags;

pub struct AggregatorState {
    genesis_time_ms: u64,
    registry: Arc<Registry>,
    /// The latest checkpoints, whose signatures no proposal has brought yet. The current key signs them.
    unarchived_checkpoints: VecDeque<Checkpoint>,
    key_logs: KeyLogs,
    recovery: RecoveryState,
    earlier_losses: Vec<AcceptedLoss>,
    first_recorded_loss: Option<RegistryVersion>,
    /// By chain id. A [`ChainSnapshot`] shares them.
    chains: Vec<Arc<ChainEntry>>,
    /// It is saved at once, because it changes only a few times after each change of a quota.
    carry_overs: BTreeMap<ChainId, CarryOver>,
    pub withdrawal_lags: WithdrawalLags,
    network_tree: NetworkTree,
    /// The chains that changed since `save_state`.
    unsaved_chains: BTreeSet<ChainId>,
}

impl AggregatorState {
    pub fn load(genesis: &Genesis, store: &Store) -> Self {
        let mut registry = Registry::from_genesis(genesis).expect("the genesis was validated");
        let read_entry = |version| Key::RegistryEntry(RegistryVersion(version)).read_value(store);
        for entry in (1..).map_while(read_entry) {
            registry.apply_entry(entry).expect("a stored registry entry was applied before");
        }
        let load_chain = |chain| {
            let stored = Key::Chain(chain).read_value(store);
            let entry = stored.or_else(|| ChainEntry::new(&registry, chain, genesis.time_ms));
            Arc::new(entry.expect("the id is below the chain count"))
        };
        let chains: Vec<_> = (0..registry.get_chain_count()).map(ChainId).map(load_chain).collect();
        let latest_checkpoint: Option<Checkpoint> = Key::LatestCheckpoint.read_value(store);
        let earlier: Vec<_> = Key::EarlierCheckpoints.read_value(store).unwrap_or_default();
        let latest_sequence = latest_checkpoint.map_or(0, |checkpoint| checkpoint.sequence);
        Self {
            genesis_time_ms: genesis.time_ms,
            unarchived_checkpoints: earlier.into_iter().chain(latest_checkpoint).collect(),
            key_logs: KeyLogs::load(store, &registry, latest_sequence),
            recovery: Key::Recovery.read_value(store).unwrap_or_default(),
            earlier_losses: Key::EarlierLosses.read_value(store).unwrap_or_default(),
            first_recorded_loss: Key::FirstRecordedLoss.read_value(store),
            registry: Arc::new(registry),
            network_tree: NetworkTree::new(chains.iter().map(|entry| &entry.header_hash)),
            chains,
            carry_overs: Key::CarryOvers.read_value(store).unwrap_or_default(),
            withdrawal_lags: WithdrawalLags::load(store),
            unsaved_chains: BTreeSet::new(),
        }
    }

    /// Writes what changes with each checkpoint, once for all checkpoints since the last call.
    pub fn save_state(&mut self, store: &mut Store) {
        if let Some((latest, earlier)) = self.unarchived_checkpoints.make_contiguous().split_last()
        {
            Key::LatestCheckpoint.write_value(store, latest);
            Key::EarlierCheckpoints.write_value(store, &earlier);
        }
        self.key_logs.save_peaks(store);
        for chain in std::mem::take(&mut self.unsaved_chains) {
            Key::Chain(chain).write_value(store, &*self.chains[chain.0 as usize]);
        }
    }

    /// Keeps local the checkpoints of the certificates that chains have yet to store, so that a chain
    /// which resumes after a long stop needs no object store. The archive below `end_offset` moves there.
    pub fn retain_unstored_checkpoints(&self, store: &mut Store, end_offset: u64) {
        for certified in self.chains.iter().flat_map(|entry| &entry.unstored) {
            checkpoint_log::retain_checkpoint(store, certified.sequence, end_offset);
        }
    }

    pub fn get_registry(&self) -> &Arc<Registry> {
        &self.registry
    }

    pub fn get_latest_checkpoint(&self) -> Option<Checkpoint> {
        self.unarchived_checkpoints.back().copied()
    }

    pub fn get_unarchived_checkpoints(&self) -> &VecDeque<Checkpoint> {
        &self.unarchived_checkpoints
    }

    /// Returns the latest checkpoint's sequence, or 0 before the first.
    pub fn get_sequence(&self) -> u64 {
        self.unarchived_checkpoints.back().map_or(0, |checkpoint| checkpoint.sequence)
    }

    pub fn get_time_ms(&self) -> u64 {
        self.unarchived_checkpoints
            .back()
            .map_or(self.genesis_time_ms, |checkpoint| checkpoint.time_ms)
    }

    pub fn get_chain(&self, chain: ChainId) -> Result<&ChainEntry, AggregatorError> {
        self.chains
            .get(chain.0 as usize)
            .map(Arc::as_ref)
            .ok_or(AggregatorError::UnknownChain(chain))
    }

    pub fn create_chain_snapshot(&self) -> ChainSnapshot {
        let (chains, registry) = (self.chains.clone(), self.registry.clone());
        ChainSnapshot { chains, registry, time_ms: self.get_time_ms() }
    }

    /// Returns the size and root of the log of the current key's checkpoints.
    pub fn compute_key_log_root(&self) -> (u64, Hash) {
        self.key_logs.compute_root()
    }

    /// Checks every rule for `header` to follow `previous`, except the signatures.
    pub fn check_successor(
        &self,
        previous: &EpochHeader,
        previous_hash: &Hash,
        header: &EpochHeader,
    ) -> Result<(), AggregatorError> {
        let EpochHeader { chain, height, stored_height, timestamp_ms, registry_version, .. } =
            *header;
        if previous.height.0.checked_add(1) != Some(height.0)
            || header.previous_hash != *previous_hash
        {
            return Err(AggregatorError::NotNextHeader { certified_height: previous.height });
        }
        if !self.registry.get_chain(chain).is_some_and(|record| record.is_active) {
            return Err(AggregatorError::InactiveChain(chain));
        }
        let (checkpoint_time_ms, latest_version) =
            (self.get_time_ms(), self.registry.get_version());
        if timestamp_ms > checkpoint_time_ms {
            return Err(AggregatorError::FutureTimestamp { timestamp_ms, checkpoint_time_ms });
        }
        if registry_version > latest_version {
            return Err(AggregatorError::InvalidRequest(format!(
                "registry_version {registry_version} is above the latest version {latest_version}"
            )));
        }
        // A sequencer submits only once it has discarded its lost epochs. It replays an epoch from before the
        // cut under that epoch's own version if the chain's rules have changed since.
        let may_keep_version = registry_version < self.registry.get_rules_version(chain)
            && self.registry.get_chain(chain).is_some_and(|record| record.has_replicas);
        if registry_version < self.get_min_registry_version() && !may_keep_version {
            return Err(AggregatorError::LostHistory(self.get_min_registry_version()));
        }
        let minimum = height.0.saturating_sub(MAX_UNSTORED_EPOCHS).max(previous.stored_height.0);
        if !(minimum..height.0).contains(&stored_height.0) {
            return Err(AggregatorError::InvalidRequest(format!(
                "stored_height is {stored_height} at height {height}; expected {minimum} to {}",
                previous.height
            )));
        }
        Ok(())
    }

    /// Returns `false`, and changes nothing, during a halt or if the proposal was made for
    /// another sequence or registry version.
    pub fn apply_proposal(&mut self, store: &mut Store, proposal: Proposal) -> bool {
        self.get_halt().is_none() && self.append_checkpoint(store, proposal)
    }

    fn append_checkpoint(&mut self, store: &mut Store, proposal: Proposal) -> bool {
        let sequence = self.get_sequence() + 1;
        if (proposal.sequence, proposal.registry_version) != (sequence, self.registry.get_version())
        {
            return false;
        }
        let previous_hash = self.get_latest_checkpoint().map(|previous| previous.compute_hash());
        let previous_hash = previous_hash.unwrap_or(self.registry.get_network().0);
        let time_ms = proposal
            .time_ms
            .max(self.get_latest_checkpoint().map_or(0, |previous| previous.time_ms));
        for conflicting in proposal.equivocations {
            if let Some(entry) = self.get_chain_mut(conflicting.header.chain) {
                entry.record_equivocation(conflicting);
            }
        }
        let headers_log = self.certify_headers(
            store,
            (proposal.headers, &proposal.return_counts),
            sequence,
            time_ms,
        );
        // After the headers, which are checked against the latest checkpoint's time.
        for (signed_sequence, signature) in proposal.signatures {
            self.archive_checkpoint(store, signed_sequence, signature, proposal.is_serial);
        }
        if let Some(entry) = proposal.registry_entry {
            match proposal.carries_over_quota {
                true => self.apply_quota_change(store, entry, time_ms),
                false => self.apply_registry_entry(store, entry, time_ms),
            }
        }
        let checkpoint = Checkpoint {
            sequence,
            time_ms,
            previous_hash,
            registry_version: self.registry.get_version(),
            header_count: headers_log.get_size() as u32,
            headers_root: headers_log.get_root(),
            chain_count: self.registry.get_chain_count(),
            network_root: self.network_tree.compute_root(),
        };
        self.key_logs.append_checkpoint(store, &checkpoint.compute_hash());
        self.unarchived_checkpoints.push_back(checkpoint);
        true
    }

    fn archive_checkpoint(
        &mut self,
        store: &mut Store,
        sequence: u64,
        signature: Signature,
        is_serial: bool,
    ) {
        if let Some(&checkpoint) = self.unarchived_checkpoints.front()
            && checkpoint.sequence == sequence
        {
            let signed = SignedCheckpoint { checkpoint, signature };
            match is_serial {
                true => checkpoint_log::archive_alone(store, &signed),
                false => checkpoint_log::stage_checkpoint(store, &signed),
            }
            self.unarchived_checkpoints.pop_front();
        }
    }

    /// Certifies those of `headers` that extend their chain, and returns their log.
    fn certify_headers(
        &mut self,
        store: &mut Store,
        (headers, return_counts): (Vec<SignedHeader>, &BTreeMap<u32, u32>),
        sequence: u64,
        time_ms: u64,
    ) -> MerkleLog {
        let (mut accepted, mut leaves) = (Vec::new(), Vec::new());
        for (index, signed) in (0..).zip(headers) {
            let header = &signed.header;
            let Ok(entry) = self.get_chain(header.chain) else { continue };
            if self.check_successor(&entry.header, &entry.header_hash, header).is_err() {
                continue;
            }
            let header_hash = header.compute_hash();
            let return_count = return_counts.get(&index).copied().unwrap_or(0);
            let withdrawal_count = header.exit_count.saturating_sub(return_count);
            let withdrawals = (header, withdrawal_count);
            self.withdrawal_lags.record_header(store, &self.registry, withdrawals, time_ms);
            let is_over_quota = !self.take_exits(store, header, withdrawal_count, time_ms);
            let entry = self.get_chain_mut(header.chain).expect("the chain was found above");
            (entry.header, entry.header_hash) = (header.clone(), header_hash);
            entry.certified_at_ms = time_ms;
            let (exits, claims) = (header.exit_count.into(), header.claim_count.into());
            entry.activity.record_epoch(TransferCounts { exits, claims }, is_over_quota, time_ms);
            self.network_tree.set_header(header.chain.0 as usize, &header_hash);
            leaves.push(hash_checkpoint_leaf(&header_hash, is_over_quota));
            accepted.push((signed, is_over_quota));
        }
        let log = MerkleLog::new(leaves);
        for (leaf_index, (signed, is_over_quota)) in (0u32..).zip(accepted) {
            let proof = log.prove(&[leaf_index.into()]).expect("the leaf is in the log");
            let entry = Arc::make_mut(&mut self.chains[signed.header.chain.0 as usize]);
            let certified = CertifiedHeader { signed, sequence, leaf_index, is_over_quota, proof };
            entry.push_certified_header(certified);
        }
        log
    }

    /// Returns whether the quota of the registered chain of `header` held `exit_count`.
    fn take_exits(
        &mut self,
        store: &mut Store,
        header: &EpochHeader,
        mut exit_count: u32,
        time_ms: u64,
    ) -> bool {
        let bucket = &self.chains[header.chain.0 as usize].quota;
        if let Some(carry_over) = self.carry_overs.get_mut(&header.chain) {
            exit_count =
                carry_over.cover_shortfall(exit_count, bucket.get_available_exits(time_ms));
            if carry_over.exit_count == 0 || header.registry_version >= carry_over.version {
                self.carry_overs.remove(&header.chain);
            }
            self.save_carry_overs(store);
        }
        let entry = self.get_chain_mut(header.chain).expect("the chain is registered");
        entry.quota.take_exits(exit_count, time_ms)
    }

    fn apply_quota_change(&mut self, store: &mut Store, entry: RegistryEntry, time_ms: u64) {
        let RegistryChange::SetChainQuota { chain, .. } = entry.update.change else {
            return self.apply_registry_entry(store, entry, time_ms);
        };
        let get_level = |state: &Self| {
            state.get_chain(chain).map_or(0, |entry| entry.quota.get_available_exits(time_ms))
        };
        let (version, previous_level) = (entry.update.version, get_level(self));
        self.apply_registry_entry(store, entry, time_ms);
        let removed_count = previous_level.saturating_sub(get_level(self));
        if removed_count > 0 {
            let carry_over = self.carry_overs.entry(chain).or_default();
            *carry_over = CarryOver {
                exit_count: carry_over.exit_count.saturating_add(removed_count),
                version,
            };
            self.save_carry_overs(store);
        }
    }

    fn save_carry_overs(&self, store: &mut Store) {
        match self.carry_overs.is_empty() {
            true => Key::CarryOvers.delete_value(store),
            false => Key::CarryOvers.write_value(store, &self.carry_overs),
        }
    }

    /// Ignores an invalid entry. The checkpoint that carries a key rotation is the new key's first.
    fn apply_registry_entry(&mut self, store: &mut Store, entry: RegistryEntry, time_ms: u64) {
        let pinned = entry.retirement.map(|pin| (pin.checkpoint_count, pin.checkpoints_root));
        // A retired key may be destroyed, so all of its signatures must be archived.
        let can_retire = |pinned| {
            pinned == self.key_logs.compute_root() && self.unarchived_checkpoints.is_empty()
        };
        if pinned.is_none_or(can_retire)
            && self.extend_registry(store, entry, time_ms)
            && let Some((checkpoint_count, _)) = pinned
        {
            self.key_logs.retire_key(checkpoint_count);
        }
    }

    /// Returns `false` for an invalid entry. It leaves the keys' logs as they are.
    fn extend_registry(&mut self, store: &mut Store, entry: RegistryEntry, time_ms: u64) -> bool {
        if Arc::make_mut(&mut self.registry).apply_entry(entry.clone()).is_err() {
            return false;
        }
        Key::RegistryEntry(entry.update.version).write_value(store, &entry);
        if let RegistryChange::SetChainQuota { chain, quota } = entry.update.change {
            let entry = self.get_chain_mut(chain).expect("the registry lists the chain");
            entry.quota.set_quota(quota, time_ms);
        }
        let next_chain = ChainId(self.chains.len() as u32);
        if let Some(admitted) = ChainEntry::new(&self.registry, next_chain, time_ms) {
            self.network_tree.set_header(self.chains.len(), &admitted.header_hash);
            self.chains.push(Arc::new(admitted));
            self.unsaved_chains.insert(next_chain);
        }
        true
    }

    fn get_chain_mut(&mut self, chain: ChainId) -> Option<&mut ChainEntry> {
        let entry = self.chains.get_mut(chain.0 as usize)?;
        self.unsaved_chains.insert(chain);
        Some(Arc::make_mut(entry))
    }
}
