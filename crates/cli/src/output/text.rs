//! Derives the text form of a report from its JSON.

use serde_json::{Map, Value};

use super::terminal::sanitize_line;

/// A list whose table would be wider than this is printed as one block for each item.
const MAX_TABLE_WIDTH: usize = 140;

/// Returns the fields of a flat object as `name=value` pairs.
pub fn render_pairs(object: &Value) -> String {
    let fields = object.as_object().into_iter().flatten();
    Vec::from_iter(fields.map(|(name, value)| format!("{name}={}", render_named(name, value))))
        .join(" ")
}

fn render_scalar(value: &Value) -> String {
    match value {
        // A message may come from a server, which must not control the terminal.
        Value::String(text) => sanitize_line(text),
        Value::Null => "-".to_owned(),
        value => value.to_string(),
    }
}

/// A reference is another user's text. Quotes keep it from imitating other fields, and escapes from
/// hiding or reordering them.
fn render_named(name: &str, value: &Value) -> String {
    match value {
        Value::String(text) if name == "reference" => format!("{text:?}"),
        value => render_scalar(value),
    }
}

fn is_scalar(value: &Value) -> bool {
    !value.is_object() && !value.is_array()
}

pub fn render_lines(value: &Value) -> Vec<String> {
    match value {
        Value::Object(fields) => fields.iter().flat_map(render_field).collect(),
        Value::Array(items) if items.is_empty() => vec!["(none)".to_owned()],
        Value::Array(items) => render_table(items).unwrap_or_else(|| {
            let blocks = items.iter().map(|item| render_lines(item).into_iter().enumerate());
            let lines = blocks.flatten();
            lines
                .map(|(index, line)| format!("{} {line}", if index == 0 { '-' } else { ' ' }))
                .collect()
        }),
        scalar => vec![render_scalar(scalar)],
    }
}

fn render_field((name, value): (&String, &Value)) -> Vec<String> {
    match value {
        Value::Null => Vec::new(),
        scalar if is_scalar(scalar) => vec![format!("{name}: {}", render_named(name, scalar))],
        nested => {
            let lines = render_lines(nested).into_iter().map(|line| format!("  {line}"));
            [format!("{name}:")].into_iter().chain(lines).collect()
        }
    }
}

/// Returns `None` unless `items` are flat objects with the same fields that fit a table.
fn render_table(items: &[Value]) -> Option<Vec<String>> {
    let rows: Vec<&Map<_, _>> = items.iter().map(Value::as_object).collect::<Option<_>>()?;
    if !rows.iter().all(|row| row.keys().eq(rows[0].keys()) && row.values().all(is_scalar)) {
        return None;
    }
    let mut lines = vec![String::new(); 1 + rows.len()];
    for name in rows[0].keys().filter(|name| rows.iter().any(|row| !row[*name].is_null())) {
        let cells = rows.iter().map(|row| render_named(name, &row[name]));
        let cells = Vec::from_iter([name.clone()].into_iter().chain(cells));
        let width = cells.iter().map(|cell| cell.chars().count()).max()?;
        for (line, cell) in lines.iter_mut().zip(cells) {
            *line += &format!("{cell}{}  ", " ".repeat(width - cell.chars().count()));
        }
    }
    let is_narrow = lines[0].len() <= MAX_TABLE_WIDTH;
    is_narrow.then(|| lines.iter().map(|line| line.trim_end().to_owned()).collect())
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_reference_is_quoted_and_its_invisible_characters_are_escaped() {
        let entry = json!({ "reference": "é\" amount=9\u{202e}" });
        let expected = r#""é\" amount=9\u{202e}""#;
        assert_eq!(render_pairs(&entry), format!("reference={expected}"));
        assert_eq!(render_lines(&entry), [format!("reference: {expected}")]);
        assert_eq!(render_lines(&json!([entry])), ["reference", expected]);
    }

    #[test]
    fn text_form_has_tables_for_flat_lists_and_omits_nulls() {
        let report = json!({
            "height": 7,
            "problem": null,
            "rows": [{ "token": "0:0", "note": null }, { "token": "10:200", "note": null }],
            "blocks": [{ "name": "a\u{1b}b", "inner": { "amount": "5" } }],
            "empty": [],
        });
        let expected = "height: 7\nrows:\n  token\n  0:0\n  10:200\n\
                        blocks:\n  - name: a b\n    inner:\n      amount: 5\nempty:\n  (none)";
        assert_eq!(render_lines(&report).join("\n"), expected);
    }
}
