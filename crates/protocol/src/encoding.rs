//! Canonical encoding (Borsh) and the domain tags of every hash and signature.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_merkle::ShortInput;
use buttonwood_merkle::log::LEAF_TAG;
use sha2::{Digest, Sha256};

use crate::Hash;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed encoding: {0}")]
pub struct DecodeError(String);

pub fn encode<T: BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(measure_encoding(value));
    value.serialize(&mut bytes).expect("a bounded value can be encoded in memory");
    bytes
}

/// Returns the length of [`encode`]'s output. Measuring first is cheaper than growing a buffer.
pub fn measure_encoding<T: BorshSerialize + ?Sized>(value: &T) -> usize {
    borsh::object_length(value).expect("a bounded value can be encoded")
}

/// Decodes all of `bytes`; trailing bytes are an error.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, DecodeError> {
    borsh::from_slice(bytes).map_err(|error| DecodeError(error.to_string()))
}

/// The first byte of a hash input, a log leaf's data or a signed statement. Values below `0x10`
/// belong to the Merkle structures.
#[derive(Clone, Copy)]
#[repr(u8)]
pub(crate) enum Domain {
    Exit = 0x10,
    EpochExits = 0x11,
    HeaderState = 0x12,
    Header = 0x13,
    CheckpointHeader = 0x14,
    Checkpoint = 0x15,
    NetworkHeader = 0x16,
    RetiredCheckpoint = 0x17,
    Genesis = 0x18,
    RegistryUpdate = 0x19,
    Address = 0x1a,
    Operation = 0x1b,
    Ledger = 0x1c,
    ChainGenesis = 0x1d,
    Attestation = 0x1e,
    NodeRecord = 0x1f,
    KeyRetirement = 0x20,
    LedgerOperation = 0x21,
    Authorization = 0x22,
    LedgerAuthorizations = 0x23,
    SignatureBatch = 0x24,
    HubRequest = 0x25,
    HubAuthorization = 0x26,
    PolicyUpdate = 0x27,
    TlsCertificate = 0x30,
    TlsKey = 0x31,
}

struct HashWriter(Sha256);

impl borsh::io::Write for HashWriter {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> borsh::io::Result<usize> {
        self.0.update(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> borsh::io::Result<()> {
        Ok(())
    }
}

/// Fails when the encoding does not fit.
struct ShortWriter(ShortInput);

impl borsh::io::Write for ShortWriter {
    fn write(&mut self, bytes: &[u8]) -> borsh::io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    #[inline(always)]
    fn write_all(&mut self, bytes: &[u8]) -> borsh::io::Result<()> {
        if self.0.try_append(bytes) { Ok(()) } else { Err(borsh::io::ErrorKind::WriteZero.into()) }
    }

    fn flush(&mut self) -> borsh::io::Result<()> {
        Ok(())
    }
}

#[inline]
fn hash_encoding(value: &impl BorshSerialize) -> Hash {
    let mut short_writer = ShortWriter(ShortInput::default());
    if value.serialize(&mut short_writer).is_ok() {
        return short_writer.0.compute_hash();
    }
    let mut writer = HashWriter(Sha256::new());
    value.serialize(&mut writer).expect("a bounded value can be hashed");
    writer.0.finalize().into()
}

#[inline]
pub(crate) fn hash_value(domain: Domain, value: &impl BorshSerialize) -> Hash {
    hash_encoding(&(domain as u8, value))
}

/// Returns the Merkle log leaf hash whose data is `domain` followed by `value`.
#[inline]
pub(crate) fn hash_log_leaf(domain: Domain, value: &impl BorshSerialize) -> Hash {
    hash_encoding(&(LEAF_TAG, domain as u8, value))
}
