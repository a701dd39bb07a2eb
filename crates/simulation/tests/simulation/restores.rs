//! Beyond the fault model: all three replicas of a group are restored from an old backup.

use std::path::{Path, PathBuf};
use std::time::Duration;

use buttonwood_messages::ErrorCode;
use buttonwood_messages::aggregator::GetNetworkStatus;
use buttonwood_messages::chain::{SubmitClaim, SubmitOperations};
use buttonwood_messages::recovery::{GetRecoveryStatus, Halt};
use buttonwood_protocol::{ChainId, ClaimMode, GroupId};
use buttonwood_replication::{RESTORE_MARKER_FILE, Role, get_replica_status, initialize_group};
use buttonwood_runtime::FileSystem;
use buttonwood_runtime::simulation::{Failure, ProcessStatus, SimulatedDisk};
use buttonwood_simulation::checks::list_violations;
use buttonwood_simulation::{Cluster, Configuration, Target, Workload, settle_transfers};
use buttonwood_transport::testing::list_replicas;

use crate::final_errors::{sign_again, sign_token_operations, submit_operation};
use crate::rotation::create_bundle;
use crate::support::*;
use crate::time::{list_aggregator_machines, set_clock_offsets};

pub fn copy_disks(cluster: &Cluster, group: GroupId) -> Vec<SimulatedDisk> {
    let machines = cluster.list_machines(&list_replicas(group));
    machines.into_iter().map(|machine| cluster.simulation.get_disk(machine).copy()).collect()
}

fn find_data_directory(disk: &SimulatedDisk) -> PathBuf {
    let files = disk.list_files(Path::new("/")).unwrap();
    let (identity_path, _) = files.iter().find(|(path, _)| path.ends_with("identity")).unwrap();
    identity_path.parent().unwrap().to_owned()
}

pub fn write_restore_marker(backup: &SimulatedDisk) {
    let path = find_data_directory(backup).join(RESTORE_MARKER_FILE);
    backup.write_file_atomically(&path, &[]).unwrap();
}

/// Restarts `group` on `disks`, and returns the disks that it had.
pub fn swap_disks(
    cluster: &mut Cluster,
    group: GroupId,
    disks: &[SimulatedDisk],
) -> Vec<SimulatedDisk> {
    let previous = copy_disks(cluster, group);
    for (machine, disk) in cluster.list_machines(&list_replicas(group)).into_iter().zip(disks) {
        cluster.simulation.replace_disk(machine, disk);
        cluster.restart_machine(machine);
    }
    previous
}

/// Restores `group` under load, and returns its latest disks.
fn restore_under_load(seed: u64, group: GroupId) -> (Cluster, Workload, Vec<SimulatedDisk>) {
    let mut cluster = Cluster::start(Configuration::new(seed));
    let workload = Workload::start(&cluster);
    cluster.simulation.run_for(2 * SECOND);
    let backups = copy_disks(&cluster, group);
    cluster.simulation.run_for(3 * SECOND);
    let latest = swap_disks(&mut cluster, group, &backups);
    cluster.simulation.run_for(5 * SECOND);
    workload.stop();
    (cluster, workload, latest)
}

/// Requires that `chain` names `cause` in its status, and does not advance.
fn assert_halted(cluster: &mut Cluster, chain: ChainId, cause: &str) {
    let leader = cluster.wait_for_leader(GroupId::Chain(chain));
    cluster.simulation.run_for(2 * SECOND);
    let (status, height) = (read_status(cluster, leader), read_certified_height(cluster, chain));
    let problem = status.problem.unwrap();
    assert!(problem.contains("halted to prevent a fork") && problem.contains(cause), "{problem}");
    assert!(!status.is_sequencer);
    cluster.simulation.run_for(12 * SECOND);
    assert_eq!(read_status(cluster, leader).header_hash, status.header_hash);
    assert_eq!(read_certified_height(cluster, chain), height);
}

fn assert_source_refuses_withdrawals(cluster: &mut Cluster) {
    let error = cluster.run_as_operator("withdrawing", |client| async move {
        let operations = vec![sign_withdrawal(&client, 1, ClaimMode::Automatic)];
        client
            .call_chain(SOURCE, Target::Leader, SubmitOperations { operations })
            .await
            .unwrap_err()
    });
    assert_eq!(error.code, ErrorCode::ChainStopped);
    assert!(error.message.contains("halted to prevent a fork"), "{error}");
}

/// Requires that everything settles once the lost data is back, and lists the violated invariants.
fn list_violations_after_resuming(mut cluster: Cluster, workload: Workload) -> Vec<&'static str> {
    workload.finish(&mut cluster);
    let violations = list_violations(&settle_transfers(&mut cluster));
    println!("{violations:#?}");
    violations.iter().map(|violation| violation.invariant).collect()
}

#[test]
fn chains_halt_when_the_whole_aggregator_is_restored() {
    let (mut cluster, workload, latest) = restore_under_load(1, GroupId::Aggregator);
    for chain in [SOURCE, DESTINATION] {
        assert_halted(&mut cluster, chain, "that its log lacks");
    }
    // A restart clears the certified height that the sequencer held in memory.
    let disks = copy_disks(&cluster, GroupId::Chain(SOURCE));
    swap_disks(&mut cluster, GroupId::Chain(SOURCE), &disks);
    assert_halted(&mut cluster, SOURCE, "that its log lacks");
    assert_source_refuses_withdrawals(&mut cluster);
    swap_disks(&mut cluster, GroupId::Aggregator, &latest);
    // Raw disks carry no mark, so until a chain showed it a lost checkpoint, the aggregator signed
    // under used sequence numbers. No chain has two headers or two certificates at one height.
    let violations = list_violations_after_resuming(cluster, workload);
    assert_eq!(violations, ["no chain halts", "one checkpoint a sequence", "checkpoints in order"]);
}

#[test]
fn a_wholly_restored_chain_halts_and_delays_no_other() {
    let (mut cluster, workload, latest) = restore_under_load(2, GroupId::Chain(SOURCE));
    let other_height = read_certified_height(&mut cluster, DESTINATION);
    assert_halted(&mut cluster, SOURCE, "the chain has lost data");
    assert_source_refuses_withdrawals(&mut cluster);
    assert!(read_certified_height(&mut cluster, DESTINATION) > other_height);
    swap_disks(&mut cluster, GroupId::Chain(SOURCE), &latest);
    assert_eq!(list_violations_after_resuming(cluster, workload), ["no chain halts"]);
}

#[test]
fn a_certified_chain_cannot_be_initialized_again_on_empty_disks() {
    let (mut cluster, group) = (Cluster::start(Configuration::new(3)), GroupId::Chain(SOURCE));
    cluster.simulation.run_for(SECOND);
    swap_disks(&mut cluster, group, &<[SimulatedDisk; 3]>::default());
    let error = cluster.run_as_operator("initializing", move |client| async move {
        initialize_group(&client.endpoint, group, 0).await.unwrap_err().to_string()
    });
    assert!(error.contains("the aggregator has certified chain 0 up to height"), "{error}");
}

#[test]
fn a_restored_aggregator_halts_although_its_empty_replicas_restart_while_they_catch_up() {
    let (mut cluster, group) = (Cluster::start(Configuration::new(4)), GroupId::Aggregator);
    cluster.simulation.run_for(SECOND);
    let backup = copy_disks(&cluster, group).remove(0);
    write_restore_marker(&backup);
    swap_disks(&mut cluster, group, &[backup, Default::default(), Default::default()]);
    // The restored replica applies slowly, so the others hold its log before it can commit a halt.
    let machine = cluster.get_machine(list_replicas(group)[0]);
    cluster.simulation.set_blocking_delay_ms(machine, 500..=500);
    cluster.run_as_operator("waiting for the first entries", move |client| async move {
        for replica in list_replicas(group) {
            let get_status = || get_replica_status(&client.endpoint, replica);
            while !get_status().await.is_ok_and(|status| status.last_log_index.is_some()) {
                tokio::time::sleep(SECOND / 100).await;
            }
        }
    });
    cluster.simulation.run_for(SECOND / 10);
    let disks = copy_disks(&cluster, group);
    swap_disks(&mut cluster, group, &disks);
    assert_eq!(read_halt(&mut cluster), Some(Halt::Restored));
}

pub fn read_halt(cluster: &mut Cluster) -> Option<Halt> {
    cluster.run_as_operator("reading the halt", |client| async move {
        client.call_aggregator(GetRecoveryStatus).await.halt
    })
}

/// Replica 0 misses the checkpoint of a withdrawal, and the others then lose the data at `lost_path`.
fn read_halt_beside_lagging_replica(lost_path: &str) -> Option<Halt> {
    let mut configuration = Configuration::new(6);
    let replication = &mut configuration.aggregator.replication;
    (replication.min_flush_interval_ms, replication.flush_interval_bytes) = (0, 1);
    let (cluster, group) = (&mut Cluster::start(configuration), GroupId::Aggregator);
    cluster.simulation.run_for(2 * SECOND);
    let lagging = copy_disks(cluster, group).remove(0);
    create_bundle(cluster);
    let mut disks = copy_disks(cluster, group);
    for disk in &disks[1..] {
        let path = find_data_directory(disk).join(lost_path);
        disk.remove(&path).and_then(|()| disk.sync_parent_directory(&path)).unwrap();
    }
    disks[0] = lagging;
    swap_disks(cluster, group, &disks);
    read_halt(cluster)
}

#[test]
fn the_aggregator_halts_after_two_replicas_lose_their_disks() {
    assert_eq!(read_halt_beside_lagging_replica(""), Some(Halt::Restored));
}

#[test]
fn the_aggregator_halts_after_two_replicas_lose_only_their_logs() {
    assert_eq!(read_halt_beside_lagging_replica("log"), Some(Halt::Restored));
}

#[test]
fn a_restored_aggregator_replica_halts_beside_two_that_already_run_on_empty_disks() {
    let (cluster, group) = (&mut Cluster::start(Configuration::new(7)), GroupId::Aggregator);
    cluster.simulation.run_for(SECOND);
    let backup = copy_disks(cluster, group).remove(0);
    write_restore_marker(&backup);
    swap_disks(cluster, group, &<[SimulatedDisk; 3]>::default());
    cluster.simulation.run_for(3 * SECOND);
    let machine = list_aggregator_machines(cluster)[0];
    cluster.simulation.replace_disk(machine, &backup);
    cluster.restart_machine(machine);
    assert_eq!(read_halt(cluster), Some(Halt::Restored));
}

#[test]
fn a_power_loss_just_after_the_first_checkpoint_does_not_halt_the_aggregator() {
    let cluster = &mut Cluster::start(Configuration::new(8));
    assert_eq!(read_halt(cluster), None);
    for machine in list_aggregator_machines(cluster) {
        cluster.simulation.fail_machine(machine, Failure::PowerLoss);
        cluster.restart_machine(machine);
    }
    assert_eq!(read_halt(cluster), None);
}

#[test]
fn the_aggregator_signs_on_if_its_leader_dies_while_an_empty_replica_catches_up() {
    let (cluster, group) = (&mut Cluster::start(Configuration::new(9)), GroupId::Aggregator);
    cluster.simulation.run_for(2 * SECOND);
    let leader = cluster.wait_for_leader(group);
    let emptied = list_replicas(group).into_iter().find(|node| *node != leader).unwrap();
    let machine = cluster.get_machine(emptied);
    cluster.simulation.replace_disk(machine, &SimulatedDisk::default());
    cluster.restart_machine(machine);
    cluster.simulation.set_blocking_delay_ms(machine, 500..=500);
    cluster.run_as_operator("waiting for the restart gate", move |client| async move {
        let get_status = || get_replica_status(&client.endpoint, emptied);
        while !get_status().await.is_ok_and(|status| status.last_log_index.is_some()) {
            tokio::time::sleep(SECOND / 100).await;
        }
    });
    cluster.simulation.run_for(SECOND / 5);
    cluster.simulation.fail_machine(cluster.get_machine(leader), Failure::PowerLoss);
    cluster.simulation.set_blocking_delay_ms(machine, 0..=0);
    create_bundle(cluster);
    assert_eq!(read_halt(cluster), None);
}

/// A follower loses its disk. `delay` after it reports that it has caught up, the other follower loses
/// its disk, and the group restarts.
fn assert_no_halt_after_consecutive_disk_losses(delay: Duration) {
    let (cluster, group) = (&mut Cluster::start(Configuration::new(9)), GroupId::Aggregator);
    cluster.simulation.run_for(2 * SECOND);
    let (leader, mut followers) = (cluster.wait_for_leader(group), list_replicas(group));
    followers.retain(|node| *node != leader);
    let (emptied, machines) = (followers[0], cluster.list_machines(&followers));
    cluster.simulation.replace_disk(machines[0], &SimulatedDisk::default());
    cluster.restart_machine(machines[0]);
    // Removing the marker of an empty disk then takes longer than reading the status.
    cluster.simulation.set_blocking_delay_ms(machines[0], 500..=500);
    cluster.run_as_operator("waiting for the replica to catch up", move |client| async move {
        while !get_replica_status(&client.endpoint, emptied).await.is_ok_and(|status| {
            matches!(status.role, Role::Follower { leader: Some(_) })
                && status.last_log_index.is_some()
        }) {
            tokio::time::sleep(SECOND / 100).await;
        }
    });
    if !delay.is_zero() {
        cluster.simulation.run_for(delay);
    }
    cluster.simulation.replace_disk(machines[1], &SimulatedDisk::default());
    for machine in list_aggregator_machines(cluster) {
        cluster.restart_machine(machine);
    }
    cluster.simulation.set_blocking_delay_ms(machines[0], 0..=0);
    assert_eq!(read_halt(cluster), None, "the aggregator halted after consecutive disk losses");
}

#[test]
fn the_aggregator_signs_on_after_a_second_disk_loss_seconds_after_the_catch_up() {
    assert_no_halt_after_consecutive_disk_losses(5 * SECOND);
}

#[test]
fn the_aggregator_signs_on_after_a_second_disk_loss_just_after_the_catch_up() {
    assert_no_halt_after_consecutive_disk_losses(Duration::ZERO);
}

#[test]
fn a_claim_under_a_lost_checkpoint_halts_the_aggregator_and_is_not_certified() {
    let cluster = &mut Cluster::start(Configuration::new(10));
    cluster.simulation.run_for(SECOND);
    let groups = cluster.list_groups().into_iter();
    let copies = Vec::from_iter(groups.map(|group| (group, copy_disks(cluster, group))));
    let bundle = create_bundle(cluster);
    for (group, disks) in copies {
        swap_disks(cluster, group, &disks);
    }
    cluster.simulation.run_for(5 * SECOND);
    assert_eq!(read_halt(cluster), None);

    let sequence = bundle.inclusion.get_checkpoint().sequence;
    let status = cluster.run_as_operator("claiming", |client| async move {
        let result = client.call_chain(DESTINATION, Target::Leader, SubmitClaim { bundle }).await;
        assert!(result.and_then(|mut results| results.remove(0)).is_err());
        client.call_aggregator(GetNetworkStatus).await
    });
    assert_eq!(status.chains[DESTINATION.0 as usize].total.claims, 0);
    assert_eq!(read_halt(cluster), Some(Halt::UnknownCheckpoint { sequence }));
}

#[test]
fn a_refused_operation_does_not_execute_after_its_record_expired_in_a_lost_history() {
    // The dead replica's last sample outvotes a clock that was slow by then.
    resend_refusal_beside_slow_clock(true, ErrorCode::Expired);
    resend_refusal_beside_slow_clock(false, ErrorCode::Unavailable);
}

/// Requires `expected_code` while one of the restored aggregator's replicas is dead, and then `EXPIRED`.
fn resend_refusal_beside_slow_clock(is_slow_from_start: bool, expected_code: ErrorCode) {
    let (cluster, group) = (&mut Cluster::start(Configuration::new(5)), GroupId::Aggregator);
    let [payment, _, creation] = &sign_token_operations(cluster, 100_000);
    assert_eq!(submit_operation(cluster, payment), Some(ErrorCode::InsufficientBalance));
    let backups = copy_disks(cluster, group);
    cluster.simulation.run_for(120 * SECOND);

    backups.iter().for_each(write_restore_marker);
    set_clock_offsets(cluster, [if is_slow_from_start { -3_600_000 } else { 0 }, 0, 0]);
    swap_disks(cluster, group, &backups);
    cluster.run_as_operator("waiting for the halt", |client| async move {
        assert_eq!(client.call_aggregator(GetRecoveryStatus).await.halt, Some(Halt::Restored));
    });
    cluster.simulation.run_for(2 * SECOND);
    let stopped_machine = list_aggregator_machines(cluster)[2];
    cluster.simulation.fail_machine(stopped_machine, Failure::PowerLoss);
    // The others' samples of its clock expire, and a jump now keeps them from extrapolating one.
    set_clock_offsets(cluster, [-3_600_000, 0, 0]);
    cluster.simulation.run_for(35 * SECOND);
    cluster.run_as_operator("accepting the loss", |client| async move {
        accept_loss(&client).await;
    });
    cluster.simulation.run_for(10 * SECOND);
    let creation = sign_again(cluster, creation, 600_000);
    assert_eq!(submit_operation(cluster, &creation), None);
    let call = SubmitOperations { operations: vec![payment.clone()] };
    let result = cluster.run_as_operator("submitting", |client| async move {
        client.retry_call(SOURCE, call).await.unwrap().remove(0)
    });
    assert_eq!(result.err().map(|error| error.code), Some(expected_code));

    cluster.restart_machine(stopped_machine);
    assert_eq!(submit_operation(cluster, payment), Some(ErrorCode::Expired));
}

/// A host's new bundle lacks the files of a replica that has been rebuilt elsewhere.
#[test]
fn a_replica_whose_genesis_is_removed_while_it_starts_does_not_panic() {
    let mut cluster = Cluster::start(Configuration::new(1));
    let node = list_replicas(GroupId::Chain(SOURCE))[2];
    let (machine, path) = (cluster.get_machine(node), cluster.get_chain_genesis_path(node));
    let genesis = std::fs::read(&path).unwrap();
    cluster.simulation.set_blocking_delay_ms(machine, 50..=50);
    cluster.simulation.allow_panics(machine, ["cannot start"]);
    let outcomes = Vec::from_iter((0..20).map(|step| {
        std::fs::write(&path, &genesis).unwrap();
        cluster.simulation.replace_disk(machine, &SimulatedDisk::default());
        cluster.simulation.restart_process(machine);
        cluster.simulation.run_for(Duration::from_millis(25 * step));
        std::fs::remove_file(&path).unwrap();
        cluster.simulation.run_for(SECOND);
        cluster.simulation.get_status(machine) == ProcessStatus::Running
    }));
    assert!(!outcomes[0] && outcomes[19] && outcomes.is_sorted(), "{outcomes:?}");
}
