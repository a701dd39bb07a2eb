//! Compares the columns that name a payment's source or sender with the chain and wallet that pay.

use buttonwood_messages::ApiError;
use buttonwood_protocol::{Address, ChainId};
use csv::StringRecord;

use crate::entry::{get_cell, parse_chain_cell};
use crate::sheet::{contains_address, normalize_name};
use crate::{Sheet, refuse_value};

/// A column's name is one of these, one of the suffixes, or one followed by a suffix.
const PAYER_PREFIXES: &[&str] = &["from", "origin", "payer", "sender", "source", "src"];
const CHAIN_SUFFIXES: &[&str] = &["chain", "chainid", "network", "networkid"];
const WALLET_SUFFIXES: &[&str] = &["account", "address", "wallet", "walletaddress"];

/// The cells of a column, other than addresses, that must be the source chain.
#[derive(Clone, Copy)]
enum ChainCells {
    All,
    /// Other text, such as a date under `from`, is a note.
    Numbers,
    None,
}

pub(crate) struct PayerColumns {
    source: ChainId,
    sender: Option<Address>,
    columns: Vec<(usize, ChainCells)>,
}

fn classify_column(name: &str, has_destination_column: bool) -> Option<ChainCells> {
    match PAYER_PREFIXES.iter().find_map(|prefix| name.strip_prefix(prefix)) {
        Some(suffix) if name == "source" || CHAIN_SUFFIXES.contains(&suffix) => {
            Some(ChainCells::All)
        }
        Some("") => Some(ChainCells::Numbers),
        Some(suffix) => WALLET_SUFFIXES.contains(&suffix).then_some(ChainCells::None),
        None if has_destination_column && CHAIN_SUFFIXES.contains(&name) => {
            Some(ChainCells::Numbers)
        }
        None => None,
    }
}

impl PayerColumns {
    pub fn new(sheet: &Sheet, source: ChainId, sender: Option<Address>) -> Self {
        let columns = sheet.header.iter().enumerate().filter_map(|(index, name)| {
            Some((index, classify_column(&normalize_name(name), sheet.columns.chain.is_some())?))
        });
        Self { source, sender, columns: columns.collect() }
    }

    pub fn find_error(&self, header: &StringRecord, cells: &StringRecord) -> Option<ApiError> {
        self.columns.iter().find_map(|&(index, chain_cells)| {
            let text = get_cell(cells, Some(index));
            let cause = format!(
                "is not the paying {}; move the row to another file, or rename the column if it \
                 means something else",
                self.describe_mismatch(text, chain_cells)?
            );
            Some(refuse_value(&format!("in the column {:?},", &header[index]), text, &cause))
        })
    }

    /// Names the chain or wallet that `text` contradicts.
    fn describe_mismatch(&self, text: &str, chain_cells: ChainCells) -> Option<String> {
        if contains_address(text) {
            let sender = self.sender.filter(|sender| text.parse().ok() != Some(*sender))?;
            return Some(format!("wallet {sender}"));
        }
        let is_other_chain = match (chain_cells, parse_chain_cell(text)) {
            (ChainCells::None, _) | (ChainCells::Numbers, Err(_)) => false,
            (_, Ok(chain)) => chain != self.source,
            (ChainCells::All, Err(_)) => !text.is_empty(),
        };
        is_other_chain.then(|| format!("chain {}", self.source))
    }
}
