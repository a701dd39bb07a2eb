//! Checks each page of a wallet's history against the exits and credits of that wallet.

use std::cmp::Reverse;

use buttonwood_protocol::Height;
use rayon::prelude::*;

use super::facts::{HistoryPage, Read};
use super::{Facts, Violations, add_violation};
use crate::history::{HistoryItem, ObservedExit};
use crate::trace::{Account, AccountIndex};

type Entry = (AccountIndex, HistoryItem);

/// Returns the true entries of the accounts that were read, by account and then newest first.
fn list_entries(facts: &Facts) -> Vec<Entry> {
    let mut is_read = vec![false; facts.setup.accounts.len()];
    facts.history_reads.iter().for_each(|read| is_read[read.answer.account as usize] = true);
    let transfers = facts.transfers.par_iter().zip(&facts.progress).enumerate();
    let exits = transfers.filter_map(|(index, (transfer, progress))| {
        let (exit, source) = (progress.execution?, transfer.source);
        let (height, position, index) = (exit.height, exit.position, Some(index as u32));
        Some((
            transfer.sender,
            HistoryItem { height, is_sent: true, source, position, transfer: index },
        ))
    });
    let credits = facts.credits.par_iter().filter_map(|credit| {
        let (account, transfer) = match credit.exit {
            ObservedExit::Matched { transfer, .. } => {
                (facts.transfers[transfer as usize].recipient, Some(transfer))
            }
            ObservedExit::Unmatched { recipient, .. } => (recipient?, None),
        };
        let (height, source, position) = (credit.height, credit.source, credit.position);
        Some((account, HistoryItem { height, is_sent: false, source, position, transfer }))
    });
    let entries = exits.chain(credits).filter(|(account, _)| is_read[*account as usize]);
    let mut entries = Vec::from_par_iter(entries);
    entries.par_sort_unstable_by_key(|(account, item)| (*account, Reverse(*item)));
    entries
}

/// `entries` are the account's, newest first.
fn check_page(facts: &Facts, read: &Read<HistoryPage>, entries: &[Entry]) -> Result<(), String> {
    let HistoryPage { items, has_next_page, .. } = &read.answer;
    if !items.is_sorted_by_key(|item| Reverse(item.height)) {
        return Err("is not in descending order of height".into());
    }
    let mut items = items.clone();
    items.sort_unstable();
    if let Some(pair) = items.windows(2).find(|pair| pair[0] == pair[1]) {
        return Err(format!("repeats {:?}", pair[0]));
    }
    let is_true =
        |item| entries.binary_search_by_key(&Reverse(item), |entry| Reverse(entry.1)).is_ok();
    if let Some(item) = items.iter().find(|item| !is_true(**item)) {
        return Err(format!("has {item:?}, which is no exit or credit of that wallet"));
    }
    // A page may end within an epoch, and may even be empty.
    let lowest_height = match items.first() {
        _ if !has_next_page => Height(0),
        Some(item) => item.height.next(),
        None => return Ok(()),
    };
    let highest_height = items.last().map_or(Height(0), |item| item.height);
    let is_unseen = |(_, item): &Entry| {
        item.height > highest_height
            && facts.find_certified_time_us(read.chain, item.height) >= read.sent_us
    };
    let due_entries = entries[entries.partition_point(is_unseen)..].iter().map(|entry| entry.1);
    let mut due_entries = due_entries.take_while(|item| item.height >= lowest_height);
    let missing = due_entries.find(|item| items.binary_search(item).is_err());
    missing.map_or(Ok(()), |item| Err(format!("lacks {item:?}")))
}

pub(super) fn check_histories(facts: &Facts, violations: &mut Violations) {
    if facts.history_reads.is_empty() {
        return;
    }
    let entries = list_entries(facts);
    let reads = facts.history_reads.par_iter().filter(|read| facts.is_honest(read.chain));
    let failures = Vec::from_par_iter(reads.filter_map(|read| {
        let account = read.answer.account;
        let [start, end] =
            [account, account + 1].map(|bound| entries.partition_point(|entry| entry.0 < bound));
        Some((read, check_page(facts, read, &entries[start..end]).err()?))
    }));
    for (read, cause) in failures {
        let Account { chain, wallet } = facts.setup.accounts[read.answer.account as usize];
        add_violation!(
            violations,
            WalletHistory,
            "the history of wallet {wallet} of chain {chain}, read at {} ms, {cause}",
            facts.convert_to_trace_ms(read.sent_us)
        );
    }
}
