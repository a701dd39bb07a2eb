//! Compares the columns that name a payment's source or sender with the chain and wallet that pay.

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
/// These do not change what a column holds.
const FILLER_WORDS: &[&str] = &[
    "code", "funding", "index", "name", "number", "paid", "pay", "send", "sent", "transfer", "id",
    "no", "nr", "of",
];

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

fn remove_words(text: &str, words: &[&str]) -> String {
    words.iter().fold(text.to_owned(), |text, word| text.replace(word, ""))
}

fn classify_column(name: &str, has_destination_column: bool) -> Option<ChainCells> {
    let name = remove_words(name, UNRELATED_WORDS);
    let [has_payer_word, has_chain_word] =
        [PAYER_WORDS, CHAIN_WORDS].map(|words| words.iter().any(|word| name.contains(word)));
    let has_other_words =
        !remove_words(&name, &[PAYER_WORDS, CHAIN_WORDS, FILLER_WORDS].concat()).is_empty();
    match (has_payer_word, has_chain_word, has_other_words) {
        _ if name == "source" => Some(ChainCells::All),
        (true, true, false) => Some(ChainCells::All),
        (true, false, true) => Some(ChainCells::None),
        (true, ..) => Some(ChainCells::Numbers),
        (false, true, false) if has_destination_column => Some(ChainCells::Numbers),
        (false, ..) => None,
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
        let number = remove_words(&text.to_lowercase(), CHAIN_WORDS);
        let chain = parse_chain_cell(number.trim_start_matches([' ', '-', '_', '#']));
        let is_other_chain = match (chain_cells, chain) {
            (ChainCells::None, _) | (ChainCells::Numbers, Err(_)) => false,
            (_, Ok(chain)) => chain != self.source,
            (ChainCells::All, Err(_)) => !text.is_empty(),
        };
        is_other_chain.then(|| format!("chain {}", self.source))
    }
}
