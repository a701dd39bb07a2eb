//! Refuses a payout row if a column that is not read contradicts its payment.
//!
//! The contents decide: under any header, an address must be the sender, a registered chain the
//! source, and a listed token the row's token. A known word in the header only selects another
//! comparison or exempts the column, so a word that the lists lack causes a refusal, not a payment.
//!
//! A file is paid twice only if it has rows for two payers. [`names_two_sources`] finds those from
//! the numbers alone, whatever text surrounds them and whichever comparison the header selects.

use std::collections::BTreeSet;

use buttonwood_messages::ApiError;
use buttonwood_protocol::{Address, ChainId, TokenId, TokenList};
use csv::StringRecord;

use crate::entry::{get_cell, parse_chain_cell};
use crate::sheet::{is_blank, iterate_addresses, normalize_name};
use crate::token::{TokenCellParser, read_time};
use crate::{Entry, EntryOptions, Sheet, refuse_value};

const PAYER_WORDS: &[&str] = &[
    "debit", "from", "funding", "origin", "payer", "paying", "sender", "sending", "source", "src",
    "withdraw",
];
/// These only contain one of [`PAYER_WORDS`].
const UNRELATED_WORDS: &[&str] = &["original", "resource"];
const RECIPIENT_WORDS: &[&str] =
    &["beneficiary", "credit", "deposit", "dest", "dst", "payee", "receiv", "recipient", "target"];
/// One of these, with no unknown word beside it, cannot name the payer. `Charge to` can.
const DESTINATION_WORDS: &[&str] = &[
    "beneficiary",
    "destination",
    "dest",
    "dst",
    "payee",
    "receiver",
    "receiving",
    "recipient",
    "target",
    "to",
];
const WALLET_WORDS: &[&str] = &["account", "address", "wallet"];
/// These name the recipient only together with one of [`CHAIN_WORDS`].
const RECIPIENT_CHAIN_WORDS: &[&str] = &["address", "customer"];
const CHAIN_WORDS: &[&str] = &["blockchain", "chain", "network"];
/// It may mean a chain or an accounting ledger.
const LEDGER_WORD: &str = "ledger";
/// These do not change what a column holds.
const FILLER_WORDS: &[&str] = &[
    "code", "index", "name", "number", "paid", "pay", "send", "sent", "transfer", "id", "no", "nr",
    "of",
];
/// A column whose name starts with this word is never compared.
const NOTE_WORD: &str = "note";
/// Nor is a column with one of these names.
const FREE_TEXT_NAMES: &[&str] = &["comment", "description", "error", "memo", "remark"];
/// These join the numbers of a date, or a chain and an account as in `1-4711`.
const JOINING_CHARACTERS: [char; 3] = ['-', '/', ':'];
/// The codes of ISO 4217. These are tokens even if the network does not list them.
const CURRENCY_CODES: &str = "\
    AED AFN ALL AMD ANG AOA ARS AUD AWG AZN BAM BBD BDT BGN BHD BIF BMD BND BOB BOV BRL BSD BTN \
    BWP BYN BZD CAD CDF CHE CHF CHW CLF CLP CNY COP COU CRC CUC CUP CVE CZK DJF DKK DOP DZD EGP \
    ERN ETB EUR FJD FKP GBP GEL GHS GIP GMD GNF GTQ GYD HKD HNL HRK HTG HUF IDR ILS INR IQD IRR \
    ISK JMD JOD JPY KES KGS KHR KMF KPW KRW KWD KYD KZT LAK LBP LKR LRD LSL LYD MAD MDL MGA MKD \
    MMK MNT MOP MRU MUR MVR MWK MXN MXV MYR MZN NAD NGN NIO NOK NPR NZD OMR PAB PEN PGK PHP PKR \
    PLN PYG QAR RON RSD RUB RWF SAR SBD SCR SDG SEK SGD SHP SLE SLL SOS SRD SSP STN SVC SYP SZL \
    THB TJS TMT TND TOP TRY TTD TWD TZS UAH UGX USD USN UYI UYU UYW UZS VED VES VND VUV WST XAF \
    XAG XAU XBA XBB XBC XBD XCD XCG XDR XOF XPD XPF XPT XSU XTS XUA XXX YER ZAR ZMW ZWG ZWL";
/// So are these common codes outside ISO 4217.
const OTHER_CURRENCY_CODES: &str = "\
    ADA AVAX BNB BTC BUSD CNH DAI DOGE DOT ETH EURC LTC RMB SOL TRX TUSD USDC USDT WBTC WETH XLM \
    XRP";
/// Under a name with one of these words, any 3 or 4 capital letters are a token.
const CURRENCY_WORDS: &str = "\
    asset ccy coin crypto cur curr currency devise divisa moeda moneda monnaie symbol ticker \
    token valuta waehrung wahrung waluta währung";
/// A column whose name has only these words holds neither chains nor tokens.
const METADATA_WORDS: &str = "\
    # amount at batch bonus category center centre client code cost count country created customer \
    date day department dept discount due employee first grade gross group hour id index invoice \
    item last level line month name net no nr num number order payment period po position price \
    priority project qty quantity quarter rank rate ref reference row salary seq sequence serial \
    staff status supplier tax team ticket tier time total type unit user vat vendor week year";

/// The side of a payment that a column's name refers to.
#[derive(Clone, Copy, PartialEq, Eq)]
enum ColumnRole {
    Payer,
    Recipient,
    Unknown,
}

/// The cells of a column that are chains.
#[derive(Clone, Copy, PartialEq, Eq)]
enum ChainCells {
    /// Every cell other than an address.
    All,
    /// Those whose only number is a registered chain, such as `2 (main)`.
    LabelledNumbers,
    /// The numbers of registered chains. Other text, such as a date, `INV-2` or `2.00`, is a note.
    Numbers,
    None,
}

#[derive(Clone, Copy)]
struct ColumnChecks {
    role: ColumnRole,
    chain_cells: ChainCells,
    may_name_token: bool,
    /// Its name has one of [`CURRENCY_WORDS`].
    has_currency_word: bool,
    /// Its name allows it to hold the paying chain.
    may_name_source: bool,
    /// The result of [`names_two_sources`].
    has_two_sources: bool,
    /// One of its cells is the symbol of the default token, so the others are tokens too.
    has_default_token: bool,
}

pub(crate) struct PayerColumns<'a> {
    sheet: &'a Sheet<'a>,
    tokens: &'a TokenList,
    token_cells: TokenCellParser<'a>,
    source: ChainId,
    chains: BTreeSet<ChainId>,
    sender: Option<Address>,
    columns: Vec<(usize, ColumnChecks)>,
}

fn remove_words(text: &str, words: &[&str]) -> String {
    words.iter().fold(text.to_owned(), |text, word| text.replace(word, ""))
}

/// Returns the words of `Invoice no.`, `invoice_no` or `invoiceNo` in lowercase.
fn split_words(name: &str) -> Vec<String> {
    let (mut text, mut is_after_lowercase) = (String::new(), false);
    for character in name.chars() {
        if is_after_lowercase && character.is_uppercase() {
            text.push(' ');
        }
        text.extend(character.to_lowercase());
        is_after_lowercase = character.is_lowercase();
    }
    let is_separator = |character: char| character.is_ascii() && !character.is_ascii_alphabetic();
    match text.trim() {
        "#" => vec!["#".to_owned()],
        text => text.split(is_separator).filter(|word| !word.is_empty()).map(Into::into).collect(),
    }
}

/// Also accepts the plural of `expected`.
fn matches_word(word: &str, expected: &str) -> bool {
    word == expected || word.strip_suffix('s') == Some(expected)
}

fn classify_column(name: &str, has_destination_column: bool) -> Option<ColumnChecks> {
    let words = split_words(name);
    let name = remove_words(&normalize_name(name), UNRELATED_WORDS);
    if words.first().is_some_and(|word| matches_word(word, NOTE_WORD))
        || FREE_TEXT_NAMES.iter().any(|expected| matches_word(&name, expected))
    {
        return None;
    }
    let has_word = |words: &[&str]| words.iter().any(|word| name.contains(word));
    let (has_payer_word, has_chain_word) = (has_word(PAYER_WORDS), has_word(CHAIN_WORDS));
    let names_only_chain = has_chain_word
        && remove_words(&name, &[PAYER_WORDS, CHAIN_WORDS, FILLER_WORDS].concat()).is_empty();
    let is_qualifier = |word: &String| {
        let lists = [CHAIN_WORDS, WALLET_WORDS, FILLER_WORDS, &[LEDGER_WORD]];
        lists.concat().iter().any(|expected| matches_word(word, expected))
    };
    let subjects = Vec::from_iter(words.iter().filter(|word| !is_qualifier(word)));
    let names_only =
        |list: &[&str]| !subjects.is_empty() && subjects.iter().all(|it| list.contains(&&***it));
    let has_recipient_word = has_word(RECIPIENT_WORDS)
        || names_only(DESTINATION_WORDS)
        || (has_chain_word && has_word(RECIPIENT_CHAIN_WORDS));
    let role = match (has_payer_word, has_recipient_word) {
        (true, false) => ColumnRole::Payer,
        (false, true) => ColumnRole::Recipient,
        (false, false) if names_only_chain && !has_destination_column => ColumnRole::Recipient,
        _ => ColumnRole::Unknown,
    };
    let is_metadata_word =
        |word: &String| METADATA_WORDS.split(' ').any(|expected| matches_word(word, expected));
    let is_metadata = words.last().is_some_and(|last| {
        matches_word(last, "fee") || last == "date" || words.iter().all(is_metadata_word)
    });
    let chain_cells = if is_metadata {
        ChainCells::None
    } else if name == "source" || (has_payer_word && names_only_chain) {
        ChainCells::All
    } else if has_chain_word || name.contains(LEDGER_WORD) || names_only(PAYER_WORDS) {
        ChainCells::LabelledNumbers
    } else {
        ChainCells::Numbers
    };
    Some(ColumnChecks {
        role,
        chain_cells,
        may_name_token: !is_metadata,
        has_currency_word: CURRENCY_WORDS
            .split(' ')
            .any(|expected| words.iter().any(|word| matches_word(word, expected))),
        may_name_source: !is_metadata && !names_only(DESTINATION_WORDS),
        has_two_sources: false,
        has_default_token: false,
    })
}

fn read_chain(text: &str, chain_cells: ChainCells) -> Option<ChainId> {
    let text = remove_words(&text.to_lowercase(), CHAIN_WORDS).replace(LEDGER_WORD, "");
    let number = match chain_cells {
        ChainCells::None => return None,
        ChainCells::LabelledNumbers => {
            text.trim_matches(|character: char| !character.is_ascii_digit())
        }
        ChainCells::All | ChainCells::Numbers => text.trim_start_matches([' ', '-', '_', '#']),
    };
    parse_chain_cell(number).ok()
}

/// Returns whether `number` is a date or time, such as `2027-01`, `1/2/27` or `9:30`.
fn is_date_or_time(number: &str) -> bool {
    let groups = Vec::from_iter(number.split(JOINING_CHARACTERS));
    let is_year = |group: &&str| group.parse().is_ok_and(|year| (1900..2100).contains(&year));
    groups.iter().all(|group| group.len() <= 2 || is_year(group))
        && (groups.len() > 2 || number.contains(':') || groups.iter().any(is_year))
}

/// Returns the chain of each number in `text`, or `None` for one such as `12.50` or `2027-01-31`.
fn list_numbers(text: &str) -> Vec<Option<ChainId>> {
    let is_punctuation = |it: char| ".,".contains(it) || JOINING_CHARACTERS.contains(&it);
    let text = remove_addresses(text);
    let parts = text.split(|it: char| !it.is_ascii_digit() && !is_punctuation(it));
    let numbers = parts.map(|part| part.trim_matches(is_punctuation)).filter(|it| !it.is_empty());
    let groups = numbers.flat_map(|number| match is_date_or_time(number) {
        true => vec![number],
        false => number.split(JOINING_CHARACTERS).collect(),
    });
    groups.map(|group| parse_chain_cell(group).ok()).collect()
}

fn remove_addresses(text: &str) -> String {
    iterate_addresses(text).fold(text.to_owned(), |text, address| text.replace(address, " "))
}

/// Returns the numbers in `text` that are in `chains`.
fn list_named_chains(text: &str, chains: &BTreeSet<ChainId>) -> Vec<ChainId> {
    list_numbers(text).into_iter().flatten().filter(|chain| chains.contains(chain)).collect()
}

/// Returns whether one cell of `column` names `source`, and another one other chains. Such a file
/// is then refused for each chain that it names, unless most cells with a number name no chain.
fn names_two_sources(
    sheet: &Sheet,
    column: usize,
    source: ChainId,
    chains: &BTreeSet<ChainId>,
) -> bool {
    let (mut chain_lists, mut chain_cell_count, mut number_cell_count) = (BTreeSet::new(), 0, 0);
    for row in sheet.iterate_rows() {
        let text = get_cell(&row.cells, Some(column));
        if !list_numbers(text).is_empty() {
            let named_chains = list_named_chains(text, chains);
            number_cell_count += 1;
            if !named_chains.is_empty() {
                chain_cell_count += 1;
                chain_lists.insert(named_chains);
            }
        }
    }
    chain_lists.len() > 1
        && chain_lists.iter().any(|list| list.contains(&source))
        && 2 * chain_cell_count >= number_cell_count
}

/// Returns whether `text` is a currency code, or a token id that is not also a time.
fn has_token_form(text: &str, has_currency_word: bool) -> bool {
    let is_id = text.parse::<TokenId>().is_ok_and(|token| token.to_string() == text);
    let mut codes = CURRENCY_CODES.split(' ').chain(OTHER_CURRENCY_CODES.split(' '));
    let is_code = (3..=4).contains(&text.len())
        && text.bytes().all(|byte| byte.is_ascii_uppercase())
        && (has_currency_word || codes.any(|code| code == text));
    is_code || (is_id && read_time(text).is_none())
}

impl<'a> PayerColumns<'a> {
    pub fn new(
        sheet: &'a Sheet<'a>,
        tokens: &'a TokenList,
        source: ChainId,
        chains: BTreeSet<ChainId>,
        EntryOptions { sender, default_token, .. }: EntryOptions,
    ) -> Self {
        let default_listing = default_token.and_then(|token| tokens.get_listing(token));
        let unread = (0..sheet.header.len()).filter(|index| !sheet.columns.contains(*index));
        let columns = Vec::from_iter(unread.filter_map(|index| {
            let mut checks = classify_column(&sheet.header[index], sheet.columns.chain.is_some())?;
            if is_row_counter(sheet, index) {
                return None;
            }
            checks.has_two_sources =
                checks.may_name_source && names_two_sources(sheet, index, source, &chains);
            checks.has_default_token = default_listing.is_some_and(|listing| {
                let mut rows = sheet.iterate_rows();
                checks.may_name_token
                    && rows.any(|row| get_cell(&row.cells, Some(index)) == listing.symbol)
            });
            if (checks.role, checks.chain_cells) == (ColumnRole::Unknown, ChainCells::Numbers)
                && holds_other_numbers(sheet, index, &chains)
            {
                checks.chain_cells = ChainCells::None;
            }
            Some((index, checks))
        }));
        let token_cells = TokenCellParser::new(tokens);
        Self { sheet, tokens, token_cells, source, chains, sender, columns }
    }

    /// `entry` is the payment of `cells`, if they are valid.
    pub fn find_error(&self, cells: &StringRecord, entry: Option<&Entry>) -> Option<ApiError> {
        self.columns.iter().find_map(|&(index, checks)| {
            let text = Some(get_cell(cells, Some(index))).filter(|text| !text.is_empty())?;
            let expected = match iterate_addresses(text).next() {
                Some(_) => self.compare_addresses(text, checks.role, entry).or_else(|| {
                    let chain_cells = match checks.chain_cells {
                        ChainCells::All => ChainCells::LabelledNumbers,
                        chain_cells => chain_cells,
                    };
                    let checks = ColumnChecks { chain_cells, ..checks };
                    self.compare_chain(remove_addresses(text).trim(), checks, cells, entry)
                }),
                None => self
                    .compare_chain(text, checks, cells, entry)
                    .or_else(|| self.compare_token(text, checks, cells, entry?)),
            }?;
            let name = &self.sheet.header[index];
            let cause = format!(
                "is not {expected}; correct the row or move it to another file, or start the \
                 column's name with {NOTE_WORD:?} if it means something else"
            );
            Some(refuse_value(&format!("in the column {name:?},"), text, &cause))
        })
    }

    /// Names the wallet that an address in `text` contradicts.
    fn compare_addresses(
        &self,
        text: &str,
        role: ColumnRole,
        entry: Option<&Entry>,
    ) -> Option<String> {
        let (name, expected) = match (role, self.sender) {
            (ColumnRole::Recipient, _) => ("recipient", entry?.address),
            (_, Some(sender)) => ("paying wallet", sender),
            (_, None) => return Some("known to be the paying wallet: `sender` is None".to_owned()),
        };
        iterate_addresses(text)
            .any(|address| address.parse().ok() != Some(expected))
            .then(|| format!("the {name} {expected}"))
    }

    /// Names the chain that `text` contradicts.
    fn compare_chain(
        &self,
        text: &str,
        ColumnChecks { role, chain_cells, has_two_sources, .. }: ColumnChecks,
        cells: &StringRecord,
        entry: Option<&Entry>,
    ) -> Option<String> {
        let is_other_chain = |chain: &ChainId| *chain != self.source;
        if has_two_sources && list_named_chains(text, &self.chains).iter().any(is_other_chain) {
            return Some(format!("the paying chain {}, which that column also has", self.source));
        }
        let is_amount = text.ends_with(".00") || text.ends_with(",00");
        if is_amount && (role, chain_cells) == (ColumnRole::Unknown, ChainCells::Numbers) {
            return None;
        }
        let chain = read_chain(text, chain_cells);
        if chain_cells != ChainCells::All && !self.chains.contains(&chain?) {
            return None;
        }
        if role != ColumnRole::Recipient && chain != Some(self.source) {
            return Some(format!("the paying chain {}", self.source));
        }
        let may_be_destination = role == ColumnRole::Recipient
            || (role == ColumnRole::Unknown
                && get_cell(cells, self.sheet.columns.chain).is_empty());
        let destination = entry?.chain;
        (may_be_destination && chain != Some(destination))
            .then(|| format!("the destination {destination}"))
    }

    /// Names the token that `text` contradicts.
    fn compare_token(
        &self,
        text: &str,
        checks: ColumnChecks,
        cells: &StringRecord,
        entry: &Entry,
    ) -> Option<String> {
        let token = self.token_cells.parse_cell(text).ok();
        let is_listed = token.is_some_and(|token| self.tokens.get_listing(token).is_some());
        let is_token = match get_cell(cells, self.sheet.columns.token) {
            "" => {
                is_listed
                    || checks.has_default_token
                    || has_token_form(text, checks.has_currency_word)
            }
            _ => is_listed && read_time(text).is_none(),
        };
        (checks.may_name_token && is_token && token != Some(entry.token))
            .then(|| format!("the row's token {}", entry.token))
    }
}

/// Returns whether most numbers in `column` are not in `chains`.
fn holds_other_numbers(sheet: &Sheet, column: usize, chains: &BTreeSet<ChainId>) -> bool {
    let numbers = Vec::from_iter(
        sheet
            .iterate_rows()
            .filter_map(|row| read_chain(get_cell(&row.cells, Some(column)), ChainCells::Numbers)),
    );
    2 * numbers.iter().filter(|number| chains.contains(number)).count() < numbers.len()
}

/// Returns whether `column` is the unnamed first one, and counts the rows from 0 or 1.
fn is_row_counter(sheet: &Sheet, column: usize) -> bool {
    let counts_from = |start: usize| {
        let mut rows = sheet.iterate_rows().zip(start..);
        rows.all(|(row, number)| get_cell(&row.cells, Some(column)).parse() == Ok(number))
    };
    column == 0 && is_blank(&sheet.header[0]) && (counts_from(0) || counts_from(1))
}
