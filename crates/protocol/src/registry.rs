//! The registry: chains, keys, quotas and listed tokens, as the genesis plus operator-signed updates.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::{Domain, hash_value};
use crate::keys::Statement;
use crate::limits::{MAX_CHAINS, MAX_CHECKERS, MAX_SYMBOL_LENGTH, MAX_TOKEN_DECIMALS};
use crate::token_listing::TokenList;
use crate::{
    ChainId, CheckerId, EpochHeader, Genesis, Hash, KeyHolder, NetworkId, PublicKey,
    RegistryVersion, SecretKey, Signature, TokenId, TokenListing,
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
    pub first_header: EpochHeader,
    pub admitted_version: RegistryVersion,
    /// False for a chain that runs other software and takes part only through the public API.
    pub has_replicas: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CheckerRecord {
    pub key: PublicKey,
    pub is_active: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RegistryChange {
    /// The chain takes the next id and starts from [`EpochHeader::new_empty`].
    AdmitChain {
        key: PublicKey,
        quota: Quota,
        ledger_hash: Hash,
        has_replicas: bool,
    },
    SetChainActive {
        chain: ChainId,
        is_active: bool,
    },
    SetChainQuota {
        chain: ChainId,
        quota: Quota,
    },
    RotateChainKey {
        chain: ChainId,
        key: PublicKey,
    },
    ListToken(TokenListing),
    /// The checker takes the next id.
    AddChecker {
        key: PublicKey,
    },
    RemoveChecker {
        checker: CheckerId,
    },
    SetAttestationThreshold {
        threshold: u8,
    },
    RotateAggregatorKey {
        key: PublicKey,
    },
    RotateOperatorKey {
        key: PublicKey,
    },
    RotateCheckerKey {
        checker: CheckerId,
        key: PublicKey,
    },
}

/// A change, signed by the operator for exactly one version.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RegistryUpdate {
    pub version: RegistryVersion,
    pub change: RegistryChange,
    pub signature: Signature,
}

/// Pins the checkpoints of a retired aggregator key. The new key signs it, because only the
/// aggregator knows which checkpoint was the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyRetirement {
    pub checkpoint_count: u64,
    pub checkpoints_root: Hash,
    pub signature: Signature,
}

/// An update as the aggregator ordered it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RegistryEntry {
    pub update: RegistryUpdate,
    /// Present exactly for [`RegistryChange::RotateAggregatorKey`].
    pub retirement: Option<KeyRetirement>,
}

/// An aggregator key and the checkpoints that it may sign.
#[derive(Clone, Debug)]
pub(crate) struct KeyPeriod {
    pub key: PublicKey,
    pub first_sequence: u64,
    pub installed_version: RegistryVersion,
    pub retirement: Option<KeyRetirement>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RegistryError {
    #[error("the update is for registry version {found}, but the next version is {expected}")]
    WrongVersion { expected: RegistryVersion, found: RegistryVersion },
    #[error("the update is not signed by the current operator key")]
    InvalidSignature,
    #[error("{0} is not a usable Ed25519 key")]
    InvalidKey(PublicKey),
    #[error("chain {0} is not in the registry")]
    UnknownChain(ChainId),
    #[error("checker {0} is not an active checker")]
    UnknownChecker(CheckerId),
    #[error("checker key {0} is already in the registry")]
    RepeatedCheckerKey(PublicKey),
    #[error("attestation threshold {threshold} is not between 1 and the {checker_count} checkers")]
    InvalidThreshold { threshold: u8, checker_count: usize },
    #[error("a quota needs exits_per_second and burst_seconds of at least 1")]
    EmptyQuota,
    #[error(
        "symbol {0:?} is not 1 to {MAX_SYMBOL_LENGTH} characters of A-Z, 0-9 and '-' that start \
         with a letter"
    )]
    InvalidSymbol(String),
    #[error("decimals is {0}; expected 0 to {MAX_TOKEN_DECIMALS}")]
    InvalidDecimals(u8),
    #[error("token {0} is already listed, and a listing is immutable")]
    RepeatedToken(TokenId),
    #[error("symbol {symbol} already belongs to token {token}")]
    RepeatedSymbol { symbol: String, token: TokenId },
    #[error("the registry already has its maximum number of {0}")]
    Full(&'static str),
    #[error("an aggregator key rotation, and no other update, needs a retirement by the new key")]
    InvalidRetirement,
    #[error(
        "the first header of chain {0} differs from that chain's empty header in more than \
         first_position, balance_root and ledger_hash"
    )]
    InvalidFirstHeader(ChainId),
}

impl RegistryUpdate {
    fn build_statement(
        network: NetworkId,
        version: RegistryVersion,
        change: &RegistryChange,
    ) -> Statement {
        let hash = hash_value(Domain::RegistryUpdate, &(version, change));
        Statement::new(Domain::RegistryUpdate, network, &hash)
    }

    pub fn sign(
        version: RegistryVersion,
        change: RegistryChange,
        network: NetworkId,
        operator_key: &SecretKey,
    ) -> Self {
        let signature = operator_key.sign(Self::build_statement(network, version, &change));
        Self { version, change, signature }
    }
}

impl KeyRetirement {
    fn build_statement(
        network: NetworkId,
        version: RegistryVersion,
        checkpoint_count: u64,
        checkpoints_root: &Hash,
    ) -> Statement {
        let hash =
            hash_value(Domain::KeyRetirement, &(version, checkpoint_count, checkpoints_root));
        Statement::new(Domain::KeyRetirement, network, &hash)
    }

    pub fn sign(
        version: RegistryVersion,
        checkpoint_count: u64,
        checkpoints_root: Hash,
        network: NetworkId,
        new_key: &SecretKey,
    ) -> Self {
        let statement =
            Self::build_statement(network, version, checkpoint_count, &checkpoints_root);
        Self { checkpoint_count, checkpoints_root, signature: new_key.sign(statement) }
    }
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
    attestation_threshold: u8,
    checkers: Vec<CheckerRecord>,
    chains: Vec<ChainRecord>,
    token_list: TokenList,
}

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
            attestation_threshold: threshold,
            checkers: Vec::new(),
            chains: Vec::with_capacity(genesis.chains.len()),
            token_list: TokenList::default(),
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
        let RegistryUpdate { version, change, signature } = &entry.update;
        let expected = RegistryVersion(self.get_version().0.saturating_add(1));
        if *version != expected {
            return Err(RegistryError::WrongVersion { expected, found: *version });
        }
        let statement = RegistryUpdate::build_statement(self.network, *version, change);
        if !statement.to_check(self.operator_key, *signature).is_valid() {
            return Err(RegistryError::InvalidSignature);
        }
        let replaced_key =
            change.get_rotation().and_then(|(holder, _)| Some((holder, self.get_key(holder)?)));
        match (change, entry.retirement) {
            (&RegistryChange::RotateAggregatorKey { key }, Some(retirement)) => {
                self.rotate_aggregator_key(key, retirement, *version)?;
            }
            (_, Some(_)) => return Err(RegistryError::InvalidRetirement),
            (change, None) => self.apply_change(change, *version)?,
        }
        self.retired_keys.extend(replaced_key);
        self.entries.push(entry);
        Ok(())
    }

    /// Applies those of `entries` that are above this version. An error keeps the ones before it.
    pub fn apply_later_entries(&mut self, entries: &[RegistryEntry]) -> Result<(), RegistryError> {
        let version = self.get_version();
        let mut later = entries.iter().filter(|entry| entry.update.version > version);
        later.try_for_each(|entry| self.apply_entry(entry.clone()))
    }

    fn apply_change(
        &mut self,
        change: &RegistryChange,
        version: RegistryVersion,
    ) -> Result<(), RegistryError> {
        let checker_count = self.checkers.iter().filter(|checker| checker.is_active).count();
        match *change {
            RegistryChange::AdmitChain { key, quota, ledger_hash, has_replicas } => {
                let header = EpochHeader::new_empty(ChainId(self.get_chain_count()), ledger_hash);
                let chain = header.chain;
                self.add_chain(key, quota, header, version)?;
                self.get_chain_mut(chain)?.has_replicas = has_replicas;
            }
            RegistryChange::SetChainActive { chain, is_active } => {
                self.get_chain_mut(chain)?.is_active = is_active;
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
            RegistryChange::RotateAggregatorKey { .. } => {
                return Err(RegistryError::InvalidRetirement);
            }
            RegistryChange::RotateOperatorKey { key } => self.operator_key = check_key(key)?,
            RegistryChange::RotateCheckerKey { checker, key } => {
                self.get_checker_key(checker).ok_or(RegistryError::UnknownChecker(checker))?;
                self.checkers[usize::from(checker.0)].key = self.check_new_checker_key(key)?;
            }
        }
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
        let (key, quota) = (check_key(key)?, check_quota(quota)?);
        self.chains.push(ChainRecord {
            has_replicas: true,
            key,
            quota,
            is_active: true,
            first_header,
            admitted_version,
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

    fn rotate_aggregator_key(
        &mut self,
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
        let retired = self.key_periods.last_mut().expect("the genesis has an aggregator key");
        let first_sequence = retired.first_sequence.checked_add(checkpoint_count);
        let first_sequence =
            first_sequence.filter(|_| is_signed).ok_or(RegistryError::InvalidRetirement)?;
        retired.retirement = Some(retirement);
        let period =
            KeyPeriod { key, first_sequence, installed_version: version, retirement: None };
        self.key_periods.push(period);
        Ok(())
    }

    fn get_chain_mut(&mut self, chain: ChainId) -> Result<&mut ChainRecord, RegistryError> {
        self.chains.get_mut(chain.0 as usize).ok_or(RegistryError::UnknownChain(chain))
    }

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

    pub fn get_operator_key(&self) -> PublicKey {
        self.operator_key
    }

    /// Returns the current aggregator key and the version that installed it.
    pub fn get_aggregator_key(&self) -> (PublicKey, RegistryVersion) {
        let period = self.get_key_period(u64::MAX);
        (period.key, period.installed_version)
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

    /// Returns the key of an active checker.
    pub fn get_checker_key(&self, checker: CheckerId) -> Option<PublicKey> {
        let record = self.checkers.get(usize::from(checker.0))?;
        record.is_active.then_some(record.key)
    }

    pub fn get_chain(&self, chain: ChainId) -> Option<&ChainRecord> {
        self.chains.get(chain.0 as usize)
    }

    /// Returns whether `chain` is listed as one that no node of the network serves.
    pub fn lacks_replicas(&self, chain: ChainId) -> bool {
        self.get_chain(chain).is_some_and(|record| !record.has_replicas)
    }

    pub fn get_chain_count(&self) -> u32 {
        self.chains.len() as u32
    }

    /// Returns how many chains `version` lists. Their ids count from 0.
    pub fn get_chain_count_at(&self, version: RegistryVersion) -> u32 {
        self.chains.partition_point(|chain| chain.admitted_version <= version) as u32
    }

    pub fn get_listed_tokens(&self) -> &BTreeSet<TokenId> {
        &self.token_list.tokens
    }

    pub fn get_token_listing(&self, token: TokenId) -> Option<&TokenListing> {
        self.token_list.listings.get(&token)
    }

    pub fn find_token_listing(&self, symbol: &str) -> Option<&TokenListing> {
        self.get_token_listing(*self.token_list.tokens_by_symbol.get(symbol)?)
    }

    /// Yields the listings in token order.
    pub fn iterate_token_listings(&self) -> impl Iterator<Item = &TokenListing> {
        self.token_list.listings.values()
    }
}
