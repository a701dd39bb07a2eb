//! The target for a chain's log entries in rows.

use buttonwood_chain_state::testing::{
    FIRST_EXTENDED_KEY_SEED, FIRST_UPGRADED_SEED, TestChain, build_row_command,
};
use buttonwood_chain_state::{Command, RowEntry};
use buttonwood_protocol::LedgerBatch;
use buttonwood_replication::StateMachine;

pub fn list_entries() -> Vec<Vec<u8>> {
    let mut chain = TestChain::new();
    let seeds = [1, FIRST_UPGRADED_SEED, FIRST_EXTENDED_KEY_SEED].map(|first| first..first + 12);
    Vec::from_iter(seeds.into_iter().flatten().map(|seed| {
        let command =
            build_row_command(chain.seal_random_epoch(seed, seed as usize % 7, true), None);
        chain.machine.apply(&mut chain.store, &command);
        Command::borrow_rows(&command).expect("the command holds rows").to_vec()
    }))
}

/// Whatever the decoder accepts must give the header that an audit computes from the operations.
pub fn run_entry(input: &[u8]) -> bool {
    let Ok(entry) = RowEntry::open(input) else { return false };
    let Ok(decoded) = entry.decode_rows() else { return false };
    let (actual, expected) = (
        decoded.items.batch,
        LedgerBatch::new(&entry.items.list_operations(), entry.items.header.timestamp_ms),
    );
    assert_eq!(actual.compute_ledger_hash(), expected.compute_ledger_hash());
    assert_eq!(actual.withdrawals, expected.withdrawals);
    assert_eq!(actual.exit_indexes, expected.exit_indexes);
    assert_eq!(actual.token_operations, expected.token_operations);
    true
}
