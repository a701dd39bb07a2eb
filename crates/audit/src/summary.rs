//! [`AuditSummary`]: the part of an audit's state that does not grow with wallets or transfers.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{
    Address, Amount, ChainId, EpochHeader, ExitSummary, Genesis, OutflowLevel, RegistryEntry,
    TokenId, TokenSupply,
};

use crate::EpochStatistics;
use crate::epoch_check::CheckedEpoch;
use crate::flows::Flows;

/// Sums over the verified epochs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AuditTotals {
    pub epoch_count: u64,
    pub operation_count: u64,
    pub claim_count: u64,
    pub exit_count: u64,
    pub witness_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AuditSummary {
    pub genesis: Genesis,
    /// The longest list of any export so far.
    pub registry_entries: Vec<RegistryEntry>,
    pub token_authority: Address,
    /// That of the last verified epoch.
    pub header: EpochHeader,
    pub totals: AuditTotals,
    /// By destination and token.
    pub exits: Flows,
    /// By source and token.
    pub credits: Flows,
    /// For each source, the highest certified epoch under which a credit was proven.
    pub latest_sources: BTreeMap<ChainId, ExitSummary>,
}

/// What the balance tree commits to.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Holdings {
    /// What the chain's wallets hold of each token in all. Holds no zero.
    pub sums: BTreeMap<TokenId, Amount>,
    /// Of the chain's own tokens, by index.
    pub supplies: BTreeMap<u32, TokenSupply>,
    /// A saved audit has them after the other fields, unless there is none.
    #[borsh(skip)]
    pub outflow_levels: BTreeMap<TokenId, OutflowLevel>,
}

impl AuditSummary {
    pub(crate) fn add_epoch(&mut self, header: &EpochHeader, epoch: &CheckedEpoch) {
        let EpochStatistics { operation_count, claim_count, exit_count, witness_bytes, .. } =
            epoch.statistics;
        self.header = header.clone();
        self.totals.epoch_count += 1;
        self.totals.operation_count += operation_count;
        self.totals.claim_count += u64::from(claim_count);
        self.totals.exit_count += u64::from(exit_count);
        self.totals.witness_bytes += witness_bytes;
        for (key, flow) in &epoch.exit_flows {
            *self.exits.entry(*key).or_default() += *flow;
        }
        for (source, flows) in &epoch.credit_flows {
            for (token, flow) in flows {
                *self.credits.entry((source.chain, *token)).or_default() += *flow;
            }
            let latest = self.latest_sources.entry(source.chain).or_insert(*source);
            if source.height > latest.height {
                *latest = *source;
            }
        }
    }
}

/// Returns the version at which two lists of registry entries differ, unless one extends the other.
pub(crate) fn find_registry_fork(left: &[RegistryEntry], right: &[RegistryEntry]) -> Option<usize> {
    left.iter().zip(right).position(|(left, right)| left != right).map(|index| index + 1)
}
