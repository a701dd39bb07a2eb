//! The formats of key files and of a network's public files, and how they are written durably.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{NetworkId, SecretKey, decode, encode};
use serde::de::DeserializeOwned;

use crate::error::IoContext;
use crate::{ConfigError, ConfigErrorCode, DeploymentError};

pub(crate) const SECRET_MODE: u32 = 0o600;
pub(crate) const PUBLIC_MODE: u32 = 0o644;
const MAX_TEXT_FILE_BYTES: u64 = 64 << 20;
const FORMAT_VERSION: u8 = 1;
/// The magic, the version and the network id.
const HEADER_BYTES: usize = 8 + 1 + 32;

pub fn remove_byte_order_mark(text: &str) -> &str {
    text.strip_prefix('\u{feff}').unwrap_or(text)
}

fn read_prefix(path: &Path, max_bytes: u64) -> Result<Vec<u8>, ConfigError> {
    let mut bytes = Vec::new();
    File::open(path)
        .and_then(|file| file.take(max_bytes).read_to_end(&mut bytes))
        .map_err(|error| ConfigError::new(ConfigErrorCode::Unreadable, path, error))?;
    Ok(bytes)
}

/// Returns UTF-8 text without its byte order mark.
pub fn read_text_file(path: &Path) -> Result<String, ConfigError> {
    let refuse = |cause: String| ConfigError::new(ConfigErrorCode::Malformed, path, cause);
    let bytes = read_prefix(path, MAX_TEXT_FILE_BYTES + 1)?;
    if bytes.len() as u64 > MAX_TEXT_FILE_BYTES {
        return Err(refuse(format!("the file has more than {MAX_TEXT_FILE_BYTES} bytes")));
    }
    let text = str::from_utf8(&bytes).map_err(|error| refuse(format!("not UTF-8: {error}")))?;
    Ok(remove_byte_order_mark(text).to_owned())
}

/// An error names the line or the key.
pub(crate) fn read_toml_file<T: DeserializeOwned>(path: &Path) -> Result<T, ConfigError> {
    let text = read_text_file(path)?;
    let table = text.parse::<toml::Table>().map_err(|error| {
        let offset = error.span().map_or(0, |span| span.start);
        let line = 1 + text.bytes().take(offset).filter(|byte| *byte == b'\n').count();
        let cause = format!("line {line}: {}", error.message());
        ConfigError::new(ConfigErrorCode::Malformed, path, cause)
    })?;
    serde_path_to_error::deserialize(table).map_err(|error| {
        let (key, cause) = (error.path().to_string(), error.inner().message());
        let (code, key) = match cause.strip_prefix("missing field ") {
            Some(field) => {
                let key = format!("{key}.{}", field.trim_matches('`'));
                (ConfigErrorCode::MissingKey, key.trim_start_matches('.').to_owned())
            }
            None if cause.starts_with("unknown field") => (ConfigErrorCode::UnknownKey, key),
            None => (ConfigErrorCode::InvalidValue, key),
        };
        ConfigError::new(code, path, cause).with_key(&key)
    })
}

/// A key file holds an Ed25519 seed as 64 hexadecimal digits.
pub fn read_key_file(path: &Path) -> Result<SecretKey, ConfigError> {
    // The error never quotes the contents, which may be a secret with one mistake in it.
    hex::FromHex::from_hex(read_text_file(path)?.trim()).map(SecretKey::from_seed).map_err(|_| {
        let cause = "expected a secret key of 64 hexadecimal digits";
        ConfigError::new(ConfigErrorCode::Malformed, path, cause)
    })
}

pub(crate) fn encode_key(key: &SecretKey) -> Vec<u8> {
    format!("{}\n", hex::encode(key.get_seed())).into_bytes()
}

/// Durably writes a key that only its owner can read. Never overwrites a file.
pub fn create_key_file(path: &Path, key: &SecretKey) -> Result<(), DeploymentError> {
    create_file(path, &encode_key(key), SECRET_MODE)?;
    sync_parent_directory(path)
}

/// The caller syncs the directory.
pub(crate) fn create_file(path: &Path, bytes: &[u8], mode: u32) -> Result<(), DeploymentError> {
    let file = OpenOptions::new().write(true).create_new(true).mode(mode).open(path);
    file.and_then(|mut file| file.write_all(bytes).and_then(|()| file.sync_all()))
        .with_path("create", path)
}

/// A crash leaves the old or the new contents.
pub(crate) fn replace_file(path: &Path, bytes: &[u8], mode: u32) -> Result<(), DeploymentError> {
    let temporary_path = path.with_extension("tmp");
    match fs::remove_file(&temporary_path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        result => result.with_path("remove", &temporary_path)?,
    }
    create_file(&temporary_path, bytes, mode)?;
    fs::rename(&temporary_path, path).with_path("replace", path)?;
    sync_parent_directory(path)
}

pub(crate) fn sync_parent_directory(path: &Path) -> Result<(), DeploymentError> {
    let parent = path.parent().filter(|parent| !parent.as_os_str().is_empty());
    let parent = parent.unwrap_or(Path::new("."));
    File::open(parent).and_then(|directory| directory.sync_all()).with_path("sync", parent)
}

/// A kind of binary file: its magic, the format version, the network id and one encoded value.
#[derive(Clone, Copy)]
pub(crate) struct FileKind {
    magic: [u8; 8],
    description: &'static str,
    /// Whether a CRC-32 of all other bytes ends the file. The genesis files need none, because the
    /// network id commits to them.
    has_checksum: bool,
}

pub(crate) const GENESIS: FileKind =
    FileKind { magic: *b"BWGENESI", description: "genesis", has_checksum: false };
pub(crate) const NODE_RECORDS: FileKind =
    FileKind { magic: *b"BWRECORD", description: "node records", has_checksum: true };
pub(crate) const CHAIN_GENESIS: FileKind =
    FileKind { magic: *b"BWCHAING", description: "chain genesis", has_checksum: false };
pub(crate) const REGISTRY: FileKind =
    FileKind { magic: *b"BWREGIST", description: "registry", has_checksum: true };
pub(crate) const LEARNED: FileKind =
    FileKind { magic: *b"BWLEARNT", description: "learned membership", has_checksum: true };
pub(crate) const ADMISSION: FileKind =
    FileKind { magic: *b"BWADMISS", description: "chain admission", has_checksum: true };

impl FileKind {
    pub fn encode(self, network: NetworkId, value: &impl BorshSerialize) -> Vec<u8> {
        let mut bytes = encode(&(self.magic, FORMAT_VERSION, network, value));
        if self.has_checksum {
            bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        }
        bytes
    }

    pub fn read<T: BorshDeserialize>(
        self,
        path: &Path,
        expected_network: Option<NetworkId>,
    ) -> Result<(NetworkId, T), ConfigError> {
        self.decode(path, &read_prefix(path, u64::MAX)?, expected_network)
    }

    /// Reads only the value's first field, which has the fixed size of a `T`.
    pub fn read_first_field<T: BorshDeserialize>(
        self,
        path: &Path,
        network: NetworkId,
    ) -> Result<T, ConfigError> {
        let bytes = read_prefix(path, (HEADER_BYTES + size_of::<T>()) as u64)?;
        Ok(self.decode(path, &bytes, Some(network))?.1)
    }

    fn decode<T: BorshDeserialize>(
        self,
        path: &Path,
        bytes: &[u8],
        expected_network: Option<NetworkId>,
    ) -> Result<(NetworkId, T), ConfigError> {
        use ConfigErrorCode::{ForeignData, Malformed};
        let refuse = |code, cause: String| ConfigError::new(code, path, cause);
        let header = bytes.get(..HEADER_BYTES).and_then(|header| decode(header).ok());
        let (_, version, network) = header
            .filter(|(magic, _, _): &([u8; 8], u8, NetworkId)| *magic == self.magic)
            .ok_or_else(|| refuse(Malformed, format!("not a {} file", self.description)))?;
        if version != FORMAT_VERSION {
            let cause = format!("format version {version} is not the supported {FORMAT_VERSION}");
            return Err(refuse(ForeignData, cause));
        }
        if let Some(expected) = expected_network.filter(|expected| *expected != network) {
            let cause = format!("it belongs to network {network}, not to network {expected}");
            return Err(refuse(ForeignData, cause));
        }
        let contents = match bytes.split_last_chunk() {
            _ if !self.has_checksum => Some(bytes),
            Some((rest, checksum)) if crc32fast::hash(rest).to_le_bytes() == *checksum => {
                Some(rest)
            }
            _ => None,
        };
        let body = contents.and_then(|contents| contents.get(HEADER_BYTES..));
        let value = decode(body.ok_or_else(|| refuse(Malformed, "checksum mismatch".to_owned()))?);
        Ok((network, value.map_err(|error| refuse(Malformed, error.to_string()))?))
    }
}
