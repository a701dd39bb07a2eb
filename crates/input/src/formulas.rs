//! Keeps a spreadsheet that splits a row at another delimiter than the file's from finding a formula.

use std::borrow::Cow;

/// A spreadsheet starts a cell after its own delimiter, whatever the quotes are.
const DELIMITERS: [char; 2] = [';', ','];

fn needs_text_mark(part: &str) -> bool {
    part.trim_start_matches('\'').trim_start().starts_with(['=', '+', '-', '@', '"'])
}

/// Adds an apostrophe after each delimiter in `text`, except `file_delimiter`, that a formula follows.
/// It also adds one after `file_delimiter` if the formula has one already, so that the change is reversible.
pub fn escape_inner_formulas(text: &str, file_delimiter: u8) -> Cow<'_, str> {
    let mut escaped = Cow::from(text);
    for (index, delimiter) in text.rmatch_indices(DELIMITERS) {
        let part = &text[index + 1..];
        if (delimiter.as_bytes() != [file_delimiter] || part.starts_with('\''))
            && needs_text_mark(part)
        {
            escaped.to_mut().insert(index + 1, '\'');
        }
    }
    escaped
}

/// The inverse of [`escape_inner_formulas`], whatever the file's delimiter was.
pub fn unescape_inner_formulas(text: &str) -> Cow<'_, str> {
    let mut unescaped = Cow::from(text);
    for (index, _) in text.rmatch_indices(DELIMITERS) {
        let part = &text[index + 1..];
        if part.starts_with('\'') && needs_text_mark(part) {
            unescaped.to_mut().remove(index + 1);
        }
    }
    unescaped
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_part_of_an_escaped_cell_is_a_formula_and_escaping_is_reversible() {
        let alphabet = [';', ',', '=', '-', '"', ' ', 'é', '\''];
        for code in 0..alphabet.len().pow(5) {
            let text = String::from_iter((0..5).map(|it| alphabet[code / 8_usize.pow(it) % 8]));
            for (file_delimiter, other) in [(b',', ';'), (b';', ','), (b'\t', ';'), (b'\t', ',')] {
                let escaped = escape_inner_formulas(&text, file_delimiter);
                let mut parts = escaped.split(other).skip(1);
                assert!(!parts.any(|it| it.trim_start().starts_with(['=', '-', '"'])), "{escaped}");
                assert_eq!(unescape_inner_formulas(&escaped), text);
            }
        }
    }
}
