//! The envelope of a network's binary files.

use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{NetworkId, decode, encode};

use super::{is_file_present, read_prefix};
use crate::{ConfigError, ConfigErrorCode};

const FORMAT_VERSION: u8 = 1;
/// The magic, the version and the network id.
const HEADER_BYTES: usize = 8 + 1 + 32;

/// A kind of binary file: its magic, the format version, the network id and one encoded value.
#[derive(Clone, Copy)]
pub struct FileKind {
    magic: [u8; 8],
    description: &'static str,
    /// Whether a CRC-32 of all other bytes ends the file. The genesis files need none, because the
    /// network id commits to them.
    has_checksum: bool,
}

pub const GENESIS: FileKind =
    FileKind { magic: *b"BWGENESI", description: "genesis", has_checksum: false };
pub const NODE_RECORDS: FileKind =
    FileKind { magic: *b"BWRECORD", description: "node records", has_checksum: true };
pub const CHAIN_GENESIS: FileKind =
    FileKind { magic: *b"BWCHAING", description: "chain genesis", has_checksum: false };
pub const REGISTRY: FileKind =
    FileKind { magic: *b"BWREGIST", description: "registry", has_checksum: true };
pub const FORMER_ADDRESSES: FileKind =
    FileKind { magic: *b"BWFORMER", description: "former addresses", has_checksum: true };
pub const LEARNED: FileKind =
    FileKind { magic: *b"BWLEARNT", description: "learned membership", has_checksum: true };
pub const ADMISSION: FileKind =
    FileKind { magic: *b"BWADMISS", description: "chain admission", has_checksum: true };
pub const BACKUP_MANIFEST: FileKind =
    FileKind { magic: *b"BWBACKUP", description: "backup manifest", has_checksum: true };
pub const PLACEMENT: FileKind =
    FileKind { magic: *b"BWPLACEM", description: "placement", has_checksum: true };
pub const ENROLLMENT: FileKind =
    FileKind { magic: *b"BWENROLL", description: "host enrollment", has_checksum: true };
pub const PUBLISHED_BUNDLE: FileKind =
    FileKind { magic: *b"BWBUNDLE", description: "published bundle", has_checksum: true };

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

    /// Returns `None` only if the file is known not to exist.
    pub fn read_if_present<T: BorshDeserialize>(
        self,
        path: &Path,
        network: NetworkId,
    ) -> Result<Option<T>, ConfigError> {
        is_file_present(path)?.then(|| Ok(self.read(path, Some(network))?.1)).transpose()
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

    pub fn decode<T: BorshDeserialize>(
        self,
        path: &Path,
        bytes: &[u8],
        expected_network: Option<NetworkId>,
    ) -> Result<(NetworkId, T), ConfigError> {
        let (network, body) = self.open_envelope(path, bytes, expected_network)?;
        let value = decode(body);
        Ok((
            network,
            value.map_err(|error| ConfigError::new(ConfigErrorCode::Malformed, path, error))?,
        ))
    }

    /// Calls `visit` with each item of a file whose value is a `Vec<T>`.
    pub fn visit_items<T: BorshDeserialize>(
        self,
        path: &Path,
        network: NetworkId,
        mut visit: impl FnMut(T),
    ) -> Result<(), ConfigError> {
        let bytes = read_prefix(path, u64::MAX)?;
        let (_, mut body) = self.open_envelope(path, &bytes, Some(network))?;
        let result = u32::deserialize(&mut body).and_then(|count| {
            (0..count).try_for_each(|_| T::deserialize(&mut body).map(&mut visit))?;
            borsh::from_slice::<()>(body)
        });
        result.map_err(|error| ConfigError::new(ConfigErrorCode::Malformed, path, error))
    }

    /// Returns the network and the encoded value.
    fn open_envelope<'a>(
        self,
        path: &Path,
        bytes: &'a [u8],
        expected_network: Option<NetworkId>,
    ) -> Result<(NetworkId, &'a [u8]), ConfigError> {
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
        Ok((network, body.ok_or_else(|| refuse(Malformed, "checksum mismatch".to_owned()))?))
    }
}
