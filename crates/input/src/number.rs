//! Reads a number in the format of any locale, unless two locales read it differently.

/// These group thousands in some locale, and are never a decimal separator.
const GROUP_SEPARATORS: [char; 6] = [' ', '\u{a0}', '\u{2009}', '\u{202f}', '\'', '\u{2019}'];
pub(crate) const GROUP_DIGITS: usize = 3;

/// Decides what `1,000` and `1.000` mean.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DecimalSeparator {
    Point,
    Comma,
}

pub(crate) fn is_digit_string(text: &str) -> bool {
    text.bytes().all(|byte| byte.is_ascii_digit())
}

/// Returns `text` as plain `DIGITS[.DIGITS]`, if it is a number with this `separator`.
pub(crate) fn read_number(text: &str, separator: DecimalSeparator) -> Option<String> {
    let (decimal_mark, other_mark) = match separator {
        DecimalSeparator::Point => ('.', ','),
        DecimalSeparator::Comma => (',', '.'),
    };
    let (integer, fraction) = text.split_once(decimal_mark).unwrap_or((text, ""));
    // A number has one kind of group mark: `1.234 567` is a grouped fraction, not a million.
    let group_mark = integer.chars().find(|mark| GROUP_SEPARATORS.contains(mark));
    let groups = Vec::from_iter(integer.split(group_mark.unwrap_or(other_mark)));
    let is_well_grouped = groups.len() == 1
        || (1..=GROUP_DIGITS).contains(&groups[0].len())
            && !groups[0].starts_with('0')
            && groups[1..].iter().all(|group| group.len() == GROUP_DIGITS);
    let integer = groups.concat();
    let has_digits = !integer.is_empty() || !fraction.is_empty();
    let is_number = has_digits && is_digit_string(&integer) && is_digit_string(fraction);
    (is_well_grouped && is_number).then(|| match fraction.trim_end_matches('0') {
        "" => format!("{integer:0>1}"),
        fraction => format!("{integer:0>1}.{fraction}"),
    })
}

/// Returns the only reading of `text` as plain `DIGITS[.DIGITS]`, or why it has none or two.
pub(crate) fn normalize_number(
    text: &str,
    separator: Option<DecimalSeparator>,
) -> Result<String, String> {
    let readings = [DecimalSeparator::Point, DecimalSeparator::Comma]
        .map(|candidate| read_number(text, separator.unwrap_or(candidate)));
    match readings {
        [Some(first), Some(second)] if first != second => Err(format!(
            "is ambiguous: it could be {first} or {second}; write it without a thousands \
             separator, or pass a payout's --decimal-separator"
        )),
        [Some(number), _] | [_, Some(number)] => Ok(number),
        _ if text.contains(['e', 'E']) && text.replace(',', ".").parse::<f64>().is_ok() => {
            Err("is in scientific notation, which may have dropped digits; write it in full".into())
        }
        _ if separator.is_some() => Err("is not a positive number with --decimal-separator".into()),
        _ => Err("is not a positive number, such as 1234.5".into()),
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
            (&["1.234 567", "1,234'567", "1 234,567.5"], "not a positive"),
        ] {
            for text in texts {
                assert!(normalize_number(text, None).unwrap_err().contains(cause), "{text}");
            }
        }
        assert!(normalize_number("1,5", Some(DecimalSeparator::Point)).is_err());
    }
}
