//! `completions`.

use clap::CommandFactory;
use clap_complete::Shell;
use serde_json::json;

use crate::arguments::Arguments;
use crate::failure::Failure;
use crate::output::Printer;

pub fn print_script(shell: Shell, printer: Printer) -> Result<(), Failure> {
    // The generator panics on a write error, so it writes to memory.
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Arguments::command(), "buttonwood", &mut script);
    let script = String::from_utf8_lossy(&script);
    printer.print_line(&script, &json!({ "script": script }))
}
