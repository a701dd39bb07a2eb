//! The invariant of the log archive: each cut that the archiver calls complete can be assembled from the
//! objects that the store holds at that moment. No fault of the simulation damages an object later.

use std::sync::Arc;
use std::time::Duration;

use buttonwood_archiver::fetch_archive_status;
use buttonwood_protocol::NodeId;
use buttonwood_runtime::simulation::SimulatedObjectStore;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::Cluster;
use crate::disaster::{assemble_backup, read_archive_in};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(3);
/// Bounds the memory and the replays of one check.
const MAX_SAMPLE_COUNT: usize = 16;

/// The time of each reported cut, with a copy of the store.
type Samples = Vec<(u64, SimulatedObjectStore)>;

/// Samples the archiver's status until it is checked.
pub struct ArchiveMonitor(Arc<Mutex<Option<Samples>>>);

impl ArchiveMonitor {
    pub fn start(cluster: &Cluster) -> Self {
        let shared = Arc::new(Mutex::new(Some(Samples::new())));
        let (store, samples) = (cluster.object_store.clone(), shared.clone());
        cluster.spawn_task(NodeId::Operator, async move |client| {
            loop {
                let status = fetch_archive_status(&client.endpoint).await;
                let time_ms = status.ok().and_then(|status| status.complete_cut_time_ms);
                match (&mut *samples.lock(), time_ms) {
                    (None, _) => return,
                    (Some(samples), Some(time_ms)) if samples.len() < MAX_SAMPLE_COUNT => {
                        let copy = SimulatedObjectStore::default();
                        *copy.lock_objects() = store.lock_objects().clone();
                        samples.push((time_ms, copy.with_prefix("archiver/".to_owned())));
                    }
                    _ => {}
                }
                sleep(SAMPLE_INTERVAL).await;
            }
        });
        Self(shared)
    }

    /// Returns the number of cuts. The deployment must have the keys under which they were reported.
    ///
    /// # Panics
    /// If a copy of the store has no cut with every chain that is as new as the reported one.
    pub fn check_cuts(self, cluster: &mut Cluster) -> usize {
        let samples = self.0.lock().take().expect("only this call takes the samples");
        for (time_ms, store) in &samples {
            let copies = read_archive_in(cluster, store.clone());
            let assembled_ms = assemble_backup(cluster, copies).0.checkpoint.time_ms;
            assert!(
                assembled_ms >= *time_ms,
                "the archiver has reported a complete cut at {time_ms} ms, but the archive ends at {assembled_ms} ms"
            );
        }
        let counters = &mut cluster.observations.lock().counters;
        counters.add_count("run: complete cuts assembled", samples.len() as u64);
        samples.len()
    }
}
