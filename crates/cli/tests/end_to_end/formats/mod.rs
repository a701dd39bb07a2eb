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
const SUPERSEDED_FILE: &str = "fixtures/superseded.txt";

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

/// Fails if `is_kept` is false for a line of a release's `file_name` that [`SUPERSEDED_FILE`] does not list.
fn check_released_lines(file_name: &str, is_kept: impl Fn(&Path, &str) -> bool) {
    let superseded = fs::read_to_string(get_repository_root().join(SUPERSEDED_FILE)).unwrap();
    let superseded = BTreeSet::from_iter(superseded.lines());
    let mut changed_lines = BTreeSet::new();
    for release in list_releases() {
        let frozen = fs::read_to_string(release.join(file_name)).unwrap();
        assert!(!frozen.is_empty(), "{file_name} of {} is empty", release.display());
        let is_changed = |line: &&str| !superseded.contains(line) && !is_kept(&release, line);
        changed_lines.extend(frozen.lines().filter(is_changed).map(str::to_owned));
    }
    assert!(
        changed_lines.is_empty(),
        "these lines of a released {file_name} no longer hold; see docs/compatibility.md:\n{}",
        Vec::from_iter(changed_lines).join("\n")
    );
}

#[test]
fn every_released_definition_is_unchanged() {
    let schema = build_schema();
    check_released_lines(SCHEMA_FILE, |_, line| schema.contains(line));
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
