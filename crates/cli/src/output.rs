//! Prints reports and failures. A report is a JSON object, and its text form is derived from it.

use std::borrow::Cow;
use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::process::ExitCode;
use std::time::Duration;

use serde_json::{Map, Value, json};
use tempfile::NamedTempFile;

use crate::failure::{Failure, FailureClass, IoContext};
use crate::overwrite::check_overwrite;

/// A list whose table would be wider than this is printed as one block for each item.
const MAX_TABLE_WIDTH: usize = 140;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub struct Printer {
    pub is_json: bool,
}

impl Printer {
    pub fn print_report(self, report: &Value) -> Result<(), Failure> {
        self.print_line(&render_lines(report).join("\n"), report)
    }

    /// Prints `text`, or `json` in JSON mode.
    pub fn print_line(self, text: &str, json: &Value) -> Result<(), Failure> {
        let mut output = io::stdout().lock();
        let result =
            if self.is_json { writeln!(output, "{json}") } else { writeln!(output, "{text}") };
        match result {
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Err(Failure::new(
                FailureClass::Interrupted,
                "INTERRUPTED",
                "standard output was closed",
            )),
            result => result.with_action("write to standard output"),
        }
    }

    pub fn print_failure(self, failure: &Failure) -> ExitCode {
        // If the output is closed, the exit code is all that can report the failure.
        if self.is_json {
            let mut report = failure.partial_report.as_deref().cloned().unwrap_or(json!({}));
            report["error"] = failure.to_json();
            self.print_report(&report).ok();
        } else {
            if let Some(report) = &failure.partial_report {
                self.print_report(report).ok();
            }
            let retriable = if failure.is_retriable() { "retriable" } else { "not retriable" };
            print_notice(&format!("error {} ({retriable}): {}", failure.code, failure.message));
        }
        ExitCode::from(failure.class as u8)
    }
}

/// Prints to standard error, which may be closed.
pub fn print_notice(text: &str) {
    writeln!(io::stderr(), "{text}").ok();
}

/// Runs `work`, and prints the line that `describe` returns at its start and then at an interval.
pub async fn show_progress<T>(describe: impl Fn() -> String, work: impl Future<Output = T>) -> T {
    tokio::pin!(work);
    loop {
        print_notice(&describe());
        if let Ok(output) = tokio::time::timeout(PROGRESS_INTERVAL, &mut work).await {
            return output;
        }
    }
}

/// Keeps a spreadsheet from running `text` as a formula, and a terminal from interpreting it.
pub fn escape_cell(text: &str) -> Cow<'_, str> {
    let text = match text.contains(char::is_control) {
        true => Cow::from(text.replace(char::is_control, " ")),
        false => Cow::from(text),
    };
    match text.trim_start().starts_with(['=', '+', '-', '@']) {
        true => format!("'{text}").into(),
        false => text,
    }
}

/// A file that appears under its name only when it is complete.
pub struct OutputFile<'a> {
    path: &'a Path,
    temporary: NamedTempFile,
}

impl<'a> OutputFile<'a> {
    pub fn create(path: &'a Path) -> Result<Self, Failure> {
        let action = format!("create {}", path.display());
        if path.metadata().is_ok_and(|metadata| !metadata.is_file()) {
            return Err(io::Error::other("it is not a regular file")).with_action(action);
        }
        check_overwrite(path, None)?;
        let directory = path.parent().unwrap_or(Path::new(""));
        // `File::create` gives the usual permissions; a temporary file's are private.
        let temporary = tempfile::Builder::new().make_in(directory, |path| File::create_new(path));
        Ok(Self { path, temporary: temporary.with_action(action)? })
    }

    pub fn get_file(&self) -> &File {
        self.temporary.as_file()
    }

    pub fn finish(self) -> Result<(), Failure> {
        let action = format!("write {}", self.path.display());
        self.get_file().sync_all().with_action(&action)?;
        self.temporary.persist(self.path).map(drop).with_action(&action)
    }
}

pub fn write_file(path: &Path, bytes: &[u8]) -> Result<(), Failure> {
    let output = OutputFile::create(path)?;
    output.get_file().write_all(bytes).with_action(format_args!("write {}", path.display()))?;
    output.finish()
}

/// Returns the fields of a flat object as `name=value` pairs.
pub fn render_pairs(object: &Value) -> String {
    let fields = object.as_object().into_iter().flatten();
    Vec::from_iter(fields.map(|(name, value)| format!("{name}={}", render_scalar(value)))).join(" ")
}

fn render_scalar(value: &Value) -> String {
    match value {
        // A message may come from a server, which must not control the terminal.
        Value::String(text) => text.replace(char::is_control, " "),
        Value::Null => "-".to_owned(),
        value => value.to_string(),
    }
}

fn is_scalar(value: &Value) -> bool {
    !value.is_object() && !value.is_array()
}

fn render_lines(value: &Value) -> Vec<String> {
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
        scalar if is_scalar(scalar) => vec![format!("{name}: {}", render_scalar(scalar))],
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
        let cells = rows.iter().map(|row| render_scalar(&row[name]));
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
    use super::*;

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
