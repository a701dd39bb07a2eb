//! Converts between base units and the tokens and amounts that users type and read.
//!
//! A plain number always counts whole tokens, and needs the listing's decimals. A number with
//! [`BASE_UNIT_SUFFIX`] always counts base units. So listing a token changes no amount's meaning.

use buttonwood_client::{ApiError, ErrorCode};
use buttonwood_protocol::{Amount, Registry, TokenId};

pub const BASE_UNIT_SUFFIX: &str = "base";
/// Input is quoted in errors only up to this length.
const MAX_QUOTED_CHARACTERS: usize = 60;

pub fn refuse_value(name: &str, text: &str, cause: &str) -> ApiError {
    let quoted = String::from_iter(text.chars().take(MAX_QUOTED_CHARACTERS));
    ApiError::new(ErrorCode::InvalidArgument, format!("{name} {quoted:?} {cause}"))
}

pub fn is_digit_string(text: &str) -> bool {
    text.bytes().all(|byte| byte.is_ascii_digit())
}

/// Reads `ISSUER:INDEX`, or a listed symbol in any case.
pub fn parse_token(text: &str, registry: &Registry) -> Result<TokenId, ApiError> {
    if text.contains(':') {
        return Ok(text.parse()?);
    }
    let listing = registry.find_token_listing(&text.trim().to_ascii_uppercase());
    listing.map(|listing| listing.token).ok_or_else(|| {
        refuse_value("token", text, "is neither ISSUER:INDEX nor a symbol of `token list`")
    })
}

/// Returns the symbol, or `ISSUER:INDEX` for a token that is not listed.
pub fn format_token(token: TokenId, registry: &Registry) -> String {
    registry.get_token_listing(token).map_or(token.to_string(), |listing| listing.symbol.clone())
}

/// Reads `DIGITS[.DIGITS]` as tokens, or `DIGITS` and [`BASE_UNIT_SUFFIX`] as base units.
pub fn parse_amount(text: &str, token: TokenId, registry: &Registry) -> Result<Amount, ApiError> {
    let result = match (text.strip_suffix(BASE_UNIT_SUFFIX), registry.get_token_listing(token)) {
        (Some(number), _) => parse_decimal(number, 0),
        (None, Some(listing)) => parse_decimal(text, listing.decimals),
        (None, None) => Err(format!(
            "needs the decimals of token {token}, which is not listed; write an integer of base \
             units with the suffix {BASE_UNIT_SUFFIX:?}, such as 500{BASE_UNIT_SUFFIX}"
        )),
    };
    result.map_err(|cause| refuse_value("amount", text, &cause))
}

/// Returns the text that [`parse_amount`] reads as `amount`.
pub fn format_amount(amount: Amount, token: TokenId, registry: &Registry) -> String {
    match registry.get_token_listing(token) {
        Some(listing) => format_decimal(amount, listing.decimals),
        None => format!("{amount}{BASE_UNIT_SUFFIX}"),
    }
}

/// Rewrites the base units in a chain's error as amounts of the token that the message names, or
/// else of `issued_token`.
pub fn convert_error_amounts(
    error: ApiError,
    issued_token: Option<TokenId>,
    registry: &Registry,
) -> ApiError {
    let words = || error.message.split(' ');
    let token = match error.code {
        ErrorCode::InsufficientBalance => {
            words().find_map(|word| word.trim_end_matches(',').parse().ok())
        }
        ErrorCode::SupplyCapExceeded => issued_token,
        _ => None,
    };
    let Some(token) = token else { return error };
    let listing = registry.get_token_listing(token);
    let unit = listing.map_or(String::new(), |listing| format!(" {}", listing.symbol));
    let words = words().map(|word| match word.parse() {
        Ok(base_units) => format_amount(Amount(base_units), token, registry) + &unit,
        Err(_) => word.to_owned(),
    });
    ApiError { message: Vec::from_iter(words).join(" "), ..error }
}

fn parse_decimal(text: &str, decimals: u8) -> Result<Amount, String> {
    let (integer, fraction) = text.split_once('.').unwrap_or((text, ""));
    if integer.is_empty() || !is_digit_string(integer) || !is_digit_string(fraction) {
        return Err("is not digits with an optional decimal point, such as 1234.5".to_owned());
    }
    let width = usize::from(decimals);
    if fraction.len() > width {
        return Err(format!("has more than the {decimals} decimals allowed, and is never rounded"));
    }
    let base_units = format!("{integer}{fraction:0<width$}").parse();
    base_units.map(Amount).map_err(|_| "is more than 2^128 - 1 base units".to_owned())
}

pub fn format_decimal(amount: Amount, decimals: u8) -> String {
    insert_decimal_point(&amount.to_string(), decimals)
}

/// Converts the `digits` of a number of base units to tokens.
pub fn insert_decimal_point(digits: &str, decimals: u8) -> String {
    let decimals = usize::from(decimals);
    let digits = format!("{digits:0>width$}", width = decimals + 1);
    let (integer, fraction) = digits.split_at(digits.len() - decimals);
    match fraction.trim_end_matches('0') {
        "" => integer.to_owned(),
        fraction => format!("{integer}.{fraction}"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn amounts_convert_exactly_in_both_directions() {
        for (text, decimals, base_units) in [
            ("0", 6, 0),
            ("100", 0, 100),
            ("100", 2, 10_000),
            ("0.000001", 6, 1),
            ("1.05", 18, 1_050_000_000_000_000_000),
            ("3.40282366920938463463374607431768211455", 38, u128::MAX),
        ] {
            assert_eq!(parse_decimal(text, decimals), Ok(Amount(base_units)));
            assert_eq!(format_decimal(Amount(base_units), decimals), text);
        }
    }

    #[test]
    fn inexact_and_malformed_amounts_are_refused() {
        for text in ["", ".", "-1", "+1", "1e3", "1,5", "1.2.3", "0.001", "1.000", &"9".repeat(37)]
        {
            assert!(parse_decimal(text, 2).is_err(), "{text}");
        }
    }
}
