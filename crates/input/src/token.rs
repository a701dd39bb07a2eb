//! Reads a token's id or symbol, and an id that a spreadsheet has formatted as a time.

use std::collections::BTreeMap;

use buttonwood_messages::ApiError;
use buttonwood_protocol::{ChainId, Registry, TokenId, TokenList};

use crate::refuse_value;

const MINUTES_PER_HOUR: u32 = 60;
const MINUTES_PER_DAY: u64 = 24 * 60;

/// Reads `ISSUER:INDEX`, or a listed symbol in any case.
pub fn parse_token(text: &str, registry: &Registry) -> Result<TokenId, ApiError> {
    find_token(text, registry.get_token_list())
}

pub(crate) fn find_token(text: &str, tokens: &TokenList) -> Result<TokenId, ApiError> {
    if text.contains(':') {
        return Ok(text.parse()?);
    }
    find_symbol(text, tokens).ok_or_else(|| {
        refuse_value("token", text, "is neither ISSUER:INDEX nor the symbol of a listed token")
    })
}

fn find_symbol(text: &str, tokens: &TokenList) -> Option<TokenId> {
    tokens.find_listing(&text.trim().to_ascii_uppercase()).map(|listing| listing.token)
}

/// Returns the symbol, or `ISSUER:INDEX` for a token that is not listed.
pub fn format_token(token: TokenId, registry: &Registry) -> String {
    registry.get_token_listing(token).map_or(token.to_string(), |listing| listing.symbol.clone())
}

/// Reads `H:MM`, `H:MM:00` and their 12-hour forms as the token `H:MM`.
fn read_time(text: &str) -> Option<TokenId> {
    let text = text.to_ascii_uppercase();
    let clock = text.strip_suffix("AM").or(text.strip_suffix("PM"));
    let ([hours, minutes] | [hours, minutes, "00"]) =
        Vec::from_iter(clock.unwrap_or(&text).trim_end().split(':'))[..]
    else {
        return None;
    };
    let hours = match (hours.parse().ok()?, clock) {
        (hours, None) => hours,
        (hours @ 1..=12, Some(_)) => hours % 12 + if text.ends_with("PM") { 12 } else { 0 },
        _ => return None,
    };
    let index =
        minutes.parse().ok().filter(|count| *count < MINUTES_PER_HOUR && minutes.len() == 2);
    Some(TokenId { issuer: ChainId(hours), index: index? })
}

fn count_minutes(token: TokenId) -> u64 {
    u64::from(token.issuer.0) * u64::from(MINUTES_PER_HOUR) + u64::from(token.index)
}

/// A spreadsheet saves `0:0` as a time, such as `00:00:00`. It may save `0:75` as `1:15`, and `24:0`
/// as `0:00`.
pub(crate) struct TokenCellParser<'a> {
    tokens: &'a TokenList,
    tokens_by_minute_of_day: BTreeMap<u64, Vec<TokenId>>,
}

impl<'a> TokenCellParser<'a> {
    pub fn new(tokens: &'a TokenList) -> Self {
        let mut tokens_by_minute_of_day = BTreeMap::<_, Vec<_>>::new();
        for &token in tokens.get_tokens() {
            let minute = count_minutes(token) % MINUTES_PER_DAY;
            tokens_by_minute_of_day.entry(minute).or_default().push(token);
        }
        Self { tokens, tokens_by_minute_of_day }
    }

    /// A time stands only for the token with its own hours and minutes. It is refused if a
    /// spreadsheet may have made it from the id of another listed token.
    pub fn parse_cell(&self, text: &str) -> Result<TokenId, ApiError> {
        let Some(token) = read_time(text) else { return find_token(text, self.tokens) };
        let is_id = token.to_string() == text;
        let is_alias = |other: &&TokenId| {
            **other != token && (!is_id || count_minutes(**other) == count_minutes(token))
        };
        let candidates =
            self.tokens_by_minute_of_day.get(&(count_minutes(token) % MINUTES_PER_DAY));
        let cause = match candidates.into_iter().flatten().find(is_alias) {
            Some(alias) => format!(
                "is ambiguous: as a spreadsheet's time it could be {token} or {alias}; write the \
                 symbol, or the id after an apostrophe, as in '{token}"
            ),
            None if is_id || self.tokens.get_listing(token).is_some() => return Ok(token),
            None => format!("is a time, and token {token} is not listed"),
        };
        Err(refuse_value("token", text, &cause))
    }
}
