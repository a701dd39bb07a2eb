//! Kills a command again and again, until one attempt ends by itself.

use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use serde_json::Value;

use crate::harness::{TIMEOUT, build_command, run};

/// Each attempt runs a third longer than the previous one, so that kills fall on different steps.
const FIRST_KILL_DELAY: Duration = Duration::from_millis(4);
const MAX_KILL_DELAY: Duration = Duration::from_millis(500);

/// Kills the command at growing delays, until `is_complete` holds after a kill. Returns the report
/// of an attempt that ends by itself, if there is one.
#[track_caller]
pub fn kill_repeatedly(
    directory: &Path,
    arguments: &str,
    is_complete: impl Fn() -> bool,
) -> Option<Value> {
    let mut delay = FIRST_KILL_DELAY;
    while delay < MAX_KILL_DELAY {
        let mut command = build_command(directory, &format!("--json {arguments}"));
        let mut child = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
        std::thread::sleep(delay);
        child.kill().unwrap();
        let output = child.wait_with_output().unwrap();
        let report = String::from_utf8_lossy(&output.stdout);
        match output.status.code() {
            None if is_complete() => break,
            None => delay = delay * 4 / 3,
            Some(0) => return Some(serde_json::from_str(&report).unwrap()),
            Some(code) => panic!("`{arguments}` exited with {code} after a kill: {report}"),
        }
    }
    None
}

/// Returns the report of the attempt that ends by itself. The last one is not killed.
#[track_caller]
pub fn run_with_kills(directory: &Path, arguments: &str) -> Value {
    kill_repeatedly(directory, arguments, || false).unwrap_or_else(|| {
        let timeout = TIMEOUT.as_secs();
        run(directory, &format!("--json --timeout-seconds {timeout} {arguments}")).expect_json()
    })
}
