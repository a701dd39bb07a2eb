//! The chain's only durable state: for each height, its input and then its certificate.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

pub struct Journal(PathBuf);

impl Journal {
    pub fn open(directory: &Path) -> Result<Self> {
        let path = std::path::absolute(directory)?;
        fs::create_dir_all(&path).with_context(|| format!("cannot create {}", path.display()))?;
        File::open(path.parent().unwrap_or(&path))?.sync_all()?;
        Ok(Self(path))
    }

    /// Waits until no other process holds the journal. Dropping the result releases it.
    pub fn acquire_lock(&self) -> Result<File> {
        let directory = File::open(&self.0)?;
        directory.lock()?;
        // A process may have died between creating a record and syncing the directory.
        directory.sync_all()?;
        Ok(directory)
    }

    pub fn read_record(&self, name: &str) -> Result<Option<Vec<u8>>> {
        match fs::read(self.0.join(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            result => result.map(Some).with_context(|| format!("cannot read record {name}")),
        }
    }

    /// Creates the record atomically and durably. It never replaces one.
    pub fn write_record(&self, name: &str, bytes: &[u8]) -> Result<()> {
        let mut file = tempfile::NamedTempFile::new_in(&self.0)?;
        file.write_all(bytes)?;
        file.as_file().sync_all()?;
        file.persist_noclobber(self.0.join(name))?;
        Ok(File::open(&self.0)?.sync_all()?)
    }
}
