//! History that moves to an object store which is slow, down, full or wrong, while replicas crash.

use std::path::Path;
use std::time::Duration;

use buttonwood_replication::{Replica, ReplicationSettings, StoragePart};
use buttonwood_runtime::FileSystem;
use buttonwood_runtime::simulation::ObjectStoreFault::{self, *};
use buttonwood_runtime::simulation::{Failure, ProcessStatus, SimulatedDisk, SimulatedObjectStore};
use buttonwood_storage::{ColdStatus, StorageError};

use crate::cluster::{Cluster, build_small_settings};
use crate::history::{History, fetch_ids};

const ARCHIVE: &str = "data/state/generation-0/archive-00000000";
/// Those of `commit_commands`, with their block headers.
const RECORD_BYTES: u64 = 1008;

fn start_cluster(seed: u64) -> (Cluster, SimulatedObjectStore) {
    let settings = ReplicationSettings {
        offload_delay_ms: 500,
        min_segment_bytes: 4 * RECORD_BYTES,
        ..build_small_settings()
    };
    let (mut cluster, store) =
        (Cluster::start(seed, Default::default(), settings), Default::default());
    (0..3).for_each(|index| {
        cluster.set_object_store(index, Some(SimulatedObjectStore::clone(&store)))
    });
    cluster.initialize_group(0).unwrap();
    cluster.wait_for_leader(&[0]);
    (cluster, store)
}

impl Cluster {
    fn set_object_store(&mut self, index: usize, store: Option<SimulatedObjectStore>) {
        self.object_stores.lock().unwrap()[index] = store;
        self.simulation.restart_process(self.machines[index]);
        self.wait_until(|cluster| cluster.get_role(index).is_some());
    }

    fn get_cold_status(&mut self, index: usize) -> ColdStatus {
        *self.get_status(index).cold
    }

    fn try_read_history(&mut self, machine: usize) -> Result<Vec<u64>, StorageError> {
        let read = |replica: Replica<History>| async move { fetch_ids(&replica).await };
        self.wait_for_task(self.spawn_on_replica(machine, read))
    }

    /// Commits until the first `record_count` records are cold, and each replica has flushed twice more.
    fn wait_until_cold(&mut self, record_count: u64) {
        self.wait_until(|cluster| {
            cluster.commit_on_leader(1);
            cluster.run_for_ms(200);
            (0..3).all(|index| {
                cluster.get_cold_status(index).totals.byte_count >= record_count * RECORD_BYTES
            })
        });
        for _ in 0..3 {
            self.commit_on_leader(13);
            self.run_for_ms(700);
        }
    }

    fn commit_on_leader(&mut self, command_count: usize) {
        let leader = self.wait_for_leader(&[0, 1, 2]);
        self.commit_commands(leader, command_count);
    }

    fn commit_mebibytes(&mut self, count: usize) {
        for _ in 0..count {
            let task = self.spawn_proposal(0, 1 << 20);
            self.wait_for_task(task).unwrap();
        }
    }

    fn has_deleted_first_record(&self, machine: usize) -> bool {
        let archive =
            self.simulation.get_disk(self.machines[machine]).read_file(Path::new(ARCHIVE));
        archive.unwrap().unwrap()[..RECORD_BYTES as usize].iter().all(|byte| *byte == 0)
    }

    /// Lets the cache of pages expire.
    fn wait_for_empty_cache(&mut self) {
        self.run_for_ms(7_000);
    }
}

#[test]
fn old_records_leave_every_disk_and_read_the_same() {
    let (mut cluster, store) = start_cluster(1);
    cluster.commit_commands(0, 300);
    cluster.wait_until_cold(300);
    assert!((0..3).all(|machine| cluster.has_deleted_first_record(machine)));
    cluster.assert_converged(&[0, 1, 2]);
    cluster.run_for_ms(2_000);
    let stored_bytes: usize = store.lock_objects().values().map(Vec::len).sum();
    assert_eq!(cluster.get_cold_status(0).totals.byte_count, stored_bytes as u64);
}

#[test]
fn nothing_is_deleted_while_the_store_is_faulty_and_offloading_resumes() {
    let faults: [(ObjectStoreFault, &str); 9] = [
        (Slow(Duration::from_secs(31)), "no response within 30 s"),
        (NeverResponds, "no response within 30 s"),
        (RefusesConnections, "connection refused"),
        (Full, "no storage space"),
        (LosesWrites, "is missing from the object store"),
        (LosesAcknowledgements, "connection reset"),
        (CorruptsWrites, "does not have the expected contents"),
        (TruncatesWrites, "does not have the expected contents"),
        (CorruptsReads, "does not have the expected contents"),
    ];
    for (seed, (fault, expected_cause)) in (0..).zip(faults) {
        let (mut cluster, store) = start_cluster(seed);
        store.set_fault(Some(fault));
        cluster.commit_commands(0, 40);
        cluster.wait_until(|cluster| {
            cluster.commit_commands(0, 1);
            cluster.run_for_ms(500);
            cluster.get_cold_status(0).problem.is_some_and(|cause| cause.contains(expected_cause))
        });
        cluster.commit_commands(0, 40);
        cluster.assert_converged(&[0, 1, 2]);
        for index in 0..3 {
            assert_eq!(cluster.get_cold_status(index).totals.segment_count, 0, "{fault:?}");
            assert_eq!(cluster.get_status(index).check_readiness(), Ok(()));
        }
        if fault == LosesAcknowledgements {
            assert_eq!(store.lock_objects().len(), 1, "a retry has the same name");
        }
        store.set_fault(None);
        cluster.wait_until_cold(80);
        assert_eq!(cluster.get_cold_status(0).problem, None);
        cluster.assert_converged(&[0, 1, 2]);
    }
}

#[test]
fn a_store_that_answers_but_is_slower_than_the_archive_grows_is_reported() {
    let (mut cluster, store) = start_cluster(9);
    store.set_fault(Some(Slow(Duration::from_secs(16))));
    // A segment takes 32 s. The backlog grows during the first two, and then shrinks.
    for (mebibyte_count, is_reported) in [(17, None), (9, Some(true)), (0, Some(false))] {
        let segment_count = cluster.get_cold_status(0).totals.segment_count;
        cluster.commit_mebibytes(mebibyte_count);
        cluster.wait_until(|cluster| {
            cluster.run_for_ms(500);
            cluster.get_cold_status(0).totals.segment_count > segment_count
        });
        cluster.run_for_ms(8_000);
        let status = cluster.get_cold_status(0);
        let is_slow = status.problem.iter().any(|cause| cause.contains("too slow"));
        assert!(is_reported.is_none_or(|expected| expected == is_slow), "{status:?}");
    }
    store.set_fault(None);
    cluster.run_for_ms(20_000);
    cluster.assert_converged(&[0, 1, 2]);
}

/// Returns once the first of five segments is committed, and the others are uploaded but not verified.
fn start_concurrent_round(seed: u64) -> (Cluster, SimulatedObjectStore) {
    let (mut cluster, store) = start_cluster(seed);
    store.set_fault(Some(RefusesConnections));
    cluster.commit_mebibytes(34);
    cluster.run_for_ms(2_000);
    store.set_fault(Some(Slow(Duration::from_millis(500))));
    cluster.wait_until(|_| store.lock_objects().len() == 5);
    assert_eq!(cluster.get_cold_status(0).totals.segment_count, 1);
    (cluster, store)
}

#[test]
fn a_round_commits_only_the_segments_before_a_missing_or_altered_object_and_then_retries() {
    for (index, is_altered) in [(1, false), (3, false), (2, true)] {
        let (mut cluster, store) = start_concurrent_round(10);
        let failure_count = cluster.get_cold_status(0).failure_count;
        let list_names = || Vec::from_iter(store.lock_objects().keys().cloned());
        let names = list_names();
        let name = names[index].clone();
        store.lock_objects().get_mut(&name).unwrap()[20] ^= 1;
        store.lock_objects().retain(|key, _| is_altered || *key != name);
        cluster.wait_until(|cluster| cluster.get_cold_status(0).failure_count > failure_count);
        assert_eq!(cluster.get_cold_status(0).totals.segment_count, index as u64);
        store.set_fault(None);
        cluster.wait_until(|cluster| cluster.get_cold_status(0).totals.byte_count > 33 << 20);
        if !is_altered {
            assert!(list_names().starts_with(&names), "a retry has the same names");
            // After a short first segment, a sixth holds the archive's tail. Each must be in the manifest.
            cluster.wait_until(|cluster| {
                cluster.get_cold_status(0).totals.segment_count == list_names().len() as u64
            });
        }
        cluster.wait_until_cold(1);
        cluster.assert_converged(&[0, 1, 2]);
    }
}

#[test]
fn a_power_loss_during_a_concurrent_round_loses_nothing() {
    let (mut cluster, store) = start_concurrent_round(11);
    cluster.simulation.fail_machine(cluster.machines[0], Failure::PowerLoss);
    store.set_fault(None);
    recover_and_check(cluster, &[0]);
}

#[test]
fn an_upload_that_only_the_leader_can_read_is_never_committed() {
    let (mut cluster, _) = start_cluster(2);
    cluster.set_object_store(1, Some(SimulatedObjectStore::default()));
    cluster.set_object_store(2, Some(SimulatedObjectStore::default()));
    cluster.commit_on_leader(40);
    let leader = cluster.wait_for_leader(&[0, 1, 2]);
    cluster.wait_until(|cluster| cluster.get_cold_status(leader).failure_count > 2);
    assert_eq!(cluster.get_cold_status(leader).totals.segment_count, 0);
}

#[test]
fn a_missing_or_altered_object_is_an_error_that_names_it() {
    let (mut cluster, store) = start_cluster(3);
    cluster.commit_commands(0, 30);
    cluster.wait_until_cold(30);
    let expected = cluster.read_history(0);
    let (name, original) = store.lock_objects().pop_first().unwrap();
    // The blocks of another group's object at the same offset have valid checksums.
    let (mut other_cluster, other_store) = start_cluster(3);
    other_cluster.spawn_proposal(1, 1000);
    other_cluster.commit_commands(0, 60);
    other_cluster.wait_until_cold(60);
    let foreign = Vec::from_iter(other_store.lock_objects().values().flatten().copied());
    assert!(foreign.len() >= original.len() && !foreign.starts_with(&original));
    let mut flipped = original.clone();
    flipped[20] ^= 1;
    for contents in [None, Some(flipped), Some(original[..100].to_vec()), Some(foreign)] {
        store.lock_objects().remove(&name);
        store.lock_objects().extend(contents.map(|contents| (name.clone(), contents)));
        cluster.wait_for_empty_cache();
        let error = cluster.try_read_history(0).unwrap_err().to_string();
        assert!(error.contains(&name), "{error}");
        let status = cluster.get_status(0);
        assert!(
            status.cold.problem.unwrap().contains(&name) && status.cold.damaged_object_count == 1
        );
        assert_eq!(status.damage, None);

        store.lock_objects().insert(name.clone(), original.clone());
        cluster.wait_until(|cluster| cluster.get_cold_status(0).problem.is_none());
        assert_eq!(cluster.try_read_history(0).unwrap(), expected);
    }
}

#[test]
fn a_lost_object_and_a_missing_configuration_are_reported_without_a_read() {
    let (mut cluster, store) = start_cluster(4);
    cluster.commit_commands(0, 30);
    cluster.wait_until_cold(30);
    store.lock_objects().pop_first();
    cluster.wait_until(|cluster| {
        cluster.run_for_ms(500);
        cluster.get_cold_status(1).damaged_object_count == 1
    });
    cluster.set_object_store(2, None);
    assert!(cluster.get_cold_status(2).problem.unwrap().contains("no object_store configured"));
    assert!(matches!(cluster.try_read_history(2), Err(StorageError::Cold(_))));
}

#[test]
fn a_replica_is_replaced_and_repaired_while_the_store_is_down() {
    let (mut cluster, store) = start_cluster(5);
    cluster.commit_commands(0, 200);
    cluster.wait_until_cold(200);
    store.set_fault(Some(RefusesConnections));
    cluster.simulation.replace_disk(cluster.machines[1], &SimulatedDisk::default());
    cluster.simulation.restart_process(cluster.machines[1]);
    cluster.commit_commands(0, 20);
    cluster.wait_until(|cluster| {
        cluster.run_for_ms(200);
        cluster.get_status(1).check_readiness().is_ok()
            && cluster.get_cold_status(1).totals == cluster.get_cold_status(0).totals
    });
    let disk = cluster.simulation.get_disk(cluster.machines[2]).clone();
    disk.corrupt_byte(Path::new("data/state/generation-0/tables"), 30).unwrap();
    cluster.simulation.restart_process(cluster.machines[2]);
    cluster.wait_until(|cluster| {
        cluster.run_for_ms(500);
        cluster.get_status(2).repair_counts.contains_key(&StoragePart::Tables)
    });
    // The scan passes over the local part, and takes no hole for damage.
    cluster.run_for_ms(70_000);
    for index in 0..3 {
        let status = cluster.get_status(index);
        assert!(
            status.damage.is_none() && !status.repair_counts.contains_key(&StoragePart::Archive)
        );
    }
    store.set_fault(None);
    cluster.assert_converged(&[0, 1, 2]);
}

#[test]
fn a_corrupt_block_of_the_leader_is_repaired_before_it_is_uploaded() {
    let (mut cluster, store) = start_cluster(6);
    store.set_fault(Some(RefusesConnections));
    cluster.commit_commands(0, 60);
    cluster.simulation.get_disk(cluster.machines[0]).corrupt_byte(Path::new(ARCHIVE), 30).unwrap();
    store.set_fault(None);
    cluster.wait_until_cold(60);
    cluster.assert_converged(&[0, 1, 2]);
}

/// Starts a cluster whose first upload is about to begin, or has just begun.
fn start_before_upload(seed: u64) -> (Cluster, SimulatedObjectStore) {
    let (mut cluster, store) = start_cluster(seed);
    store.set_fault(Some(Slow(Duration::from_millis(10))));
    cluster.commit_commands(0, 6);
    cluster.wait_until(|_| store.get_request_count() > 0);
    (cluster, store)
}

fn recover_and_check(mut cluster: Cluster, machines: &[usize]) {
    for &machine in machines {
        cluster.simulation.restart_process(cluster.machines[machine]);
    }
    cluster.assert_converged(&[0, 1, 2]);
    cluster.wait_until_cold(6);
    cluster.assert_converged(&[0, 1, 2]);
}

#[test]
fn a_power_loss_at_any_time_during_an_upload_loses_nothing() {
    for machines in [&[0][..], &[1], &[2], &[0, 1, 2]] {
        let mut stages = Vec::new();
        for delay_ms in (0..).step_by(4) {
            let (mut cluster, store) = start_before_upload(7);
            cluster.run_for_ms(delay_ms);
            let get_count = |replica: Replica<History>| async move {
                replica.get_status().cold.totals.segment_count
            };
            let segment_count = cluster.wait_for_task(cluster.spawn_on_replica(0, get_count));
            let has_object = !store.lock_objects().is_empty();
            let stage = (has_object, store.get_request_count() > 1, segment_count > 0);
            stages.push(stage);
            for &machine in machines {
                cluster.simulation.fail_machine(cluster.machines[machine], Failure::PowerLoss);
            }
            recover_and_check(cluster, machines);
            if segment_count > 0 {
                break;
            }
        }
        stages.dedup();
        let expected =
            [(false, false, false), (true, false, false), (true, true, false), (true, true, true)];
        assert_eq!(stages, expected, "uploading, uploaded, verifying and committed");
    }
}

#[test]
fn a_power_loss_at_any_disk_operation_up_to_the_deletion_loses_nothing() {
    for operation_count in 0.. {
        let (mut cluster, _) = start_before_upload(8);
        let machine = cluster.machines[1];
        cluster.simulation.schedule_failure(machine, Failure::PowerLoss, operation_count);
        let is_running =
            |cluster: &Cluster| cluster.simulation.get_status(machine) == ProcessStatus::Running;
        cluster.run_for_ms(700);
        cluster.wait_until(|cluster| {
            // One entry of this size causes a flush.
            let task = cluster.spawn_proposal(0, 13_000);
            cluster.wait_for_task(task).unwrap();
            cluster.run_for_ms(600);
            !is_running(cluster) || cluster.has_deleted_first_record(1)
        });
        if is_running(&cluster) {
            return assert!(operation_count > 10);
        }
        recover_and_check(cluster, &[1]);
    }
}

#[test]
fn a_small_lost_object_among_large_ones_is_reported_without_a_read() {
    let (mut cluster, store) = start_cluster(1);
    cluster.wait_until_cold(4);
    cluster.commit_mebibytes(20);
    cluster.wait_until_cold((20 << 20) / RECORD_BYTES);
    store.lock_objects().pop_first().unwrap();
    cluster.wait_until(|cluster| {
        cluster.run_for_ms(1000);
        cluster.get_cold_status(0).damaged_object_count == 1
    });
}

#[test]
fn history_moves_to_a_store_that_takes_longer_than_the_first_timeout() {
    let (mut cluster, store) = start_cluster(1);
    store.set_fault(Some(Slow(Duration::from_secs(50))));
    cluster.commit_commands(0, 10);
    cluster.run_for_ms(600_000);
    assert!(cluster.get_cold_status(0).totals.segment_count > 0);
}
