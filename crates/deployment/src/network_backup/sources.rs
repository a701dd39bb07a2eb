//! [`CopySet`]: the copies of groups that backups, the log archive and surviving disks hold, each as a
//! backup's file. It never writes to a source.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io, thread};

use buttonwood_archiver::{ArchiveError, ArchiveReader, ChunkSink, open_own_branch};
use buttonwood_chain::check_backup_holds_header;
use buttonwood_protocol::{
    ChainGenesis, Checkpoint, EpochHeader, GroupId, KeyHolder, NetworkId, NodeId,
};
use buttonwood_replication::export_directory;
use buttonwood_runtime::{Host, ObjectStore};
use buttonwood_storage::{ColdSegment, DataDirectory, DirectoryIdentity};
use futures::{StreamExt, TryStreamExt, stream};
use tempfile::TempDir;

use super::NetworkBackup;
use super::manifest::get_group_path;
use super::trial_thread::run_trial_step;
use crate::Deployment;
use crate::backup::{
    BackupError, BackupWriter, ObjectDirectory, TrialObjects, read_backup_group,
    unpack_backup_with_objects,
};
use crate::error::IoContext;
use crate::layout::{DATA_DIRECTORY, list_names};
use crate::membership_files::LEARNED_FILE;

const ARCHIVE_SOURCE: &str = "the log archive";
const IDENTITY_FILE: &str = "identity";
/// Bounds the memory and the temporary disk space of the replays.
const MAX_CONCURRENT_REPLAYS: usize = 32;

#[derive(Clone, Debug, Default)]
pub struct RecoverySources {
    /// Directories of a network's backup, and files of one replica's.
    pub backups: Vec<PathBuf>,
    /// Data directories of stopped hosts or replicas.
    pub disks: Vec<PathBuf>,
}

impl RecoverySources {
    /// Returns where each backup would have the objects of `group`.
    pub(super) fn list_object_directories(
        &self,
        group: GroupId,
    ) -> Result<Vec<ObjectDirectory>, BackupError> {
        let open_objects = |path: &PathBuf| match is_directory(path)? {
            true => Ok(ObjectDirectory::new(&get_group_path(path, group), group)),
            false => Ok(ObjectDirectory::new(path, group)),
        };
        self.backups.iter().map(open_objects).collect()
    }

    /// Returns the state directory of a replica of `group` on one of the disks, which has the addresses
    /// that the replica has learned.
    pub fn find_state_directory(&self, group: GroupId) -> Option<PathBuf> {
        let directories = self.disks.iter().flat_map(|it| find_data_directories(it)).flatten();
        let directories = directories.filter(|(node, _)| node.get_group() == Some(group));
        let parents = directories.map(|(_, directory)| directory.join(".."));
        parents
            .max_by_key(|it| fs::metadata(it.join(LEARNED_FILE)).and_then(|it| it.modified()).ok())
    }
}

/// The newest checkpoint that a source is known to have had, whether or not it still yields it.
#[derive(Clone)]
pub struct RecordedCut {
    pub sequence: u64,
    pub time_ms: u64,
    pub source: String,
}

#[derive(Clone)]
pub(super) struct GroupCopy {
    pub group: GroupId,
    /// Names the backup, the disk or the archive.
    pub source: String,
    pub path: PathBuf,
}

impl GroupCopy {
    pub fn is_archived(&self) -> bool {
        self.source == ARCHIVE_SOURCE
    }
}

pub(super) struct CopySet {
    network: NetworkId,
    scratch: TempDir,
    file_count: usize,
    archive: Option<ArchiveReader>,
    /// By group, how many of its bases in the archive have been read.
    read_base_counts: BTreeMap<GroupId, usize>,
    /// What could not be used, and why.
    pub problems: Vec<String>,
    pub recorded_cut: Option<RecordedCut>,
}

pub(super) fn get_concurrency() -> usize {
    thread::available_parallelism().map_or(1, usize::from).min(MAX_CONCURRENT_REPLAYS)
}

/// Only a fault of the data makes a source unusable. Any other failure could hide the newest cut.
pub(super) fn separate_damage<T>(
    result: Result<T, BackupError>,
) -> Result<Result<T, String>, BackupError> {
    match result {
        Err(BackupError::Invalid(cause)) => Ok(Err(cause)),
        result => result.map(Ok),
    }
}

fn convert_archive_error(error: ArchiveError) -> BackupError {
    match error {
        ArchiveError::Output(error) => {
            Err::<(), _>(error).with_action("write a copy from the log archive").unwrap_err().into()
        }
        ArchiveError::OtherNetwork(_)
        | ArchiveError::UnknownRecovery { .. }
        | ArchiveError::MissingMarker { .. } => BackupError::Invalid(error.to_string()),
        error => BackupError::Archive(error),
    }
}

/// Unlike [`Path::is_dir`], it fails if the file system does not tell.
fn is_directory(path: &Path) -> Result<bool, BackupError> {
    let metadata = ignore_absence(fs::metadata(path)).with_path("read", path)?;
    Ok(metadata.is_some_and(|metadata| metadata.is_dir()))
}

fn ignore_absence<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    use io::ErrorKind::{NotADirectory, NotFound};
    match result {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory) => Ok(None),
        result => result.map(Some),
    }
}

fn copy_directory(source: &Path, target: &Path) -> io::Result<()> {
    fs::create_dir_all(target)?;
    fs::read_dir(source)?.try_for_each(|entry| {
        let path = entry?.path();
        let copy = target.join(path.file_name().expect("an entry has a name"));
        if fs::metadata(&path)?.is_dir() {
            copy_directory(&path, &copy)
        } else {
            fs::copy(&path, copy).map(drop)
        }
    })
}

/// Returns the replicas' data directories in `path`, which is one of them or a host's.
fn find_data_directories(path: &Path) -> Result<Vec<(NodeId, PathBuf)>, BackupError> {
    let names = list_names(path).with_path("list", path)?;
    let children = names.iter().map(|name| path.join(name).join(DATA_DIRECTORY));
    let candidates = [path.to_owned(), path.join(DATA_DIRECTORY)].into_iter().chain(children);
    let mut directories = Vec::new();
    for directory in candidates {
        if !is_directory(&directory)? {
            continue;
        }
        let identity_path = directory.join(IDENTITY_FILE);
        let identity =
            ignore_absence(fs::read(&identity_path)).with_path("read", &identity_path)?;
        let identity = identity.unwrap_or_default();
        let identity = String::from_utf8_lossy(&identity);
        let name = identity.lines().find_map(|line| line.strip_prefix("node="));
        // A replica restores a damaged identity file, whose directory still has its node's name.
        let parent_name = directory.parent().and_then(|parent| parent.file_name()?.to_str());
        let node: Option<NodeId> =
            name.into_iter().chain(parent_name).find_map(|name| name.parse().ok());
        directories.extend(node.filter(|it| it.get_group().is_some()).map(|it| (it, directory)));
    }
    if directories.is_empty() {
        return Err(BackupError::Invalid(format!("{} holds no replica's data", path.display())));
    }
    Ok(directories)
}

/// Writes the backup `path` from a copy of the data directory `source`.
async fn export_disk(
    source: PathBuf,
    identity: DirectoryIdentity,
    path: PathBuf,
) -> Result<(), BackupError> {
    run_trial_step(async move || {
        let (host, copy) = (Host::real(), path.with_extension("data"));
        let lock = match host.get_file_system().lock_directory(&source) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                let cause = format!("a replica runs on {}; stop its host", source.display());
                return Err(BackupError::Exists(cause));
            }
            result => result.with_path("lock", &source)?,
        };
        copy_directory(&source, &copy).with_path("copy", &source)?;
        drop(lock);
        let opened = DataDirectory::open(&host, &copy, identity);
        let directory = opened.map_err(|error| BackupError::Invalid(error.to_string()))?;
        let (mut writer, mut write_result) = (BackupWriter::create(&path, identity)?, Ok(()));
        let export = export_directory(&directory, |chunk| {
            write_result = writer.write_chunk(chunk);
            write_result.as_ref().map_err(ToString::to_string).copied()
        });
        let export_result = export.await;
        write_result.with_path("write", &path)?;
        fs::remove_dir_all(&copy).with_path("remove", &copy)?;
        export_result.map_err(BackupError::Invalid)?;
        writer.persist(&path).map(drop)
    })
    .await
}

impl CopySet {
    /// Its files are in a temporary directory under `parent`.
    pub fn create(network: NetworkId, parent: &Path) -> Result<Self, BackupError> {
        let scratch = TempDir::with_prefix_in(".restore-", parent).with_path("write in", parent)?;
        let (file_count, archive, read_base_counts, problems, recorded_cut) = Default::default();
        Ok(Self { network, scratch, file_count, archive, read_base_counts, problems, recorded_cut })
    }

    fn record_cut(&mut self, sequence: u64, time_ms: u64, source: &str) {
        if self.recorded_cut.as_ref().is_none_or(|cut| cut.time_ms < time_ms) {
            self.recorded_cut = Some(RecordedCut { sequence, time_ms, source: source.to_owned() });
        }
    }

    pub fn get_identity(&self, group: GroupId) -> DirectoryIdentity {
        DirectoryIdentity { network: self.network, node: NodeId::Replica { group, index: 0 } }
    }

    pub fn allocate_copy(&mut self, group: GroupId, source: String) -> GroupCopy {
        self.file_count += 1;
        let path = self.scratch.path().join(format!("{group}-{}.backup", self.file_count));
        GroupCopy { group, source, path }
    }

    pub fn report_problem(&mut self, copy: &GroupCopy, cause: &str) {
        self.problems.push(format!("{} from {}: {cause}", copy.group, copy.source));
    }

    /// Fails if `deployment` has no archiver, or its store does not answer.
    pub async fn open_archive(
        &mut self,
        deployment: &Deployment,
        skips_unreadable_objects: bool,
    ) -> Result<(), BackupError> {
        let node = deployment.load_node(NodeId::Archiver)?;
        let store = node.attach_object_store(Host::real()).get_object_store().cloned();
        let store = store.expect("a validated archiver has an object store");
        let keys = deployment.read_registry()?.list_keys(KeyHolder::Aggregator);
        let store =
            open_own_branch(store, self.network, &keys).await.map_err(convert_archive_error)?;
        let reader = ArchiveReader::open_with(store, self.network, skips_unreadable_objects).await;
        let reader = reader.map_err(convert_archive_error)?;
        if let Some(cut) = reader.get_cut() {
            self.record_cut(cut.sequence, cut.time_ms, ARCHIVE_SOURCE);
        }
        self.archive = Some(reader);
        Ok(())
    }

    /// Returns the copies of the groups for which `is_needed` holds.
    pub async fn read_sources(
        &mut self,
        sources: &RecoverySources,
        is_needed: impl Fn(GroupId) -> bool,
    ) -> Result<Vec<GroupCopy>, BackupError> {
        let mut copies = Vec::new();
        for path in &sources.backups {
            let source = format!("backup {}", path.display());
            let files = if is_directory(path)? {
                let manifest = NetworkBackup::open(path, Some(self.network))?.manifest;
                let Checkpoint { sequence, time_ms, .. } = manifest.cut;
                self.record_cut(sequence, time_ms, &source);
                let groups = manifest.file_hashes.into_keys();
                Vec::from_iter(groups.map(|group| (group, get_group_path(path, group))))
            } else {
                vec![(read_backup_group(path)?, path.clone())]
            };
            let files = files.into_iter().filter(|(group, _)| is_needed(*group));
            copies.extend(files.map(|(group, path)| GroupCopy {
                group,
                source: source.clone(),
                path,
            }));
        }
        let mut exports = Vec::new();
        for path in &sources.disks {
            for (node, directory) in find_data_directories(path)? {
                let Some(group) = node.get_group().filter(|group| is_needed(*group)) else {
                    continue;
                };
                let copy = self.allocate_copy(group, format!("disk {}", path.display()));
                let identity = DirectoryIdentity { network: self.network, node };
                exports.push(async move {
                    let result = export_disk(directory, identity, copy.path.clone()).await;
                    separate_damage(result).map(|result| (copy, result))
                });
            }
        }
        let exports = stream::iter(exports).buffered(get_concurrency());
        for (copy, result) in exports.try_collect::<Vec<_>>().await? {
            match result {
                Ok(()) => copies.push(copy),
                Err(cause) => self.report_problem(&copy, &cause),
            }
        }
        Ok(copies)
    }

    pub fn has_archived_cut(&self) -> bool {
        self.archive.as_ref().is_some_and(|archive| archive.get_cut().is_some())
    }

    pub fn list_archived_groups(&self) -> Vec<GroupId> {
        self.archive.iter().flat_map(ArchiveReader::list_groups).collect()
    }

    /// Returns for each of `groups` a copy from its newest intact base that has not been read yet.
    pub async fn read_next_bases(
        &mut self,
        mut groups: Vec<GroupId>,
    ) -> Result<Vec<GroupCopy>, BackupError> {
        let mut copies = Vec::new();
        while !groups.is_empty() {
            let (mut bases, mut pending) = (Vec::new(), BTreeMap::new());
            for group in groups.drain(..) {
                let count = self.read_base_counts.entry(group).or_default();
                let base = self.archive.as_ref().and_then(|it| it.find_base(group, *count));
                let Some(base) = base else { continue };
                *count += 1;
                let copy = self.allocate_copy(group, ARCHIVE_SOURCE.to_owned());
                bases.push((
                    group,
                    base,
                    BackupWriter::create(&copy.path, self.get_identity(group))?,
                ));
                pending.insert(group, copy);
            }
            let Some(archive) = &self.archive else { break };
            let read = archive.read_backups(bases).await.map_err(convert_archive_error)?;
            let damage = read.damaged_objects.iter();
            self.problems.extend(
                damage.map(|name| format!("{name} of the log archive is missing or damaged")),
            );
            for ((group, result), copy) in read.backups.into_iter().zip(pending.into_values()) {
                match result {
                    Ok(writer) => copies.push(writer.persist(&copy.path).map(|_| copy)?),
                    Err(cause) => {
                        self.report_problem(&copy, &cause);
                        groups.push(group);
                    }
                }
            }
        }
        Ok(copies)
    }

    /// Returns the objects that `copy` needs, and what `inspect` finds in a trial restore of it.
    pub async fn inspect_copy<T: Send + 'static>(
        &self,
        copy: &GroupCopy,
        inspect: impl AsyncFnOnce(&DataDirectory) -> Result<T, String> + Send + 'static,
    ) -> Result<Result<(Vec<ColdSegment>, T), String>, BackupError> {
        self.inspect_copy_with_objects(copy, None, inspect).await
    }

    /// Returns the cause if `copy` cannot be brought to `header`. A rewind to it may read `objects`.
    pub async fn check_header(
        &self,
        copy: &GroupCopy,
        objects: TrialObjects,
        genesis: Arc<ChainGenesis>,
        header: EpochHeader,
    ) -> Result<Result<(), String>, BackupError> {
        let inspect = async move |directory: &DataDirectory| {
            check_backup_holds_header(directory, &genesis, &header).await
        };
        let store = Arc::new(objects.clone());
        match self.inspect_copy_with_objects(copy, Some(store), inspect).await? {
            Ok(_) => Ok(Ok(())),
            Err(cause) => objects.check_store().map(|()| Err(cause)),
        }
    }

    async fn inspect_copy_with_objects<T: Send + 'static>(
        &self,
        copy: &GroupCopy,
        store: Option<Arc<dyn ObjectStore>>,
        inspect: impl AsyncFnOnce(&DataDirectory) -> Result<T, String> + Send + 'static,
    ) -> Result<Result<(Vec<ColdSegment>, T), String>, BackupError> {
        let (path, identity) = (copy.path.clone(), self.get_identity(copy.group));
        if !path.try_exists().with_path("read", &path)? {
            return Ok(Err(format!("{} is missing", path.display())));
        }
        let parent = self.scratch.path().to_owned();
        let trial = run_trial_step(async move || {
            let trial = unpack_backup_with_objects(&path, identity, &parent, store).await?;
            let value = inspect(&trial.data_directory).await.map_err(BackupError::Invalid)?;
            Ok((trial.cold_segments.clone(), value))
        });
        separate_damage(trial.await)
    }
}
