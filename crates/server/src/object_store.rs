//! The `object_store` table of a replica's configuration, and the file with its credential.

use std::path::{Path, PathBuf};

pub use buttonwood_s3::{S3Credential, S3Location, S3Store};
pub use buttonwood_storage::ColdError;
use serde::{Deserialize, Serialize};

use crate::files::read_toml_file;
use crate::{ConfigError, ConfigErrorCode};

/// All replicas of a group need the same objects, and no other group may use the prefix.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ObjectStoreConfig {
    pub endpoint: String,
    pub region: String,
    pub bucket: String,
    pub prefix: String,
    pub credential_file: PathBuf,
}

impl ObjectStoreConfig {
    pub fn get_location(&self) -> S3Location {
        let Self { endpoint, region, bucket, prefix, .. } = self.clone();
        S3Location { endpoint, region, bucket, prefix }
    }
}

/// The store follows changes of the file at `credential_path`, and ignores invalid contents after this call.
pub fn open_object_store(
    location: S3Location,
    credential_path: &Path,
) -> Result<S3Store, ConfigError> {
    let (credential, path) = (read_credential_file(credential_path)?, credential_path.to_owned());
    Ok(S3Store::with_renewal(location, credential, move || read_credential_file(&path).ok()))
}

pub fn read_credential_file(path: &Path) -> Result<S3Credential, ConfigError> {
    let refuse = |cause: &str| ConfigError::new(ConfigErrorCode::Malformed, path, cause);
    // The parser's message may quote a secret.
    let credential: S3Credential = read_toml_file(path).map_err(|error| match error.code {
        ConfigErrorCode::Unreadable => error,
        _ => refuse("expected TOML with only the strings access_key_id, secret_access_key and optionally session_token"),
    })?;
    credential.validate().map_err(|cause| refuse(&cause))?;
    Ok(credential)
}
