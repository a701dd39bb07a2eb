//! [`Auditor`]: follows one chain from its genesis, and replays its wallet ledger.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{
    Address, Amount, CertifiedEpoch, ChainGenesis, CheckpointCache, EpochHeader, Exit, Genesis,
    Height, Ledger, NetworkId, Registry, RegistryEntry, TokenId, TransferId,
};
use foldhash::HashSet;
use rayon::prelude::*;

use crate::epoch_check::check_epoch;
use crate::wallets::Wallets;
use crate::{AuditError, EpochFault};

/// What an audit starts from. The network id, which is the hash of `genesis`, vouches for the rest.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChainOrigin {
    pub genesis: Genesis,
    /// Every entry, up to at least the version of the last epoch's checkpoint.
    pub registry_entries: Vec<RegistryEntry>,
    pub chain_genesis: ChainGenesis,
}

impl ChainOrigin {
    pub(crate) fn build_registry(&self) -> Result<Registry, AuditError> {
        let mut registry = Registry::from_genesis(&self.genesis)?;
        for entry in &self.registry_entries {
            registry.apply_entry(entry.clone())?;
        }
        Ok(registry)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EpochFigures {
    pub height: Height,
    /// The time of the checkpoint that certified the epoch, in milliseconds since 1970.
    pub certified_at_ms: u64,
    pub is_over_quota: bool,
    pub operation_count: u64,
    pub claim_count: u32,
    pub exit_count: u32,
    pub witness_bytes: u64,
}

/// Sums over the verified epochs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AuditTotals {
    pub epoch_count: u64,
    pub operation_count: u64,
    pub claim_count: u64,
    pub exit_count: u64,
    pub witness_bytes: u64,
}

/// Its memory grows with the chain's nonzero balances and with its operations (their transfer ids).
pub struct Auditor {
    registry: Registry,
    cache: CheckpointCache,
    header: EpochHeader,
    ledger: Ledger<Wallets>,
    used_transfer_ids: HashSet<(Address, TransferId)>,
    totals: AuditTotals,
    /// A failed epoch may be partly replayed, so nothing can be verified after it.
    failure: Option<AuditError>,
}

impl Auditor {
    pub fn new(origin: &ChainOrigin) -> Result<Self, AuditError> {
        let registry = origin.build_registry()?;
        let chain = origin.chain_genesis.chain;
        let record = registry.get_chain(chain).ok_or(AuditError::UnknownChain(chain))?;
        let header = origin.chain_genesis.build_state()?.get_header().clone();
        if header != record.first_header {
            return Err(AuditError::GenesisMismatch(chain));
        }
        Ok(Self {
            registry,
            cache: CheckpointCache::default(),
            header,
            ledger: Ledger::from_genesis(&origin.chain_genesis, Wallets::new(chain)),
            used_transfer_ids: HashSet::default(),
            totals: AuditTotals::default(),
            failure: None,
        })
    }

    /// Verifies the next `epochs`, on all cores. After an error, every call returns that error.
    pub fn verify_epochs(
        &mut self,
        epochs: &[CertifiedEpoch],
    ) -> Result<Vec<EpochFigures>, AuditError> {
        if let Some(failure) = &self.failure {
            return Err(failure.clone());
        }
        let checked = epochs
            .par_iter()
            .map(|epoch| (check_epoch(epoch, &self.registry, &self.cache), measure_epoch(epoch)))
            .collect::<Vec<_>>();
        let results = epochs.iter().zip(checked).map(|(epoch, (credits, figures))| {
            let (chain, height) = (self.header.chain, self.header.height.next());
            if let Err(fault) = credits.and_then(|credits| self.replay_epoch(epoch, &credits)) {
                let error = AuditError::Epoch { chain, height, fault: Box::new(fault) };
                return Err(self.failure.insert(error).clone());
            }
            self.totals.epoch_count += 1;
            self.totals.operation_count += figures.operation_count;
            self.totals.claim_count += u64::from(figures.claim_count);
            self.totals.exit_count += u64::from(figures.exit_count);
            self.totals.witness_bytes += figures.witness_bytes;
            Ok(figures)
        });
        results.collect()
    }

    fn replay_epoch(&mut self, epoch: &CertifiedEpoch, credits: &[Exit]) -> Result<(), EpochFault> {
        let header = &epoch.certificate.header;
        if epoch.record.witness.previous.header != self.header {
            return Err(EpochFault::NotLinked { chain: header.chain, height: header.height });
        }
        for credit in credits {
            self.ledger.apply_credit(&credit.payment);
        }
        for (index, signed) in epoch.record.operations.iter().enumerate() {
            let (sender, transfer_id) = (signed.compute_sender(), signed.operation.transfer_id);
            if !self.used_transfer_ids.insert((sender, transfer_id)) {
                return Err(EpochFault::RepeatedTransferId { index, sender, transfer_id });
            }
            self.ledger
                .apply_operation(sender, &signed.operation, header.timestamp_ms)
                .map_err(|cause| EpochFault::Ledger { index, cause })?;
        }
        if self.ledger.state.compute_balance_root() != header.balance_root {
            return Err(EpochFault::BalanceMismatch);
        }
        self.header = header.clone();
        Ok(())
    }

    pub fn get_network(&self) -> NetworkId {
        self.registry.get_network()
    }

    /// Returns the header of the last verified epoch.
    pub fn get_header(&self) -> &EpochHeader {
        &self.header
    }

    pub fn get_totals(&self) -> AuditTotals {
        self.totals
    }

    /// Returns every nonzero wallet balance, in no particular order.
    pub fn iterate_balances(&self) -> impl Iterator<Item = (Address, TokenId, Amount)> {
        let balances = self.ledger.state.balances.iter();
        balances.map(|(&(wallet, token), &amount)| (wallet, token, amount))
    }

    /// Returns what the chain's wallets hold of each token in all, in token order, without zeros.
    pub fn iterate_token_sums(&self) -> impl Iterator<Item = (TokenId, Amount)> {
        let sums = self.ledger.state.sums.iter().map(|(&token, &sum)| (token, sum));
        sums.filter(|(_, sum)| *sum != Amount::ZERO)
    }
}

fn measure_epoch(CertifiedEpoch { certificate, record }: &CertifiedEpoch) -> EpochFigures {
    let witness_bytes = borsh::object_length(&record.witness).expect("a witness can be encoded");
    EpochFigures {
        height: certificate.header.height,
        certified_at_ms: certificate.inclusion.get_checkpoint().time_ms,
        is_over_quota: certificate.inclusion.is_over_quota,
        operation_count: record.operations.len() as u64,
        claim_count: certificate.header.claim_count,
        exit_count: certificate.header.exit_count,
        witness_bytes: witness_bytes as u64,
    }
}
