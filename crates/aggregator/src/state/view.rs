//! Builds replies from the applied state.

use std::collections::BTreeMap;

use buttonwood_messages::aggregator::{
    AggregatorError, ChainStatus, ChainView, NetworkStatus, QuotaLevel,
};
use buttonwood_protocol::{ChainId, CheckpointInclusion, Hash, SignedCheckpoint, decode};
use buttonwood_storage::Store;

use super::AggregatorState;
use super::chain_entry::{CertifiedHeader, ChainEntry};
use super::tables::Key;
use crate::signer::Signer;

pub struct StateView<'a> {
    pub state: &'a AggregatorState,
    pub store: &'a Store,
    /// The state's latest checkpoint.
    pub checkpoint: SignedCheckpoint,
    unarchived: Vec<SignedCheckpoint>,
}

impl<'a> StateView<'a> {
    /// Returns `None` before the first checkpoint, or if `signer` lacks the current key.
    pub fn new(state: &'a AggregatorState, store: &'a Store, signer: &Signer) -> Option<Self> {
        let unarchived = signer.sign_checkpoints(state)?;
        Some(Self { state, store, checkpoint: *unarchived.last()?, unarchived })
    }

    /// Fails with a retriable error until a corrupt checkpoint has been repaired.
    pub fn build_inclusion(
        &self,
        certified: &CertifiedHeader,
    ) -> Result<CheckpointInclusion, AggregatorError> {
        let CertifiedHeader { sequence, leaf_index, is_over_quota, .. } = *certified;
        Ok(CheckpointInclusion {
            checkpoint: self.read_checkpoint(sequence)?,
            leaf_index,
            is_over_quota,
            proof: certified.proof.clone(),
            retirement_proof: self.build_retirement_proof(sequence).unwrap_or_default(),
        })
    }

    /// Returns `None` unless a retired key signed checkpoint `sequence`.
    pub fn build_retirement_proof(&self, sequence: u64) -> Option<Vec<Hash>> {
        self.state.key_logs.build_retirement_proof(self.store, sequence)
    }

    pub fn get_quota_level(&self, entry: &ChainEntry) -> QuotaLevel {
        let time_ms = self.state.get_time_ms();
        QuotaLevel {
            available_exits: entry.quota.get_available_exits(time_ms),
            time_ms,
            registry_version: self.state.registry.get_version(),
        }
    }

    pub fn build_chain_view(&self, chain: ChainId) -> Result<ChainView, AggregatorError> {
        let entry = self.state.get_chain(chain)?;
        let inclusions = entry.unstored.iter().map(|certified| self.build_inclusion(certified));
        Ok(ChainView {
            header: entry.header.clone(),
            inclusions: inclusions.collect::<Result<_, _>>()?,
            quota: self.get_quota_level(entry),
        })
    }

    pub fn build_network_status(
        &self,
        refusals: &BTreeMap<ChainId, AggregatorError>,
    ) -> NetworkStatus {
        let build_status = |entry: &ChainEntry| {
            let chain = entry.header.chain;
            let record =
                self.state.registry.get_chain(chain).expect("the registry lists the chain");
            // Resuming a chain ends this refusal, although the chain has yet to submit again.
            let refusal = refusals.get(&chain).filter(|refusal| {
                !(record.is_active && matches!(refusal, AggregatorError::InactiveChain(_)))
            });
            ChainStatus {
                header: entry.header.clone(),
                certified_at_ms: entry.certified_at_ms,
                is_active: record.is_active,
                last_over_quota_at_ms: entry.activity.last_over_quota_at_ms,
                quota: record.quota,
                total: entry.activity.get_total(),
                recent: entry.activity.sum_recent(self.state.get_time_ms()),
                is_over_quota: entry.unstored.back().is_some_and(|latest| latest.is_over_quota),
                available_exits: self.get_quota_level(entry).available_exits,
                refusal: refusal.map(AggregatorError::to_string),
                equivocation: entry.equivocation.clone(),
            }
        };
        // A chain that is admitted during a halt is under no checkpoint yet.
        let chain_count = self.checkpoint.checkpoint.chain_count as usize;
        let chains = self.state.chains.iter().take(chain_count).map(build_status).collect();
        NetworkStatus { checkpoint: self.checkpoint, chains, problems: Vec::new() }
    }

    /// Returns whether the current key has signed `signed`, although the log lacks it.
    pub fn is_unknown_checkpoint(
        &self,
        signed: &SignedCheckpoint,
    ) -> Result<bool, AggregatorError> {
        let sequence = signed.checkpoint.sequence;
        Ok(signed.is_signed_by_current_key(&self.state.registry)
            && (sequence > self.checkpoint.checkpoint.sequence
                || self.read_checkpoint(sequence)?.checkpoint != signed.checkpoint))
    }

    fn read_checkpoint(&self, sequence: u64) -> Result<SignedCheckpoint, AggregatorError> {
        let mut unarchived = self.unarchived.iter().rev();
        if let Some(signed) = unarchived.find(|signed| signed.checkpoint.sequence == sequence) {
            return Ok(*signed);
        }
        let location = Key::Checkpoint { sequence }.read_value(self.store);
        let location = location.expect("every checkpoint before the latest is archived");
        let bytes = self.store.get_archive().try_read_record(location).map_err(|error| {
            tracing::warn!(sequence, %error, "cannot read an archived checkpoint");
            AggregatorError::Overloaded
        })?;
        Ok(decode(&bytes).expect("the record is a checkpoint"))
    }
}
