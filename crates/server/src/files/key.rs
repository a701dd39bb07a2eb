//! Generates, reads and writes unencrypted key files.

use std::path::Path;

use buttonwood_protocol::SecretKey;
use buttonwood_runtime::Host;

use super::{create_file, read_text_file, replace_file, sync_parent_directory};
use crate::{ConfigError, ConfigErrorCode, DeploymentError};

pub const SECRET_MODE: u32 = 0o600;

pub fn generate_key() -> SecretKey {
    SecretKey::from_seed(Host::real().get_random_seed())
}

/// A key file holds an Ed25519 seed as 64 hexadecimal digits.
pub fn read_key_file(path: &Path) -> Result<SecretKey, ConfigError> {
    // The error never quotes the contents, which may be a secret with one mistake in it.
    hex::FromHex::from_hex(read_text_file(path)?.trim()).map(SecretKey::from_seed).map_err(|_| {
        let cause = "expected a secret key of 64 hexadecimal digits";
        ConfigError::new(ConfigErrorCode::Malformed, path, cause)
    })
}

fn encode_key(key: &SecretKey) -> Vec<u8> {
    format!("{}\n", hex::encode(key.get_seed())).into_bytes()
}

/// Durably writes a key that only its owner can read. Never overwrites a file.
pub fn create_key_file(path: &Path, key: &SecretKey) -> Result<(), DeploymentError> {
    create_file(path, &encode_key(key), SECRET_MODE)?;
    sync_parent_directory(path)
}

pub fn replace_key_file(path: &Path, key: &SecretKey) -> Result<(), DeploymentError> {
    replace_file(path, &encode_key(key), SECRET_MODE)
}

/// An interruption leaves no file or a complete one.
pub fn read_or_create_key_file(path: &Path) -> Result<SecretKey, DeploymentError> {
    if !super::is_file_present(path)? {
        replace_key_file(path, &generate_key())?;
    }
    Ok(read_key_file(path)?)
}
