//! Keeps text from servers, members and users from controlling a terminal.

use serde_json::Value;

/// A control character, a separator of lines, or one that reorders the text after it.
fn is_terminal_control(character: char) -> bool {
    character.is_control()
        || matches!(
            character,
            '\u{61c}' | '\u{200e}' | '\u{200f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}'
        )
}

pub fn sanitize_line(text: &str) -> String {
    text.replace(is_terminal_control, " ")
}

/// Keeps line feeds and tabs.
pub fn sanitize_lines(text: &str) -> String {
    text.replace(|it| is_terminal_control(it) && !matches!(it, '\n' | '\t'), " ")
}

/// Indents each line after the first, so that none can pass for a report's field or another notice.
pub fn sanitize_notice(text: &str) -> String {
    sanitize_lines(text).replace('\n', "\n  ")
}

/// Escapes the characters that JSON allows in a string and a terminal interprets.
pub fn format_json(value: &Value) -> String {
    let mut text = String::new();
    for character in value.to_string().chars() {
        match is_terminal_control(character) {
            true => text += &format!("\\u{:04x}", u32::from(character)),
            false => text.push(character),
        }
    }
    text
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn no_output_form_has_a_control_character_and_json_keeps_its_value() {
        let text = "a\r\u{1b}[2K\u{7}\u{7f}\u{9b}\u{202e}\u{2028}é\nstage: settled";
        assert_eq!(sanitize_line(text), "a  [2K     é stage: settled");
        assert_eq!(sanitize_lines(text), "a  [2K     é\nstage: settled");
        assert_eq!(sanitize_notice(text), "a  [2K     é\n  stage: settled");
        let value = json!({ text: String::from_iter('\0'..'\u{3000}') });
        let encoded = format_json(&value);
        assert!(!encoded.contains(is_terminal_control));
        assert_eq!(serde_json::from_str::<Value>(&encoded).unwrap(), value);
    }
}
