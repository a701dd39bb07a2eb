//! Reads the amounts and tokens that a spreadsheet has formatted, and refuses ambiguous ones.

use buttonwood_client::ApiError;
use buttonwood_protocol::{Amount, Registry, TokenId};
use clap::ValueEnum;

use crate::amounts::{BASE_UNIT_SUFFIX, is_digit_string, parse_amount, parse_token, refuse_value};

/// These group thousands in some locale, and are never a decimal separator.
const GROUP_SEPARATORS: [char; 5] = [' ', '\u{a0}', '\u{202f}', '\'', '\u{2019}'];

#[derive(Clone, Copy, ValueEnum)]
pub enum DecimalSeparator {
    Point,
    Comma,
}

/// Returns `text` as plain `DIGITS[.DIGITS]`, if it is a number with this `separator`.
fn read_number(text: &str, separator: DecimalSeparator) -> Option<String> {
    let (decimal_mark, group_mark) = match separator {
        DecimalSeparator::Point => ('.', ','),
        DecimalSeparator::Comma => (',', '.'),
    };
    let (integer, fraction) = text.split_once(decimal_mark).unwrap_or((text, ""));
    let is_group_mark = |mark| mark == group_mark || GROUP_SEPARATORS.contains(&mark);
    let groups = Vec::from_iter(integer.split(is_group_mark));
    let is_well_grouped = groups.len() == 1
        || (1..=3).contains(&groups[0].len())
            && !groups[0].starts_with('0')
            && groups[1..].iter().all(|group| group.len() == 3);
    let integer = groups.concat();
    let has_digits = !integer.is_empty() || !fraction.is_empty();
    let is_number = has_digits && is_digit_string(&integer) && is_digit_string(fraction);
    (is_well_grouped && is_number).then(|| match fraction.trim_end_matches('0') {
        "" => format!("{integer:0>1}"),
        fraction => format!("{integer:0>1}.{fraction}"),
    })
}

fn normalize_number(text: &str, separator: Option<DecimalSeparator>) -> Result<String, String> {
    let readings = [DecimalSeparator::Point, DecimalSeparator::Comma]
        .map(|candidate| read_number(text, separator.unwrap_or(candidate)));
    match readings {
        [Some(first), Some(second)] if first != second => Err(format!(
            "is ambiguous: it could be {first} or {second}; pass --decimal-separator point or comma"
        )),
        [Some(number), _] | [_, Some(number)] => Ok(number),
        _ if text.contains(['e', 'E']) && text.replace(',', ".").parse::<f64>().is_ok() => {
            Err("is in scientific notation, which may have dropped digits; write it in full".into())
        }
        _ if separator.is_some() => Err("is not a positive number with --decimal-separator".into()),
        _ => Err("is not a positive number, such as 1234.5".into()),
    }
}

/// Without a `token`, checks only the form of the number and returns `None`.
pub fn parse_amount_cell(
    text: &str,
    separator: Option<DecimalSeparator>,
    token: Option<TokenId>,
    registry: &Registry,
) -> Result<Option<Amount>, ApiError> {
    let (number, suffix) = text.split_at(text.strip_suffix(BASE_UNIT_SUFFIX).unwrap_or(text).len());
    let number = normalize_number(number.trim_end(), separator)
        .map_err(|cause| refuse_value("amount", text, &cause))?;
    match token.map(|token| parse_amount(&(number + suffix), token, registry)).transpose()? {
        Some(Amount::ZERO) => Err(refuse_value("amount", text, "is zero")),
        amount => Ok(amount),
    }
}

/// Returns the minutes of `H:MM`, `H:MM:00` and their 12-hour forms.
fn read_time_minutes(text: &str) -> Option<u64> {
    let text = text.to_ascii_uppercase();
    let clock = text.strip_suffix("AM").or(text.strip_suffix("PM"));
    let ([hours, minutes] | [hours, minutes, "00"]) =
        Vec::from_iter(clock.unwrap_or(&text).trim_end().split(':'))[..]
    else {
        return None;
    };
    let hours = match (u64::from(hours.parse::<u32>().ok()?), clock) {
        (hours, None) => hours,
        (hours, Some(_)) => hours % 12 + if text.ends_with("PM") { 12 } else { 0 },
    };
    let minute_count = minutes.parse::<u8>().ok().filter(|count| *count < 60 && minutes.len() == 2);
    Some(hours * 60 + u64::from(minute_count?))
}

/// A spreadsheet saves `0:0` as a time, such as `00:00:00`, and may save `1:75` as `02:15`. So a
/// time stands for a listed token only if no other listed token has the same number of minutes.
pub fn parse_token_cell(text: &str, registry: &Registry) -> Result<TokenId, ApiError> {
    let Some(minutes) = read_time_minutes(text) else { return parse_token(text, registry) };
    let is_match =
        |token: &&TokenId| u64::from(token.issuer.0) * 60 + u64::from(token.index) == minutes;
    match Vec::from_iter(registry.get_listed_tokens().iter().filter(is_match).take(2))[..] {
        [token] => Ok(*token),
        [first, second] => {
            let cause = format!("is a time that could be {first} or {second}; write the symbol");
            Err(refuse_value("token", text, &cause))
        }
        // An unlisted token counts only in its exact form.
        _ => (text.parse().ok().filter(|token: &TokenId| token.to_string() == text))
            .ok_or_else(|| refuse_value("token", text, "is a time that is no listed token")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_with_one_reading_is_accepted() {
        for (text, expected) in [
            ("1000", "1000"),
            ("12,5", "12.5"),
            ("12.50", "12.5"),
            ("0.125", "0.125"),
            (".5", "0.5"),
            ("1234,567", "1234.567"),
            ("1,234.50", "1234.5"),
            ("1.234,50", "1234.5"),
            ("1,000,000", "1000000"),
            ("1\u{a0}234,5", "1234.5"),
            ("1'000", "1000"),
        ] {
            assert_eq!(normalize_number(text, None).as_deref(), Ok(expected));
        }
        assert_eq!(normalize_number("1.000", Some(DecimalSeparator::Point)).unwrap(), "1");
        assert_eq!(normalize_number("1.000", Some(DecimalSeparator::Comma)).unwrap(), "1000");
    }

    #[test]
    fn other_numbers_are_refused_with_their_cause() {
        for (texts, cause) in [
            (&["1,000", "1.000", "123.456"][..], "ambiguous"),
            (&["1e3", "1.23E+11", "1,23E+11"], "scientific"),
            (&["", ".", "-5", "(5)", "$5", "5%", "1,23,456", "1.5.2027", "1 2"], "not a positive"),
        ] {
            for text in texts {
                assert!(normalize_number(text, None).unwrap_err().contains(cause), "{text}");
            }
        }
        assert!(normalize_number("1,5", Some(DecimalSeparator::Point)).is_err());
    }

    #[test]
    fn times_convert_to_minutes() {
        let texts = ["0:00", "00:00:00", "12:00:00 AM", "1:07 pm", "25:00:00", "1:7", "1:00:30"];
        let expected = [Some(0), Some(0), Some(0), Some(787), Some(1500), None, None];
        assert_eq!(texts.map(read_time_minutes), expected);
    }
}
