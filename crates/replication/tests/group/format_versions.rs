//! Rolling upgrades of one group, with the test-only next format version.

use std::sync::Arc;

use buttonwood_replication::{
    AdminError, BackupChunk, BackupStream, Role, finalize_format_version, import_backup,
};
use buttonwood_runtime::next_version::NEXT_FORMAT_VERSION;
use buttonwood_runtime::simulation::{Failure, SimulatedDisk};
use buttonwood_runtime::{FormatVersion, Host};
use buttonwood_storage::{DataDirectory, DirectoryIdentity, StorageError};
use buttonwood_transport::testing::TestNetwork;

use crate::cluster::{Cluster, build_small_settings, get_node_id};

const ALL: [usize; 3] = [0, 1, 2];

fn open_directory(
    host: Host,
    disk: &SimulatedDisk,
    index: usize,
) -> Result<DataDirectory, StorageError> {
    let identity =
        DirectoryIdentity { network: TestNetwork::default().network, node: get_node_id(index) };
    DataDirectory::open(&host.with_file_system(Arc::new(disk.copy())), "data", identity)
}

impl Cluster {
    fn restart_with_release(&mut self, index: usize, is_upgraded: bool) {
        self.is_upgraded.lock().unwrap()[index] = is_upgraded;
        self.simulation.restart_process(self.machines[index]);
    }

    fn roll_out_release(&mut self, indexes: &[usize], is_upgraded: bool) {
        for index in indexes {
            self.restart_with_release(*index, is_upgraded);
            self.assert_converged(&ALL);
            let leader = self.wait_for_leader(&ALL);
            self.commit_commands(leader, 10);
        }
    }

    fn finalize_next_version(&mut self, index: usize) -> Result<(), AdminError> {
        self.run_on_operator(|operator| async move {
            finalize_format_version(&operator, get_node_id(index), NEXT_FORMAT_VERSION).await
        })
    }

    fn is_refused_by_previous_release(&mut self, index: usize) -> bool {
        let result =
            open_directory(Host::real(), self.simulation.get_disk(self.machines[index]), index);
        matches!(result, Err(StorageError::IdentityMismatch { field: "format_version", .. }))
    }

    /// Returns the format version of the directory that a backup of `source` gives.
    fn import_with_release(
        &mut self,
        source: usize,
        is_upgraded: bool,
    ) -> Result<FormatVersion, String> {
        self.run_on_operator(|operator| async move {
            let mut stream = BackupStream::open(&operator, get_node_id(source), None).await?;
            let mut chunks = Vec::new();
            while chunks.last().and_then(BackupChunk::get_last_index).is_none() {
                chunks.push(stream.receive_chunk(0).await?);
            }
            let (host, mut chunks) = (operator.get_host().clone(), chunks.into_iter());
            let host = if is_upgraded { host.with_next_version() } else { host };
            let directory = open_directory(host, &SimulatedDisk::default(), source).unwrap();
            import_backup(&directory, || Ok(chunks.next().unwrap())).await?;
            Ok(directory.get_format_version())
        })
    }
}

fn start_upgraded_group(seed: u64, is_supervised: bool) -> (Cluster, usize) {
    let mut cluster = Cluster::start_with_supervision(seed, build_small_settings(), is_supervised);
    cluster.roll_out_release(&ALL, true);
    let leader = cluster.wait_for_leader(&ALL);
    (cluster, leader)
}

#[test]
fn every_replica_can_be_rolled_back_until_the_finalization() {
    let (mut cluster, leader) = start_upgraded_group(1, false);
    assert_eq!(cluster.import_with_release(leader, false), Ok(FormatVersion::MIN));
    cluster.roll_out_release(&ALL, false);
    assert!(
        ALL.iter().all(|index| cluster.get_status(*index).format_version == FormatVersion::MIN)
    );
}

#[test]
fn a_group_is_not_finalized_while_a_replica_is_outdated_or_down() {
    let (mut cluster, leader) = start_upgraded_group(1, false);
    let follower = (leader + 1) % 3;
    cluster.roll_out_release(&[follower], false);
    let error = cluster.finalize_next_version(leader).unwrap_err().to_string();
    assert!(error.contains(&format!("replica-{follower} refused: its executable")), "{error}");
    cluster.simulation.fail_machine(cluster.machines[follower], Failure::ProcessCrash);
    let error = cluster.finalize_next_version(leader).unwrap_err().to_string();
    assert!(error.contains("cannot reach"), "{error}");
    assert!(!ALL.into_iter().any(|index| cluster.is_refused_by_previous_release(index)));
}

#[test]
fn the_previous_release_gets_no_finalized_log_state_or_backup() {
    let (mut cluster, leader) = start_upgraded_group(1, false);
    cluster.finalize_next_version(leader).unwrap();
    let follower = (leader + 1) % 3;
    // The version is first in the backup's log, and then in its state.
    for _ in 0..2 {
        let error = cluster.import_with_release(leader, false).unwrap_err();
        assert!(error.contains(&format!("format version {NEXT_FORMAT_VERSION}")), "{error}");
        assert_eq!(cluster.import_with_release(leader, true), Ok(NEXT_FORMAT_VERSION));
        cluster.commit_commands(leader, 40);
    }
    assert!(ALL.into_iter().all(|index| cluster.is_refused_by_previous_release(index)));

    cluster.simulation.replace_disk(cluster.machines[follower], &SimulatedDisk::default());
    cluster.restart_with_release(follower, false);
    let outdated = Role::Outdated { format_version: NEXT_FORMAT_VERSION };
    cluster.wait_until(|cluster| cluster.get_role(follower).as_ref() == Some(&outdated));
    cluster.commit_commands(leader, 3);
    assert_eq!(cluster.get_status(follower).last_log_index, None);

    // A snapshot brings the version, without its entry.
    cluster.roll_out_release(&[follower], true);
    assert_eq!(cluster.get_status(follower).format_version, NEXT_FORMAT_VERSION);
    assert!(cluster.is_refused_by_previous_release(follower));
}

#[test]
fn a_replica_that_is_rolled_back_during_the_finalization_stores_nothing_that_it_cannot_read() {
    for command_count in [0, 60] {
        // With its watermark, the replica skips the restart gate.
        let (mut cluster, leader) = start_upgraded_group(1, true);
        let follower = (leader + 1) % 3;
        let disk = cluster.simulation.get_disk(cluster.machines[leader]).clone();
        let task = cluster.spawn_on_operator(move |operator| async move {
            finalize_format_version(&operator, get_node_id(leader), NEXT_FORMAT_VERSION).await
        });
        cluster.wait_until(|_| open_directory(Host::real(), &disk, leader).is_err());
        cluster.simulation.fail_machine(cluster.machines[follower], Failure::ProcessCrash);
        assert!(!cluster.is_refused_by_previous_release(follower), "the entry has arrived");
        cluster.wait_for_task(task).unwrap();
        cluster.commit_commands(leader, command_count);
        cluster.restart_with_release(follower, false);
        cluster.run_for_ms(5_000);
        let status = cluster.get_status(follower);
        assert!(matches!(status.role, Role::Follower { .. }), "{status:?}");
        assert!(status.last_log_index < cluster.get_status(leader).last_log_index);
        assert!(!cluster.is_refused_by_previous_release(follower));
        cluster.roll_out_release(&[follower], true);
        assert_eq!(cluster.get_status(follower).format_version, NEXT_FORMAT_VERSION);
    }
}
