//! [`KnownRotations`]: the aggregator key rotations that any export of any chain has had.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use buttonwood_protocol::{
    Genesis, Registry, RegistryChange, RegistryEntry, RegistryVersion, decode, encode,
};
use buttonwood_runtime::Host;

use crate::auditor::build_registry;
use crate::summary::find_registry_fork;
use crate::{AuditError, ChainOrigin};

const ROTATIONS_FILE: &str = "rotations.bin";
const LOCK_FILE: &str = "rotations.lock";

/// The verified registry entries up to the latest such rotation.
#[derive(Clone, Debug, Default)]
pub struct KnownRotations(Vec<RegistryEntry>);

/// Returns the version of the first aggregator key rotation of `entries` that follows `version`.
pub(crate) fn find_rotation_after(
    entries: &[RegistryEntry],
    version: RegistryVersion,
) -> Option<RegistryVersion> {
    let mut later_entries = entries.iter().skip(version.0 as usize);
    later_entries.find(|entry| entry.retirement.is_some()).map(|entry| entry.update.version)
}

fn refuse_state(path: &Path, error: io::Error) -> AuditError {
    AuditError::UnusableState(format!("{}: {error}", path.display()))
}

impl KnownRotations {
    /// The caller has checked the network of `origin`.
    pub fn add_origin(&mut self, origin: &ChainOrigin) -> Result<(), AuditError> {
        self.add_entries(&origin.genesis, &origin.registry_entries).map(drop)
    }

    /// Returns whether `entries` have a new rotation.
    pub(crate) fn add_entries(
        &mut self,
        genesis: &Genesis,
        entries: &[RegistryEntry],
    ) -> Result<bool, AuditError> {
        let last_rotation = entries.iter().rposition(|entry| entry.retirement.is_some());
        let entry_count = last_rotation.map_or(0, |index| index + 1);
        let fork = find_registry_fork(&self.0, entries);
        if fork.is_none() && entry_count <= self.0.len() {
            return Ok(false);
        }
        build_registry(genesis, entries)?;
        fork.map_or(Ok(()), |version| Err(AuditError::RegistryFork(version)))?;
        self.0 = entries[..entry_count].to_vec();
        Ok(true)
    }

    pub(crate) fn get_entries(&self) -> &[RegistryEntry] {
        &self.0
    }

    /// Returns the registry that retires the key that is current at `version`, if one is known.
    pub(crate) fn build_retiring_registry(
        &self,
        genesis: &Genesis,
        version: RegistryVersion,
    ) -> Result<Option<Registry>, AuditError> {
        let revert = self.0.iter().skip(version.0 as usize).rfind(|entry| {
            matches!(entry.update.change, RegistryChange::RevertCheckpoints { key_version, .. } if key_version <= version)
        });
        let rotation = revert
            .map(|entry| entry.update.version)
            .or_else(|| find_rotation_after(&self.0, version));
        rotation.map(|version| build_registry(genesis, &self.0[..version.0 as usize])).transpose()
    }

    pub(crate) fn load(state_directory: &Path, genesis: &Genesis) -> Result<Self, AuditError> {
        let (path, mut known) = (state_directory.join(ROTATIONS_FILE), Self::default());
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(known),
            result => result.map_err(|error| refuse_state(&path, error))?,
        };
        let refuse_file =
            |cause: String| AuditError::CorruptState(format!("{}: {cause}", path.display()));
        let entries: Vec<_> = decode(&bytes).map_err(|error| refuse_file(error.to_string()))?;
        known.add_entries(genesis, &entries).map_err(|error| refuse_file(error.to_string()))?;
        Ok(known)
    }

    /// Adds the rotations to those of `state_directory`, which concurrent audits may share.
    pub(crate) fn save(&self, state_directory: &Path, genesis: &Genesis) -> Result<(), AuditError> {
        let refuse_directory = |error| refuse_state(state_directory, error);
        let lock = File::create(state_directory.join(LOCK_FILE)).map_err(refuse_directory)?;
        lock.lock().map_err(refuse_directory)?;
        if !Self::load(state_directory, genesis)?.add_entries(genesis, &self.0)? {
            return Ok(());
        }
        let (host, path) = (Host::real(), state_directory.join(ROTATIONS_FILE));
        host.get_file_system()
            .write_file_atomically(&path, &encode(&self.0))
            .map_err(refuse_directory)
    }
}
