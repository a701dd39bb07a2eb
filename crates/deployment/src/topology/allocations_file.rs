//! The CSV file of a genesis's allocations. It is read once, in bounded memory, so it may be a pipe.

use std::fs::File;
use std::path::Path;

use buttonwood_input::{
    AmountUnit, Chunk, ChunkReader, ColumnNames, Entry, EntryOptions, EntryParser, Sheet,
};
use buttonwood_protocol::{Allocation, TokenList};
use rayon::prelude::*;

use super::AllocationSpool;
use crate::ConfigErrorCode::{InvalidValue, Malformed, Unreadable};
use crate::{ChainSpec, ConfigError};

const COLUMN_NAMES: ColumnNames = ColumnNames {
    chain: &["chain"],
    address: &["address", "recipient", "recipient address", "to"],
    token: &["token"],
    amount: &["base_units"],
};
/// It holds the header, and is about 15,000 rows.
const CHUNK_BYTES: usize = 1 << 20;
/// The chunks that are parsed in parallel. The rows of all batches but the last are spooled.
const BATCH_CHUNK_COUNT: usize = 64;

struct ParsedChunk {
    entries: Vec<Entry>,
    has_short_rows: bool,
}

struct ChunkParser<'a> {
    path: &'a Path,
    tokens: &'a TokenList,
    chain_count: usize,
}

impl ChunkParser<'_> {
    fn parse_sheet(&self, sheet: &Sheet, row_offset: usize) -> Result<ParsedChunk, ConfigError> {
        let parser =
            EntryParser::new(sheet, self.tokens, AmountUnit::BaseUnits, EntryOptions::default());
        let parser = parser.map_err(|cause| ConfigError::new(Malformed, self.path, cause))?;
        let (mut entries, mut has_short_rows, chain_count) = (Vec::new(), false, self.chain_count);
        for row in sheet.iterate_rows() {
            let refuse_row = |cause: &str| {
                ConfigError::new(
                    InvalidValue,
                    self.path,
                    format!("row {}: {cause}", row_offset + row.number),
                )
            };
            let entry = parser.parse_row(&row).map_err(|errors| refuse_row(&errors[0].message))?;
            let chain = entry.chain;
            if chain.0 as usize >= chain_count {
                return Err(refuse_row(&format!(
                    "column chain is {chain}, but chain_count is only {chain_count}"
                )));
            }
            has_short_rows |= sheet.is_short_row(&row);
            entries.push(entry);
        }
        Ok(ParsedChunk { entries, has_short_rows })
    }

    /// Also returns the error that counts only if another chunk has a short row.
    fn parse_chunk(
        &self,
        header: &Sheet,
        chunk: &Chunk,
    ) -> Result<(ParsedChunk, Option<ConfigError>), ConfigError> {
        match self.parse_sheet(&header.with_chunk(chunk).assume_short_rows(), chunk.row_offset) {
            Ok(parsed) => Ok((parsed, None)),
            Err(error) => {
                Ok((self.parse_sheet(&header.with_chunk(chunk), chunk.row_offset)?, Some(error)))
            }
        }
    }
}

/// Adds each row to its chain's allocations, in the returned spool or in `chains`.
pub(crate) fn read_allocations(
    path: &Path,
    tokens: &TokenList,
    chains: &mut [ChainSpec],
) -> Result<AllocationSpool, ConfigError> {
    read_in_chunks(path, tokens, chains, CHUNK_BYTES)
}

fn read_in_chunks(
    path: &Path,
    tokens: &TokenList,
    chains: &mut [ChainSpec],
    chunk_bytes: usize,
) -> Result<AllocationSpool, ConfigError> {
    let refuse_file = |cause| ConfigError::new(Malformed, path, cause);
    let file = File::open(path).map_err(|error| ConfigError::new(Unreadable, path, error))?;
    let (mut reader, header) =
        ChunkReader::open(file, chunk_bytes, COLUMN_NAMES).map_err(refuse_file)?;
    let mut read_batch = || {
        let chunks = std::iter::from_fn(|| reader.read_chunk().transpose());
        chunks.take(BATCH_CHUNK_COUNT).collect::<Result<Vec<_>, _>>().map_err(refuse_file)
    };
    let parser = ChunkParser { path, tokens, chain_count: chains.len() };
    let (mut spool, mut batch) = (AllocationSpool::default(), read_batch()?);
    let (mut has_short_rows, mut conditional_error) = (false, None);
    while !batch.is_empty() {
        let parse_batch = || batch.par_iter().map(|chunk| parser.parse_chunk(&header, chunk));
        let (next_batch, results) =
            rayon::join(&mut read_batch, || parse_batch().collect::<Vec<_>>());
        for result in results {
            let (parsed, error) = result?;
            has_short_rows |= parsed.has_short_rows;
            conditional_error = conditional_error.or(error);
            if let Some(error) = conditional_error.take_if(|_| has_short_rows) {
                return Err(error);
            }
            for Entry { chain, address: wallet, token, amount, .. } in parsed.entries {
                chains[chain.0 as usize].allocations.push(Allocation { wallet, token, amount });
            }
        }
        batch = next_batch?;
        if !batch.is_empty() {
            spool.spool_allocations(chains).map_err(|error| {
                let cause = format!("cannot keep its rows in the temporary directory: {error}");
                ConfigError::new(Unreadable, path, cause)
            })?;
        }
    }
    Ok(spool)
}

#[cfg(test)]
mod tests {
    use buttonwood_protocol::{Address, Amount, ChainId};

    use super::*;
    use crate::NetworkSpec;
    use crate::generate::{SigningKeys, build_genesis};

    const WALLET: Address = Address([1; 20]);
    const SMALL_CHUNK_BYTES: usize = 200;

    fn read_text(
        text: &str,
        chunk_bytes: usize,
    ) -> Result<(NetworkSpec, AllocationSpool), ConfigError> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, text).unwrap();
        let mut spec = NetworkSpec::new(vec![ChainSpec::new(WALLET, Vec::new()); 3]);
        let spool =
            read_in_chunks(file.path(), &TokenList::default(), &mut spec.chains, chunk_bytes)?;
        Ok((spec, spool))
    }

    #[test]
    fn spooled_allocations_give_the_same_genesis() {
        let rows = (1..=1_000)
            .map(|amount| format!("{},{WALLET},{}:0,{amount}\n", amount % 3, amount % 2));
        let text = format!("chain,address,token,base_units\n{}", String::from_iter(rows));
        let [whole, spooled] = [CHUNK_BYTES, SMALL_CHUNK_BYTES].map(|chunk_bytes| {
            let (mut spec, spool) = read_text(&text, chunk_bytes).unwrap();
            assert_eq!(
                spool.read_allocations(ChainId(1)).unwrap().is_empty(),
                chunk_bytes == CHUNK_BYTES
            );
            let keys = SigningKeys::generate(&spec);
            let (genesis, chains) = build_genesis(&mut spec, &spool, &keys).unwrap();
            assert_eq!(chains[0].tokens[0].supply.issued, Amount(250_500));
            Vec::from_iter(genesis.chains.into_iter().map(|chain| chain.first_header))
        });
        assert_eq!(whole, spooled);
    }

    #[test]
    fn a_short_row_in_a_later_chunk_makes_an_earlier_row_ambiguous() {
        let filler = format!("0,{WALLET},0:0,5,x\n").repeat(500);
        let text = format!(
            "chain,address,token,base_units,note\n{filler}0,{WALLET},0:0,80,1042\n{filler}"
        );
        assert!(read_text(&text, SMALL_CHUNK_BYTES).is_ok());
        for chunk_bytes in [CHUNK_BYTES, SMALL_CHUNK_BYTES] {
            let error = read_text(&format!("{text}0,{WALLET},0:0,5\n"), chunk_bytes)
                .unwrap_err()
                .to_string();
            assert!(error.contains("row 502") && error.contains("ambiguous"), "{error}");
        }
    }
}
