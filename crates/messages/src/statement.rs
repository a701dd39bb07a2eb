//! The calls of a chain's service that build a statement: the balances of a period, and its entries.
//!
//! A chain stores no past balances. It starts from its current ones, and reverts every entry since the
//! start of the period. See `journal/product/statements.md`.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{Address, Amount, Hash, Height, TokenId};

use crate::listing::{EntryId, EntryKind, HistoryEntry};

/// The most entries in one page.
pub const MAX_STATEMENT_PAGE_ENTRIES: usize = 10_000;
/// The most tokens that a statement's wallet or chain may have held or moved since its start.
pub const MAX_STATEMENT_TOKENS: usize = 10_000;

/// The balances of one chain that a statement covers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StatementScope {
    /// `None` covers the sum of all wallets.
    pub wallet: Option<Address>,
    /// `None` covers every token.
    pub token: Option<TokenId>,
}

/// One of the two changes that an entry can make on a chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Side {
    /// Of the sender.
    Debit,
    /// Of the recipient.
    Credit,
}

impl StatementScope {
    /// Lists the changes that `entry` makes in this scope. A wallet's transfer to itself makes none.
    pub fn list_sides(self, entry: &HistoryEntry) -> impl Iterator<Item = Side> + use<> {
        let (has_debit, has_credit) = match entry.kind {
            _ if self.token.is_some_and(|token| token != entry.token) => (false, false),
            _ if entry.is_self_transfer() => (false, false),
            EntryKind::Sent => (true, false),
            EntryKind::Received | EntryKind::Mint => (false, true),
            EntryKind::Local => (true, true),
        };
        let covers = |address| self.wallet.is_none_or(|wallet| wallet == address);
        let debit = (has_debit && covers(entry.sender)).then_some(Side::Debit);
        debit.into_iter().chain((has_credit && covers(entry.recipient)).then_some(Side::Credit))
    }

    pub fn includes_entry(self, entry: &HistoryEntry) -> bool {
        self.list_sides(entry).next().is_some()
    }
}

/// A certified epoch that a later call requires the chain to hold still, because a recovery gives the
/// heights of discarded epochs to others. The hash of height 0 is zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EpochAnchor {
    pub height: Height,
    pub header_hash: Hash,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StatementBalance {
    pub opening: Amount,
    pub closing: Amount,
    pub debit_count: u64,
    pub credit_count: u64,
}

/// The epochs that are booked from `from_ms` up to, but not at, `to_ms`. No other epoch can be any more.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Statement {
    pub from_ms: u64,
    pub to_ms: u64,
    /// The last epoch before the period, or 0 for the genesis.
    pub opening_height: Height,
    /// The last epoch before `to_ms`.
    pub closing_epoch: EpochAnchor,
    pub balances: BTreeMap<TokenId, StatementBalance>,
}

impl Statement {
    /// Takes `entry`, which is above `opening_height`, out of the balances that precede it.
    pub fn revert_entry(&mut self, scope: StatementScope, entry: &HistoryEntry) {
        for side in scope.list_sides(entry) {
            let balance = self.balances.entry(entry.token).or_default();
            // The order of the entries is arbitrary, so only the final balances are in range.
            let (change, count) = match side {
                Side::Debit => (entry.amount.0, &mut balance.debit_count),
                Side::Credit => (entry.amount.0.wrapping_neg(), &mut balance.credit_count),
            };
            balance.opening.0 = balance.opening.0.wrapping_add(change);
            if entry.height <= self.closing_epoch.height {
                *count = count.saturating_add(1);
            } else {
                balance.closing.0 = balance.closing.0.wrapping_add(change);
            }
        }
    }
}

/// The entries above `after` in the epochs up to `last_epoch`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EntryRange {
    pub after: EntryId,
    pub last_epoch: EpochAnchor,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StatementProgress {
    pub statement: Statement,
    /// The entries of the period, unless it has no epoch.
    pub period_entries: Option<EntryRange>,
    /// The entries that are still to be reverted. The balances are valid only once this is `None`.
    pub unreverted_entries: Option<EntryRange>,
}

/// Does a bounded amount of work. It fails with `NotCertified` while the period is incomplete.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetStatement {
    pub scope: StatementScope,
    pub from_ms: u64,
    /// `None` ends the period after every epoch that is certified at the call.
    pub to_ms: Option<u64>,
    /// The previous call's reply.
    pub progress: Option<StatementProgress>,
}

/// Asks for the first entries of `range` that are in `scope`, oldest first.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ListStatementEntries {
    pub scope: StatementScope,
    pub range: EntryRange,
    pub max_count: u32,
}
