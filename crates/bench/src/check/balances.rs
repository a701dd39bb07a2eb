//! Checks each balance that was read against the exits and credits up to the height of the read,
//! and each token's final total against its issued amount.
//!
//! Sums wrap, because the largest amount may pass through one wallet many times. A true balance or
//! total always fits in 128 bits.

use std::collections::BTreeMap;
use std::num::Wrapping;

use buttonwood_protocol::{ChainId, Height, TokenId};
use foldhash::HashMap;
use rayon::prelude::*;

use super::facts::BalanceRead;
use super::{Facts, Violations, add_violation};
use crate::history::ObservedExit;
use crate::trace::{Account, AccountIndex};

type Sum = Wrapping<u128>;

/// The accounts are checked in parts of about this many changes, of which only one is in memory. Each
/// part takes a pass over all transfers.
const CHANGES_PER_PART: usize = 1 << 25;

/// One half of a transfer: its debit on the source, or its credit on the destination.
struct Movement {
    chain: ChainId,
    /// `None` for a recipient that the trace does not name.
    account: Option<AccountIndex>,
    other_chain: ChainId,
    height: Height,
    token: TokenId,
    change: Sum,
}

/// Returns the movements on honest chains.
fn iterate_movements(facts: &Facts) -> impl ParallelIterator<Item = Movement> {
    let debits =
        facts.transfers.par_iter().zip(&facts.progress).filter_map(|(transfer, progress)| {
            Some(Movement {
                chain: transfer.source,
                account: Some(transfer.sender),
                other_chain: transfer.destination,
                height: progress.execution?.height,
                token: facts.get_token_id(transfer.token),
                change: -Wrapping(transfer.amount),
            })
        });
    let credits = facts.credits.par_iter().map(|credit| {
        let (account, token, amount) = match &credit.exit {
            ObservedExit::Matched { transfer, .. } => {
                let transfer = &facts.transfers[*transfer as usize];
                (Some(transfer.recipient), facts.get_token_id(transfer.token), transfer.amount)
            }
            ObservedExit::Unmatched { exit, recipient } => {
                (*recipient, exit.payment.token, exit.payment.amount.0)
            }
        };
        let (chain, other_chain, height) = (credit.destination, credit.source, credit.height);
        Movement { chain, account, other_chain, height, token, change: Wrapping(amount) }
    });
    debits.chain(credits).filter(|movement| facts.is_honest(movement.chain))
}

/// The balance reads, indexed by account.
struct ReadIndex<'a> {
    reads: &'a [BalanceRead],
    /// By account, and one more: the index of its first read.
    starts: Vec<usize>,
}

impl<'a> ReadIndex<'a> {
    fn new(facts: &'a Facts) -> Self {
        let reads = &facts.balance_reads;
        let accounts = (0..=facts.setup.accounts.len()).into_par_iter();
        let starts =
            accounts.map(|account| reads.partition_point(|read| (read.account as usize) < account));
        Self { reads, starts: starts.collect() }
    }

    fn iterate_reads(&self, account: AccountIndex) -> impl Iterator<Item = (usize, &BalanceRead)> {
        let indexes = self.starts[account as usize]..self.starts[account as usize + 1];
        indexes.map(|index| (index, &self.reads[index]))
    }

    fn find_final_read(&self, account: AccountIndex) -> Option<&BalanceRead> {
        self.iterate_reads(account).map(|(_, read)| read).filter(|read| read.is_final).last()
    }
}

pub(super) fn check_balances(facts: &Facts, violations: &mut Violations) {
    let index = ReadIndex::new(facts);
    check_reads(facts, &index, violations);
    check_conservation(facts, &index, violations);
}

/// Returns each read's index and token for which the amounts differ, with the expected and the
/// observed one. `changes` are one account's, in order of height.
fn compare_reads<'a>(
    reads: impl Iterator<Item = (usize, &'a BalanceRead)>,
    changes: &[Change],
) -> Vec<(usize, TokenId, [Sum; 2])> {
    let mut reads = Vec::from_iter(reads);
    reads.sort_by_key(|(_, read)| read.height);
    let (mut changes, mut mismatches) = (changes.iter().peekable(), Vec::new());
    let mut amounts = BTreeMap::<TokenId, [Sum; 2]>::new();
    for (read_index, read) in reads {
        while let Some(change) = changes.next_if(|change| change.height <= read.height) {
            amounts.entry(change.token).or_default()[0] += change.amount;
        }
        for (token, amount) in &read.balances {
            amounts.entry(*token).or_default()[1] += amount.0;
        }
        for (token, pair) in &mut amounts {
            if pair[0] != pair[1] {
                mismatches.push((read_index, *token, *pair));
            }
            pair[1] = Wrapping(0);
        }
    }
    mismatches
}

/// An allocation or a movement of one account.
struct Change {
    account: AccountIndex,
    height: Height,
    token: TokenId,
    amount: Sum,
}

/// Returns them in order of account and height.
fn list_changes(facts: &Facts, part: AccountIndex, part_count: AccountIndex) -> Vec<Change> {
    let allocations = facts.setup.allocations.par_iter().map(|allocation| Change {
        account: allocation.account,
        height: Height(0),
        token: facts.get_token_id(allocation.token),
        amount: Wrapping(allocation.amount),
    });
    let movements = iterate_movements(facts).filter_map(|movement| {
        let Movement { account, height, token, change, .. } = movement;
        Some(Change { account: account?, height, token, amount: change })
    });
    let mut changes = Vec::from_par_iter(
        allocations.chain(movements).filter(|change| change.account % part_count == part),
    );
    changes.par_sort_unstable_by_key(|change| (change.account, change.height));
    changes
}

fn check_reads(facts: &Facts, index: &ReadIndex, violations: &mut Violations) {
    let change_count = facts.setup.allocations.len() + facts.transfers.len() + facts.credits.len();
    let part_count = (change_count / CHANGES_PER_PART + 1) as AccountIndex;
    let mismatches = (0..part_count).flat_map(|part| {
        let changes = list_changes(facts, part, part_count);
        let accounts = (part..facts.setup.accounts.len() as AccountIndex).into_par_iter();
        Vec::from_par_iter(accounts.step_by(part_count as usize).flat_map_iter(|account| {
            let first = changes.partition_point(|change| change.account < account);
            let count =
                changes[first..].iter().take_while(|change| change.account == account).count();
            compare_reads(index.iterate_reads(account), &changes[first..first + count])
        }))
    });
    for (read_index, token, [expected, observed]) in mismatches {
        let BalanceRead { account, height, .. } = index.reads[read_index];
        let Account { chain, wallet } = facts.setup.accounts[account as usize];
        if facts.is_honest(chain) {
            add_violation!(
                violations,
                Balances,
                "wallet {wallet} of chain {chain} holds {observed} of token {token} at height \
                 {height}; expected {expected}"
            );
        }
    }
    for (account, Account { chain, wallet }) in (0..).zip(&facts.setup.accounts) {
        let streamed_height = facts.get_chain(*chain).get_streamed_height();
        let read = index.find_final_read(account).filter(|read| read.height <= streamed_height);
        if read.is_none() && facts.is_honest(*chain) {
            add_violation!(
                violations,
                Balances,
                "wallet {wallet} of chain {chain} has no final read at or below the credit \
                 stream's height {streamed_height}"
            );
        }
    }
}

#[derive(Default)]
struct TokenTotals {
    issued: Sum,
    on_honest_chains: Sum,
    /// Between honest chains.
    unclaimed: Sum,
    /// Their genesis, plus what honest chains sent to them, minus what honest chains claimed.
    on_dishonest_chains: Sum,
}

fn check_conservation(facts: &Facts, index: &ReadIndex, violations: &mut Violations) {
    let mut tokens = BTreeMap::<TokenId, TokenTotals>::new();
    let is_honest =
        |account: AccountIndex| facts.is_honest(facts.setup.accounts[account as usize].chain);
    for allocation in &facts.setup.allocations {
        let totals = tokens.entry(facts.get_token_id(allocation.token)).or_default();
        totals.issued += allocation.amount;
        if !is_honest(allocation.account) {
            totals.on_dishonest_chains += allocation.amount;
        }
    }
    let mut final_heights = vec![Height(0); facts.setup.accounts.len()];
    let honest_accounts =
        (0..final_heights.len() as AccountIndex).filter(|account| is_honest(*account));
    for read in honest_accounts.filter_map(|account| index.find_final_read(account)) {
        final_heights[read.account as usize] = read.height;
        for (token, amount) in &read.balances {
            tokens.entry(*token).or_default().on_honest_chains += amount.0;
        }
    }
    let add_movement = |mut tokens: HashMap<TokenId, TokenTotals>, movement: Movement| {
        let totals = tokens.entry(movement.token).or_default();
        match movement.account {
            Some(account) if movement.height > final_heights[account as usize] => return tokens,
            Some(_) => {}
            None => totals.on_honest_chains += movement.change,
        }
        if facts.is_honest(movement.other_chain) {
            totals.unclaimed -= movement.change;
        } else {
            totals.on_dishonest_chains -= movement.change;
        }
        tokens
    };
    let parts = Vec::from_par_iter(iterate_movements(facts).fold(HashMap::default, add_movement));
    for (token, part) in parts.into_iter().flatten() {
        let totals = tokens.entry(token).or_default();
        totals.on_honest_chains += part.on_honest_chains;
        totals.unclaimed += part.unclaimed;
        totals.on_dishonest_chains += part.on_dishonest_chains;
    }
    for (token, TokenTotals { issued, on_honest_chains, unclaimed, on_dishonest_chains }) in tokens
    {
        // A negative amount on dishonest chains has wrapped: they paid out more than they held.
        if on_honest_chains + unclaimed + on_dishonest_chains != issued
            || on_dishonest_chains > issued
        {
            add_violation!(
                violations,
                Conservation,
                "token {token} has {on_honest_chains} on honest chains, {} in unclaimed exits and \
                 {} on dishonest chains, but {issued} is issued",
                unclaimed.0 as i128,
                on_dishonest_chains.0 as i128
            );
        }
    }
}
