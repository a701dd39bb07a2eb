//! Runs `buttonwood-bench` in a temporary directory on the build's disk.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Once;

const BENCH_BINARY: &str = env!("CARGO_BIN_EXE_buttonwood-bench");

/// Builds `buttonwood` beside `buttonwood-bench`: Cargo builds only a test's own package's binaries.
fn build_node_binary() {
    let profile_directory = Path::new(BENCH_BINARY).parent().unwrap();
    let profile = profile_directory.file_name().unwrap();
    let mut command = Command::new(env!("CARGO"));
    // `--workspace` and a test target select the features of `cargo test --workspace`, so that
    // nothing is compiled twice.
    command.args(["build", "--quiet", "--workspace", "--bin", "buttonwood"]);
    command.args(["--test", env!("CARGO_CRATE_NAME"), "--profile"]);
    command.arg(if profile == "debug" { "dev".as_ref() } else { profile });
    command.arg("--target-dir").arg(profile_directory.parent().unwrap());
    // Build scripts that watch these variables would run again, and so would all that depends on them.
    for (name, _) in std::env::vars_os() {
        let text = name.to_string_lossy();
        if text.starts_with("CARGO_PKG_") || text.starts_with("CARGO_MANIFEST_") {
            command.env_remove(&name);
        }
    }
    assert!(command.status().unwrap().success(), "cannot build buttonwood");
}

pub struct Workspace(tempfile::TempDir);

impl Workspace {
    pub fn new() -> Self {
        static BUILD: Once = Once::new();
        BUILD.call_once(build_node_binary);
        Self(tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap())
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn write_file(&self, name: &str, text: &str) {
        let path = self.get_path(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, text).unwrap();
    }

    pub fn read_file(&self, name: &str) -> String {
        fs::read_to_string(self.get_path(name)).unwrap()
    }

    /// `arguments` are separated by spaces.
    pub fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(BENCH_BINARY);
        command.args(arguments.split(' ')).current_dir(self.0.path());
        command
    }

    /// Returns what the command printed.
    #[track_caller]
    pub fn run_command(&self, arguments: &str, expected_exit_code: i32) -> String {
        let output = self.build_command(arguments).output().unwrap();
        let text = String::from_utf8_lossy(&[output.stderr, output.stdout].concat()).into_owned();
        assert_eq!(output.status.code(), Some(expected_exit_code), "{text}");
        text
    }

    pub fn list_files(&self, directory: &str) -> Vec<String> {
        let entries = fs::read_dir(self.get_path(directory)).unwrap();
        let mut names =
            Vec::from_iter(entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()));
        names.sort();
        names
    }
}
