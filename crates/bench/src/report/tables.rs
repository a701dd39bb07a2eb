//! Writes `transfers.csv`, `balances.csv` and `epochs.csv`.

use std::io::Write;
use std::path::Path;

use rayon::slice::ParallelSliceMut;

use super::latency::Latency;
use crate::check::{Facts, Outcome};
use crate::output_file::{OptionalField, write_csv, write_large_csv};
use crate::trace::Account;

pub(super) fn write_tables(directory: &Path, facts: &Facts) -> anyhow::Result<()> {
    let columns = ["row_index", "outcome", "latency_ms", "source_position", "destination_height"];
    let row_count = facts.transfers.len().min(facts.setup.row_count as usize);
    write_large_csv(&directory.join("transfers.csv"), &columns, row_count, |file, index| {
        let (row, progress) = (&facts.transfers[index], &facts.progress[index]);
        let outcome = facts.get_outcome(row, progress);
        let credit = facts.get_credit(progress).filter(|_| outcome != Outcome::Unfinished);
        let latency =
            OptionalField(Latency::from_outcome(outcome).and_then(Latency::get_milliseconds));
        let position = progress.execution.map(|exit| exit.position);
        let position = OptionalField(position.or(credit.map(|credit| credit.position)));
        let height = OptionalField(credit.map(|credit| credit.height));
        writeln!(file, "{index},{},{latency},{position},{height}", <&str>::from(outcome))
    })?;

    let mut reads = Vec::from_iter(facts.balance_reads.iter().filter(|read| read.is_final));
    reads.par_sort_by_key(|read| facts.setup.accounts[read.account as usize]);
    let columns = ["chain", "wallet", "token", "amount"];
    write_large_csv(&directory.join("balances.csv"), &columns, reads.len(), |file, index| {
        let read = reads[index];
        let Account { chain, wallet } = facts.setup.accounts[read.account as usize];
        let mut balances = read.balances.iter();
        balances.try_for_each(|(token, amount)| {
            writeln!(file, "{chain},{wallet},{},{amount}", token.index)
        })
    })?;

    let columns =
        ["chain", "height", "certified_at_ms", "claim_count", "exit_count", "witness_bytes"];
    write_csv(&directory.join("epochs.csv"), &columns, |file| {
        for (chain, chain_facts) in facts.iterate_chains() {
            for epoch in &chain_facts.epochs {
                let height = epoch.header.height;
                let time_ms = facts.convert_to_trace_ms(chain_facts.headers[&height].seen_us);
                let (claims, exits, bytes) =
                    (epoch.claim_count, epoch.exit_count, epoch.witness_bytes);
                writeln!(file, "{chain},{height},{time_ms},{claims},{exits},{bytes}")?;
            }
        }
        Ok(())
    })
}
