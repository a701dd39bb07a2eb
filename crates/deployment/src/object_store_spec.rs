//! [`ObjectStoreSpec`]: the network's object store, with a prefix and a credential for each group and the archiver.

use std::collections::BTreeMap;
use std::fmt;
use std::path::{Path, PathBuf};

use buttonwood_protocol::{ChainId, GroupId, NodeId};
use serde::Deserialize;

use crate::error::refuse_spec;
use crate::files::{SECRET_MODE, is_file_present, read_toml_file, replace_file};
use crate::layout::OBJECT_STORE_CREDENTIAL_FILE;
use crate::object_store::{ObjectStoreConfig, S3Credential, S3Location, read_credential_file};
use crate::{ConfigError, ConfigErrorCode, DeploymentError};

/// A topology's `object_store` table.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ObjectStoreTable {
    endpoint: String,
    region: String,
    bucket: String,
    prefix: String,
    /// Holds `aggregator.toml`, `archiver.toml` and each `chain-N.toml`.
    credentials_directory: PathBuf,
}

#[derive(Clone)]
pub struct ObjectStoreSpec {
    location: S3Location,
    /// By the name of a group, or of the archiver.
    credentials: BTreeMap<String, S3Credential>,
}

impl fmt::Debug for ObjectStoreSpec {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.location.fmt(formatter)
    }
}

impl ObjectStoreTable {
    /// `path` is that of the file that holds the table.
    pub fn read_credentials(
        self,
        path: &Path,
        chain_count: usize,
    ) -> Result<ObjectStoreSpec, ConfigError> {
        let Self { endpoint, region, bucket, prefix, credentials_directory } = self;
        let location = S3Location { endpoint, region, bucket, prefix };
        location.validate().map_err(|cause| {
            ConfigError::new(ConfigErrorCode::InvalidValue, path, cause).with_key("object_store")
        })?;
        let directory = path.parent().unwrap_or(Path::new("")).join(credentials_directory);
        let read_credential = |owner: String| {
            let credential = read_credential_file(&directory.join(format!("{owner}.toml")));
            credential.map(|credential| (owner, credential)).map_err(|error| {
                ConfigError::new(error.code, path, error)
                    .with_key("object_store.credentials_directory")
            })
        };
        let chains = (0..chain_count as u32).map(|chain| GroupId::Chain(ChainId(chain)));
        let owners = chains.chain([GroupId::Aggregator]).map(|group| group.to_string());
        // The directory of a topology for release 0.3.0 has no such file.
        let archiver = NodeId::Archiver.to_string();
        let has_archiver = is_file_present(&directory.join(format!("{archiver}.toml")))?;
        let credentials = owners.chain(has_archiver.then_some(archiver)).map(read_credential);
        Ok(ObjectStoreSpec { location, credentials: credentials.collect::<Result<_, _>>()? })
    }
}

/// Returns the name of the node's prefix and credential.
fn get_owner(node: NodeId) -> String {
    node.get_group().map_or_else(|| node.to_string(), |group| group.to_string())
}

impl ObjectStoreSpec {
    /// Returns a store that no replica uses.
    pub fn for_archiver(location: S3Location, credential: S3Credential) -> Self {
        Self { location, credentials: BTreeMap::from([(get_owner(NodeId::Archiver), credential)]) }
    }

    pub fn has_archiver(&self) -> bool {
        self.get_credential(NodeId::Archiver).is_some()
    }

    /// Reads a file that holds only a topology's `object_store` table.
    pub fn read(path: &Path, chain_count: usize) -> Result<Self, ConfigError> {
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        struct File {
            object_store: ObjectStoreTable,
        }
        read_toml_file::<File>(path)?.object_store.read_credentials(path, chain_count)
    }

    fn get_credential(&self, node: NodeId) -> Option<&S3Credential> {
        self.credentials.get(&get_owner(node))
    }

    /// Returns `None` unless the store has a credential for `node`.
    pub(crate) fn build_config(&self, node: NodeId) -> Option<ObjectStoreConfig> {
        let owner = self.get_credential(node).map(|_| get_owner(node))?;
        let S3Location { endpoint, region, bucket, prefix } = self.location.clone();
        let (prefix, credential_file) =
            (format!("{prefix}/{owner}"), OBJECT_STORE_CREDENTIAL_FILE.into());
        Some(ObjectStoreConfig { endpoint, region, bucket, prefix, credential_file })
    }

    /// Returns whether [`Self::write_credential`] would change the node's `directory`.
    pub(crate) fn has_new_credential(&self, node: NodeId, directory: &Path) -> bool {
        self.get_credential(node).is_some_and(|expected| {
            let found = read_credential_file(&directory.join(OBJECT_STORE_CREDENTIAL_FILE));
            found.ok().as_ref() != Some(expected)
        })
    }

    pub(crate) fn write_credential(
        &self,
        node: NodeId,
        directory: &Path,
    ) -> Result<(), DeploymentError> {
        let Some(credential) = self.get_credential(node) else { return Ok(()) };
        let text = toml::to_string(credential).map_err(refuse_spec)?;
        replace_file(&directory.join(OBJECT_STORE_CREDENTIAL_FILE), text.as_bytes(), SECRET_MODE)
    }
}
