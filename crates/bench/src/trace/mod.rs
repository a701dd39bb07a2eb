//! A trace in memory: the genesis, transfers and faults that a run replays.
//!
//! `docs/benchmark.md` specifies the four files.

mod fault;
mod files;
mod table;
#[cfg(test)]
mod tests;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{ChainId, ClaimMode, TokenId};
use foldhash::HashMap;
use rayon::prelude::*;

pub use fault::{
    AbuseMode, ClaimType, Direction, Fault, FaultAction, FaultTarget, HostResource, HostedRole,
    LogDamage, LostPeers, LyingMode, PartitionMode, PipelineStep, ReplicaRole,
};
pub use table::TraceError;

/// A claim delay or fault duration of at least this many milliseconds never ends.
pub const NEVER_MS: u32 = 86_400_000;

/// An index into [`Accounts`]. Unlike a trace's wallet indexes, these are dense.
pub type AccountIndex = u32;
/// A row index. Transfers that fault actions add take the indexes after the last row.
pub type TransferIndex = u32;
pub type TokenIndex = u32;

pub fn build_token_id(token: TokenIndex, chain_count: u32) -> TokenId {
    TokenId { issuer: ChainId(token % chain_count), index: token }
}

/// One wallet on one chain.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Account {
    pub chain: ChainId,
    pub wallet: u64,
}

/// Assigns an [`AccountIndex`] to each distinct account, in order of first use.
#[derive(Debug, Default)]
pub struct Accounts {
    accounts: Vec<Account>,
    /// By wallet, for the low ones: 1 plus the index of its first account, or 0. That spares most
    /// traces a hash table.
    first_indexes: Vec<AccountIndex>,
    indexes: HashMap<Account, AccountIndex>,
}

impl Accounts {
    /// Wallets from `low_wallet_count` on are looked up by hash.
    pub fn new(low_wallet_count: usize) -> Self {
        Self { first_indexes: vec![0; low_wallet_count], ..Self::default() }
    }

    pub fn intern(&mut self, chain: ChainId, wallet: u64) -> AccountIndex {
        let account = Account { chain, wallet };
        let next_index =
            AccountIndex::try_from(self.accounts.len() + 1).expect("they fit in memory") - 1;
        let index = match self.first_indexes.get_mut(wallet as usize) {
            Some(first @ 0) => {
                *first = next_index + 1;
                next_index
            }
            Some(first) if self.accounts[*first as usize - 1] == account => *first - 1,
            _ => *self.indexes.entry(account).or_insert(next_index),
        };
        if index == next_index {
            self.accounts.push(account);
        }
        index
    }

    pub fn into_vec(self) -> Vec<Account> {
        self.accounts
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Allocation {
    pub account: AccountIndex,
    pub token: TokenIndex,
    pub amount: u128,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Transfer {
    pub time_ms: u32,
    pub source: ChainId,
    pub sender: AccountIndex,
    pub destination: ChainId,
    pub recipient: AccountIndex,
    pub token: TokenIndex,
    pub amount: u128,
    /// `None` asks for an automatic claim.
    pub claim_delay_ms: Option<u32>,
}

impl Transfer {
    pub fn get_claim_mode(&self) -> ClaimMode {
        if self.claim_delay_ms.is_some() { ClaimMode::Manual } else { ClaimMode::Automatic }
    }

    /// Returns the time from which latency runs, or `None` if the exit is never claimed.
    pub fn get_due_time_ms(&self) -> Option<u64> {
        let delay_ms = self.claim_delay_ms.unwrap_or(0);
        (delay_ms < NEVER_MS).then(|| u64::from(self.time_ms) + u64::from(delay_ms))
    }

    /// Returns the due time, or the send time of an exit that is never claimed.
    pub fn get_scheduled_time_ms(&self) -> u64 {
        self.get_due_time_ms().unwrap_or(self.time_ms.into())
    }
}

#[derive(Debug, Default, PartialEq)]
pub struct Trace {
    pub chain_count: u32,
    /// The token of the traffic that fault actions create.
    pub filler_token: TokenIndex,
    /// By chain: the account that fault actions may use.
    pub reserved_accounts: Vec<Option<AccountIndex>>,
    /// Exits a second for every chain, if not the default.
    pub exit_quota: Option<u32>,
    pub accounts: Vec<Account>,
    pub allocations: Vec<Allocation>,
    /// In order of `time_ms`.
    pub transfers: Vec<Transfer>,
    /// In order of `time_ms`.
    pub faults: Vec<Fault>,
}

impl Trace {
    pub fn get_token_id(&self, token: TokenIndex) -> TokenId {
        build_token_id(token, self.chain_count)
    }

    /// Covers the accounts, allocations and rows.
    pub fn compute_checksum(&self) -> u32 {
        fn hash_items(items: &[impl BorshSerialize + Sync]) -> Vec<u32> {
            let chunks = items.par_chunks(1 << 12).map(borsh::to_vec);
            chunks.map(|bytes| crc32fast::hash(&bytes.expect("a trace can be encoded"))).collect()
        }
        let lists = [
            hash_items(&self.accounts),
            hash_items(&self.allocations),
            hash_items(&self.transfers),
        ];
        crc32fast::hash(&borsh::to_vec(&lists).expect("numbers can be encoded"))
    }

    /// Returns every token that the trace names, in ascending order.
    pub fn list_tokens(&self) -> Vec<TokenIndex> {
        let mut tokens = foldhash::HashSet::from_iter([self.filler_token]);
        tokens.extend(self.allocations.iter().map(|allocation| allocation.token));
        tokens.extend(self.transfers.iter().map(|transfer| transfer.token));
        let mut tokens = Vec::from_iter(tokens);
        tokens.sort_unstable();
        tokens
    }

    /// Returns the targets of `start_lying` and `start_spam`, in ascending order.
    pub fn list_dishonest_chains(&self) -> Vec<ChainId> {
        let is_dishonest = |chain: &ChainId| {
            let mut faults = self.faults.iter();
            faults.any(|fault| {
                fault.action.is_dishonest() && fault.target == FaultTarget::Chain(*chain)
            })
        };
        (0..self.chain_count).map(ChainId).filter(is_dishonest).collect()
    }

    /// Returns the time of the last row, due claim or end of a fault.
    pub fn get_end_time_ms(&self) -> u64 {
        let rows = self.transfers.iter();
        let row_times = rows.map(Transfer::get_scheduled_time_ms);
        let fault_times =
            self.faults.iter().map(|fault| fault.get_end_time_ms().unwrap_or(fault.time_ms.into()));
        row_times.chain(fault_times).max().unwrap_or(0)
    }
}
