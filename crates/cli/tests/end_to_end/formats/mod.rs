//! Checks this build against the fixtures of every release, and creates the fixtures of a new one.

pub mod interface_schema;
mod newer_versions;
mod recording;
mod released_layouts;
mod samples;
mod source_schema;
mod upgrade;
mod version_2;

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

pub use recording::{EXPECTED_FILE, pack_directory};
pub use upgrade::{connect_to_cluster, unpack_deployment};

const SCHEMA_FILE: &str = "schema.txt";

fn get_repository_root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).unwrap()
}

fn list_directory(directory: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    Vec::from_iter(BTreeSet::from_iter(entries))
}

pub fn list_files_recursively(path: &Path) -> Vec<PathBuf> {
    if !path.is_dir() {
        return vec![path.to_owned()];
    }
    list_directory(path).iter().flat_map(|child| list_files_recursively(child)).collect()
}

/// Returns each release's fixture directory.
pub fn list_releases() -> Vec<PathBuf> {
    let mut releases = list_directory(&get_repository_root().join("fixtures"));
    releases.retain(|path| path.is_dir());
    assert!(!releases.is_empty(), "fixtures/ holds no release");
    releases
}

/// Returns the directory for this version's fixtures.
pub fn get_fixture_directory() -> PathBuf {
    get_repository_root().join("fixtures").join(env!("CARGO_PKG_VERSION"))
}

fn write_lines(path: &Path, lines: impl IntoIterator<Item = String>) {
    fs::write(path, String::from_iter(lines.into_iter().map(|line| line + "\n"))).unwrap();
}

/// Returns one line for each definition that a later release must keep.
fn build_schema() -> BTreeSet<String> {
    let interfaces = [interface_schema::describe_api(), interface_schema::describe_commands()];
    source_schema::describe_crates().into_iter().chain(interfaces.concat()).collect()
}

#[test]
fn every_released_definition_is_unchanged() {
    let schema = build_schema();
    for path in list_releases().iter().map(|release| release.join(SCHEMA_FILE)) {
        let frozen = fs::read_to_string(&path).unwrap();
        assert!(!frozen.is_empty(), "{} is empty", path.display());
        let missing = Vec::from_iter(frozen.lines().filter(|line| !schema.contains(*line)));
        assert!(
            missing.is_empty(),
            "these definitions in {} were changed or removed; see docs/compatibility.md:\n{}",
            path.display(),
            missing.join("\n")
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "writes to the repository; scripts/freeze-formats runs it"]
async fn create_fixtures() {
    let release = get_fixture_directory();
    assert!(!release.exists(), "{} is frozen; raise the version in Cargo.toml", release.display());
    let staging = tempfile::tempdir().unwrap();
    write_lines(&staging.path().join(SCHEMA_FILE), build_schema());
    samples::write_samples(staging.path());
    recording::record_network(staging.path()).await;
    fs::create_dir_all(&release).unwrap();
    for path in list_directory(staging.path()) {
        fs::copy(&path, release.join(path.file_name().unwrap())).unwrap();
    }
}
