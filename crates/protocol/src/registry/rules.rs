//! The rules by which the genesis and each entry change the registry.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::KeyPeriod;
use crate::limits::{MAX_CHAINS, MAX_CHECKERS};
use crate::token_listing::TokenList;
use crate::{
    AuthorityReplacement, ChainId, ChainRecord, CheckerRecord, EpochHeader, Genesis, KeyRetirement,
    ProtocolVersion, PublicKey, Quota, Registry, RegistryChange, RegistryEntry, RegistryError,
    RegistryUpdate, RegistryVersion, TokenListing,
};

fn check_key(key: PublicKey) -> Result<PublicKey, RegistryError> {
    key.is_valid().then_some(key).ok_or(RegistryError::InvalidKey(key))
}

fn check_quota(quota: Quota) -> Result<Quota, RegistryError> {
    (quota.get_burst_exits() > 0).then_some(quota).ok_or(RegistryError::EmptyQuota)
}

fn check_threshold(threshold: u8, checker_count: usize) -> Result<u8, RegistryError> {
    let is_valid = (1..=checker_count).contains(&threshold.into());
    is_valid
        .then_some(threshold)
        .ok_or(RegistryError::InvalidThreshold { threshold, checker_count })
}

impl Registry {
    pub fn from_genesis(genesis: &Genesis) -> Result<Self, RegistryError> {
        Self::build(genesis, None)
    }

    /// For a replica of `chain`, which has compared the hash of `genesis` with its network's id. It
    /// neither keeps the first headers of other chains, nor validates their keys in `genesis` again.
    pub fn from_genesis_for_replica(
        genesis: &Genesis,
        chain: ChainId,
    ) -> Result<Self, RegistryError> {
        Self::build(genesis, Some(chain))
    }

    fn build(genesis: &Genesis, replica_chain: Option<ChainId>) -> Result<Self, RegistryError> {
        let period = KeyPeriod {
            key: check_key(genesis.aggregator_key)?,
            first_sequence: 1,
            installed_version: RegistryVersion(0),
            retirement: None,
        };
        let threshold = check_threshold(genesis.attestation_threshold, genesis.checker_keys.len())?;
        let mut registry = Self {
            network: genesis.compute_network_id(),
            entries: Vec::new(),
            retired_keys: Vec::new(),
            operator_key: check_key(genesis.operator_key)?,
            key_periods: vec![period],
            revert_version: RegistryVersion(0),
            genesis_protocol_version: genesis.protocol_version,
            protocol_version: genesis.protocol_version,
            attestation_threshold: threshold,
            checkers: Vec::new(),
            chains: Vec::with_capacity(genesis.chains.len()),
            first_headers: Arc::default(),
            replica_chain,
            token_list: TokenList::default(),
            rule_versions: BTreeMap::new(),
        };
        for key in &genesis.checker_keys {
            registry.add_checker(*key)?;
        }
        for chain in &genesis.chains {
            let header = chain.first_header.clone();
            registry.add_chain(chain.key, chain.quota, header, RegistryVersion(0))?;
        }
        for listing in &genesis.listed_tokens {
            registry.list_token(listing)?;
        }
        Ok(registry)
    }

    /// Verifies and applies the entry for the next version. An error changes nothing.
    pub fn apply_entry(&mut self, entry: RegistryEntry) -> Result<(), RegistryError> {
        let RegistryUpdate { version, change, .. } = &entry.update;
        let expected = RegistryVersion(self.get_version().0.saturating_add(1));
        if *version != expected {
            return Err(RegistryError::WrongVersion { expected, found: *version });
        }
        if !entry.update.is_signed_by(self.network, self.operator_key) {
            return Err(RegistryError::InvalidSignature);
        }
        let replaced_key =
            change.get_rotation().and_then(|(holder, _)| Some((holder, self.get_key(holder)?)));
        match (change, entry.retirement) {
            (&RegistryChange::RotateAggregatorKey { key }, Some(retirement)) => {
                self.rotate_aggregator_key(self.key_periods.len() - 1, key, retirement, *version)?;
            }
            (&RegistryChange::RevertCheckpoints { key, key_version }, Some(retirement)) => {
                let period_index =
                    self.find_pinned_period(key_version, retirement.checkpoint_count)?;
                self.rotate_aggregator_key(period_index, key, retirement, *version)?;
                self.revert_version = *version;
            }
            (_, Some(_)) => return Err(RegistryError::InvalidRetirement),
            (change, None) => self.apply_change(change, *version)?,
        }
        self.retired_keys.extend(replaced_key);
        self.entries.push(entry);
        Ok(())
    }

    /// Applies those of `entries` that are above this version, unless another differs from the known
    /// one. An error keeps the ones before it.
    pub fn apply_later_entries(&mut self, entries: &[RegistryEntry]) -> Result<(), RegistryError> {
        if let Some(version) = self.find_fork(entries) {
            return Err(RegistryError::Fork(version));
        }
        let version = self.get_version();
        let mut later = entries.iter().filter(|entry| entry.update.version > version);
        later.try_for_each(|entry| self.apply_entry(entry.clone()))
    }

    fn apply_change(
        &mut self,
        change: &RegistryChange,
        version: RegistryVersion,
    ) -> Result<(), RegistryError> {
        let checker_count = self.iterate_active_checkers().count();
        match *change {
            RegistryChange::AdmitChain { key, quota, ledger_hash, has_replicas } => {
                let header = EpochHeader::new_empty(ChainId(self.get_chain_count()), ledger_hash);
                let chain = header.chain;
                self.add_chain(key, quota, header, version)?;
                let record = self.get_chain_mut(chain)?;
                record.has_replicas = has_replicas;
                // Other software may not know the version.
                record.upgraded_version.take_if(|_| !has_replicas);
            }
            RegistryChange::SetChainActive { chain, is_active } => {
                self.check_not_retired(chain)?;
                let record = self.get_chain_mut(chain)?;
                record.is_closed = !record.is_active && !is_active;
                record.is_active = is_active;
            }
            RegistryChange::SetChainQuota { chain, quota } => {
                self.get_chain_mut(chain)?.quota = check_quota(quota)?;
            }
            RegistryChange::RotateChainKey { chain, key } => {
                self.get_chain_mut(chain)?.key = check_key(key)?;
            }
            RegistryChange::ListToken(ref listing) => self.list_token(listing)?,
            RegistryChange::AddChecker { key } => self.add_checker(key)?,
            RegistryChange::RemoveChecker { checker } => {
                self.get_checker_key(checker).ok_or(RegistryError::UnknownChecker(checker))?;
                check_threshold(self.attestation_threshold, checker_count - 1)?;
                self.checkers[usize::from(checker.0)].is_active = false;
            }
            RegistryChange::SetAttestationThreshold { threshold } => {
                self.attestation_threshold = check_threshold(threshold, checker_count)?;
            }
            RegistryChange::RotateAggregatorKey { .. }
            | RegistryChange::RevertCheckpoints { .. } => {
                return Err(RegistryError::InvalidRetirement);
            }
            RegistryChange::RotateOperatorKey { key } => self.operator_key = check_key(key)?,
            RegistryChange::RotateCheckerKey { checker, key } => {
                self.get_checker_key(checker).ok_or(RegistryError::UnknownChecker(checker))?;
                self.checkers[usize::from(checker.0)].key = self.check_new_checker_key(key)?;
            }
            RegistryChange::UpgradeChains { ref chains } => self.upgrade_chains(chains, version)?,
            RegistryChange::SetOutflowLimit { chain, token, limit } => {
                self.set_outflow_limit((chain, token), limit.is_some(), version)?;
            }
            RegistryChange::ReplaceTokenAuthority { chain, authority, chain_signature } => {
                let replacement = AuthorityReplacement { version, chain, authority };
                self.replace_token_authority(replacement, chain_signature)?;
            }
            RegistryChange::SetChainDraining { chain, successor, is_draining } => {
                self.set_chain_draining((chain, successor), is_draining, version)?;
            }
            RegistryChange::RetireChain { chain } => self.retire_chain(chain, version)?,
        }
        Ok(())
    }

    fn upgrade_chains(
        &mut self,
        chains: &[ChainId],
        version: RegistryVersion,
    ) -> Result<(), RegistryError> {
        if chains.is_empty() || !chains.is_sorted_by(|left, right| left < right) {
            return Err(RegistryError::InvalidUpgrade);
        }
        for &chain in chains {
            if self.get_chain_mut(chain)?.upgraded_version.is_some() {
                return Err(RegistryError::AlreadyUpgraded(chain));
            }
        }
        for &chain in chains {
            self.get_chain_mut(chain)?.upgraded_version = Some(version);
        }
        self.protocol_version = ProtocolVersion::V2;
        Ok(())
    }

    fn add_chain(
        &mut self,
        key: PublicKey,
        quota: Quota,
        first_header: EpochHeader,
        admitted_version: RegistryVersion,
    ) -> Result<(), RegistryError> {
        let chain = ChainId(self.get_chain_count());
        if self.chains.len() >= MAX_CHAINS {
            return Err(RegistryError::Full("chains"));
        }
        let expected_header = EpochHeader {
            first_position: first_header.first_position,
            balance_root: first_header.balance_root,
            ..EpochHeader::new_empty(chain, first_header.ledger_hash)
        };
        if first_header != expected_header {
            return Err(RegistryError::InvalidFirstHeader(chain));
        }
        let is_kept = self.replica_chain.is_none_or(|own_chain| own_chain == chain);
        if is_kept || admitted_version > RegistryVersion(0) {
            check_key(key)?;
        }
        check_quota(quota)?;
        if is_kept {
            Arc::make_mut(&mut self.first_headers).push(first_header);
        }
        self.chains.push(ChainRecord {
            has_replicas: true,
            key,
            quota,
            is_active: true,
            is_closed: false,
            is_draining: false,
            retired_version: None,
            admitted_version,
            upgraded_version: (self.genesis_protocol_version >= ProtocolVersion::V2)
                .then_some(admitted_version),
        });
        Ok(())
    }

    fn list_token(&mut self, listing: &TokenListing) -> Result<(), RegistryError> {
        self.get_chain_mut(listing.token.issuer)?;
        self.token_list.add_listing(listing)
    }

    fn add_checker(&mut self, key: PublicKey) -> Result<(), RegistryError> {
        if self.checkers.len() >= MAX_CHECKERS {
            return Err(RegistryError::Full("checkers"));
        }
        let key = self.check_new_checker_key(key)?;
        self.checkers.push(CheckerRecord { key, is_active: true });
        Ok(())
    }

    fn check_new_checker_key(&self, key: PublicKey) -> Result<PublicKey, RegistryError> {
        if self.checkers.iter().any(|checker| checker.key == key) {
            return Err(RegistryError::RepeatedCheckerKey(key));
        }
        check_key(key)
    }

    /// Returns the index of the period that `key_version` began, if it pins at least `checkpoint_count`.
    fn find_pinned_period(
        &self,
        key_version: RegistryVersion,
        checkpoint_count: u64,
    ) -> Result<usize, RegistryError> {
        let index = self.key_periods.iter().position(|period| {
            period.installed_version == key_version
                && period.retirement.is_some_and(|pin| pin.checkpoint_count >= checkpoint_count)
        });
        index.ok_or(RegistryError::InvalidRevert { key_version, checkpoint_count })
    }

    /// Ends the period at `period_index` with `retirement`, and replaces the later ones by that of `key`.
    fn rotate_aggregator_key(
        &mut self,
        period_index: usize,
        key: PublicKey,
        retirement: KeyRetirement,
        version: RegistryVersion,
    ) -> Result<(), RegistryError> {
        let KeyRetirement { checkpoint_count, checkpoints_root, signature } = retirement;
        let statement = KeyRetirement::build_statement(
            self.network,
            version,
            checkpoint_count,
            &checkpoints_root,
        );
        let is_signed = statement.to_check(check_key(key)?, signature).is_valid();
        let retired = &mut self.key_periods[period_index];
        let first_sequence = retired.first_sequence.checked_add(checkpoint_count);
        let first_sequence =
            first_sequence.filter(|_| is_signed).ok_or(RegistryError::InvalidRetirement)?;
        retired.retirement = Some(retirement);
        let period =
            KeyPeriod { key, first_sequence, installed_version: version, retirement: None };
        self.key_periods.truncate(period_index + 1);
        self.key_periods.push(period);
        Ok(())
    }

    pub(super) fn get_chain_mut(
        &mut self,
        chain: ChainId,
    ) -> Result<&mut ChainRecord, RegistryError> {
        self.chains.get_mut(chain.0 as usize).ok_or(RegistryError::UnknownChain(chain))
    }
}
