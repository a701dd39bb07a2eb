//! Files that are corrupted, truncated, deleted or replaced, under a running or a stopped replica.

use std::path::Path;
use std::sync::Arc;

use buttonwood_protocol::decode;
use buttonwood_replication::{Replica, ReplicationSettings, Role, StoragePart, has_log_entries};
use buttonwood_runtime::simulation::{Failure, ProcessStatus, SimulatedDisk};
use buttonwood_runtime::{FileSystem, Host};
use buttonwood_storage::{DataDirectory, DirectoryIdentity};
use buttonwood_transport::testing::TestNetwork;

use crate::cluster::{Cluster, build_small_settings, get_node_id};
use crate::history::{History, build_key};
use crate::storage_faults::{corrupt_archive, start_purged_cluster};

const TABLES: &str = "data/state/generation-0/tables";
const ARCHIVE: &str = "data/state/generation-0/archive-00000000";
const FIRST_SEGMENT: &str = "data/log/00000000000000000000.log";

type DamageFile = fn(&SimulatedDisk, &Path);
const FLIP_BYTE: DamageFile = |disk, path| disk.corrupt_byte(path, 30).unwrap();
const DAMAGES: [DamageFile; 3] = [
    FLIP_BYTE,
    |disk, path| disk.open(path).unwrap().set_length(30).unwrap(),
    |disk, path| disk.remove(path).unwrap(),
];

impl Cluster {
    fn get_disk(&self, index: usize) -> SimulatedDisk {
        self.simulation.get_disk(self.machines[index]).clone()
    }

    #[track_caller]
    fn wait_for_repair(&mut self, index: usize, part: StoragePart) {
        self.wait_until(|cluster| {
            cluster.run_for_ms(500);
            let status = cluster.get_status(index);
            status.repair_counts.contains_key(&part) && status.check_readiness().is_ok()
        });
    }

    /// Checks that the disk of replica `index` holds every entry, and that all replicas agree.
    #[track_caller]
    fn assert_durable(&mut self, index: usize) {
        self.assert_converged(&[0, 1, 2]);
        let expected_index = self.get_status(index).last_log_index;
        for machine in self.machines.clone() {
            self.simulation.fail_machine(machine, Failure::PowerLoss);
        }
        for offset in 0..3 {
            self.simulation.restart_process(self.machines[(index + offset) % 3]);
            self.run_for_ms(500);
            let status = self.get_status(index);
            assert!(
                status.last_log_index >= expected_index && status.damage.is_none(),
                "{status:?}"
            );
        }
        self.assert_converged(&[0, 1, 2]);
    }
}

#[test]
fn the_scan_repairs_the_state_of_a_leader_or_follower_without_an_exit() {
    let files = [
        (TABLES, StoragePart::Tables),
        (ARCHIVE, StoragePart::Archive),
        ("data/identity", StoragePart::Metadata),
    ];
    for (path, part) in files {
        for (index, damage_file) in DAMAGES.into_iter().enumerate() {
            let mut cluster = start_purged_cluster();
            damage_file(&cluster.get_disk(index), path.as_ref());
            cluster.wait_for_repair(index, part);
            cluster.assert_durable(index);
        }
    }
}

#[test]
fn the_scan_repairs_a_log_so_that_a_restart_loses_no_entry() {
    for (index, damage_file) in DAMAGES.into_iter().enumerate() {
        let mut cluster = Cluster::start_initialized(1, ReplicationSettings::default());
        // They fill the first segment.
        cluster.commit_commands(0, 300);
        damage_file(&cluster.get_disk(index), FIRST_SEGMENT.as_ref());
        cluster.wait_for_repair(index, StoragePart::Log);
        cluster.assert_durable(index);
    }
}

#[test]
fn a_rebuild_under_load_applies_every_command_once() {
    for seed in 0..3 {
        // The next flush would overwrite the simulated tables.
        let settings =
            ReplicationSettings { flush_interval_bytes: 1 << 20, ..build_small_settings() };
        let mut cluster = Cluster::start_initialized(seed, settings);
        let task = cluster.spawn_proposal(0, 2 << 20);
        cluster.wait_for_task(task).unwrap();
        cluster.run_for_ms(1000);
        let index = seed as usize;
        FLIP_BYTE(&cluster.get_disk(index), TABLES.as_ref());
        cluster.wait_until(|cluster| {
            let leader = cluster.wait_for_leader(&[0, 1, 2]);
            cluster.spawn_proposal(leader, 8);
            cluster.run_for_ms(10);
            !cluster.get_status(index).repair_counts.is_empty()
        });
        cluster.assert_durable(index);
    }
}

#[test]
fn a_replica_purges_no_entry_until_its_state_is_rebuilt() {
    let mut cluster = start_purged_cluster();
    // The rebuild waits for a connection to this peer, which it asks first.
    cluster.simulation.partition_machines(&[cluster.machines[1]]);
    FLIP_BYTE(&cluster.get_disk(0), TABLES.as_ref());
    cluster.wait_until(|cluster| {
        cluster.run_for_ms(50);
        cluster.get_status(0).damage.is_some()
    });
    let damaged_index = cluster.get_status(0).flushed_index;
    // Each command exceeds what the log retains for a follower.
    let command_bytes = 20 * build_small_settings().retained_log_bytes as usize;
    for _ in 0..4 {
        let task = cluster.spawn_proposal(0, command_bytes);
        cluster.wait_for_task(task).unwrap();
        // openraft delays a purge until its append to replica 1 has timed out.
        cluster.run_for_ms(1100);
    }
    let status = cluster.get_status(0);
    assert!(status.damage.is_some() && status.flushed_index > damaged_index, "{status:?}");
    assert!(status.purged_index <= damaged_index, "{status:?}");

    cluster.simulation.heal_network();
    cluster.wait_for_repair(0, StoragePart::Tables);
    cluster.wait_until(|cluster| cluster.get_status(0).purged_index > damaged_index);
    cluster.assert_durable(0);
}

#[test]
fn a_rebuild_defers_a_pending_purge_and_replays_the_log_onto_a_lagging_peers_state() {
    let corrupt_tables = |cluster: &mut Cluster| {
        FLIP_BYTE(&cluster.get_disk(0), TABLES.as_ref());
        cluster.wait_until(|cluster| {
            cluster.run_for_ms(20);
            cluster.get_status(0).damage.is_some()
        });
    };
    // A run with the same seed gives the time of the next scan.
    let scan_time = {
        let mut cluster = start_purged_cluster();
        corrupt_tables(&mut cluster);
        cluster.simulation.get_elapsed()
    };
    let mut cluster = start_purged_cluster();
    let scan_delay = scan_time.saturating_sub(cluster.simulation.get_elapsed());
    cluster.run_for_ms((scan_delay.as_millis() as u64).saturating_sub(400));
    let lagging_index = cluster.get_status(2).last_log_index;
    // openraft delays the purge of these commands until its append to replica 2 has timed out.
    cluster.simulation.partition_machines(&[cluster.machines[2]]);
    for _ in 0..3 {
        let task = cluster.spawn_proposal(0, 20_000);
        cluster.wait_for_task(task).unwrap();
        cluster.run_for_ms(50);
    }
    cluster.simulation.fail_machine(cluster.machines[1], Failure::PowerLoss);
    corrupt_tables(&mut cluster);
    let status = cluster.get_status(0);
    assert!((status.purged_index..status.flushed_index).contains(&lagging_index), "{status:?}");
    cluster.run_for_ms(3000);
    assert_eq!(cluster.get_status(0).purged_index, status.purged_index);

    cluster.simulation.heal_network();
    cluster.wait_for_repair(0, StoragePart::Tables);
    assert!(cluster.get_status(0).purged_index > lagging_index);
    cluster.simulation.restart_process(cluster.machines[1]);
    cluster.assert_durable(0);
}

#[test]
fn two_replicas_that_start_with_corrupt_tables_keep_their_logs_and_wait_for_the_third() {
    let mut cluster = start_purged_cluster();
    cluster.simulation.fail_machine(cluster.machines[2], Failure::PowerLoss);
    // Only the damaged replicas have this command.
    cluster.commit_commands(0, 1);
    for index in [0, 1] {
        cluster.simulation.fail_machine(cluster.machines[index], Failure::PowerLoss);
        FLIP_BYTE(&cluster.get_disk(index), TABLES.as_ref());
        cluster.simulation.restart_process(cluster.machines[index]);
    }
    cluster.run_for_ms(5000);
    let status = cluster.get_status(0);
    assert_eq!(status.role, Role::Rebuilding);
    assert!(status.check_readiness().unwrap_err().contains("tables is corrupt"));
    cluster.simulation.restart_process(cluster.machines[2]);
    [0, 1].into_iter().for_each(|index| cluster.wait_for_repair(index, StoragePart::Tables));
    cluster.assert_durable(0);
}

/// Returns a stopped group whose logs lack their first segments, and an earlier copy of replica 0's
/// disk. Only replicas 0 and 1 have the last command.
fn stop_group_with_recycled_segments() -> (Cluster, SimulatedDisk) {
    let mut cluster = start_purged_cluster();
    let old_disk = cluster.get_disk(0).copy();
    while (0..3).any(|index| cluster.get_disk(index).get_status(FIRST_SEGMENT.as_ref()).is_ok()) {
        cluster.commit_commands(0, 100);
    }
    cluster.commit_commands(0, 2000);
    cluster.run_for_ms(1000);
    cluster.simulation.fail_machine(cluster.machines[2], Failure::PowerLoss);
    cluster.commit_commands(0, 1);
    for index in [0, 1] {
        cluster.simulation.fail_machine(cluster.machines[index], Failure::PowerLoss);
    }
    (cluster, old_disk)
}

#[test]
fn two_replicas_with_deleted_or_outdated_tables_keep_their_logs() {
    let damages: [fn(&SimulatedDisk, &[u8]); 3] = [
        |disk, _| disk.remove(TABLES.as_ref()).unwrap(),
        |disk, _| disk.remove("data/state".as_ref()).unwrap(),
        |disk, old_tables| disk.write_file_atomically(TABLES.as_ref(), old_tables).unwrap(),
    ];
    for damage_state in damages {
        let (mut cluster, old_disk) = stop_group_with_recycled_segments();
        let old_tables = old_disk.read_file(TABLES.as_ref()).unwrap().unwrap();
        [0, 1].into_iter().for_each(|index| damage_state(&cluster.get_disk(index), &old_tables));
        for machine in cluster.machines.clone() {
            cluster.simulation.restart_process(machine);
        }
        cluster.assert_durable(0);
    }
}

#[test]
fn a_directory_without_tables_counts_as_having_entries_and_keeps_its_archive() {
    let (mut cluster, _) = stop_group_with_recycled_segments();
    let disk = cluster.get_disk(0);
    let archive = disk.read_file(ARCHIVE.as_ref()).unwrap().unwrap();
    disk.remove(TABLES.as_ref()).unwrap();

    let copy = disk.copy();
    let host = Host::real().with_file_system(Arc::new(copy.clone()));
    let identity =
        DirectoryIdentity { network: TestNetwork::default().network, node: get_node_id(0) };
    let directory = DataDirectory::open(&host, "data", identity).unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    assert!(runtime.block_on(has_log_entries(&directory)).unwrap());

    cluster.simulation.restart_process(cluster.machines[0]);
    cluster.run_for_ms(5000);
    assert_eq!(cluster.get_role(0), Some(Role::Rebuilding));
    for disk in [copy, cluster.get_disk(0)] {
        assert!(disk.read_file(ARCHIVE.as_ref()).unwrap().as_ref() == Some(&archive));
    }
}

#[test]
fn entries_after_a_gap_that_no_replica_can_fill_do_not_stop_the_group() {
    let mut cluster = Cluster::start_initialized(1, ReplicationSettings::default());
    cluster.commit_commands(0, 3);
    let machines = cluster.machines.clone();
    cluster.simulation.partition_machines(&machines[..1]);
    // They fill the first segment, and are never committed.
    for _ in 0..5 {
        cluster.spawn_proposal(0, 100_000);
        cluster.run_for_ms(30);
    }
    for machine in &machines {
        cluster.simulation.fail_machine(*machine, Failure::PowerLoss);
    }
    cluster.get_disk(0).remove(FIRST_SEGMENT.as_ref()).unwrap();
    cluster.simulation.heal_network();
    machines.iter().for_each(|machine| cluster.simulation.restart_process(*machine));
    cluster.wait_for_repair(0, StoragePart::Tables);
    cluster.assert_durable(0);
}

#[test]
fn three_replicas_with_different_corrupt_entries_fill_each_others_gaps() {
    for (gap_count, has_flush) in [(1, false), (3, false), (1, true), (3, true)] {
        let settings = ReplicationSettings {
            lazy_follower_interval_ms: 0,
            follower_apply_interval_ms: 0,
            min_flush_interval_ms: 0,
            ..Default::default()
        };
        let mut cluster = Cluster::start_initialized(1, settings);
        let machines = cluster.machines.clone();
        if has_flush {
            cluster.spawn_proposal(0, 3 << 20);
            cluster
                .wait_until(|it| (0..3).all(|index| it.get_status(index).flushed_index.is_some()));
            machines.iter().for_each(|machine| cluster.simulation.restart_process(*machine));
        }
        // Each is a batch of one block.
        for _ in 0..24 {
            let leader = cluster.wait_for_leader(&[0, 1, 2]);
            cluster.commit_commands(leader, 1);
            cluster.run_for_ms(50);
        }
        for (index, machine) in machines.iter().enumerate() {
            cluster.simulation.fail_machine(*machine, Failure::PowerLoss);
            let disk = cluster.get_disk(index);
            let (segment, _) = disk.list_files("data/log".as_ref()).unwrap().pop().unwrap();
            for gap in 0..gap_count {
                let offset = (6 + 6 * gap + 2 * index as u64) * 4096 + 100;
                disk.corrupt_byte(&segment, offset).unwrap();
            }
        }
        machines.iter().for_each(|machine| cluster.simulation.restart_process(*machine));
        (0..3).for_each(|index| cluster.wait_for_repair(index, StoragePart::Tables));
        cluster.assert_durable(0);
    }
}

#[test]
fn a_replica_whose_log_is_truncated_before_it_joined_its_history_catches_up() {
    let mut cluster = start_purged_cluster();
    let machine = cluster.machines[1];
    cluster.simulation.replace_disk(machine, &SimulatedDisk::default());
    cluster.simulation.restart_process(machine);
    cluster.assert_converged(&[0, 1, 2]);
    cluster.simulation.fail_machine(machine, Failure::ProcessCrash);
    cluster.get_disk(1).open(FIRST_SEGMENT.as_ref()).unwrap().set_length(4096).unwrap();
    cluster.simulation.restart_process(machine);
    cluster.assert_durable(1);
}

#[test]
fn a_replica_whose_log_has_lost_only_the_records_of_its_history_catches_up() {
    let mut cluster = Cluster::start_initialized(1, ReplicationSettings::default());
    let machine = cluster.machines[1];
    cluster.simulation.replace_disk(machine, &SimulatedDisk::default());
    cluster.simulation.restart_process(machine);
    (0..3).for_each(|_| cluster.assert_converged(&[0, 1, 2]));
    cluster.simulation.fail_machine(machine, Failure::ProcessCrash);
    let disk = cluster.get_disk(1);
    let [history, segment] =
        ["data/history", FIRST_SEGMENT].map(|path| disk.read_file(path.as_ref()).unwrap().unwrap());
    // The id follows the length of the list of ancestors.
    let offsets = (0..segment.len()).filter(|at| segment[*at..].starts_with(&history[4..12]));
    let corrupt = |offset| disk.corrupt_byte(FIRST_SEGMENT.as_ref(), offset as u64).unwrap();
    assert!(offsets.map(corrupt).count() > 0);
    cluster.simulation.restart_process(machine);
    cluster.assert_durable(1);
}

#[test]
fn a_replica_that_keeps_only_its_tables_catches_up() {
    for has_installed_snapshot in [false, true] {
        let mut cluster = start_purged_cluster();
        let machine = cluster.machines[1];
        if has_installed_snapshot {
            cluster.simulation.replace_disk(machine, &SimulatedDisk::default());
            cluster.simulation.restart_process(machine);
            cluster.assert_converged(&[0, 1, 2]);
        }
        cluster.simulation.fail_machine(machine, Failure::ProcessCrash);
        let disk = cluster.get_disk(1);
        let segments = disk.list_files("data/log".as_ref()).unwrap();
        segments.iter().for_each(|(path, _)| disk.remove(path).unwrap());
        disk.remove("data/history".as_ref()).unwrap();
        cluster.simulation.restart_process(machine);
        cluster.assert_durable(1);
    }
}

#[test]
fn a_damaged_replica_with_the_longest_log_is_rebuilt_from_peers_that_have_applied_nothing() {
    for lacks_first_segment in [false, true] {
        let mut cluster = Cluster::start_initialized(1, ReplicationSettings::default());
        // They fill the first segment.
        cluster.commit_commands(0, 300);
        assert!((1..3).all(|index| cluster.get_status(index).flushed_index.is_none()));
        let machines = cluster.machines.clone();
        cluster.simulation.partition_machines(&machines[..1]);
        cluster.spawn_proposal(0, 8);
        cluster.run_for_ms(100);
        for machine in &machines {
            cluster.simulation.fail_machine(*machine, Failure::PowerLoss);
        }
        cluster.get_disk(0).write_file_atomically(TABLES.as_ref(), b"corrupt").unwrap();
        if lacks_first_segment {
            cluster.get_disk(0).remove(FIRST_SEGMENT.as_ref()).unwrap();
        }
        cluster.simulation.heal_network();
        machines.iter().for_each(|machine| cluster.simulation.restart_process(*machine));
        cluster.wait_for_repair(0, StoragePart::Tables);
        cluster.assert_durable(0);
        let history = cluster.read_history(0);
        assert!(history.starts_with(&Vec::from_iter(1..=301)), "{history:?}");
    }
}

#[test]
fn a_read_that_cannot_fail_stops_the_process_only_once() {
    let mut cluster = start_purged_cluster();
    let machine = cluster.machines[0];
    corrupt_archive(&cluster, 0, &[1500]);
    cluster.simulation.allow_panics(machine, Some("checksum mismatch"));
    cluster.spawn_on_replica(0, async |replica: Replica<History>| {
        let store = &replica.lock_state().await.store;
        store.get_archive().read_record(decode(&store.get(&build_key(1)).unwrap()).unwrap())
    });
    cluster.wait_until(|cluster| cluster.simulation.get_status(machine) == ProcessStatus::Panicked);
    cluster.simulation.allow_panics(machine, None);
    cluster.simulation.restart_process(machine);
    cluster.wait_for_repair(0, StoragePart::Tables);
    cluster.assert_durable(0);
}

#[test]
fn a_power_loss_at_any_step_of_a_rebuild_recovers() {
    for operation_count in 0.. {
        let mut cluster = start_purged_cluster();
        let machine = cluster.machines[1];
        FLIP_BYTE(&cluster.get_disk(1), TABLES.as_ref());
        cluster.simulation.restart_process(machine);
        cluster.simulation.schedule_failure(machine, Failure::PowerLoss, operation_count);
        cluster.run_for_ms(1000);
        let has_crashed = cluster.get_role(1).is_none();
        cluster.simulation.restart_process(machine);
        cluster.assert_converged(&[0, 1, 2]);
        if !has_crashed {
            assert!(operation_count > 10, "the rebuild took only {operation_count} operations");
            break;
        }
    }
}

#[test]
fn a_block_that_every_replica_has_lost_is_reported_and_hides_no_later_damage() {
    let mut cluster = start_purged_cluster();
    (0..3).for_each(|index| corrupt_archive(&cluster, index, &[1500]));
    corrupt_archive(&cluster, 1, &[9000]);
    cluster.wait_until(|cluster| {
        cluster.run_for_ms(500);
        !cluster.get_status(1).repair_counts.is_empty()
    });
    let problem = cluster.get_status(1).check_readiness().unwrap_err();
    assert!(
        problem.ends_with("no peer has supplied the corrupt block at offset 1008"),
        "{problem}"
    );
    cluster.commit_commands(0, 1);
}

#[test]
fn the_scan_keeps_to_its_rate_and_repairs_nothing_in_an_intact_replica() {
    let settings = ReplicationSettings { scan_bytes_per_second: 100_000, ..build_small_settings() };
    let mut cluster = Cluster::start_initialized(1, settings);
    for _ in 0..60 {
        cluster.spawn_proposal(0, 300_000);
        cluster.run_for_ms(1000);
    }
    let status = cluster.get_status(1);
    assert!((1_000_000..6_000_000).contains(&status.scanned_bytes), "{status:?}");
    assert!(status.repair_counts.is_empty() && status.damage.is_none(), "{status:?}");
}

#[test]
fn a_replica_whose_directory_is_deleted_or_replaced_acknowledges_nothing_more() {
    let delete_directory: fn(&SimulatedDisk, &[u8]) =
        |disk, _| disk.remove("data".as_ref()).unwrap();
    let changes = [
        delete_directory,
        |disk, old_segment| {
            disk.write_file_atomically(FIRST_SEGMENT.as_ref(), old_segment).unwrap()
        },
        |disk, _| drop(disk.create(FIRST_SEGMENT.as_ref()).unwrap()),
    ];
    for change_directory in changes {
        for index in [0, 1] {
            let mut cluster = Cluster::start_initialized(1, ReplicationSettings::default());
            let old_segment = cluster.get_disk(index).read_file(FIRST_SEGMENT.as_ref()).unwrap();
            cluster.commit_commands(0, 3);
            // The leader now needs both its own copy and that of replica 1.
            cluster.simulation.partition_machines(&[cluster.machines[2]]);
            cluster
                .simulation
                .allow_panics(cluster.machines[index], Some("cannot write the Raft log"));
            change_directory(&cluster.get_disk(index), &old_segment.unwrap());
            let task = cluster.spawn_proposal(0, 100);
            assert!(cluster.wait_for_task(task).is_err());
            cluster.simulation.heal_network();
            cluster.simulation.restart_process(cluster.machines[index]);
            cluster.assert_converged(&[0, 1, 2]);
        }
    }
}

/// Expected failure. Delete `should_panic` with the fix.
#[test]
#[should_panic(expected = "the log grows without a limit")]
fn known_issue_r14_log_is_bounded_while_a_rebuild_is_stuck() {
    let mut cluster = start_purged_cluster();
    // Replication keeps its connections, but no peer can send its state.
    [1, 2]
        .into_iter()
        .for_each(|index| cluster.simulation.refuse_new_connections(cluster.machines[index]));
    FLIP_BYTE(&cluster.get_disk(0), TABLES.as_ref());
    cluster.wait_until(|cluster| {
        cluster.run_for_ms(50);
        cluster.get_status(0).damage.is_some()
    });
    let damaged_index = cluster.get_status(0).last_log_index;
    // Each command exceeds what the log retains for a follower.
    let command_bytes = 20 * build_small_settings().retained_log_bytes as usize;
    for _ in 0..10 {
        let task = cluster.spawn_proposal(0, command_bytes);
        if cluster.wait_for_task(task).is_err() {
            return;
        }
        cluster.run_for_ms(10_000);
    }
    assert!(cluster.get_status(0).purged_index >= damaged_index, "the log grows without a limit");
}
