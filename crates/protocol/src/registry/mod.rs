//! The registry: chains, keys, quotas and listed tokens, as the genesis plus operator-signed updates.

mod chain_rules;
mod entry;
mod error;
mod fork;
mod rules;
mod wind_down;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

pub use self::chain_rules::{AuthorityReplacement, ChainRules};
pub use self::entry::{KeyRetirement, RegistryChange, RegistryEntry, RegistryUpdate};
pub use self::error::RegistryError;
use crate::token_listing::TokenList;
use crate::{
    ChainId, CheckerId, EpochHeader, KeyHolder, NetworkId, NodeId, OperationError, Output,
    ProtocolVersion, PublicKey, RegistryVersion, SignedOperation, TokenId, TokenListing,
};

/// A token bucket of exits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Quota {
    pub exits_per_second: u32,
    pub burst_seconds: u32,
}

impl Default for Quota {
    fn default() -> Self {
        Self { exits_per_second: 20_000, burst_seconds: 20 }
    }
}

impl Quota {
    pub fn get_burst_exits(&self) -> u64 {
        u64::from(self.exits_per_second) * u64::from(self.burst_seconds)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChainRecord {
    pub key: PublicKey,
    pub quota: Quota,
    pub is_active: bool,
    /// Paused, and not expected back: honest chains send it no new exit.
    pub is_closed: bool,
    /// It keeps certifying, but honest chains send it no new exit.
    pub is_draining: bool,
    /// The version from which on it is closed for good.
    pub retired_version: Option<RegistryVersion>,
    pub admitted_version: RegistryVersion,
    /// The version from which on it has protocol version 2.
    pub upgraded_version: Option<RegistryVersion>,
    /// False for a chain that runs other software and takes part only through the public API.
    pub has_replicas: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CheckerRecord {
    pub key: PublicKey,
    pub is_active: bool,
}

/// An aggregator key and the checkpoints that it may sign.
#[derive(Clone, Debug)]
pub(crate) struct KeyPeriod {
    pub key: PublicKey,
    pub first_sequence: u64,
    pub installed_version: RegistryVersion,
    pub retirement: Option<KeyRetirement>,
}

/// The registry at its latest known version. Every value has been verified from the genesis on.
#[derive(Clone, Debug)]
pub struct Registry {
    network: NetworkId,
    entries: Vec<RegistryEntry>,
    /// The keys that rotations have replaced, oldest first.
    retired_keys: Vec<(KeyHolder, PublicKey)>,
    operator_key: PublicKey,
    key_periods: Vec<KeyPeriod>,
    revert_version: RegistryVersion,
    genesis_protocol_version: ProtocolVersion,
    /// The highest of any chain.
    protocol_version: ProtocolVersion,
    attestation_threshold: u8,
    checkers: Vec<CheckerRecord>,
    chains: Vec<ChainRecord>,
    /// By ascending chain.
    first_headers: Arc<Vec<EpochHeader>>,
    /// The chain of [`Self::from_genesis_for_replica`].
    replica_chain: Option<ChainId>,
    token_list: TokenList,
    /// By chain, the ascending versions that change its [`ChainRules`].
    rule_versions: BTreeMap<ChainId, Vec<RegistryVersion>>,
}

impl Registry {
    pub fn get_network(&self) -> NetworkId {
        self.network
    }

    pub fn get_version(&self) -> RegistryVersion {
        RegistryVersion(self.entries.len() as u32)
    }

    /// Returns the entries that follow `version`.
    pub fn get_entries_after(&self, version: RegistryVersion) -> &[RegistryEntry] {
        self.entries.get(version.0 as usize..).unwrap_or_default()
    }

    /// Returns the most exits that the bucket of `chain` has kept through its quota changes after
    /// `version`.
    pub fn compute_bucket_limit(&self, chain: ChainId, version: RegistryVersion) -> u64 {
        let bursts =
            self.get_entries_after(version).iter().filter_map(|entry| match entry.update.change {
                RegistryChange::SetChainQuota { chain: changed, quota } if changed == chain => {
                    Some(quota.get_burst_exits())
                }
                _ => None,
            });
        bursts.min().unwrap_or(u64::MAX)
    }

    /// Returns the current key of `holder`, or the last key of a removed checker.
    pub fn get_key(&self, holder: KeyHolder) -> Option<PublicKey> {
        match holder {
            KeyHolder::Operator => Some(self.operator_key),
            KeyHolder::Aggregator => Some(self.get_aggregator_key().0),
            KeyHolder::Chain(chain) => self.get_chain(chain).map(|record| record.key),
            KeyHolder::Checker(id) => self.checkers.get(usize::from(id.0)).map(|record| record.key),
        }
    }

    /// Returns every key that `holder` has had, the current one last.
    pub fn list_keys(&self, holder: KeyHolder) -> Vec<PublicKey> {
        let retired = self.retired_keys.iter().filter(|(retired, _)| *retired == holder);
        retired.map(|(_, key)| *key).chain(self.get_key(holder)).collect()
    }

    /// Counts the operator's retired keys.
    pub fn get_operator_key_index(&self) -> usize {
        self.retired_keys.iter().filter(|(holder, _)| *holder == KeyHolder::Operator).count()
    }

    pub fn get_operator_key(&self) -> PublicKey {
        self.operator_key
    }

    /// Returns the current aggregator key and the version that installed it.
    pub fn get_aggregator_key(&self) -> (PublicKey, RegistryVersion) {
        self.get_checkpoint_key(u64::MAX)
    }

    /// Returns the aggregator key that signs checkpoint `sequence`, and the version that installed it.
    pub fn get_checkpoint_key(&self, sequence: u64) -> (PublicKey, RegistryVersion) {
        let period = self.get_key_period(sequence);
        (period.key, period.installed_version)
    }

    /// Returns the change that pins the aggregator key of `key_version`, and installs `key`.
    pub fn plan_retirement(&self, key_version: RegistryVersion, key: PublicKey) -> RegistryChange {
        match key_version == self.get_aggregator_key().1 {
            true => RegistryChange::RotateAggregatorKey { key },
            false => RegistryChange::RevertCheckpoints { key, key_version },
        }
    }

    /// Yields the pins that are in force, oldest first.
    pub fn iterate_retirements(&self) -> impl Iterator<Item = KeyRetirement> {
        self.key_periods.iter().filter_map(|period| period.retirement)
    }

    /// Returns the version of the last [`RegistryChange::RevertCheckpoints`], or 0. A retirement
    /// proof from before it may be invalid.
    pub fn get_revert_version(&self) -> RegistryVersion {
        self.revert_version
    }

    pub fn is_checkpoint_key_retired(&self, sequence: u64) -> bool {
        self.get_key_period(sequence).retirement.is_some()
    }

    pub(crate) fn get_key_period(&self, sequence: u64) -> &KeyPeriod {
        let count = self.key_periods.partition_point(|period| period.first_sequence <= sequence);
        &self.key_periods[count.saturating_sub(1)]
    }

    pub fn get_attestation_threshold(&self) -> u8 {
        self.attestation_threshold
    }

    /// Returns every checker that was ever listed, by id.
    pub fn get_checkers(&self) -> &[CheckerRecord] {
        &self.checkers
    }

    /// Yields the id and key of each active checker, in id order.
    pub fn iterate_active_checkers(&self) -> impl Iterator<Item = (CheckerId, PublicKey)> {
        let records = (0..=u16::MAX).map(CheckerId).zip(&self.checkers);
        records.filter(|(_, record)| record.is_active).map(|(id, record)| (id, record.key))
    }

    /// Returns the key of an active checker.
    pub fn get_checker_key(&self, checker: CheckerId) -> Option<PublicKey> {
        let record = self.checkers.get(usize::from(checker.0))?;
        record.is_active.then_some(record.key)
    }

    pub fn is_removed_checker(&self, node: NodeId) -> bool {
        let NodeId::Checker(id) = node else { return false };
        self.checkers.get(usize::from(id)).is_some_and(|record| !record.is_active)
    }

    pub fn get_chain(&self, chain: ChainId) -> Option<&ChainRecord> {
        self.chains.get(chain.0 as usize)
    }

    /// Returns the header of `chain` at height 0. A replica's registry has only that of its own chain.
    pub fn get_first_header(&self, chain: ChainId) -> Option<&EpochHeader> {
        let index = self.first_headers.binary_search_by_key(&chain, |header| header.chain).ok()?;
        Some(&self.first_headers[index])
    }

    /// Returns whether `chain` is listed as one that no node of the network serves.
    pub fn lacks_replicas(&self, chain: ChainId) -> bool {
        self.get_chain(chain).is_some_and(|record| !record.has_replicas)
    }

    pub fn is_chain_closed(&self, chain: ChainId) -> bool {
        self.get_chain(chain).is_some_and(|record| record.is_closed)
    }

    /// Returns the protocol version that a program needs to read this registry.
    pub fn get_protocol_version(&self) -> ProtocolVersion {
        self.protocol_version
    }

    pub fn is_chain_upgraded(&self, chain: ChainId) -> bool {
        self.is_chain_upgraded_at(chain, self.get_version())
    }

    pub fn is_chain_upgraded_at(&self, chain: ChainId, version: RegistryVersion) -> bool {
        self.get_chain(chain)
            .and_then(|record| record.upgraded_version)
            .is_some_and(|it| it <= version)
    }

    /// Checks that `version` upgrades the chain of an operation that needs protocol version 2, and
    /// the destination of each output that needs it, and that it allows a sweep.
    pub fn check_upgrades(
        &self,
        SignedOperation { signer, operation, .. }: &SignedOperation,
        version: RegistryVersion,
    ) -> Result<(), OperationError> {
        if signer.is_ed25519()
            && operation.measure_optional_fields() + operation.measure_records() == 0
            && !operation.action.is_chain_rule()
            && operation.get_outputs().iter().all(Output::is_plain)
        {
            return Ok(());
        }
        if operation.is_sweep() {
            self.build_chain_rules(operation.chain, version).check_sweep(operation)?;
        }
        let flagged = operation.get_outputs().iter().filter(|it| !it.is_plain());
        let mut chains = [operation.chain].into_iter().chain(flagged.map(|it| it.destination));
        let chain = chains.find(|chain| !self.is_chain_upgraded_at(*chain, version));
        chain.map_or(Ok(()), |chain| Err(OperationError::NotUpgraded(chain)))
    }

    pub fn get_chain_count(&self) -> u32 {
        self.chains.len() as u32
    }

    /// Returns how many chains `version` lists. Their ids count from 0.
    pub fn get_chain_count_at(&self, version: RegistryVersion) -> u32 {
        self.chains.partition_point(|chain| chain.admitted_version <= version) as u32
    }

    pub fn get_token_list(&self) -> &TokenList {
        &self.token_list
    }

    pub fn get_listed_tokens(&self) -> &BTreeSet<TokenId> {
        self.token_list.get_tokens()
    }

    pub fn get_token_listing(&self, token: TokenId) -> Option<&TokenListing> {
        self.token_list.get_listing(token)
    }

    pub fn find_token_listing(&self, symbol: &str) -> Option<&TokenListing> {
        self.token_list.find_listing(symbol)
    }

    /// Yields the listings in token order.
    pub fn iterate_token_listings(&self) -> impl Iterator<Item = &TokenListing> {
        self.token_list.iterate_listings()
    }
}
