//! The export file: a range of one chain's epochs, with all that an offline audit needs.
//!
//! `EXPORT_MAGIC`, the version byte, then frames: a little-endian `u32` length, that many bytes, and their
//! SHA-256. The first frame is an [`ExportHeader`], and each later one a [`CertifiedEpoch`].

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{
    CertifiedEpoch, DecodeError, Hash, Height, ProtocolVersion, RegistryChange, decode, encode,
};
use rayon::prelude::*;
use sha2::{Digest, Sha256};

use crate::{AuditError, ChainOrigin};

pub const EXPORT_MAGIC: &[u8; 17] = b"buttonwood-export";
/// [`ExportReader::read_epochs`] stops after the epoch that passes this.
const READ_BATCH_BYTES: usize = 16 << 20;
/// The most that a frame's length allocates before its bytes have been read.
const MAX_RESERVED_BYTES: usize = 8 << 20;

#[derive(Debug, thiserror::Error)]
pub enum ExportError {
    #[error("cannot read the export: {0}")]
    Io(#[from] io::Error),
    #[error("the file is not a Buttonwood export")]
    NotAnExport,
    #[error(
        "export version {0} is not one of the supported versions, 1 to {latest}",
        latest = ProtocolVersion::LATEST
    )]
    UnsupportedVersion(u8),
    #[error("the export's header, before the first epoch, {0}")]
    Header(FrameFault),
    #[error("epoch {height} {fault}")]
    Epoch { height: Height, fault: FrameFault },
    #[error("bytes follow epoch {0}, which is the export's last")]
    TrailingBytes(Height),
    #[error(transparent)]
    Audit(#[from] AuditError),
}

#[derive(Debug, thiserror::Error)]
pub enum FrameFault {
    #[error("is incomplete: the file is truncated, or the frame's length is altered")]
    Truncated,
    #[error("is altered: its checksum does not match")]
    ChecksumMismatch,
    #[error("cannot be decoded: {0}")]
    Malformed(DecodeError),
    #[error("has a range that ends before it starts")]
    InvalidRange,
    #[error("has another protocol version than the file's version byte")]
    VersionMismatch,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ExportHeader {
    /// The first epoch is the one after this.
    pub base_height: Height,
    /// Equals `base_height` in an export without epochs.
    pub last_height: Height,
    pub origin: ChainOrigin,
}

impl ExportHeader {
    /// Returns the export's version, which is that of its registry.
    fn find_protocol_version(&self) -> ProtocolVersion {
        let mut changes = self.origin.registry_entries.iter().map(|entry| &entry.update.change);
        match changes.any(|change| matches!(change, RegistryChange::UpgradeChains { .. })) {
            true => ProtocolVersion::V2,
            false => self.origin.genesis.protocol_version,
        }
    }

    /// Refuses a gap between `audited_height` and the first epoch.
    pub(crate) fn check_start(&self, audited_height: Height) -> Result<(), AuditError> {
        if self.base_height <= audited_height {
            return Ok(());
        }
        let first_height = Height(self.base_height.0.saturating_add(1));
        Err(AuditError::Gap { expected: audited_height.next(), first_height })
    }
}

/// The caller writes exactly the epochs of the header's range.
pub struct ExportWriter<W> {
    pub(crate) output: W,
}

impl<W: Write> ExportWriter<W> {
    pub fn new(mut output: W, header: &ExportHeader) -> io::Result<Self> {
        output.write_all(EXPORT_MAGIC)?;
        output.write_all(&[header.find_protocol_version().to_number()])?;
        let mut writer = Self { output };
        writer.write_frame(&encode(header))?;
        Ok(writer)
    }

    pub fn write_epoch(&mut self, epoch: &CertifiedEpoch) -> io::Result<()> {
        self.write_frame(&encode(epoch))
    }

    pub fn finish(mut self) -> io::Result<W> {
        self.output.flush().map(|()| self.output)
    }

    pub(crate) fn write_frame(&mut self, bytes: &[u8]) -> io::Result<()> {
        let length = u32::try_from(bytes.len()).map_err(io::Error::other)?;
        self.output.write_all(&length.to_le_bytes())?;
        self.output.write_all(bytes)?;
        self.output.write_all(&Sha256::digest(bytes))
    }
}

/// Returns the export of `epochs`, which follow `base_height`.
pub fn encode_export(
    origin: &ChainOrigin,
    base_height: Height,
    epochs: &[CertifiedEpoch],
) -> Vec<u8> {
    let last_height = Height(base_height.0 + epochs.len() as u64);
    let header = ExportHeader { base_height, last_height, origin: origin.clone() };
    let export = ExportWriter::new(Vec::new(), &header).and_then(|mut writer| {
        epochs.iter().try_for_each(|epoch| writer.write_epoch(epoch))?;
        writer.finish()
    });
    export.expect("a frame is below 4 GiB")
}

/// A frame's bytes, followed by their checksum.
pub(crate) struct Frame(Vec<u8>);

impl Frame {
    /// Returns `None` if `input` ends first.
    pub fn read(input: &mut impl Read) -> io::Result<Option<Self>> {
        let Ok(length) = read_at_most(input, 4)?.try_into() else { return Ok(None) };
        let length = u32::from_le_bytes(length) as usize + size_of::<Hash>();
        let bytes = read_at_most(input, length)?;
        Ok((bytes.len() == length).then_some(Self(bytes)))
    }

    pub fn verify_checksum(&self) -> Result<&[u8], FrameFault> {
        let (bytes, checksum) = self.0.split_at(self.0.len() - size_of::<Hash>());
        (Sha256::digest(bytes)[..] == *checksum)
            .then_some(bytes)
            .ok_or(FrameFault::ChecksumMismatch)
    }

    pub fn decode_value<T: BorshDeserialize>(frame: Option<Self>) -> Result<T, FrameFault> {
        let frame = frame.ok_or(FrameFault::Truncated)?;
        decode(frame.verify_checksum()?).map_err(FrameFault::Malformed)
    }
}

fn read_at_most(input: &mut impl Read, length: usize) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::with_capacity(length.min(MAX_RESERVED_BYTES));
    input.take(length as u64).read_to_end(&mut bytes)?;
    Ok(bytes)
}

pub struct ExportReader<R> {
    input: R,
    read_height: Height,
    last_height: Height,
    /// Returned after the epochs that precede it.
    failure: Option<ExportError>,
}

impl<R: Read> ExportReader<R> {
    pub fn open(mut input: R) -> Result<(Self, ExportHeader), ExportError> {
        let version =
            match read_at_most(&mut input, EXPORT_MAGIC.len() + 1)?.strip_prefix(EXPORT_MAGIC) {
                Some(&[version]) if ProtocolVersion::try_from(version).is_ok() => version,
                Some(&[version]) => return Err(ExportError::UnsupportedVersion(version)),
                _ => return Err(ExportError::NotAnExport),
            };
        let header: ExportHeader =
            Frame::decode_value(Frame::read(&mut input)?).map_err(ExportError::Header)?;
        if version != header.find_protocol_version().to_number() {
            return Err(ExportError::Header(FrameFault::VersionMismatch));
        }
        let (read_height, last_height) = (header.base_height, header.last_height);
        if read_height > last_height {
            return Err(ExportError::Header(FrameFault::InvalidRange));
        }
        Ok((Self { input, read_height, last_height, failure: None }, header))
    }

    /// Returns the next few megabytes of epochs, and `None` at the end of an intact file. The reader
    /// is unusable after an error.
    pub fn read_epochs(&mut self) -> Result<Option<Vec<CertifiedEpoch>>, ExportError> {
        self.failure.take().map_or(Ok(()), Err)?;
        if self.read_height == self.last_height {
            let has_ended = read_at_most(&mut self.input, 1)?.is_empty();
            return has_ended.then_some(None).ok_or(ExportError::TrailingBytes(self.last_height));
        }
        let (mut frames, mut batch_bytes) = (Vec::new(), 0);
        while self.read_height < self.last_height && batch_bytes < READ_BATCH_BYTES {
            self.read_height = self.read_height.next();
            let frame = Frame::read(&mut self.input)?;
            batch_bytes += frame.as_ref().map_or(READ_BATCH_BYTES, |frame| frame.0.len());
            frames.push((self.read_height, frame));
        }
        let decoded = frames.into_par_iter().map(|(height, frame)| {
            Frame::decode_value(frame).map(Box::new).map_err(|fault| (height, fault))
        });
        let epochs = decoded.collect::<Vec<_>>().into_iter().map_while(|result| match result {
            Ok(epoch) => Some(*epoch),
            Err((height, fault)) => {
                self.failure = Some(ExportError::Epoch { height, fault });
                None
            }
        });
        let epochs = Vec::from_iter(epochs);
        if epochs.is_empty() { self.read_epochs() } else { Ok(Some(epochs)) }
    }
}
