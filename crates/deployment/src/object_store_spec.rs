//! [`ObjectStoreSpec`]: the network's object store, with a prefix and a credential for each group and the archiver.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use std::{fmt, fs};

use buttonwood_protocol::{ChainId, GroupId, NodeId};
use serde::Deserialize;

use crate::error::{IoContext, refuse_spec};
use crate::files::{PUBLIC_MODE, SECRET_MODE, is_file_present, read_toml_file, replace_file};
use crate::layout::OBJECT_STORE_CREDENTIAL_FILE;
use crate::object_store::{ObjectStoreConfig, S3Credential, S3Location, read_credential_file};
use crate::{ConfigError, ConfigErrorCode, Deployment, DeploymentError};

/// Holds the absolute path of the topology's `credentials_directory`.
const CREDENTIALS_DIRECTORY_FILE: &str = "operator/credentials-directory";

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
    /// The absolute path from which they were read.
    credentials_directory: Option<PathBuf>,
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
        let credentials = credentials.collect::<Result<_, _>>()?;
        let credentials_directory = std::path::absolute(&directory).ok();
        Ok(ObjectStoreSpec { location, credentials, credentials_directory })
    }
}

/// Returns the name of the node's prefix and credential.
fn get_owner(node: NodeId) -> String {
    node.get_group().map_or_else(|| node.to_string(), |group| group.to_string())
}

impl ObjectStoreSpec {
    /// Returns a store that no replica uses.
    pub fn for_archiver(location: S3Location, credential: S3Credential) -> Self {
        let credentials = BTreeMap::from([(get_owner(NodeId::Archiver), credential)]);
        Self { location, credentials, credentials_directory: None }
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
        write_credential_file(&directory.join(OBJECT_STORE_CREDENTIAL_FILE), credential)
    }

    /// Lets the deployment at `root` find renewed credentials.
    pub(crate) fn record_credentials_directory(&self, root: &Path) -> Result<(), DeploymentError> {
        let Some(directory) = &self.credentials_directory else { return Ok(()) };
        let path = root.join(CREDENTIALS_DIRECTORY_FILE);
        replace_file(&path, directory.as_os_str().as_bytes(), PUBLIC_MODE)
    }
}

fn write_credential_file(path: &Path, credential: &S3Credential) -> Result<(), DeploymentError> {
    replace_file(path, toml::to_string(credential).map_err(refuse_spec)?.as_bytes(), SECRET_MODE)
}

impl Deployment {
    /// Replaces each node's copy of a credential that differs from its file in `credentials_directory`.
    /// A file that is absent, or is being written, leaves the copy as it is.
    pub(crate) fn renew_store_credentials(&self) -> Result<(), DeploymentError> {
        let record_path = self.get_root().join(CREDENTIALS_DIRECTORY_FILE);
        if !is_file_present(&record_path)? {
            return Ok(());
        }
        let directory = OsString::from_vec(fs::read(&record_path).with_path("read", &record_path)?);
        for node in self.map_nodes_to_hosts().into_keys() {
            let source = Path::new(&directory).join(format!("{}.toml", get_owner(node)));
            let copy = self.get_node_directory(node).join(OBJECT_STORE_CREDENTIAL_FILE);
            if copy.exists()
                && let Ok(credential) = read_credential_file(&source)
                && read_credential_file(&copy).ok().as_ref() != Some(&credential)
            {
                write_credential_file(&copy, &credential)?;
            }
        }
        Ok(())
    }
}
