//! The CSV file of a genesis's allocations.

use std::path::Path;

use buttonwood_input::{AmountUnit, ColumnNames, Entry, EntryOptions, EntryParser, Sheet};
use buttonwood_protocol::{Allocation, TokenList};
use rayon::prelude::*;

use crate::ConfigErrorCode::{InvalidValue, Malformed};
use crate::files::read_bounded_file;
use crate::{ChainSpec, ConfigError};

const COLUMN_NAMES: ColumnNames = ColumnNames {
    chain: &["chain"],
    address: &["address", "recipient", "recipient address", "to"],
    token: &["token"],
    amount: &["base_units"],
};
/// About 70 million rows.
const MAX_FILE_BYTES: u64 = 4 << 30;
/// The rows that are parsed in parallel.
const BATCH_ROW_COUNT: usize = 1 << 17;

/// Adds each row to its chain's allocations.
pub(crate) fn read_allocations(
    path: &Path,
    tokens: &TokenList,
    chains: &mut [ChainSpec],
) -> Result<(), ConfigError> {
    let refuse_file = |cause| ConfigError::new(Malformed, path, cause);
    let bytes = read_bounded_file(path, MAX_FILE_BYTES)?;
    let sheet = Sheet::parse(&bytes, COLUMN_NAMES).map_err(refuse_file)?;
    let parser = EntryParser::new(&sheet, tokens, AmountUnit::BaseUnits, EntryOptions::default());
    let parser = parser.map_err(refuse_file)?;
    let (mut rows, chain_count) = (sheet.iterate_rows(), chains.len());
    let mut read_batch = || Vec::from_iter(rows.by_ref().take(BATCH_ROW_COUNT));
    let mut batch = read_batch();
    while !batch.is_empty() {
        let parse_rows = || batch.par_iter().map(|row| (row.number, parser.parse_row(row)));
        let (next_batch, results) =
            rayon::join(&mut read_batch, || parse_rows().collect::<Vec<_>>());
        batch = next_batch;
        for (number, result) in results {
            let refuse_row = |cause: &str| {
                ConfigError::new(InvalidValue, path, format!("row {number}: {cause}"))
            };
            let Entry { chain, address: wallet, token, amount } =
                result.map_err(|errors| refuse_row(&errors[0].message))?;
            let spec = chains.get_mut(chain.0 as usize).ok_or_else(|| {
                refuse_row(&format!(
                    "column chain is {chain}, but chain_count is only {chain_count}"
                ))
            })?;
            spec.allocations.push(Allocation { wallet, token, amount });
        }
    }
    Ok(())
}
