//! [`EpochSource`]: where an applied epoch is stored, and what reading it costs. It stays valid
//! without the snapshot in which it was located.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_messages::ApiError;
use buttonwood_protocol::{Certificate, CertifiedEpoch, ChainId, Height};
use buttonwood_storage::{ArchiveReader, StorageError, StoreView, decode_value};

use super::tables::{self, EpochLocation};
use super::{ArchivedEpoch, Epoch, ItemReader};

const READ_COST: Duration = Duration::from_micros(20);
/// What `READ_COST` reads.
const BYTES_PER_READ: usize = 4 << 10;
/// Decoding and hashing one byte of a record or layout.
const BYTE_COST: Duration = Duration::from_nanos(8);

pub type LoadedEpoch = (Arc<Epoch>, Arc<Certificate>);

pub enum EpochSource {
    Archived(ArchivedSource),
}

/// One epoch whose items can be read singly.
pub struct ArchivedSource {
    pub location: EpochLocation,
    pub(super) archive: ArchiveReader,
    pub(super) chain: ChainId,
    /// `None` while the epoch is uncertified.
    pub(super) certificate: Option<Arc<Certificate>>,
    height: Height,
}

fn report_missing_row(subject: &str, height: Height) -> StorageError {
    let cause = format!("there is no {subject} at height {height}");
    StorageError::Corrupt { path: PathBuf::from("tables"), cause }
}

impl ArchivedSource {
    pub fn get_certificate(&self) -> Result<Arc<Certificate>, StorageError> {
        self.certificate.clone().ok_or_else(|| report_missing_row("certificate", self.height))
    }

    /// Returns the cost of opening the epoch and reading `item_count` of its items.
    pub fn estimate_cost(&self, item_count: usize) -> Duration {
        let item_count = item_count.min(self.location.record.get_length() / BYTES_PER_READ + 1);
        BYTE_COST * self.location.layout.get_length() as u32 + READ_COST * (1 + item_count as u32)
    }

    pub fn open(self) -> Result<ArchivedEpoch, ApiError> {
        ArchivedEpoch::open(self)
    }
}

impl EpochSource {
    /// `unstored_certificate` is that of an epoch whose certificate is not in `view`.
    pub fn locate(
        view: &StoreView,
        chain: ChainId,
        height: Height,
        unstored_certificate: Option<Arc<Certificate>>,
    ) -> Result<Self, StorageError> {
        let archive = view.get_archive();
        let location = tables::EPOCHS.read(view, &height)?;
        let location = location.ok_or_else(|| report_missing_row("epoch", height))?;
        let certificate = match tables::CERTIFICATES.read(view, &height)? {
            Some(location) => Some(decode_value(&archive.try_read_record(location)?)),
            None => unstored_certificate,
        };
        Ok(Self::Archived(ArchivedSource { location, archive, chain, certificate, height }))
    }

    pub fn get_first_height(&self) -> Height {
        let Self::Archived(source) = self;
        source.height
    }

    pub fn has_epoch(&self, height: Height) -> bool {
        self.get_first_height() == height
    }

    pub fn estimate_load_cost(&self) -> Duration {
        let Self::Archived(source) = self;
        READ_COST + BYTE_COST * source.location.record.get_length() as u32
    }

    pub fn estimate_item_cost(&self, item_count: usize) -> Duration {
        let Self::Archived(source) = self;
        source.estimate_cost(item_count)
    }

    /// The epochs must be certified.
    pub fn read_records(self) -> Result<Vec<CertifiedEpoch>, StorageError> {
        let Self::Archived(source) = self;
        let record = decode_value(&source.archive.try_read_record(source.location.record)?);
        let certificate = Arc::unwrap_or_clone(source.get_certificate()?);
        Ok(vec![CertifiedEpoch { certificate, record }])
    }

    /// The epochs must be certified.
    pub fn load_epochs(self) -> Result<Vec<LoadedEpoch>, StorageError> {
        let Self::Archived(source) = self;
        let epoch = Epoch::from_archive(&source.archive.try_read_record(source.location.record)?);
        Ok(vec![(Arc::new(epoch), source.get_certificate()?)])
    }

    pub fn read_items<I: Copy, T>(
        self,
        items: &[(Height, I)],
        read: impl Fn(&dyn ItemReader, I) -> Result<T, ApiError>,
    ) -> Result<Vec<T>, ApiError> {
        let Self::Archived(source) = self;
        let epoch = source.open()?;
        items.iter().map(|(_, item)| read(&epoch, *item)).collect()
    }
}
