//! [`ArchiveReader`]: turns a base and the entries after it into the chunks of a backup. It only reads.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_protocol::{GroupId, NetworkId};
use buttonwood_replication::{BackupChunk, BackupEditor};
use buttonwood_runtime::{Backoff, ObjectStore};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep;

use crate::catalog::{ArchivedCut, Base, Catalog};
use crate::format::{
    BASE_DIRECTORY, BasePart, PartName, RecentName, Section, decode_record, format_log_name,
};
use crate::recent::MAX_CONCURRENT_READS;
use crate::store::{ArchiveError, ArchiveStore, LoadedCatalog, MAX_RECORD_BYTES};

const MAX_CONCURRENT_BASES: usize = 16;
/// A log object has about a second of the network's entries.
const MAX_CONCURRENT_LOG_OBJECTS: usize = 8;
const MAX_ATTEMPTS: usize = 4;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

/// Takes the chunks of one group's backup, in order.
pub trait ChunkSink {
    fn write_chunk(&mut self, chunk: BackupChunk) -> io::Result<()>;
}

impl ChunkSink for Vec<BackupChunk> {
    fn write_chunk(&mut self, chunk: BackupChunk) -> io::Result<()> {
        self.push(chunk);
        Ok(())
    }
}

pub struct ArchiveReader {
    store: ArchiveStore,
    catalog: Catalog,
    /// It has been read, so a failure to read it again is one of the store.
    catalog_object: Option<u64>,
    part_lengths: BTreeMap<String, u64>,
    /// With their lengths.
    recent_objects: Vec<(RecentName, u64)>,
}

/// What was read of the archive.
pub struct ArchivedBackups<S> {
    /// Each sink has a whole backup, which ends at the first entry that the archive lacks. An error is the
    /// cause for which a base cannot be used.
    pub backups: BTreeMap<GroupId, Result<S, String>>,
    /// The log objects that were needed, and are missing or damaged.
    pub damaged_objects: Vec<String>,
}

struct OpenBackup<S> {
    base: Base,
    editor: BackupEditor,
    sink: S,
}

impl<S: ChunkSink> OpenBackup<S> {
    /// Writes those of the encoded entries that continue the log.
    fn append_entries(&mut self, bytes: &[u8]) -> Result<(), ArchiveError> {
        let mut chunks = self.editor.append_entries(bytes).unwrap_or_default().into_iter();
        chunks.try_for_each(|chunk| self.sink.write_chunk(chunk)).map_err(ArchiveError::Output)
    }
}

/// Also repeats a read that found damage, which may have happened on the way.
async fn retry_read<T, F: Future<Output = Result<T, ArchiveError>>>(
    read: impl Fn() -> F,
) -> Result<T, ArchiveError> {
    let mut backoff = Backoff::new(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
    for _ in 1..MAX_ATTEMPTS {
        match read().await {
            Ok(value) => return Ok(value),
            Err(_) => sleep(backoff.take_delay()).await,
        }
    }
    read().await
}

impl ArchiveReader {
    /// Only an object that the store lacks, or whose checksum fails, is skipped. Any other error fails a read.
    pub async fn open(
        store: Arc<dyn ObjectStore>,
        network: NetworkId,
    ) -> Result<Self, ArchiveError> {
        Self::open_with(store, network, false).await
    }

    /// With `skips_unreadable_objects`, so is one that keeps failing while another can be read.
    pub async fn open_with(
        store: Arc<dyn ObjectStore>,
        network: NetworkId,
        skips_unreadable_objects: bool,
    ) -> Result<Self, ArchiveError> {
        let mut store = ArchiveStore::new(store, network);
        store.skips_unreadable_objects = skips_unreadable_objects;
        let load_twice = || async {
            let loaded = store.load_catalog().await?;
            let is_confirmed = loaded.is_intact || store.load_catalog().await? == loaded;
            is_confirmed.then_some(loaded).ok_or(ArchiveError::Inconsistent)
        };
        let LoadedCatalog { catalog, catalog_object, next_object, .. } =
            retry_read(load_twice).await?;
        if catalog_object.is_none() && next_object > 0 {
            store.read_log_header(next_object - 1).await?;
        }
        let part_lengths = retry_read(|| store.list_objects(BASE_DIRECTORY)).await?;
        let recent_objects = retry_read(|| store.list_recent_objects(next_object)).await?;
        Ok(Self { store, catalog, catalog_object, part_lengths, recent_objects })
    }

    /// Returns `None` for an object that is skipped.
    async fn read_object<T, F: Future<Output = Result<T, ArchiveError>>>(
        &self,
        read: impl Fn() -> F,
    ) -> Result<Option<T>, ArchiveError> {
        let skip_lost_object = |result| match result {
            Err(error @ ArchiveError::Unavailable { .. })
                if !self.store.skips_unreadable_objects =>
            {
                Err(error)
            }
            result => Ok(result.ok()),
        };
        if let Some(value) = skip_lost_object(retry_read(&read).await)? {
            return Ok(Some(value));
        }
        let check_store = || self.store.read_log_header(self.catalog_object.unwrap_or_default());
        check_store().await?;
        let value = skip_lost_object(read().await)?;
        check_store().await.map(|_| value)
    }

    /// Returns the cut that the archiver last recorded. Only a replay shows that it can be restored.
    pub fn get_cut(&self) -> Option<&ArchivedCut> {
        self.catalog.cut.as_ref()
    }

    pub fn list_groups(&self) -> Vec<GroupId> {
        self.catalog.bases.keys().copied().collect()
    }

    /// Returns the group's base that has `newer_count` newer ones.
    pub fn find_base(&self, group: GroupId, newer_count: usize) -> Option<Base> {
        self.catalog.list_bases(group).iter().rev().nth(newer_count).copied()
    }

    /// Reads each of `bases`, and the entries that continue it, into its sink. It fails if the store or a
    /// sink does, so an outage is never taken for the end of a log.
    pub async fn read_backups<S: ChunkSink>(
        &self,
        bases: Vec<(GroupId, Base, S)>,
    ) -> Result<ArchivedBackups<S>, ArchiveError> {
        let reads = stream::iter(bases).map(|(group, base, sink)| async move {
            self.read_base(group, base, sink).await.map(|backup| (group, backup))
        });
        let mut backups: BTreeMap<_, _> =
            reads.buffer_unordered(MAX_CONCURRENT_BASES).try_collect().await?;
        let bases = backups.iter().filter_map(|(group, it)| Some((*group, it.as_ref().ok()?.base)));
        let bases = &BTreeMap::from_iter(bases);
        let ranges =
            bases.iter().flat_map(|(group, base)| self.catalog.list_object_ranges(*group, base));
        let ranges = BTreeSet::from_iter(ranges.map(|range| (range.start, range.end)));
        let numbers = ranges.into_iter().scan(0, |next_number: &mut u64, (start, end)| {
            Some(start.max(std::mem::replace(next_number, end.max(*next_number)))..end)
        });
        let objects = stream::iter(numbers.flatten()).map(|number| async move {
            (number, self.read_object(|| self.read_sections(number, bases)).await)
        });
        let (mut objects, mut damaged_objects) =
            (objects.buffered(MAX_CONCURRENT_LOG_OBJECTS), Vec::new());
        while let Some((number, sections)) = objects.next().await {
            let sections = sections?.unwrap_or(vec![None]);
            if sections.contains(&None) {
                damaged_objects.push(format_log_name(number));
            }
            for (group, bytes) in sections.into_iter().flatten() {
                let Some(Ok(backup)) = backups.get_mut(&group) else { continue };
                backup.append_entries(&bytes)?;
            }
        }
        // Nothing has confirmed a recent object, so one that is lost is no damage.
        let recent_objects =
            stream::iter(self.recent_objects.iter().copied()).map(|(name, length)| {
                self.read_object(move || self.store.read_recent_object(name, length))
            });
        let mut recent_objects = recent_objects.buffered(MAX_CONCURRENT_READS);
        while let Some(sections) = recent_objects.try_next().await? {
            for section in sections.into_iter().flatten() {
                if let Some(Ok(backup)) = backups.get_mut(&section.group)
                    && backup.base.run_id == section.run_id
                {
                    backup.append_entries(&section.bytes)?;
                }
            }
        }
        let mut finished = BTreeMap::new();
        for (group, backup) in backups {
            let result = match backup.and_then(|it| Ok((it.editor.finish()?, it.sink))) {
                Ok((end, mut sink)) => {
                    Ok(sink.write_chunk(end).map(|()| sink).map_err(ArchiveError::Output)?)
                }
                Err(cause) => Err(cause),
            };
            finished.insert(group, result);
        }
        Ok(ArchivedBackups { backups: finished, damaged_objects })
    }

    async fn read_base<S: ChunkSink>(
        &self,
        group: GroupId,
        base: Base,
        mut sink: S,
    ) -> Result<Result<OpenBackup<S>, String>, ArchiveError> {
        let mut editor = BackupEditor::default();
        for index in 0..base.part_count {
            let name = PartName { group, first_object: base.first_object, base_id: base.id, index };
            let Some(part) = self.read_object(|| self.read_part(name)).await? else {
                return Ok(Err(format!("{} is missing or damaged", name.format())));
            };
            for chunk in part.chunks {
                match editor.filter_chunk(chunk) {
                    Ok(Some(chunk)) => sink.write_chunk(chunk).map_err(ArchiveError::Output)?,
                    Ok(None) => {}
                    Err(cause) => return Ok(Err(cause)),
                }
            }
        }
        Ok(Ok(OpenBackup { base, editor, sink }))
    }

    async fn read_part(&self, name: PartName) -> Result<BasePart, ArchiveError> {
        let text = name.format();
        let length = self.part_lengths.get(&text).filter(|it| (1..=MAX_RECORD_BYTES).contains(it));
        let length = length.ok_or_else(|| ArchiveError::Missing(text.clone()))?;
        let part = decode_record::<BasePart>(&self.store.read_range(&text, 0..*length).await?);
        let part = part.filter(|part| (part.base_id, part.index) == (name.base_id, name.index));
        part.ok_or(ArchiveError::Damaged(text))
    }

    /// Returns the sections of log object `number` that may continue `bases`, with `None` for a damaged one.
    async fn read_sections(
        &self,
        number: u64,
        bases: &BTreeMap<GroupId, Base>,
    ) -> Result<Vec<Option<(GroupId, Bytes)>>, ArchiveError> {
        let (header, record_length) = self.store.read_log_header(number).await?;
        let is_needed = |section: &Section| {
            let base = bases.get(&section.group);
            base.is_some_and(|base| base.run_id == section.run_id && base.first_object <= number)
        };
        self.store.read_sections(&header, record_length, is_needed).await
    }
}
