//! Prints reports, failures and progress. A report is a JSON object.

mod file;
mod overwrite;
mod terminal;
mod text;

use std::io::{self, Write};
use std::process::ExitCode;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde_json::{Value, json};

pub use self::file::{OutputFile, escape_cell, write_file};
pub use self::overwrite::{ProtectedKind, check_overwrite};
use self::terminal::{format_json, sanitize_lines, sanitize_notice};
pub use self::text::{render_lines, render_pairs};
use crate::failure::{Failure, FailureClass, IoContext};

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
        let line = if self.is_json { format_json(json) } else { sanitize_lines(text) };
        Self::check_write(writeln!(io::stdout(), "{line}"))
    }

    /// Converts the `result` of a write to standard output.
    pub fn check_write(result: io::Result<()>) -> Result<(), Failure> {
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
    writeln!(io::stderr(), "{}", sanitize_notice(text)).ok();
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

/// A time after the year 9999 is that year's last.
fn to_system_time(time_ms: u64) -> SystemTime {
    const MAX_TIME_MS: u64 = 253_402_300_799_999;
    UNIX_EPOCH + Duration::from_millis(time_ms.min(MAX_TIME_MS))
}

/// Returns UTC, rounded down to a second.
pub fn format_time(time_ms: u64) -> String {
    humantime::format_rfc3339_seconds(to_system_time(time_ms)).to_string()
}

/// Returns UTC with milliseconds.
pub fn format_precise_time(time_ms: u64) -> String {
    humantime::format_rfc3339_millis(to_system_time(time_ms)).to_string()
}
