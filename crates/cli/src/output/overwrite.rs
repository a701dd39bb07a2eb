//! Keeps an output path from replacing a file that may be the only copy of its data.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use buttonwood_audit::{EXPORT_MAGIC, RETIREMENT_MAGIC};
use buttonwood_client::api_keys::{ApiKey, parse_api_keys};
use buttonwood_client::signing::{PREPARED_PREFIX, WALLET_FILE_PREFIX};
use buttonwood_deployment::{BACKUP_MAGIC, NetworkBackup, read_key_file};

use crate::failure::{Failure, FailureClass, IoContext};
use crate::key_file::ENCRYPTED_PREFIX;

/// Also covers a key that follows a chain of certificates in one PEM file.
const PREFIX_BYTES: usize = 1 << 20;
/// Ends the first line of a gateway's TLS key.
const PEM_KEY_MARKER: &str = "PRIVATE KEY-----";

#[derive(Clone, Copy, PartialEq)]
pub enum ProtectedKind {
    Key,
    ApiKeysFile,
    WalletFile,
    PreparedMessage,
    Export,
    Backup,
    RetirementFile,
}

fn identify_file(path: &Path) -> Result<Option<ProtectedKind>, Failure> {
    if !path.is_file() {
        return Ok(None);
    }
    let mut prefix = Vec::new();
    File::open(path)
        .and_then(|file| file.take(PREFIX_BYTES as u64).read_to_end(&mut prefix))
        .with_action(format_args!("read {}", path.display()))?;
    if prefix.starts_with(EXPORT_MAGIC) {
        return Ok(Some(ProtectedKind::Export));
    }
    if prefix.starts_with(RETIREMENT_MAGIC) {
        return Ok(Some(ProtectedKind::RetirementFile));
    }
    if prefix.starts_with(BACKUP_MAGIC) || NetworkBackup::is_metadata_file(path) {
        return Ok(Some(ProtectedKind::Backup));
    }
    let text = String::from_utf8_lossy(&prefix);
    match text.trim_start_matches(|it: char| it.is_whitespace() || it == '\u{feff}') {
        text if text.starts_with(WALLET_FILE_PREFIX) => return Ok(Some(ProtectedKind::WalletFile)),
        text if text.starts_with(PREPARED_PREFIX) => {
            return Ok(Some(ProtectedKind::PreparedMessage));
        }
        _ => {}
    }
    if parse_api_keys(&text).iter().any(Result::is_ok) {
        return Ok(Some(ProtectedKind::ApiKeysFile));
    }
    // Also the saved report of `add-api-key`.
    let mut words = text.split(|it: char| !it.is_ascii_alphanumeric() && it != '_');
    let is_key = text.contains(ENCRYPTED_PREFIX)
        || words.any(|word| word.starts_with("bwk_") && word.parse::<ApiKey>().is_ok())
        || text.contains(PEM_KEY_MARKER)
        || (prefix.len() < PREFIX_BYTES && read_key_file(path).is_ok());
    Ok(is_key.then_some(ProtectedKind::Key))
}

/// Fails if `path` holds a [`ProtectedKind`] other than `replaceable_kind`.
pub fn check_overwrite(
    path: &Path,
    replaceable_kind: Option<ProtectedKind>,
) -> Result<(), Failure> {
    let name = match identify_file(path)?.filter(|kind| Some(*kind) != replaceable_kind) {
        None => return Ok(()),
        Some(ProtectedKind::Key) => "a secret key",
        Some(ProtectedKind::ApiKeysFile) => "a gateway's list of API keys",
        Some(ProtectedKind::WalletFile) => "a wallet file",
        Some(ProtectedKind::PreparedMessage) => "a prepared message",
        Some(ProtectedKind::Export) => "an export",
        Some(ProtectedKind::Backup) => "a backup",
        Some(ProtectedKind::RetirementFile) => "a retirement file",
    };
    let message = format!("the output path {} holds {name}; choose another path", path.display());
    Err(Failure::new(FailureClass::Usage, "DATA_EXISTS", message))
}
