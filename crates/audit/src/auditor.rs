//! [`Auditor`]: follows one chain from its genesis, and replays its wallet ledger.

use std::io::Read;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{
    Action, Address, Amount, CertifiedEpoch, ChainGenesis, EpochHeader, Genesis, Hash, Height,
    Ledger, NetworkId, Registry, RegistryEntry, TokenId, encode,
};
use rayon::prelude::*;
use sha2::{Digest, Sha256};

use crate::epoch_check::{CheckResult, CheckedEpoch, EpochChecker};
use crate::tables::{self, CreditGroup, EpochHashes};
use crate::wallets::{BalanceKey, Wallets};
use crate::{
    AuditError, AuditSummary, AuditTotals, EpochFault, ExportError, ExportReader, Holdings,
};

/// The fewest lookups that are worth a task of their own.
const MIN_LOOKUP_BATCH_SIZE: usize = 128;

/// What an audit starts from. The network id, which is the hash of `genesis`, vouches for the rest.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChainOrigin {
    pub genesis: Genesis,
    /// Every entry, up to at least the version of the last epoch's checkpoint.
    pub registry_entries: Vec<RegistryEntry>,
    pub chain_genesis: ChainGenesis,
}

pub(crate) fn build_registry(
    genesis: &Genesis,
    entries: &[RegistryEntry],
) -> Result<Registry, AuditError> {
    let mut registry = Registry::from_genesis(genesis)?;
    entries.iter().try_for_each(|entry| registry.apply_entry(entry.clone()))?;
    Ok(registry)
}

impl ChainOrigin {
    /// Returns the registry, and the chain's first header.
    pub(crate) fn verify(&self) -> Result<(Registry, EpochHeader), AuditError> {
        self.verify_chain(build_registry(&self.genesis, &self.registry_entries)?)
    }

    fn verify_chain(&self, registry: Registry) -> Result<(Registry, EpochHeader), AuditError> {
        let chain = self.chain_genesis.chain;
        let first_header =
            registry.get_first_header(chain).ok_or(AuditError::UnknownChain(chain))?;
        let header = self.chain_genesis.build_state()?.get_header().clone();
        if header != *first_header {
            return Err(AuditError::GenesisMismatch(chain));
        }
        Ok((registry, header))
    }

    pub fn check_network(&self, expected: NetworkId) -> Result<(), AuditError> {
        let found = self.genesis.compute_network_id();
        (found == expected).then_some(()).ok_or(AuditError::WrongNetwork { expected, found })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EpochStatistics {
    pub height: Height,
    /// The time of the checkpoint that certified the epoch, in milliseconds since 1970.
    pub certified_at_ms: u64,
    pub is_over_quota: bool,
    pub operation_count: u64,
    pub claim_count: u32,
    pub exit_count: u32,
    pub witness_bytes: u64,
}

/// Outside a [`crate::SavedAudit`], its memory grows with the chain's wallets and operations.
pub struct Auditor {
    pub(crate) checker: EpochChecker,
    pub(crate) summary: AuditSummary,
    pub(crate) ledger: Ledger<Wallets>,
    /// A failed epoch may be partly replayed, so nothing can be verified or saved after it.
    pub(crate) failure: Option<AuditError>,
}

/// What the store contributes to the replay of an epoch.
#[derive(Default)]
struct StoreLookup {
    /// The index of the first operation whose transfer id is in the store.
    repeated_index: Option<usize>,
    /// Those that the epoch reads and the cache lacks.
    balances: Vec<(BalanceKey, Amount)>,
    content_hash: Hash,
}

impl Auditor {
    pub fn new(origin: &ChainOrigin) -> Result<Self, AuditError> {
        Self::from_registry(origin, build_registry(&origin.genesis, &origin.registry_entries)?)
    }

    /// `registry` is the one that the genesis and entries of `origin` give. Building it checks every
    /// chain's key.
    pub(crate) fn from_registry(
        origin: &ChainOrigin,
        registry: Registry,
    ) -> Result<Self, AuditError> {
        let (registry, header) = origin.verify_chain(registry)?;
        let wallets = Wallets::new(header.chain, Holdings::default());
        let mut ledger = Ledger::from_genesis(&origin.chain_genesis, wallets);
        ledger.state.compute_balance_root();
        let summary = AuditSummary {
            genesis: origin.genesis.clone(),
            registry_entries: origin.registry_entries.clone(),
            token_authority: ledger.token_authority,
            header,
            totals: AuditTotals::default(),
            exits: Default::default(),
            credits: Default::default(),
            latest_sources: Default::default(),
        };
        Ok(Self { checker: EpochChecker::new(registry), summary, ledger, failure: None })
    }

    /// The caller attaches the store that holds the balances and transfer ids.
    pub(crate) fn restore(summary: AuditSummary, holdings: Holdings) -> Result<Self, AuditError> {
        let registry = build_registry(&summary.genesis, &summary.registry_entries)?;
        let (chain, token_authority) = (summary.header.chain, summary.token_authority);
        let mut state = Wallets::new(chain, holdings);
        if state.compute_balance_root() != summary.header.balance_root {
            return Err(AuditError::CorruptState(EpochFault::BalanceMismatch.to_string()));
        }
        let ledger = Ledger { chain, token_authority, state };
        Ok(Self { checker: EpochChecker::new(registry), summary, ledger, failure: None })
    }

    /// Verifies the next `epochs`, on all cores. After an error, every call returns that error.
    pub fn verify_epochs(
        &mut self,
        epochs: &[CertifiedEpoch],
    ) -> Result<Vec<EpochStatistics>, AuditError> {
        self.replay_epochs(epochs, self.checker.check_epochs(epochs))
    }

    /// `checks` has the result of [`EpochChecker::check_epoch`] for each of `epochs`.
    pub(crate) fn replay_epochs(
        &mut self,
        epochs: &[CertifiedEpoch],
        checks: Vec<CheckResult>,
    ) -> Result<Vec<EpochStatistics>, AuditError> {
        if let Some(failure) = &self.failure {
            return Err(failure.clone());
        }
        let lookups = epochs.par_iter().zip(&checks).map(|(epoch, checked)| {
            checked.as_ref().map_or(Ok(StoreLookup::default()), |it| self.look_up_epoch(epoch, it))
        });
        let lookups = lookups.collect::<Vec<_>>();
        let results = epochs.iter().zip(checks).zip(lookups).map(|((epoch, checked), lookup)| {
            let height = self.summary.header.height.next();
            let lookup = lookup?;
            self.ledger.state.cache_balances(lookup.balances);
            let checked = checked.map_err(|fault| self.locate_fault(height, fault))?;
            let replayed = self.replay_epoch(epoch, &checked, lookup.repeated_index);
            self.ledger.state.read_failure.take().map_or(Ok(()), Err)?;
            replayed.map_err(|fault| self.locate_fault(height, fault))?;
            Ok(self.record_epoch(&epoch.certificate.header, checked, lookup.content_hash))
        });
        let result = results.collect::<Result<_, AuditError>>();
        result.inspect_err(|error| self.failure = Some(error.clone()))
    }

    pub(crate) fn locate_fault(&self, height: Height, fault: EpochFault) -> AuditError {
        AuditError::Epoch { chain: self.ledger.chain, height, fault: Box::new(fault) }
    }

    fn look_up_epoch(
        &self,
        epoch: &CertifiedEpoch,
        checked: &CheckedEpoch,
    ) -> Result<StoreLookup, AuditError> {
        let Some(store) = &self.ledger.state.store else { return Ok(StoreLookup::default()) };
        let operations = epoch.record.operations.par_iter().zip(&checked.senders).enumerate();
        let repeated = operations.with_min_len(MIN_LOOKUP_BATCH_SIZE).find_map_first(
            |(index, (signed, sender))| {
                let is_used = tables::has_transfer_id(store, *sender, signed.operation.transfer_id);
                is_used.map(|is_used| is_used.then_some(index)).transpose()
            },
        );
        let mut keys = Vec::from_iter(
            checked.credits.iter().map(|it| (it.payment.recipient, it.payment.token)),
        );
        for (signed, &sender) in epoch.record.operations.iter().zip(&checked.senders) {
            keys.extend(
                signed.operation.get_outputs().iter().map(|it| (it.get_payer(sender), it.token)),
            );
            if let Action::Transfer { recipient, token, .. }
            | Action::TransferWithReference { recipient, token, .. } = signed.operation.action
            {
                keys.extend([(sender, token), (recipient, token)]);
            }
        }
        keys.retain(|key| !self.ledger.state.balances.contains_key(key));
        keys.sort_unstable();
        keys.dedup();
        let balances =
            keys.into_par_iter().with_min_len(MIN_LOOKUP_BATCH_SIZE).map(|(wallet, token)| {
                Ok(((wallet, token), tables::get_balance(store, wallet, token)?))
            });
        Ok(StoreLookup {
            repeated_index: repeated.transpose()?,
            balances: balances.collect::<Result<_, AuditError>>()?,
            content_hash: hash_epoch(epoch),
        })
    }

    fn replay_epoch(
        &mut self,
        epoch: &CertifiedEpoch,
        checked: &CheckedEpoch,
        repeated_index: Option<usize>,
    ) -> Result<(), EpochFault> {
        let header = &epoch.certificate.header;
        if epoch.record.witness.previous.header != self.summary.header {
            return Err(EpochFault::NotLinked { chain: header.chain, height: header.height });
        }
        if let Some(authority) = epoch.record.witness.input.extension.new_authority {
            self.ledger.token_authority = authority;
        }
        self.ledger.state.set_outflow_levels(checked.outflow_levels.iter().copied());
        for credit in &checked.credits {
            self.ledger.apply_credit(&credit.payment);
        }
        let operations = epoch.record.operations.iter().zip(&checked.senders);
        for (index, (signed, &sender)) in operations.enumerate() {
            let transfer_id = signed.operation.transfer_id;
            let is_new = self.ledger.state.new_transfer_ids.insert((sender, transfer_id));
            if !is_new || repeated_index == Some(index) {
                return Err(EpochFault::RepeatedTransferId { index, sender, transfer_id });
            }
            self.ledger
                .apply_operation(sender, &signed.operation, header.timestamp_ms)
                .map_err(|cause| EpochFault::Ledger { index, cause })?;
        }
        if self.ledger.state.compute_balance_root() != header.balance_root {
            return Err(EpochFault::BalanceMismatch);
        }
        Ok(())
    }

    fn record_epoch(
        &mut self,
        header: &EpochHeader,
        checked: CheckedEpoch,
        content_hash: Hash,
    ) -> EpochStatistics {
        self.summary.add_epoch(header, &checked);
        self.summary.token_authority = self.ledger.token_authority;
        if let Some(store) = &mut self.ledger.state.store {
            let (height, header_hash) = (header.height, header.compute_hash());
            tables::put_epoch_hashes(store, height, &EpochHashes { header_hash, content_hash });
            tables::put_refunds(store, height, &checked.refund_flows);
            for (index, (source, flows)) in (0..).zip(checked.credit_flows) {
                let group = CreditGroup {
                    source: source.chain,
                    source_height: source.height,
                    source_header_hash: source.compute_header_hash(),
                    height,
                    flows,
                };
                tables::put_credit_group(store, index, &group);
            }
        }
        checked.statistics
    }

    /// Returns the header of the last verified epoch.
    pub fn get_header(&self) -> &EpochHeader {
        &self.summary.header
    }

    pub fn get_totals(&self) -> AuditTotals {
        self.summary.totals
    }

    /// Returns every nonzero wallet balance, in no particular order.
    pub fn iterate_balances(&self) -> impl Iterator<Item = (Address, TokenId, Amount)> {
        let balances = self.ledger.state.balances.iter();
        let balances = balances.map(|(&(wallet, token), balance)| (wallet, token, balance.amount));
        balances.filter(|(_, _, amount)| *amount != Amount::ZERO)
    }

    pub fn get_holdings(&self) -> &Holdings {
        &self.ledger.state.holdings
    }
}

pub(crate) fn hash_epoch(epoch: &CertifiedEpoch) -> Hash {
    Sha256::digest(encode(epoch)).into()
}

/// Audits, in memory, an export that starts at epoch 1. Without `expected_network` it accepts any
/// network, and anyone can create one.
pub fn audit_export(
    input: impl Read,
    expected_network: Option<NetworkId>,
) -> Result<Auditor, ExportError> {
    let (mut reader, header) = ExportReader::open(input)?;
    expected_network.map_or(Ok(()), |expected| header.origin.check_network(expected))?;
    header.check_start(Height(0))?;
    let mut auditor = Auditor::new(&header.origin)?;
    drop(header);
    while let Some(epochs) = reader.read_epochs()? {
        auditor.verify_epochs(&epochs)?;
    }
    Ok(auditor)
}
