//! A node's data directory: locked, and bound to one format version, network and node.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering};

use buttonwood_protocol::{NetworkId, NodeId};
use buttonwood_runtime::{FileLock, FileSystem, FormatVersion, Host};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use crate::error::{IoContext, Result, StorageError, indicates_damage};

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
    fn list_fields(self, version: u16) -> Fields {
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
    shared: Arc<Shared>,
}

struct Shared {
    /// That of the identity file.
    format_version: AtomicU16,
    /// Held while that file is written.
    identity_lock: Mutex<()>,
    _lock: FileLock,
}

impl DataDirectory {
    /// Locks the directory at `path`, creating it if necessary. Records `identity` on first use,
    /// and refuses a directory that has recorded another one. A format version below [`FormatVersion::MIN`]
    /// is raised, because its release would take newer log records for damage. Each version only adds to the
    /// previous one, so that rewrites nothing but the identity.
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
        let version = check_identity(path, &contents, identity, host.get_max_format_version())?;
        let version = version.max(FormatVersion::MIN.0);
        let expected = format_fields(&identity.list_fields(version));
        restore_file(&**file_system, &identity_path, expected.as_bytes())?;
        let shared =
            Shared { format_version: version.into(), identity_lock: Mutex::new(()), _lock: lock };
        Ok(Self { host: host.clone(), path: path.to_owned(), identity, shared: Arc::new(shared) })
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

    /// Returns the highest format version that any file in the directory may have.
    pub fn get_format_version(&self) -> FormatVersion {
        FormatVersion(self.shared.format_version.load(Ordering::SeqCst))
    }

    /// Durably makes executables without `version` refuse the directory. It precedes the first write in that
    /// version, and never lowers it. Blocks.
    pub fn raise_format_version(&self, version: FormatVersion) -> Result<()> {
        match version > self.get_format_version() {
            true => self.write_identity(version).map(drop),
            false => Ok(()),
        }
    }

    /// Rewrites the identity file if it differs, and returns whether it did.
    pub(crate) fn restore_identity(&self) -> Result<bool> {
        self.write_identity(FormatVersion::MIN)
    }

    fn write_identity(&self, min_version: FormatVersion) -> Result<bool> {
        let _guard = self.shared.identity_lock.lock();
        let FormatVersion(version) = self.get_format_version().max(min_version);
        let expected = format_fields(&self.identity.list_fields(version)).into_bytes();
        let path = self.path.join(IDENTITY_FILE);
        let previous = restore_file(&**self.host.get_file_system(), &path, &expected)?;
        self.shared.format_version.store(version, Ordering::SeqCst);
        Ok(previous != expected)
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

/// Succeeds if `bytes` are those of `identity` in a format version up to `max_version`, intact or damaged.
/// Returns that version, or the lowest that the damage leaves possible.
fn check_identity(
    path: &Path,
    bytes: &[u8],
    identity: DirectoryIdentity,
    FormatVersion(max_version): FormatVersion,
) -> Result<u16> {
    // One character for each byte, so that damage changes no length or offset.
    let contents = &String::from_iter(bytes.iter().copied().map(char::from));
    let named_version = find_field(contents, VERSION_FIELD).and_then(|text| text.parse().ok());
    let version = named_version.filter(|version| (1..=max_version).contains(version));
    let is_copy = |version: &u16| {
        is_damaged_copy(
            contents,
            &format_fields(&identity.list_fields(*version)),
            named_version.is_some_and(|named| named != *version),
        )
    };
    if let Some(version) = (1..=max_version).find(is_copy) {
        return Ok(version);
    }
    let version = version.unwrap_or(max_version);
    check_fields(path, contents, identity.list_fields(version)).map(|()| version)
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
