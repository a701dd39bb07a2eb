//! *Recent objects*: the chains' entries that wait for the next log object. A certificate does not wait for the
//! archive, so they are the only copy of a lost chain's last epochs if the archiver dies too. No cut counts them.

use std::convert::Infallible;
use std::time::Duration;

use futures::{StreamExt, stream};
use tokio::time::{MissedTickBehavior, interval};

use crate::format::{
    RECENT_DIRECTORY, RecentName, RecentObject, RecentSection, decode_record, encode_record,
};
use crate::session::Session;
use crate::store::{ArchiveError, ArchiveStore, MAX_RECORD_BYTES};

const RECENT_INTERVAL: Duration = Duration::from_millis(100);
/// Bounds what a start reads after the log objects have been failing.
const MAX_OBJECTS_PER_LOG_OBJECT: u64 = 32;
pub(crate) const MAX_CONCURRENT_READS: usize = 8;
const MAX_READ_ATTEMPTS: usize = 3;

impl ArchiveStore {
    /// Lists in ascending order, with their lengths, those that may continue the log objects before `next_object`.
    pub async fn list_recent_objects(
        &self,
        next_object: u64,
    ) -> Result<Vec<(RecentName, u64)>, ArchiveError> {
        let objects = self.list_objects(RECENT_DIRECTORY).await?.into_iter();
        let objects =
            objects.filter_map(|(name, length)| Some((RecentName::parse(&name)?, length)));
        // The last log object may have been damaged on its way.
        Ok(objects.filter(|(name, _)| name.log_object + 1 >= next_object).collect())
    }

    pub async fn read_recent_object(
        &self,
        name: RecentName,
        length: u64,
    ) -> Result<Vec<RecentSection>, ArchiveError> {
        let name = name.format();
        let bytes = self.read_range(&name, 0..length.clamp(1, MAX_RECORD_BYTES)).await?;
        let object = decode_record::<RecentObject>(&bytes);
        object.map(|object| object.sections).ok_or(ArchiveError::Damaged(name))
    }
}

impl Session {
    /// Adds the entries that the previous session has left to the next log object. Returns an unused name.
    pub async fn adopt_recent_objects(&self) -> Result<RecentName, ArchiveError> {
        let log_object = self.state.lock().next_object;
        let objects = self.store.list_recent_objects(log_object).await?;
        let index = objects.iter().map(|(name, _)| name.index + 1).max().unwrap_or(0);
        let reads = stream::iter(objects).map(|(name, length)| async move {
            for _ in 0..MAX_READ_ATTEMPTS {
                if let Ok(sections) = self.store.read_recent_object(name, length).await {
                    return sections;
                }
            }
            tracing::warn!(name = name.format(), "a recent object cannot be read");
            Vec::new()
        });
        let mut reads = reads.buffered(MAX_CONCURRENT_READS);
        while let Some(sections) = reads.next().await {
            sections.into_iter().for_each(|it| self.state.lock().adopt_recent_section(it));
        }
        Ok(RecentName { log_object, index })
    }

    /// Repeats no upload: the next log object has the same entries, and reports a store that fails.
    pub async fn write_recent_objects(&self, mut name: RecentName) -> Infallible {
        let (mut ticks, mut end_index) =
            (interval(RECENT_INTERVAL), name.index + MAX_OBJECTS_PER_LOG_OBJECT);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            ticks.tick().await;
            let (log_object, sections) = {
                let mut state = self.state.lock();
                (state.next_object, state.take_recent_sections())
            };
            if std::mem::replace(&mut name.log_object, log_object) != log_object {
                end_index = name.index + MAX_OBJECTS_PER_LOG_OBJECT;
            }
            if sections.is_empty() || name.index == end_index {
                continue;
            }
            let encode = move || encode_record(&RecentObject { sections });
            let bytes = self.context.get_host().run_blocking(encode).await;
            if let Err(error) = self.store.create_object(&name.format(), bytes.into()).await {
                tracing::debug!(%error, "cannot write a recent object");
            }
            name.index += 1;
        }
    }
}
