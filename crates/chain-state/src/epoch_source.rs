//! [`EpochSource`]: where an applied epoch is stored, and what reading it costs. It stays valid
//! without the snapshot in which it was located.

use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_messages::ApiError;
use buttonwood_protocol::{
    Certificate, CertifiedEpoch, ChainId, EpochRecord, ExecutedEpoch, Height,
};
use buttonwood_storage::{ArchiveReader, RecordLocation, StorageError, StoreView, decode_value};

use super::archived_epoch::unpack_record;
use super::history::{BlockLocation, EpochBlock};
use super::tables::{self, EpochLocation};
use super::{ArchivedEpoch, Epoch, EpochItems, ItemReader, report_read_failure};

const READ_COST: Duration = Duration::from_micros(20);
/// What `READ_COST` reads.
const BYTES_PER_READ: usize = 4 << 10;
/// Decoding and hashing one byte of a record or layout.
const BYTE_COST: Duration = Duration::from_nanos(8);
/// Listing the items of a block takes this many times less than executing it.
const ITEM_COST_DIVISOR: u32 = 4;
/// A larger epoch's items are read singly.
const MAX_CACHEABLE_RECORD_BYTES: usize = 128 << 10;

pub type LoadedEpoch = (Arc<Epoch>, Arc<Certificate>);

#[derive(Clone)]
pub enum EpochSource {
    Archived(ArchivedSource),
    Staged { height: Height, record: Vec<u8>, certificate: Option<Arc<Certificate>> },
    Compacted { archive: ArchiveReader, location: BlockLocation },
}

enum Contents {
    Record(Vec<u8>, Arc<Certificate>),
    Block(Box<EpochBlock>),
}

/// One epoch whose items can be read singly.
#[derive(Clone)]
pub struct ArchivedSource {
    pub location: EpochLocation,
    pub(super) archive: ArchiveReader,
    pub(super) chain: ChainId,
    /// `None` while the epoch is uncertified, or its certificate is unread.
    certificate: Option<Arc<Certificate>>,
    /// Of a certificate that is unread, because it may be in the object store.
    cold_certificate: Option<RecordLocation>,
    height: Height,
}

fn report_missing_row(subject: &str, height: Height) -> StorageError {
    let cause = format!("there is no {subject} at height {height}");
    StorageError::Corrupt { path: PathBuf::from("tables"), cause }
}

impl ArchivedSource {
    /// Returns the certificate if that takes no read.
    pub fn get_certificate(&self) -> Option<Arc<Certificate>> {
        self.certificate.clone()
    }

    /// Returns `None` while the epoch is uncertified.
    pub(super) fn find_certificate(&self) -> Result<Option<Arc<Certificate>>, StorageError> {
        let Some(location) = self.cold_certificate else { return Ok(self.get_certificate()) };
        Ok(Some(decode_value(&self.archive.try_read_record(location)?)))
    }

    pub fn read_certificate(&self) -> Result<Arc<Certificate>, StorageError> {
        self.find_certificate()?.ok_or_else(|| report_missing_row("certificate", self.height))
    }

    pub fn get_archive(&self) -> ArchiveReader {
        self.archive.clone()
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
        if let Some(record) = tables::STAGED_RECORDS.read(view, &height)? {
            let staged = tables::STAGED_CERTIFICATES.read(view, &height)?;
            let certificate = staged.map(|it| Arc::new(it.certificate)).or(unstored_certificate);
            return Ok(Self::Staged { height, record, certificate });
        }
        let archive = view.get_archive();
        let Some(location) = tables::EPOCHS.read(view, &height)? else {
            let location = tables::BLOCKS.find_first(view, &height, &Height(u64::MAX))?;
            let location = location.filter(|location| location.extent.first_height <= height);
            let location = location.ok_or_else(|| report_missing_row("epoch", height))?;
            return Ok(Self::Compacted { archive, location });
        };
        let (certificate, cold_certificate) = match tables::CERTIFICATES.read(view, &height)? {
            Some(location) if archive.is_record_cold(location) => (None, Some(location)),
            Some(location) => (Some(decode_value(&archive.try_read_record(location)?)), None),
            None => (unstored_certificate, None),
        };
        let source =
            ArchivedSource { location, archive, chain, certificate, cold_certificate, height };
        Ok(Self::Archived(source))
    }

    /// Returns the reader that this source and its clones use, if a read may need the object store.
    pub fn get_cold_archive(&self) -> Option<&ArchiveReader> {
        match self {
            Self::Archived(ArchivedSource { archive, location, cold_certificate, .. }) => {
                let records = [location.record, location.layout];
                let is_cold = records.into_iter().any(|record| archive.is_record_cold(record));
                (is_cold || cold_certificate.is_some()).then_some(archive)
            }
            Self::Staged { .. } => None,
            Self::Compacted { archive, location } => {
                archive.is_record_cold(location.record).then_some(archive)
            }
        }
    }

    pub fn get_heights(&self) -> RangeInclusive<Height> {
        match self {
            Self::Archived(ArchivedSource { height, .. }) | Self::Staged { height, .. } => {
                *height..=*height
            }
            Self::Compacted { location, .. } => {
                location.extent.first_height..=location.extent.last_height
            }
        }
    }

    pub fn get_first_height(&self) -> Height {
        *self.get_heights().start()
    }

    pub fn has_epoch(&self, height: Height) -> bool {
        self.get_heights().contains(&height)
    }

    pub fn get_record_bytes(&self) -> usize {
        match self {
            // The rows of withdrawals with many outputs are much shorter than their witness.
            Self::Archived(ArchivedSource { location, .. }) => {
                location.record.get_length().max(location.witness_bytes as usize)
            }
            Self::Staged { record, .. } => record.len(),
            Self::Compacted { location, .. } => location.extent.record_bytes as usize,
        }
    }

    pub fn estimate_load_cost(&self) -> Duration {
        READ_COST + BYTE_COST * self.get_record_bytes() as u32
    }

    pub fn estimate_item_cost(&self, item_count: usize) -> Duration {
        match self {
            Self::Archived(source) => source.estimate_cost(item_count),
            Self::Staged { .. } => self.estimate_load_cost(),
            Self::Compacted { .. } => self.estimate_load_cost() / ITEM_COST_DIVISOR,
        }
    }

    fn read_contents(self) -> Result<Contents, StorageError> {
        let (height, record, certificate) = match self {
            Self::Archived(source) => {
                // Both reads come before a failure, so that one download serves both.
                let record = source.archive.try_read_record(source.location.record);
                let certificate = source.find_certificate()?;
                (source.height, record?, certificate)
            }
            Self::Staged { height, record, certificate } => (height, record, certificate),
            Self::Compacted { archive, location } => {
                return Ok(Contents::Block(Box::new(location.read_block(&archive)?)));
            }
        };
        let certificate = certificate.ok_or_else(|| report_missing_row("certificate", height))?;
        Ok(Contents::Record(unpack_record(record), certificate))
    }

    /// The epochs must be certified.
    pub fn read_records(self) -> Result<Vec<CertifiedEpoch>, StorageError> {
        Ok(match self.read_contents()? {
            Contents::Record(record, certificate) => {
                let certificate = Arc::unwrap_or_clone(certificate);
                vec![CertifiedEpoch { certificate, record: decode_value(&record) }]
            }
            Contents::Block(block) => block.regenerate_epochs().map(|(epoch, ..)| epoch).collect(),
        })
    }

    /// The epochs must be certified.
    pub fn load_epochs(self) -> Result<Vec<LoadedEpoch>, StorageError> {
        let load_epoch = |(CertifiedEpoch { certificate, record }, executed, batch)| {
            (Arc::new(Epoch::new(&record, executed, batch)), Arc::new(certificate))
        };
        Ok(match self.read_contents()? {
            Contents::Record(record, certificate) => {
                vec![(Arc::new(Epoch::from_archive(&record)), certificate)]
            }
            Contents::Block(block) => block.regenerate_epochs().map(load_epoch).collect(),
        })
    }

    /// Returns whether the items of all its epochs are final, local, and few enough to decode for one read.
    pub fn has_cacheable_items(&self) -> bool {
        match self {
            Self::Archived(source) => {
                source.certificate.is_some()
                    && self.get_cold_archive().is_none()
                    && self.get_record_bytes() <= MAX_CACHEABLE_RECORD_BYTES
            }
            Self::Staged { certificate, .. } => certificate.is_some(),
            Self::Compacted { .. } => true,
        }
    }

    pub fn read_items<I: Copy, T>(
        self,
        items: &[(Height, I)],
        read: impl Fn(&dyn ItemReader, I) -> Result<T, ApiError>,
    ) -> Result<Vec<T>, ApiError> {
        if let Self::Archived(source) = self {
            let epoch = source.open()?;
            return items.iter().map(|(_, item)| read(&epoch, *item)).collect();
        }
        let first_height = self.get_first_height();
        let get_index = |height: Height| (height.0 - first_height.0) as usize;
        let epoch_count = items.iter().map(|(height, _)| get_index(*height) + 1).max();
        let epochs = self.load_items(epoch_count.unwrap_or(0))?;
        items.iter().map(|(height, item)| read(&epochs[get_index(*height)], *item)).collect()
    }

    /// Returns the items of its epochs. Of a block, it decodes the first `max_epoch_count`.
    pub fn load_items(self, max_epoch_count: usize) -> Result<Vec<EpochItems>, ApiError> {
        Ok(match self {
            Self::Archived(source) => {
                let epoch = source.open()?;
                let counts = epoch.count_items();
                vec![EpochItems {
                    timestamp_ms: epoch.get_timestamp_ms(),
                    first_position: epoch.get_first_position(),
                    is_over_quota: epoch.is_over_quota(),
                    booked_at_ms: epoch.get_booking_time_ms(),
                    exits: epoch.list_exits(0..counts.exit_count)?,
                    credits: epoch.list_credits(0..counts.credit_count)?,
                    returns: epoch.get_returns().to_vec(),
                    operations: epoch.list_operations(0..counts.operation_count)?,
                }]
            }
            Self::Staged { record, certificate, .. } => {
                let EpochRecord { witness, operations } = decode_value(&record);
                let ExecutedEpoch { header, exits, credits, returns, .. } =
                    witness.execute().map_err(report_read_failure)?;
                vec![EpochItems {
                    timestamp_ms: header.timestamp_ms,
                    first_position: header.first_position,
                    is_over_quota: certificate
                        .as_ref()
                        .is_some_and(|it| it.inclusion.is_over_quota),
                    booked_at_ms: certificate.map_or(0, |it| it.inclusion.get_checkpoint().time_ms),
                    exits,
                    credits,
                    returns,
                    operations,
                }]
            }
            Self::Compacted { archive, location } => {
                let block = location.read_block(&archive).map_err(report_read_failure)?;
                block.into_items().take(max_epoch_count).collect()
            }
        })
    }
}
