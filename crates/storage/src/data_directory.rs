//! A node's data directory: locked, and bound to one format version, network and node.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use buttonwood_protocol::{NetworkId, NodeId};
use buttonwood_runtime::{FileLock, FileSystem, Host};

use crate::error::{IoContext, Result, StorageError};

/// The version of every on-disk format under a data directory.
pub const FORMAT_VERSION: u32 = 1;

const IDENTITY_FILE: &str = "identity";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DirectoryIdentity {
    pub network: NetworkId,
    pub node: NodeId,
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
        let fields = [
            ("format_version", FORMAT_VERSION.to_string()),
            ("network", hex::encode(identity.network.0)),
            ("node", identity.node.to_string()),
        ];
        let identity_path = path.join(IDENTITY_FILE);
        match file_system.read_file(&identity_path).with_path("read", &identity_path)? {
            Some(contents) => check_fields(path, &String::from_utf8_lossy(&contents), fields)?,
            None => {
                let contents = fields.map(|(field, value)| format!("{field}={value}\n")).concat();
                let result = file_system.write_file_atomically(&identity_path, contents.as_bytes());
                result.with_path("write", &identity_path)?;
            }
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

fn check_fields(path: &Path, contents: &str, fields: [(&'static str, String); 3]) -> Result<()> {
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
