//! Runs the commands of `docs/tutorial.md`.

use std::path::Path;
use std::process::Command;

use crate::harness::EXECUTABLE;

const TUTORIAL: &str = include_str!("../../../../docs/tutorial.md");

#[test]
fn commands_succeed_and_print_the_stated_balances() {
    let stdout = run_shell_blocks(TUTORIAL);
    assert!(stdout.contains("113.5") && stdout.contains("exit code 9"), "{stdout}");
}

/// Runs the shell blocks of `page`, which start a devnet, and returns their standard output.
pub fn run_shell_blocks(page: &str) -> String {
    let blocks = page.split("```sh\n").skip(1).map(|rest| rest.split_once("```").unwrap().0);
    let script = format!("trap 'buttonwood devnet down' EXIT\n{}", String::from_iter(blocks));
    let binary_directory = Path::new(EXECUTABLE).parent().unwrap();
    let search_path = format!("{}:{}", binary_directory.display(), std::env::var("PATH").unwrap());
    let directory = tempfile::tempdir().unwrap();
    let script_path = directory.path().join("tutorial.sh");
    std::fs::write(&script_path, script).unwrap();

    let mut command = Command::new("bash");
    command.args(["-e", "-o", "pipefail"]).arg(script_path);
    command.env("NODE_PATH", concat!(env!("CARGO_MANIFEST_DIR"), "/../../node_modules"));
    let output = command.current_dir(&directory).env("PATH", search_path).output().unwrap();
    let (stdout, stderr) =
        (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success(), "{stdout}\n{stderr}");
    stdout.into_owned()
}
