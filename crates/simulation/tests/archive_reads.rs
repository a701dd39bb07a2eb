//! A read of the log archive gives all that the archive holds, or fails.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_archiver::{ArchiveError, ArchiveReader};
use buttonwood_protocol::{NetworkId, NodeId, encode};
use buttonwood_runtime::simulation::SimulatedObjectStore;
use buttonwood_runtime::{BoxFuture, ObjectStore};
use buttonwood_simulation::{Cluster, Configuration, Workload};
use bytes::Bytes;
use parking_lot::Mutex;

/// Fails one read, and every later read of the same object.
struct FailingStore {
    inner: SimulatedObjectStore,
    /// The reads that still succeed, and then the failing object.
    state: Mutex<(usize, Option<String>)>,
}

impl ObjectStore for FailingStore {
    fn create_object(&self, _: &str, _: Bytes) -> BoxFuture<'static, io::Result<()>> {
        unreachable!("a reader writes nothing")
    }

    fn read_range(&self, name: &str, range: Range<u64>) -> BoxFuture<'static, io::Result<Bytes>> {
        let (remaining_count, failing_name) = &mut *self.state.lock();
        match remaining_count.checked_sub(1) {
            Some(count) => *remaining_count = count,
            None if failing_name.get_or_insert_with(|| name.to_owned()) == name => {
                return Box::pin(std::future::ready(Err(ErrorKind::ConnectionReset.into())));
            }
            None => {}
        }
        self.inner.read_range(name, range)
    }

    fn list_objects(&self, name: &str) -> BoxFuture<'static, io::Result<BTreeMap<String, u64>>> {
        self.inner.list_objects(name)
    }
}

/// Returns the cut and the backup from each group's newest base, encoded.
async fn read_archive(
    store: Arc<FailingStore>,
    network: NetworkId,
    skips_unreadable_objects: bool,
) -> Result<Vec<u8>, ArchiveError> {
    let reader = ArchiveReader::open_with(store, network, skips_unreadable_objects).await?;
    let groups = reader.list_groups().into_iter();
    let bases = groups.map(|group| (group, reader.find_base(group, 0).unwrap(), Vec::new()));
    Ok(encode(&(reader.get_cut(), reader.read_backups(bases.collect()).await?.backups)))
}

#[test]
fn no_failed_request_shortens_what_is_read_from_the_archive() {
    let mut cluster = Cluster::start(Configuration::new(2).with_archiver());
    let workload = Workload::start(&cluster);
    cluster.simulation.run_for(Duration::from_secs(8));
    drop(workload);
    let copy = SimulatedObjectStore::default();
    *copy.lock_objects() = cluster.object_store.lock_objects().clone();
    cluster.simulation.set_paused(cluster.get_machine(NodeId::Archiver), true);
    let mut read = |read_count, skips_unreadable_objects| {
        let inner = copy.clone().with_prefix("archiver/".into());
        let store = Arc::new(FailingStore { inner, state: Mutex::new((read_count, None)) });
        let reader_store = store.clone();
        let result = cluster.run_as_operator("reading the archive", move |client| {
            read_archive(reader_store, client.endpoint.get_network_id(), skips_unreadable_objects)
        });
        (result, store.state.lock().0)
    };
    let (expected, remaining_count) = read(usize::MAX, false);
    let (expected, read_count) = (expected.unwrap(), usize::MAX - remaining_count);
    for index in 0..read_count {
        match read(index, false).0 {
            Ok(found) => assert!(found == expected, "read {index} has changed the result"),
            Err(error) => assert!(matches!(error, ArchiveError::Unavailable { .. }), "{error}"),
        }
    }
    // The first read is of the newest log object.
    assert!(read_count > 10 && read(0, true).0.unwrap() != expected);
}
