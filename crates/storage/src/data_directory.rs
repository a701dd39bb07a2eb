//! A node's data directory: locked, and bound to one format version, network and node.

use std::io;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use buttonwood_protocol::{NetworkId, NodeId};
use buttonwood_runtime::{FileLock, FileSystem, Host};
use xxhash_rust::xxh3::xxh3_64;

use crate::error::{IoContext, Result, StorageError, indicates_damage};

/// The version of every on-disk format under a data directory.
pub const FORMAT_VERSION: u32 = 3;
/// Each version only adds to the previous one, so an upgrade rewrites nothing but the identity.
pub const READABLE_FORMAT_VERSIONS: RangeInclusive<u32> = 1..=FORMAT_VERSION;

const IDENTITY_FILE: &str = "identity";
/// The checksum makes the identity files of two nodes differ in many more bytes.
const MAX_DAMAGED_BYTES: usize = 6;
const VERSION_FIELD: &str = "format_version";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DirectoryIdentity {
    pub network: NetworkId,
    pub node: NodeId,
}

type Fields = [(&'static str, String); 3];

impl DirectoryIdentity {
    fn list_fields(self, version: u32) -> Fields {
        [
            (VERSION_FIELD, version.to_string()),
            ("network", hex::encode(self.network.0)),
            ("node", self.node.to_string()),
        ]
    }
}

/// The lock is released when the last clone, and every store that was opened in it, is dropped.
#[derive(Clone)]
pub struct DataDirectory {
    host: Host,
    path: PathBuf,
    identity: DirectoryIdentity,
    _lock: Arc<FileLock>,
}

impl DataDirectory {
    /// Locks the directory at `path`, creating it if necessary. Records `identity` on first use,
    /// and refuses a directory that has recorded another one. An earlier format version is raised, because
    /// its release would take newer log records for damage.
    pub fn open(host: &Host, path: impl AsRef<Path>, identity: DirectoryIdentity) -> Result<Self> {
        let (file_system, path) = (host.get_file_system(), path.as_ref());
        create_directory_durably(&**file_system, path).with_path("create", path)?;
        let lock = match file_system.lock_directory(path) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                return Err(StorageError::Locked { path: path.to_owned() });
            }
            result => result.with_path("lock", path)?,
        };
        let identity_path = path.join(IDENTITY_FILE);
        let contents = read_damaged_file(&**file_system, &identity_path)?;
        check_identity(path, &contents, identity)?;
        let expected = format_fields(&identity.list_fields(FORMAT_VERSION));
        restore_file(&**file_system, &identity_path, expected.as_bytes())?;
        Ok(Self { host: host.clone(), path: path.to_owned(), identity, _lock: Arc::new(lock) })
    }

    pub fn get_host(&self) -> &Host {
        &self.host
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn get_identity(&self) -> DirectoryIdentity {
        self.identity
    }

    /// Rewrites the identity file if it differs, and returns whether it did.
    pub(crate) fn restore_identity(&self) -> Result<bool> {
        let expected = format_fields(&self.identity.list_fields(FORMAT_VERSION)).into_bytes();
        let path = self.path.join(IDENTITY_FILE);
        Ok(restore_file(&**self.host.get_file_system(), &path, &expected)? != expected)
    }

    /// Durably creates the subdirectory `name` if it is missing, and returns its path.
    pub fn create_subdirectory(&self, name: &str) -> Result<PathBuf> {
        let path = self.path.join(name);
        create_directory_durably(&**self.host.get_file_system(), &path)
            .with_path("create", &path)?;
        Ok(path)
    }
}

/// Creates `path` and its missing ancestors, and syncs the parent of each. The parent of `path` is
/// synced even if `path` exists, because an earlier process may have crashed before that sync.
pub(crate) fn create_directory_durably(
    file_system: &dyn FileSystem,
    path: &Path,
) -> io::Result<()> {
    let is_missing = |path: &&Path| {
        !path.as_os_str().is_empty()
            && file_system.list(path).is_err_and(|error| error.kind() == io::ErrorKind::NotFound)
    };
    let missing_count = path.ancestors().take_while(is_missing).count();
    file_system.create_directory(path)?;
    let mut created = path.ancestors().take(missing_count.max(1));
    created.try_for_each(|directory| file_system.sync_parent_directory(directory))
}

/// Returns no bytes for a file that is missing or unreadable on its medium.
fn read_damaged_file(file_system: &dyn FileSystem, path: &Path) -> Result<Vec<u8>> {
    match file_system.read_file(path) {
        Err(error) if indicates_damage(&error) => Ok(Vec::new()),
        result => Ok(result.with_path("read", path)?.unwrap_or_default()),
    }
}

/// Makes `expected` the contents of the file at `path`, and returns what could be read of it before.
pub(crate) fn restore_file(
    file_system: &dyn FileSystem,
    path: &Path,
    expected: &[u8],
) -> Result<Vec<u8>> {
    let previous = read_damaged_file(file_system, path)?;
    if previous != expected {
        file_system.write_file_atomically(path, expected).with_path("write", path)?;
    }
    Ok(previous)
}

/// The last line is a checksum, which tells a damaged file from that of another node.
fn format_fields(fields: &Fields) -> String {
    let text = String::from_iter(fields.iter().map(|(field, value)| format!("{field}={value}\n")));
    format!("{text}checksum={:016x}\n", xxh3_64(text.as_bytes()))
}

/// Succeeds if `contents` are those of `identity` in a readable format version, intact or damaged.
fn check_identity(path: &Path, bytes: &[u8], identity: DirectoryIdentity) -> Result<()> {
    // One character for each byte, so that damage changes no length or offset.
    let contents = &String::from_iter(bytes.iter().copied().map(char::from));
    let named_version = find_field(contents, VERSION_FIELD).and_then(|text| text.parse().ok());
    let version = named_version.filter(|version| READABLE_FORMAT_VERSIONS.contains(version));
    let is_damaged = |version| {
        is_damaged_copy(
            contents,
            &format_fields(&identity.list_fields(version)),
            named_version.is_some_and(|named| named != version),
        )
    };
    match check_fields(path, contents, identity.list_fields(version.unwrap_or(FORMAT_VERSION))) {
        Err(_) if READABLE_FORMAT_VERSIONS.into_iter().any(is_damaged) => Ok(()),
        result => result,
    }
}

/// Returns whether `contents` are the `expected` ones truncated, corrupted or overwritten.
fn is_damaged_copy(contents: &str, expected: &str, has_other_version: bool) -> bool {
    let has_checksum = expected.lines().last().is_some_and(|line| contents.contains(line));
    let has_expected_length = contents.chars().count() == expected.len();
    if has_other_version {
        // A file that was written with that version has another checksum.
        return has_checksum && has_expected_length;
    }
    // Without the checksum, another node's intact file may differ in one byte.
    let is_without_checksum = contents.is_ascii()
        && contents.ends_with('\n')
        && contents.lines().count() == 3
        && !contents.contains("checksum");
    let changed_count = contents
        .chars()
        .zip(expected.chars())
        .filter(|(found, expected)| found != expected)
        .count();
    let is_overwritten =
        has_expected_length && !contents.contains("node=") && !contents.contains("network=");
    let is_partly_zeroed = has_expected_length
        && contents.chars().zip(expected.chars()).all(|(found, it)| found == it || found == '\0');
    has_checksum
        || is_overwritten
        || is_partly_zeroed
        || !is_without_checksum && changed_count <= MAX_DAMAGED_BYTES
}

fn find_field<'a>(contents: &'a str, field: &str) -> Option<&'a str> {
    contents.lines().find_map(|line| line.strip_prefix(field)?.strip_prefix('='))
}

fn check_fields(path: &Path, contents: &str, fields: Fields) -> Result<()> {
    for (field, expected) in fields {
        let Some(found) = find_field(contents, field).map(str::to_owned) else {
            let cause = format!("the field {field} is missing");
            return Err(StorageError::corrupt(&path.join(IDENTITY_FILE), cause));
        };
        if found != expected {
            let path = path.to_owned();
            return Err(StorageError::IdentityMismatch { path, field, found, expected });
        }
    }
    Ok(())
}
