//! The export file: one chain's history, with all that an offline audit needs.
//!
//! `MAGIC`, the version byte, then frames: a little-endian `u32` length and that many bytes. The
//! first frame is a [`ChainOrigin`], and each later one a [`CertifiedEpoch`]. An empty frame and the
//! SHA-256 of all earlier bytes end the file.

use std::io::{self, Read, Write};

use buttonwood_protocol::{CertifiedEpoch, DecodeError, NetworkId, decode, encode};
use rayon::prelude::*;
use sha2::{Digest, Sha256};

use crate::{AuditError, Auditor, ChainOrigin};

const MAGIC: &[u8; 17] = b"buttonwood-export";
const EXPORT_VERSION: u8 = 1;
/// [`ExportReader::read_epochs`] stops after the epoch that passes this.
const READ_BATCH_BYTES: usize = 8 << 20;

#[derive(Debug, thiserror::Error)]
pub enum ExportError {
    #[error("cannot read the export: {0}")]
    Io(#[from] io::Error),
    #[error("the file is not a Buttonwood export")]
    NotAnExport,
    #[error("export version {0} is not the supported version {EXPORT_VERSION}")]
    UnsupportedVersion(u8),
    #[error("the export is truncated: it ends after {epoch_count} epochs without its end marker")]
    Truncated { epoch_count: u64 },
    #[error("the export's genesis and registry cannot be decoded: {0}")]
    MalformedOrigin(DecodeError),
    #[error("epoch {height} cannot be decoded: {cause}")]
    MalformedEpoch { height: u64, cause: DecodeError },
    #[error("the export's checksum does not match its contents, or bytes follow it")]
    ChecksumMismatch,
    #[error("the export is of network {found}, not of the expected network {expected}")]
    WrongNetwork { expected: NetworkId, found: NetworkId },
    #[error(transparent)]
    Audit(#[from] AuditError),
}

/// Without [`Self::finish`], the output is a truncated export.
pub struct ExportWriter<W> {
    output: W,
    checksum: Sha256,
}

impl<W: Write> ExportWriter<W> {
    pub fn new(output: W, origin: &ChainOrigin) -> io::Result<Self> {
        let mut writer = Self { output, checksum: Sha256::new() };
        writer.write_bytes(MAGIC)?;
        writer.write_bytes(&[EXPORT_VERSION])?;
        writer.write_frame(&encode(origin))?;
        Ok(writer)
    }

    pub fn write_epoch(&mut self, epoch: &CertifiedEpoch) -> io::Result<()> {
        self.write_frame(&encode(epoch))
    }

    pub fn finish(mut self) -> io::Result<W> {
        self.write_frame(&[])?;
        self.output.write_all(&self.checksum.finalize())?;
        self.output.flush()?;
        Ok(self.output)
    }

    fn write_frame(&mut self, bytes: &[u8]) -> io::Result<()> {
        let length = u32::try_from(bytes.len()).map_err(io::Error::other)?;
        self.write_bytes(&length.to_le_bytes())?;
        self.write_bytes(bytes)
    }

    fn write_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.checksum.update(bytes);
        self.output.write_all(bytes)
    }
}

pub struct ExportReader<R> {
    input: R,
    checksum: Sha256,
    epoch_count: u64,
    has_ended: bool,
}

impl<R: Read> ExportReader<R> {
    pub fn open(input: R) -> Result<(Self, ChainOrigin), ExportError> {
        let mut reader = Self { input, checksum: Sha256::new(), epoch_count: 0, has_ended: false };
        if reader.read_at_most(MAGIC.len())? != MAGIC {
            return Err(ExportError::NotAnExport);
        }
        match reader.read_exactly(1)?[0] {
            EXPORT_VERSION => {}
            version => return Err(ExportError::UnsupportedVersion(version)),
        }
        let origin = decode(&reader.read_frame()?).map_err(ExportError::MalformedOrigin)?;
        Ok((reader, origin))
    }

    /// Returns the next few megabytes of epochs, and `None` once the end marker has been verified.
    pub fn read_epochs(&mut self) -> Result<Option<Vec<CertifiedEpoch>>, ExportError> {
        let (mut frames, mut batch_bytes) = (Vec::new(), 0);
        while !self.has_ended && batch_bytes < READ_BATCH_BYTES {
            let frame = self.read_frame()?;
            if frame.is_empty() {
                self.has_ended = true;
            } else {
                self.epoch_count += 1;
                batch_bytes += frame.len();
                frames.push((self.epoch_count, frame));
            }
        }
        // The checksum comes after the last epochs are returned, so that an audit names an altered
        // epoch.
        if frames.is_empty() {
            return self.verify_checksum().map(|()| None);
        }
        let decoded = frames.into_par_iter().map(|(height, frame)| {
            decode(&frame).map_err(|cause| ExportError::MalformedEpoch { height, cause })
        });
        decoded.collect::<Vec<_>>().into_iter().collect::<Result<_, _>>().map(Some)
    }

    fn verify_checksum(&mut self) -> Result<(), ExportError> {
        let expected = self.checksum.clone().finalize();
        let is_intact =
            self.read_exactly(expected.len())? == expected[..] && self.read_at_most(1)?.is_empty();
        is_intact.then_some(()).ok_or(ExportError::ChecksumMismatch)
    }

    fn read_frame(&mut self) -> Result<Vec<u8>, ExportError> {
        let length = self.read_exactly(4)?.try_into().expect("4 bytes were read");
        self.read_exactly(u32::from_le_bytes(length) as usize)
    }

    fn read_exactly(&mut self, length: usize) -> Result<Vec<u8>, ExportError> {
        let bytes = self.read_at_most(length)?;
        let error = ExportError::Truncated { epoch_count: self.epoch_count };
        (bytes.len() == length).then_some(bytes).ok_or(error)
    }

    /// Allocates for the bytes that are present, whatever `length` claims.
    fn read_at_most(&mut self, length: usize) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::with_capacity(length.min(READ_BATCH_BYTES));
        self.input.by_ref().take(length as u64).read_to_end(&mut bytes)?;
        self.checksum.update(&bytes);
        Ok(bytes)
    }
}

/// Audits a whole export. Without `expected_network`, the caller compares
/// [`Auditor::get_network`] with an id that it trusts: anyone can create a network.
pub fn audit_export(
    input: impl Read,
    expected_network: Option<NetworkId>,
) -> Result<Auditor, ExportError> {
    let (mut reader, origin) = ExportReader::open(input)?;
    let found = origin.genesis.compute_network_id();
    if let Some(expected) = expected_network.filter(|expected| *expected != found) {
        return Err(ExportError::WrongNetwork { expected, found });
    }
    let mut auditor = Auditor::new(&origin)?;
    drop(origin);
    while let Some(epochs) = reader.read_epochs()? {
        auditor.verify_epochs(&epochs)?;
    }
    Ok(auditor)
}
