//! Compares the columns that name a payment's source or sender with the chain and wallet that pay.

use std::collections::BTreeSet;

use buttonwood_messages::ApiError;
use buttonwood_protocol::{Address, ChainId};
use csv::StringRecord;

use crate::entry::{get_cell, parse_chain_cell};
use crate::sheet::{contains_address, normalize_name};
use crate::{Sheet, refuse_value};

/// A column whose name has one of these may name the payer.
const PAYER_WORDS: &[&str] =
    &["from", "origin", "payer", "paying", "sender", "sending", "source", "src"];
/// These only contain one of [`PAYER_WORDS`].
const UNRELATED_WORDS: &[&str] = &["original", "resource"];
const CHAIN_WORDS: &[&str] = &["blockchain", "chain", "network"];
/// It may mean a chain or an accounting ledger.
const LEDGER_WORD: &str = "ledger";
/// With one of these and none of [`PAYER_WORDS`], a chain's column holds the destination or a fee.
const NON_SOURCE_WORDS: &[&str] =
    &["beneficiary", "cost", "credit", "dest", "fee", "payee", "receiv", "recipient", "target"];
/// These do not change what a column holds.
const FILLER_WORDS: &[&str] = &[
    "code", "funding", "index", "name", "number", "paid", "pay", "send", "sent", "transfer", "id",
    "no", "nr", "of",
];

/// The cells of a column, other than addresses, that must be the source chain.
#[derive(Clone, Copy)]
enum ChainCells {
    All,
    /// The numbers of registered chains. Other text, such as a date or a customer number, is a note.
    Numbers,
    None,
}

#[derive(Clone, Copy)]
struct ColumnChecks {
    chain_cells: ChainCells,
    /// Whether an address in the column must be the sender.
    may_name_sender: bool,
}

pub(crate) struct PayerColumns {
    source: ChainId,
    chains: BTreeSet<ChainId>,
    sender: Option<Address>,
    columns: Vec<(usize, ColumnChecks)>,
}

fn remove_words(text: &str, words: &[&str]) -> String {
    words.iter().fold(text.to_owned(), |text, word| text.replace(word, ""))
}

fn classify_column(name: &str, has_destination_column: bool) -> Option<ColumnChecks> {
    let name = remove_words(name, UNRELATED_WORDS);
    let [has_payer_word, has_chain_word] =
        [PAYER_WORDS, CHAIN_WORDS].map(|words| words.iter().any(|word| name.contains(word)));
    let has_ledger_word = name.contains(LEDGER_WORD);
    let other_words =
        remove_words(&name, &[PAYER_WORDS, CHAIN_WORDS, &[LEDGER_WORD], FILLER_WORDS].concat());
    let has_non_source_word =
        other_words == "to" || NON_SOURCE_WORDS.iter().any(|word| name.contains(word));
    let chain_cells = match (has_payer_word, has_chain_word, !other_words.is_empty()) {
        _ if name == "source" => ChainCells::All,
        (true, true, false) => ChainCells::All,
        (true, false, true) if !has_ledger_word => ChainCells::None,
        (false, false, _) if !has_ledger_word => return None,
        (false, ..) if has_non_source_word => return None,
        // `EntryParser` compares this column with the default destination.
        (false, true, false) if !has_destination_column => return None,
        _ => ChainCells::Numbers,
    };
    Some(ColumnChecks { chain_cells, may_name_sender: has_payer_word })
}

impl PayerColumns {
    pub fn new(
        sheet: &Sheet,
        source: ChainId,
        chains: BTreeSet<ChainId>,
        sender: Option<Address>,
    ) -> Self {
        let columns = sheet.header.iter().enumerate().filter_map(|(index, name)| {
            Some((index, classify_column(&normalize_name(name), sheet.columns.chain.is_some())?))
        });
        Self { source, chains, sender, columns: columns.collect() }
    }

    pub fn find_error(&self, header: &StringRecord, cells: &StringRecord) -> Option<ApiError> {
        self.columns.iter().find_map(|&(index, checks)| {
            let text = get_cell(cells, Some(index));
            let cause = format!(
                "is not the paying {}; move the row to another file, or rename the column if it \
                 means something else",
                self.describe_mismatch(text, checks)?
            );
            Some(refuse_value(&format!("in the column {:?},", &header[index]), text, &cause))
        })
    }

    /// Names the chain or wallet that `text` contradicts.
    fn describe_mismatch(&self, text: &str, checks: ColumnChecks) -> Option<String> {
        if checks.may_name_sender && contains_address(text) {
            let sender = self.sender.filter(|sender| text.parse().ok() != Some(*sender))?;
            return Some(format!("wallet {sender}"));
        }
        let number = remove_words(&text.to_lowercase(), CHAIN_WORDS).replace(LEDGER_WORD, "");
        let chain = parse_chain_cell(number.trim_start_matches([' ', '-', '_', '#']));
        let is_other_chain = match (checks.chain_cells, chain) {
            (ChainCells::None, _) | (ChainCells::Numbers, Err(_)) => false,
            (ChainCells::Numbers, Ok(chain)) if !self.chains.contains(&chain) => false,
            (_, Ok(chain)) => chain != self.source,
            (ChainCells::All, Err(_)) => !text.is_empty(),
        };
        is_other_chain.then(|| format!("chain {}", self.source))
    }
}
