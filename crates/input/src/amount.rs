//! Converts between base units and the amounts that users type and read.
//!
//! A plain number always counts whole tokens, and needs the listing's decimals. A number with
//! [`BASE_UNIT_SUFFIX`] always counts base units. So listing a token changes no amount's meaning.

use buttonwood_messages::ApiError;
use buttonwood_protocol::{Amount, Registry, TokenId, TokenList};

use crate::number::is_digit_string;
use crate::refuse_value;

pub const BASE_UNIT_SUFFIX: &str = "base";

/// Reads `DIGITS[.DIGITS]` as tokens, or `DIGITS` and [`BASE_UNIT_SUFFIX`] as base units.
pub fn parse_amount(text: &str, token: TokenId, registry: &Registry) -> Result<Amount, ApiError> {
    let result = match text.strip_suffix(BASE_UNIT_SUFFIX) {
        Some(number) => parse_decimal(number, 0),
        None => parse_token_amount(text, token, registry.get_token_list()),
    };
    result.map_err(|cause| refuse_value("amount", text, &cause))
}

pub(crate) fn parse_token_amount(
    text: &str,
    token: TokenId,
    tokens: &TokenList,
) -> Result<Amount, String> {
    match tokens.get_listing(token) {
        Some(listing) => parse_decimal(text, listing.decimals),
        None => Err(format!(
            "needs the decimals of token {token}, which is not listed; write an integer of base \
             units with the suffix {BASE_UNIT_SUFFIX:?}, such as 500{BASE_UNIT_SUFFIX}"
        )),
    }
}

/// Returns the text that [`parse_amount`] reads as `amount`.
pub fn format_amount(amount: Amount, token: TokenId, registry: &Registry) -> String {
    match registry.get_token_listing(token) {
        Some(listing) => format_decimal(amount, listing.decimals),
        None => format!("{amount}{BASE_UNIT_SUFFIX}"),
    }
}

pub(crate) fn parse_decimal(text: &str, decimals: u8) -> Result<Amount, String> {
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
