//! [`Branches`]: keeps apart the archives of the aggregator's histories.
//!
//! A rehearsal of a recovery has the network's credentials, and its archiver cannot know whether the original
//! history still runs. So each later history writes only to a *branch* of its own, which inherits the objects
//! before its `first_object`. The first history has the root. See `journal/replication/archive-branches.md`.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::iter::successors;
use std::ops::Range;
use std::sync::Arc;

use buttonwood_protocol::{NetworkId, PublicKey};
use buttonwood_runtime::{BoxFuture, ObjectStore};
use bytes::Bytes;
use futures::future::try_join_all;

use crate::format::{BRANCH_DIRECTORY, Branch, parse_object_number};
use crate::store::{ArchiveError, ArchiveStore};

/// The archive's root, and the branches whose markers it had when it was listed.
pub(crate) struct Branches {
    root: Arc<dyn ObjectStore>,
    network: NetworkId,
    /// In ascending order of `first_object`.
    pub markers: Vec<Branch>,
}

impl Branches {
    pub async fn list(
        root: Arc<dyn ObjectStore>,
        network: NetworkId,
    ) -> Result<Self, ArchiveError> {
        let names = ArchiveStore::new(root.clone(), network).list_objects(BRANCH_DIRECTORY).await?;
        let markers = names.keys().filter_map(|name| Branch::parse_marker_name(name)).collect();
        Ok(Self { root, network, markers })
    }

    pub fn find_by_history(&self, history_id: u64) -> Option<Branch> {
        self.markers.iter().rfind(|branch| branch.history_id == history_id).copied()
    }

    /// Returns the newest branch that began under one of `aggregator_keys`, or `None` for the root.
    pub fn find_by_keys(&self, aggregator_keys: &[PublicKey]) -> Option<Branch> {
        let candidates = self.markers.iter().filter_map(|branch| {
            let key_index = aggregator_keys.iter().position(|key| *key == branch.aggregator_key)?;
            Some(((key_index, self.list_lineage(Some(*branch)).len()), *branch))
        });
        candidates.max_by_key(|(order, _)| *order).map(|(_, branch)| branch)
    }

    /// Returns `branch` and its ancestors without the root, newest first.
    fn list_lineage(&self, branch: Option<Branch>) -> Vec<Branch> {
        let lineage = successors(branch, |child| self.find_by_history(child.parent_history_id?));
        lineage.take(self.markers.len() + 1).collect()
    }

    fn open_objects(&self, branch: Option<Branch>) -> Arc<dyn ObjectStore> {
        let (mut directories, mut end_object) = (Vec::new(), u64::MAX);
        for branch in self.list_lineage(branch) {
            directories.push((branch.format_prefix(), branch.first_object..end_object));
            end_object = end_object.min(branch.first_object);
        }
        directories.push((String::new(), 0..end_object));
        Arc::new(BranchStore { root: self.root.clone(), directories })
    }

    /// Returns the archive as `branch` sees it. `None` is the root.
    pub fn open_store(&self, branch: Option<Branch>) -> ArchiveStore {
        ArchiveStore::new(self.open_objects(branch), self.network)
    }

    /// Returns the history id and the first log object of a branch that has no marker and may be newer than `own`.
    async fn find_unmarked_branch(
        &self,
        own: Option<Branch>,
    ) -> Result<Option<(u64, u64)>, ArchiveError> {
        let names = ArchiveStore::new(self.root.clone(), self.network).list_objects("").await?;
        let mut first_objects = BTreeMap::new();
        for (history_id, number) in names.keys().filter_map(|name| Branch::parse_log_name(name)) {
            first_objects.entry(history_id).or_insert(number);
        }
        // A branch with a log object has a catalog that is newer than those of its ancestors.
        if own.is_some_and(|branch| first_objects.contains_key(&branch.history_id)) {
            let lineage = self.list_lineage(own);
            first_objects
                .retain(|id, _| lineage.iter().all(|it| it.parent_history_id != Some(*id)));
        }
        let unmarked =
            first_objects.into_iter().filter(|(id, _)| self.find_by_history(*id).is_none());
        Ok(unmarked.max_by_key(|(_, first_object)| *first_object))
    }
}

/// Returns the archive of the network whose registry lists `aggregator_keys`, oldest first.
///
/// It fails if that archive has ended where a branch of another key begins: the registry may then lack a recovery.
/// It also fails if a branch that may be newer has lost its marker.
pub async fn open_own_branch(
    root: Arc<dyn ObjectStore>,
    network: NetworkId,
    aggregator_keys: &[PublicKey],
) -> Result<Arc<dyn ObjectStore>, ArchiveError> {
    let branches = Branches::list(root, network).await?;
    let own = branches.find_by_keys(aggregator_keys);
    let own_history_id = own.map(|branch| branch.history_id);
    if let Some((history_id, first_object)) = branches.find_unmarked_branch(own).await? {
        let aggregator_key = *aggregator_keys.last().expect("a registry has an aggregator key");
        let parent_history_id = own_history_id;
        let branch = Branch { first_object, history_id, parent_history_id, aggregator_key };
        let (prefix, marker) = (branch.format_prefix(), branch.format_marker_name());
        return Err(ArchiveError::MissingMarker { prefix, marker });
    }
    let child = branches.markers.iter().rfind(|it| it.parent_history_id == own_history_id);
    if let Some(child) = child {
        let numbers = branches.open_store(own).list_log_numbers().await?;
        if numbers.last().is_none_or(|number| *number < child.first_object) {
            let (key, marker) = (child.aggregator_key, child.format_marker_name());
            return Err(ArchiveError::UnknownRecovery {
                key,
                prefix: child.format_prefix(),
                marker,
            });
        }
    }
    Ok(branches.open_objects(own))
}

/// Maps each object to the branch that has its number. Other names are the root's.
struct BranchStore {
    root: Arc<dyn ObjectStore>,
    /// Each prefix with its object numbers. All but the first are inherited, and read-only.
    directories: Vec<(String, Range<u64>)>,
}

impl BranchStore {
    /// Returns the name in the root, and whether the object is inherited.
    fn resolve_name(&self, name: &str) -> (String, bool) {
        let index = parse_object_number(name).and_then(|number| {
            self.directories.iter().position(|(_, numbers)| numbers.contains(&number))
        });
        let prefix = index.map_or("", |index| &self.directories[index].0);
        (format!("{prefix}{name}"), index > Some(0))
    }

    fn change_object(
        &self,
        name: &str,
        send_request: impl FnOnce(&str) -> BoxFuture<'static, io::Result<()>>,
    ) -> BoxFuture<'static, io::Result<()>> {
        match self.resolve_name(name) {
            (name, false) => send_request(&name),
            (name, true) => {
                let cause = format!("{name} belongs to an earlier history");
                Box::pin(async { Err(io::Error::new(ErrorKind::PermissionDenied, cause)) })
            }
        }
    }
}

impl ObjectStore for BranchStore {
    fn create_object(&self, name: &str, contents: Bytes) -> BoxFuture<'static, io::Result<()>> {
        self.change_object(name, |name| self.root.create_object(name, contents))
    }

    fn delete_object(&self, name: &str) -> BoxFuture<'static, io::Result<()>> {
        self.change_object(name, |name| self.root.delete_object(name))
    }

    fn read_range(&self, name: &str, range: Range<u64>) -> BoxFuture<'static, io::Result<Bytes>> {
        self.root.read_range(&self.resolve_name(name).0, range)
    }

    fn list_objects(
        &self,
        directory: &str,
    ) -> BoxFuture<'static, io::Result<BTreeMap<String, u64>>> {
        let listings = self.directories.iter().cloned().map(|(prefix, numbers)| {
            let listing = self.root.list_objects(&format!("{prefix}{directory}"));
            async move {
                let objects = listing.await?.into_iter().filter_map(|(name, length)| {
                    let name = name.strip_prefix(&prefix)?;
                    let is_visible = parse_object_number(name)
                        .map_or(prefix.is_empty(), |number| numbers.contains(&number));
                    is_visible.then(|| (name.to_owned(), length))
                });
                io::Result::Ok(Vec::from_iter(objects))
            }
        });
        let listings = try_join_all(listings);
        Box::pin(async { Ok(listings.await?.into_iter().flatten().collect()) })
    }
}

#[cfg(test)]
mod tests {
    use buttonwood_runtime::simulation::SimulatedObjectStore;

    use super::*;
    use crate::format::format_log_name;

    const NETWORK: NetworkId = NetworkId([1; 32]);
    const KEYS: [PublicKey; 3] = [PublicKey([0; 32]), PublicKey([1; 32]), PublicKey([2; 32])];

    /// Creates `branch`, and its log objects `numbers`, whose one byte is its history's id.
    async fn write_objects(
        root: &Arc<dyn ObjectStore>,
        branch: Option<Branch>,
        numbers: Range<u64>,
    ) {
        let store = Branches::list(root.clone(), NETWORK).await.unwrap().open_store(branch);
        let contents = Bytes::from(vec![branch.map_or(0, |it| it.history_id as u8)]);
        let marker = branch.map(|it| it.format_marker_name());
        for name in marker.into_iter().chain(numbers.map(format_log_name)) {
            store.write_object(&name, contents.clone()).await.unwrap();
        }
    }

    async fn read_writers(root: &Arc<dyn ObjectStore>, keys: &[PublicKey]) -> Option<Vec<u8>> {
        let store = open_own_branch(root.clone(), NETWORK, keys).await.ok()?;
        let mut writers = Vec::new();
        for name in store.list_objects("log").await.unwrap().keys() {
            writers.push(store.read_range(name, 0..1).await.unwrap()[0]);
        }
        Some(writers)
    }

    fn build_branch(history_id: u64, parent_history_id: Option<u64>, first_object: u64) -> Branch {
        let aggregator_key = KEYS[history_id as usize];
        Branch { first_object, history_id, parent_history_id, aggregator_key }
    }

    #[tokio::test(start_paused = true)]
    async fn a_branch_reads_but_cannot_change_the_objects_of_its_ancestors() {
        let root: Arc<dyn ObjectStore> = Arc::new(SimulatedObjectStore::default());
        let (child, grandchild) = (build_branch(1, None, 2), build_branch(2, Some(1), 3));
        write_objects(&root, None, 0..4).await;
        write_objects(&root, Some(child), 2..5).await;
        write_objects(&root, Some(grandchild), 3..5).await;
        assert_eq!(read_writers(&root, &KEYS[..1]).await.unwrap(), [0, 0, 0, 0]);
        assert_eq!(read_writers(&root, &KEYS[..2]).await.unwrap(), [0, 0, 1, 1, 1]);
        assert_eq!(read_writers(&root, &KEYS).await.unwrap(), [0, 0, 1, 2, 2]);

        let store = open_own_branch(root.clone(), NETWORK, &KEYS).await.unwrap();
        for number in 0..5 {
            assert_eq!(store.delete_object(&format_log_name(number)).await.is_ok(), number >= 3);
        }
        assert_eq!(read_writers(&root, &KEYS[..2]).await.unwrap(), [0, 0, 1, 1, 1]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_lost_marker_hides_no_newer_branch() {
        let root: Arc<dyn ObjectStore> = Arc::new(SimulatedObjectStore::default());
        let (child, grandchild) = (build_branch(1, None, 2), build_branch(2, Some(1), 3));
        write_objects(&root, None, 0..2).await;
        for (branch, keys) in [(child, &KEYS[..2]), (grandchild, &KEYS[..])] {
            write_objects(&root, Some(branch), branch.first_object..branch.first_object + 1).await;
            root.delete_object(&branch.format_marker_name()).await.unwrap();
            let result = open_own_branch(root.clone(), NETWORK, keys).await;
            let Err(ArchiveError::MissingMarker { marker, .. }) = result else {
                panic!("expected MissingMarker for {branch:?}");
            };
            assert_eq!(marker, branch.format_marker_name());
            root.create_object(&marker, Bytes::new()).await.unwrap();
        }
        assert_eq!(read_writers(&root, &KEYS).await.unwrap(), [0, 0, 1, 2]);

        root.delete_object(&child.format_marker_name()).await.unwrap();
        assert_eq!(read_writers(&root, &KEYS).await.unwrap().last(), Some(&2));
    }

    #[tokio::test(start_paused = true)]
    async fn a_registry_that_may_lack_a_recovery_gets_no_older_archive() {
        let root: Arc<dyn ObjectStore> = Arc::new(SimulatedObjectStore::default());
        write_objects(&root, None, 0..2).await;
        write_objects(&root, Some(build_branch(1, None, 2)), 2..4).await;
        assert_eq!(read_writers(&root, &KEYS[..1]).await, None);
        write_objects(&root, None, 2..3).await;
        assert_eq!(read_writers(&root, &KEYS[..1]).await.unwrap(), [0, 0, 0]);
    }
}
