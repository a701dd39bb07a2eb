//! A node's data directory: locked, and bound to one format version, network and node.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use buttonwood_protocol::{NetworkId, NodeId};
use buttonwood_runtime::{FileLock, FileSystem, Host};
use xxhash_rust::xxh3::xxh3_64;

use crate::error::{IoContext, Result, StorageError, indicates_damage};

/// The version of every on-disk format under a data directory.
pub const FORMAT_VERSION: u32 = 1;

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
    fn list_fields(self) -> Fields {
        [
            (VERSION_FIELD, FORMAT_VERSION.to_string()),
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
    /// and refuses a directory that has recorded another one.
    pub fn open(host: &Host, path: impl AsRef<Path>, identity: DirectoryIdentity) -> Result<Self> {
        let (file_system, path) = (host.get_file_system(), path.as_ref());
        create_directory_durably(&**file_system, path).with_path("create", path)?;
        let lock = match file_system.lock_directory(path) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                return Err(StorageError::Locked { path: path.to_owned() });
            }
            result => result.with_path("lock", path)?,
        };
        let (fields, identity_path) = (identity.list_fields(), path.join(IDENTITY_FILE));
        let expected = format_fields(&fields);
        let contents = file_system.read_file(&identity_path).with_path("read", &identity_path)?;
        let contents = String::from_utf8_lossy(contents.as_deref().unwrap_or_default());
        if let Err(error) = check_fields(path, &contents, fields) {
            if !is_damaged_copy(&contents, &expected, &error) {
                return Err(error);
            }
            restore_file(&**file_system, &identity_path, expected.as_bytes())?;
        }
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

    /// Rewrites the identity file if it differs, and returns whether it was damaged. One of release
    /// 0.1.0 only lacks the checksum.
    pub(crate) fn restore_identity(&self) -> Result<bool> {
        let (file_system, fields) = (self.host.get_file_system(), self.identity.list_fields());
        let expected = format_fields(&fields);
        let previous =
            restore_file(&**file_system, &self.path.join(IDENTITY_FILE), expected.as_bytes())?;
        Ok(check_fields(&self.path, &String::from_utf8_lossy(&previous), fields).is_err())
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

/// Makes `expected` the contents of the file at `path`, and returns what could be read of it before.
pub(crate) fn restore_file(
    file_system: &dyn FileSystem,
    path: &Path,
    expected: &[u8],
) -> Result<Vec<u8>> {
    let previous = match file_system.read_file(path) {
        Err(error) if indicates_damage(&error) => Vec::new(),
        result => result.with_path("read", path)?.unwrap_or_default(),
    };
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

/// Returns whether `contents`, refused with `error`, are the `expected` ones truncated or corrupted.
/// Another format version is never taken for damage.
fn is_damaged_copy(contents: &str, expected: &str, error: &StorageError) -> bool {
    let has_checksum = expected.lines().last().is_some_and(|line| contents.contains(line));
    let has_other_version = matches!(
        error,
        StorageError::IdentityMismatch { field: VERSION_FIELD, found, .. } if found.parse::<u32>().is_ok()
    );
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
    !has_other_version
        && (has_checksum || !is_without_checksum && changed_count <= MAX_DAMAGED_BYTES)
}

fn check_fields(path: &Path, contents: &str, fields: Fields) -> Result<()> {
    for (field, expected) in fields {
        let found = contents.lines().find_map(|line| line.strip_prefix(field)?.strip_prefix('='));
        let Some(found) = found.map(str::to_owned) else {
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
