//! [`ObjectDirectory`]: a backup's copy of the history that a group has in its object store.
//!
//! Each object is the file `objects/GROUP/NAME` beside the backup's file, with the name that it has in
//! the store. Objects never change, so backups in one directory share them.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use buttonwood_protocol::{GroupId, NodeId};
use buttonwood_replication::ObjectClient;
use buttonwood_runtime::{Backoff, BoxFuture, Host, ObjectStore, record_io_failure};
use buttonwood_storage::{ColdError, ColdSegment, ColdTier};
use buttonwood_transport::Endpoint;
use bytes::Bytes;
use futures::{TryStreamExt, stream};
use tokio::time::sleep;

use super::BackupError;
use crate::error::IoContext;
use crate::files::{
    SECRET_MODE, create_directory, get_parent, replace_file, sync_parent_directory,
};

const OBJECTS_DIRECTORY: &str = "objects";
/// In the directory of an assembled backup that leaves some objects to the store.
const PARTIAL_MARKER_FILE: &str = "others-in-store";
/// Each takes up to 8 MiB of memory.
const MAX_CONCURRENT_OBJECTS: usize = 4;
const MAX_RESTORE_ATTEMPTS: usize = 6;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct ObjectDirectory(PathBuf);

async fn process_segments<'a, F: Future<Output = Result<(), BackupError>>>(
    segments: &'a [ColdSegment],
    process: impl FnMut(&'a ColdSegment) -> F,
) -> Result<(), BackupError> {
    stream::iter(segments.iter().map(Ok))
        .try_for_each_concurrent(MAX_CONCURRENT_OBJECTS, process)
        .await
}

impl ObjectDirectory {
    /// Returns the directory of the backup of `group` whose file is at `backup_path`.
    pub fn new(backup_path: &Path, group: GroupId) -> Self {
        Self(get_parent(backup_path).join(OBJECTS_DIRECTORY).join(group.to_string()))
    }

    fn get_path(&self, segment: &ColdSegment) -> PathBuf {
        self.0.join(segment.get_object_name())
    }

    async fn has_intact_object(&self, segment: &ColdSegment) -> bool {
        self.read_object(segment).await.is_ok()
    }

    /// Durably adds the objects of `segments` that are missing or damaged: as links to the intact files
    /// of `base` where that is possible, and otherwise from the store of `replica`.
    pub async fn copy_objects(
        &self,
        segments: &[ColdSegment],
        base: Option<&Self>,
        endpoint: &Endpoint,
        replica: NodeId,
    ) -> Result<(), BackupError> {
        if segments.is_empty() {
            return Ok(());
        }
        create_directory(&self.0)?;
        let client = &ObjectClient::new(endpoint, replica);
        let copy_object = |segment| async move {
            let path = self.get_path(segment);
            if self.has_intact_object(segment).await {
                return Ok(());
            }
            if let Some(base) = base
                && base.has_intact_object(segment).await
                && fs::hard_link(base.get_path(segment), &path).is_ok()
            {
                return Ok(());
            }
            let bytes = client.fetch_object(segment).await;
            let bytes = bytes.map_err(|cause| BackupError::Unavailable { node: replica, cause })?;
            let segment = ColdSegment::clone(segment);
            let write = move || match segment.has_contents(&bytes) {
                true => Ok(replace_file(&path, &bytes, SECRET_MODE)?),
                false => Err(BackupError::Invalid(format!(
                    "{replica} has sent other bytes for {}",
                    path.display()
                ))),
            };
            endpoint.get_host().run_blocking(write).await
        };
        process_segments(segments, copy_object).await?;
        self.sync_directories()
    }

    /// Links or copies those objects of `segments` that one of `sources` has intact. Returns whether it
    /// now has all.
    pub async fn link_objects(
        &self,
        segments: &[ColdSegment],
        sources: &[Self],
    ) -> Result<bool, BackupError> {
        for source in sources {
            if !source.0.try_exists().with_path("read", &source.0)? {
                continue;
            }
            create_directory(&self.0)?;
            let link_object = |segment| async move {
                let path = self.get_path(segment);
                if path.try_exists().with_path("read", &path)? {
                    return Ok(());
                }
                match source.read_object(segment).await {
                    Ok(_) if fs::hard_link(source.get_path(segment), &path).is_ok() => Ok(()),
                    Ok(bytes) => Ok(replace_file(&path, &bytes, SECRET_MODE)?),
                    Err(BackupError::Invalid(_)) => Ok(()),
                    Err(error) => Err(error),
                }
            };
            process_segments(segments, link_object).await?;
            self.sync_directories()?;
        }
        Ok(segments.iter().all(|segment| self.get_path(segment).exists()))
    }

    /// As [`Self::link_objects`], and notes that any others are only in the store.
    pub async fn link_available_objects(
        &self,
        segments: &[ColdSegment],
        sources: &[Self],
    ) -> Result<(), BackupError> {
        if !self.link_objects(segments, sources).await? {
            create_directory(&self.0)?;
            replace_file(&self.0.join(PARTIAL_MARKER_FILE), &[], SECRET_MODE)?;
            self.sync_directories()?;
        }
        Ok(())
    }

    fn sync_directories(&self) -> Result<(), BackupError> {
        let entries = [&self.0.join(PARTIAL_MARKER_FILE), &self.0, get_parent(&self.0)];
        Ok(entries.into_iter().try_for_each(sync_parent_directory)?)
    }

    /// Splits `segments` into those that this directory should have, and those that it leaves to the store.
    fn partition_segments(&self, segments: &[ColdSegment]) -> (Vec<ColdSegment>, Vec<ColdSegment>) {
        let is_partial = self.0.join(PARTIAL_MARKER_FILE).exists();
        segments.iter().cloned().partition(|segment| !is_partial || self.get_path(segment).exists())
    }

    async fn read_object(&self, segment: &ColdSegment) -> Result<Bytes, BackupError> {
        let (path, segment) = (self.get_path(segment), segment.clone());
        let read = move || match fs::read(&path) {
            Ok(bytes) if segment.has_contents(&bytes) => Ok(bytes.into()),
            Ok(_) => Err(BackupError::Invalid(format!("{} is damaged", path.display()))),
            Err(error) if error.kind() == ErrorKind::NotFound => {
                Err(BackupError::Invalid(format!("{} is missing", path.display())))
            }
            Err(error) => Ok(Err(error).with_path("read", &path)?),
        };
        Host::real().run_blocking(read).await
    }

    pub async fn verify_objects(&self, segments: &[ColdSegment]) -> Result<(), BackupError> {
        let segments = &self.partition_segments(segments).0;
        process_segments(segments, |segment| async { self.read_object(segment).await.map(drop) })
            .await
    }

    /// Uploads each object of `segments` that the store of `host` lacks, and verifies all. It replaces none.
    /// Of those that are left to the store it verifies the oldest and the newest, which finds a lost or
    /// wrong bucket without reading years of history.
    pub async fn restore_objects(
        &self,
        segments: &[ColdSegment],
        host: Host,
    ) -> Result<(), BackupError> {
        let tier = &ColdTier::new(host);
        let (mut segments, stored_segments) = self.partition_segments(segments);
        segments.extend(stored_segments.first().into_iter().chain(stored_segments.last()).cloned());
        let restore_object = |segment| async move {
            // The group's other replicas upload the same objects meanwhile, which a store may refuse.
            let mut backoff = Backoff::new(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
            for _ in 1..MAX_RESTORE_ATTEMPTS {
                match self.restore_object(segment, tier).await {
                    Err(BackupError::ObjectStore(
                        ColdError::Unavailable { .. } | ColdError::Missing(_),
                    )) => sleep(backoff.take_delay()).await,
                    result => return result,
                }
            }
            self.restore_object(segment, tier).await
        };
        process_segments(&segments, restore_object).await
    }

    async fn restore_object(
        &self,
        segment: &ColdSegment,
        tier: &ColdTier,
    ) -> Result<(), BackupError> {
        match tier.download_segment(segment).await.map(drop) {
            Err(ColdError::Missing(_)) => {
                tier.upload_segment(segment, self.read_object(segment).await?).await?;
                Ok(tier.download_segment(segment).await.map(drop)?)
            }
            result => Ok(result?),
        }
    }
}

/// For the trial restore of a backup, which blocks its runtime anyway.
impl ObjectStore for ObjectDirectory {
    fn create_object(&self, _: &str, _: Bytes) -> BoxFuture<'static, io::Result<()>> {
        Box::pin(std::future::ready(Err(ErrorKind::ReadOnlyFilesystem.into())))
    }

    fn read_range(&self, name: &str, range: Range<u64>) -> BoxFuture<'static, io::Result<Bytes>> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        let result = File::open(self.0.join(name))
            .and_then(|file| file.read_exact_at(&mut bytes, range.start))
            .inspect_err(record_io_failure);
        Box::pin(std::future::ready(result.map(|()| bytes.into())))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    #[tokio::test]
    async fn a_restore_reports_an_object_that_is_altered_after_its_first_page() {
        let root = tempfile::tempdir().unwrap();
        let (store, mut bytes) = (ObjectDirectory(root.path().into()), vec![1; 1 << 20]);
        let segments = [ColdSegment::from_bytes(0, &bytes)];
        let restore_with = async |bytes: &[u8]| {
            fs::write(store.get_path(&segments[0]), bytes).unwrap();
            let host = Host::real().with_object_store(Some(Arc::new(store.clone())));
            store.restore_objects(&segments, host).await
        };
        restore_with(&bytes).await.unwrap();
        bytes[1 << 19] ^= 1;
        let result = restore_with(&bytes).await;
        assert!(
            matches!(result, Err(BackupError::ObjectStore(ColdError::Altered(_)))),
            "{result:?}"
        );
    }
}
