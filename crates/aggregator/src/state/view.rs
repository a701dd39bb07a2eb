//! Builds replies from the applied state.

use std::collections::BTreeMap;
use std::sync::Arc;

use buttonwood_messages::aggregator::{
    AggregatorError, ChainStatus, ChainView, NetworkStatus, QuotaLevel,
};
use buttonwood_messages::health::MAX_HEALTHY_LAG_MS;
use buttonwood_protocol::{ChainId, Registry, SignedCheckpoint};
use buttonwood_storage::Store;

use super::{AggregatorState, ChainEntry, CheckpointReader, StoredRead};
use crate::signer::Signer;

/// Every chain at one checkpoint, for a report that is built after the state's lock is released.
#[derive(Clone)]
pub struct ChainSnapshot {
    /// By chain id.
    pub chains: Vec<Arc<ChainEntry>>,
    pub registry: Arc<Registry>,
    pub time_ms: u64,
}

impl ChainSnapshot {
    fn build_status(
        &self,
        entry: &ChainEntry,
        refusals: &BTreeMap<ChainId, AggregatorError>,
    ) -> ChainStatus {
        let chain = entry.header.chain;
        let record = self.registry.get_chain(chain).expect("the registry lists the chain");
        let refusal = refusals.get(&chain).filter(|refusal| match refusal {
            // Resuming a chain ends this refusal, although the chain has yet to submit again.
            AggregatorError::InactiveChain(_) => !record.is_active,
            // A delayed or deposed sequencer's call gets this one while its chain is healthy.
            AggregatorError::AlreadyStored { .. } => {
                self.time_ms.saturating_sub(entry.certified_at_ms) > MAX_HEALTHY_LAG_MS
            }
            _ => true,
        });
        ChainStatus {
            header: entry.header.clone(),
            certified_at_ms: entry.certified_at_ms,
            is_active: record.is_active,
            last_over_quota_at_ms: entry.activity.last_over_quota_at_ms,
            quota: record.quota,
            total: entry.activity.get_total(),
            recent: entry.activity.sum_recent(self.time_ms),
            is_over_quota: entry.unstored.back().is_some_and(|latest| latest.is_over_quota),
            available_exits: entry.quota.get_available_exits(self.time_ms),
            refusal: refusal.map(AggregatorError::to_string),
            equivocation: entry.equivocation.clone(),
        }
    }
}

pub struct StateView<'a> {
    pub state: &'a AggregatorState,
    /// The state's latest checkpoint.
    pub checkpoint: SignedCheckpoint,
    pub reader: CheckpointReader,
}

impl<'a> StateView<'a> {
    /// Returns `None` before the first checkpoint, or if `signer` lacks the current key.
    pub fn new(state: &'a AggregatorState, store: &Store, signer: &Signer) -> Option<Self> {
        let unarchived = signer.sign_checkpoints(state)?;
        let retired_sequences = state.key_logs.get_retired_sequences().to_vec();
        Some(Self {
            state,
            checkpoint: *unarchived.last()?,
            reader: CheckpointReader { store: store.get_view(), unarchived, retired_sequences },
        })
    }

    pub fn get_quota_level(&self, entry: &ChainEntry) -> QuotaLevel {
        let time_ms = self.state.get_time_ms();
        QuotaLevel {
            available_exits: entry.quota.get_available_exits(time_ms),
            time_ms,
            registry_version: self.state.registry.get_version(),
        }
    }

    /// Returns the number of inclusions in the chain's view, and the read that builds it.
    pub fn plan_chain_view(
        &self,
        chain: ChainId,
    ) -> Result<(usize, impl StoredRead<ChainView> + use<>), AggregatorError> {
        let entry = self.state.get_chain(chain)?;
        let (header, unstored) = (entry.header.clone(), entry.unstored.clone());
        let quota = self.get_quota_level(entry);
        Ok((unstored.len(), move |reader: &CheckpointReader| {
            Ok(ChainView { header, inclusions: reader.read_inclusions(&unstored)?, quota })
        }))
    }

    /// Returns the number of chains in the status, and the read that builds it.
    pub fn plan_network_status(
        &self,
        refusals: BTreeMap<ChainId, AggregatorError>,
    ) -> (usize, impl StoredRead<NetworkStatus> + use<>) {
        let (checkpoint, snapshot) = (self.checkpoint, self.state.create_chain_snapshot());
        // A chain that is admitted during a halt is under no checkpoint yet.
        let chain_count = checkpoint.checkpoint.chain_count as usize;
        (chain_count, move |_: &CheckpointReader| {
            let entries = snapshot.chains.iter().take(chain_count);
            let chains = entries.map(|entry| snapshot.build_status(entry, &refusals)).collect();
            Ok(NetworkStatus { checkpoint, chains, problems: Vec::new() })
        })
    }

    #[cfg(test)]
    pub fn build_network_status(
        &self,
        refusals: &BTreeMap<ChainId, AggregatorError>,
    ) -> NetworkStatus {
        self.plan_network_status(refusals.clone()).1(&self.reader).unwrap()
    }

    /// Returns the read of whether the current key has signed `signed`, although the log lacks it.
    pub fn plan_evidence_check(&self, signed: SignedCheckpoint) -> impl StoredRead<bool> + use<> {
        let registry = self.state.registry.clone();
        move |reader: &CheckpointReader| {
            Ok(signed.is_signed_by_current_key(&registry) && reader.lacks_checkpoint(&signed)?)
        }
    }
}
