//! What a leader has proposed but may not have applied. The next proposal builds on it.

use std::collections::BTreeMap;

use buttonwood_protocol::{ChainId, EpochHeader, Hash, RegistryChange};

use crate::signer::Signer;
use crate::state::{AggregatorState, ChainEntry, Proposal};

pub struct Pipeline {
    /// Of the latest proposal.
    sequence: u64,
    /// The latest checkpoint whose signature a proposal carries.
    signed_sequence: u64,
    /// Each chain's latest proposed header, with its hash.
    headers: BTreeMap<ChainId, (EpochHeader, Hash)>,
}

impl Pipeline {
    pub fn new(state: &AggregatorState) -> Self {
        Self { sequence: state.get_sequence(), signed_sequence: 0, headers: BTreeMap::new() }
    }

    /// Returns the header that the next one of `entry`'s chain has to extend.
    pub fn get_latest_header<'a>(&'a self, entry: &'a ChainEntry) -> (&'a EpochHeader, &'a Hash) {
        match self.headers.get(&entry.header.chain) {
            Some((header, hash)) if header.height > entry.header.height => (header, hash),
            _ => (&entry.header, &entry.header_hash),
        }
    }

    /// Makes `proposal` the next one. Returns `None` if `signer` lacks the current key.
    pub fn push_proposal(
        &mut self,
        state: &AggregatorState,
        signer: &Signer,
        proposal: Proposal,
    ) -> Option<Proposal> {
        let mut signatures = signer.list_signatures(state)?;
        signatures.retain(|(sequence, _)| *sequence > self.signed_sequence);
        (self.sequence, self.signed_sequence) = (self.sequence + 1, state.get_sequence());
        for header in proposal.headers.iter().map(|signed| &signed.header) {
            self.headers.insert(header.chain, (header.clone(), header.compute_hash()));
        }
        let registry_version = state.get_registry().get_version();
        let change = proposal.registry_entry.as_ref().map(|entry| &entry.update.change);
        let carries_over_quota = matches!(change, Some(RegistryChange::SetChainQuota { .. }));
        Some(Proposal {
            sequence: self.sequence,
            registry_version,
            signatures,
            carries_over_quota,
            ..proposal
        })
    }
}
