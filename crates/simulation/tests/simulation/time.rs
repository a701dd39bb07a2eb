//! Checkpoint time after outages and with wrong clocks, and the expiry that depends on it.

use std::time::Duration;

use buttonwood_chain::EpochCadence;
use buttonwood_messages::aggregator::{GetNetworkStatus, SetTime};
use buttonwood_messages::chain::SubmitOperations;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{Action, Amount, GroupId, OperationReceipt};
use buttonwood_replication::initialize_group;
use buttonwood_runtime::simulation::{Failure, MachineId, SimulatedDisk, SimulationSettings};
use buttonwood_simulation::{
    ClockFaults, Cluster, Configuration, Task, Workload, get_token, resolve_undecided_expiries,
};
use buttonwood_transport::testing::list_replicas;

use crate::restores::swap_disks;
use crate::rotation::create_bundle;
use crate::support::*;

const MINUTE_MS: i64 = 60_000;
const HOUR_MS: i64 = 60 * MINUTE_MS;
/// Covers the interval between idle checkpoints.
const TOLERANCE_MS: i64 = 2_000;

fn get_true_time_ms(cluster: &Cluster) -> u64 {
    let elapsed_ms = cluster.simulation.get_elapsed().as_millis() as u64;
    SimulationSettings::default().start_unix_time_ms + elapsed_ms
}

pub fn list_aggregator_machines(cluster: &Cluster) -> Vec<MachineId> {
    cluster.list_machines(&list_replicas(GroupId::Aggregator))
}

/// Requires that the aggregator's first answer has a time of `expected_ms` after the true time.
#[track_caller]
fn check_time_offset(cluster: &mut Cluster, expected_ms: i64) {
    let status = cluster.run_as_operator("reading the time", |client| async move {
        client.call_aggregator(GetNetworkStatus).await
    });
    let offset_ms = status.checkpoint.checkpoint.time_ms as i64 - get_true_time_ms(cluster) as i64;
    assert!((offset_ms - expected_ms).abs() <= TOLERANCE_MS, "offset_ms is {offset_ms}");
}

/// Signs a transfer now, and from `delay` later submits it until the answer is final.
fn spawn_transfer(
    cluster: &Cluster,
    lifetime: Duration,
    delay: Duration,
) -> Task<Result<OperationReceipt, ErrorCode>> {
    let valid_until_ms = get_true_time_ms(cluster) + lifetime.as_millis() as u64;
    cluster.spawn_task(GATEWAY, move |client| async move {
        let (recipient, token) = (client.get_wallet(1), get_token(SOURCE));
        let action = Action::Transfer { recipient, token, amount: Amount(1) };
        let operations = vec![client.sign_action(SOURCE, 0, valid_until_ms, action)];
        let call = SubmitOperations { operations };
        tokio::time::sleep(delay).await;
        loop {
            let results = client.retry_call(SOURCE, call.clone()).await;
            let result = results.and_then(|mut results| results.remove(0));
            if !result.as_ref().is_err_and(ApiError::is_retriable) {
                return result.map_err(|error| error.code);
            }
            tokio::time::sleep(SECOND / 10).await;
        }
    })
}

/// Requires that an operation that expires during an outage of 20 s never executes, and that the
/// next one executes with the right timestamp.
fn check_expiry(cluster: &mut Cluster, end_outage: impl FnOnce(&mut Cluster)) {
    let expired = spawn_transfer(cluster, 10 * SECOND, 15 * SECOND);
    cluster.simulation.run_for(20 * SECOND);
    end_outage(cluster);
    check_time_offset(cluster, 0);
    assert_eq!(cluster.wait_for_task("expiring", expired).err(), Some(ErrorCode::Expired));

    let signed_at_ms = get_true_time_ms(cluster);
    let valid = spawn_transfer(cluster, 60 * SECOND, Duration::ZERO);
    let receipt = cluster.wait_for_task("transferring", valid).unwrap();
    assert!(receipt.certificate.header.timestamp_ms + 5_000 >= signed_at_ms);
    settle_and_check(cluster);
}

fn start_cluster(seed: u64) -> Cluster {
    let mut cluster = Cluster::start(Configuration::new(seed));
    cluster.simulation.run_for(2 * SECOND);
    cluster
}

pub fn set_clock_offsets(cluster: &mut Cluster, offsets_ms: [i64; 3]) {
    for (machine, offset_ms) in list_aggregator_machines(cluster).into_iter().zip(offsets_ms) {
        cluster.simulation.set_clock_offset_ms(machine, offset_ms);
    }
}

/// To the replicas, this looks like an outage as long as each one's offset.
fn restart_aggregator(cluster: &mut Cluster, offsets_ms: [i64; 3]) {
    set_clock_offsets(cluster, offsets_ms);
    for machine in list_aggregator_machines(cluster) {
        cluster.restart_machine(machine);
    }
}

#[test]
fn operation_expires_while_the_network_is_stopped() {
    let mut cluster = start_cluster(1);
    let machines = cluster.list_machines(&cluster.list_servers());
    for &machine in &machines {
        cluster.simulation.fail_machine(machine, Failure::PowerLoss);
    }
    check_expiry(&mut cluster, |cluster| {
        machines.into_iter().for_each(|machine| cluster.restart_machine(machine));
    });
}

#[test]
fn operation_expires_while_the_network_is_paused() {
    let mut cluster = start_cluster(2);
    let machines = cluster.list_machines(&cluster.list_servers());
    machines.iter().for_each(|&machine| cluster.simulation.set_paused(machine, true));
    check_expiry(&mut cluster, |cluster| {
        machines.iter().for_each(|&machine| cluster.simulation.set_paused(machine, false));
    });
}

#[test]
fn operation_expires_while_its_chain_is_suspended() {
    let mut cluster = start_cluster(3);
    let machines = cluster.list_machines(&list_replicas(GroupId::Chain(SOURCE)));
    machines.iter().for_each(|&machine| cluster.simulation.set_paused(machine, true));
    check_expiry(&mut cluster, |cluster| {
        machines.iter().for_each(|&machine| cluster.simulation.resume_from_suspension(machine));
    });
}

#[test]
fn operation_expires_while_the_aggregator_is_unreachable() {
    let mut cluster = start_cluster(4);
    cluster.simulation.partition_machines(&list_aggregator_machines(&cluster));
    check_expiry(&mut cluster, |cluster| cluster.simulation.heal_network());
}

#[test]
fn operation_expires_within_a_slot_of_the_fixed_cadence() {
    let mut configuration = Configuration::new(5);
    configuration.chains[0].epoch_cadence = EpochCadence::Fixed;
    let mut cluster = Cluster::start(configuration);
    let mut tasks = Vec::new();
    for _ in 0..10 {
        let expired = spawn_transfer(&cluster, SECOND, 3 * SECOND);
        tasks.push((expired, spawn_transfer(&cluster, 3 * SECOND, Duration::ZERO)));
        cluster.simulation.run_for(SECOND);
    }
    for (expired, valid) in tasks {
        assert_eq!(cluster.wait_for_task("expiring", expired).err(), Some(ErrorCode::Expired));
        assert_eq!(cluster.wait_for_task("transferring", valid).err(), None);
    }
    settle_and_check(&mut cluster);
}

#[test]
fn one_wrong_clock_moves_nothing_and_three_that_agree_move_any_distance() {
    let mut cluster = start_cluster(6);
    for wrong_index in 0..3 {
        let mut offsets_ms = [0; 3];
        offsets_ms[wrong_index] = 10 * MINUTE_MS;
        restart_aggregator(&mut cluster, offsets_ms);
        check_time_offset(&mut cluster, 0);
    }
    restart_aggregator(&mut cluster, [100 * HOUR_MS; 3]);
    check_time_offset(&mut cluster, 100 * HOUR_MS);
}

#[test]
fn two_clocks_step_by_an_hour_and_the_operator_by_the_rest() {
    let mut cluster = start_cluster(7);
    restart_aggregator(&mut cluster, [5 * HOUR_MS, -HOUR_MS, 5 * HOUR_MS]);
    check_time_offset(&mut cluster, HOUR_MS);
    let time_ms = get_true_time_ms(&cluster) + (5 * HOUR_MS - MINUTE_MS) as u64;
    cluster.run_as_operator("setting the time", move |client| async move {
        client.call_aggregator(SetTime { time_ms }).await
    });
    check_time_offset(&mut cluster, 5 * HOUR_MS);
    settle_and_check(&mut cluster);
}

/// Stops one aggregator replica, and suspends the others for 2 minutes. One resumes with a clock offset of `offset_ms`.
/// Returns a transfer that expires during the outage, and is submitted after it.
fn run_outage_with_wrong_clock(
    cluster: &mut Cluster,
    offset_ms: i64,
) -> Task<Result<OperationReceipt, ErrorCode>> {
    let machines = list_aggregator_machines(cluster);
    let leader = cluster.wait_for_leader(GroupId::Aggregator);
    let leader = cluster.get_machine(leader);
    cluster.simulation.fail_machine(machines[2], Failure::PowerLoss);
    machines[..2].iter().for_each(|&machine| cluster.simulation.set_paused(machine, true));
    let expired = spawn_transfer(cluster, 100 * SECOND, 121 * SECOND);
    cluster.simulation.run_for(120 * SECOND);
    set_clock_offsets(cluster, [offset_ms, 0, 0]);
    // The leader resumes alone, so that it loses its quorum.
    let resume_order = if leader == machines[1] { [1, 0] } else { [0, 1] };
    for index in resume_order {
        cluster.simulation.resume_from_suspension(machines[index]);
        cluster.simulation.run_for(5 * SECOND);
    }
    cluster.simulation.run_for(10 * SECOND);
    expired
}

#[test]
fn expired_operation_waits_and_claims_settle_while_the_step_is_undecided() {
    for offset_ms in [-HOUR_MS, HOUR_MS] {
        let mut cluster = start_cluster(8);
        let bundle = create_bundle(&mut cluster);
        let expired = run_outage_with_wrong_clock(&mut cluster, offset_ms);
        cluster.run_as_operator("claiming", |client| async move {
            client.submit_claim(bundle).await;
        });
        assert!(!expired.is_finished(), "offset_ms is {offset_ms}");

        // The next leader has applied checkpoints for over 30 s, so it assumes no outage.
        cluster.simulation.run_for(35 * SECOND);
        let machines = list_aggregator_machines(&cluster);
        cluster.simulation.partition_machines(&machines[..1]);
        cluster.simulation.run_for(4 * SECOND);
        cluster.simulation.heal_network();
        cluster.simulation.run_for(10 * SECOND);
        assert!(!expired.is_finished(), "offset_ms is {offset_ms}");

        cluster.restart_machine(machines[2]);
        assert_eq!(cluster.wait_for_task("expiring", expired).err(), Some(ErrorCode::Expired));
        assert_eq!(count_credits(&settle_and_check(&mut cluster), DESTINATION), 1);
    }
}

#[test]
fn operator_decides_the_step_between_two_clocks() {
    let mut cluster = start_cluster(9);
    let expired = run_outage_with_wrong_clock(&mut cluster, HOUR_MS);
    let valid = spawn_transfer(&cluster, 60 * SECOND, Duration::ZERO);
    let time_ms = get_true_time_ms(&cluster);
    cluster.run_as_operator("setting the time", move |client| async move {
        client.call_aggregator(SetTime { time_ms }).await
    });
    assert_eq!(cluster.wait_for_task("expiring", expired).err(), Some(ErrorCode::Expired));
    assert_eq!(cluster.wait_for_task("transferring", valid).err(), None);
}

#[test]
fn one_wrong_clock_of_three_delays_no_operation() {
    let mut cluster = start_cluster(10);
    for wrong_index in 0..3 {
        let mut offsets_ms = [0; 3];
        offsets_ms[wrong_index] = HOUR_MS;
        restart_aggregator(&mut cluster, offsets_ms);
        check_time_offset(&mut cluster, 0);
        let valid = spawn_transfer(&cluster, 4 * SECOND, Duration::ZERO);
        assert_eq!(cluster.wait_for_task("transferring", valid).err(), None);
    }
}

#[test]
fn an_operation_that_has_expired_by_most_clocks_waits_for_the_operator() {
    // To a running leader, the first is a suspension. The second is an outage with no two clocks that agree.
    let faults: [fn(&mut Cluster); 2] = [
        |cluster| set_clock_offsets(cluster, [MINUTE_MS; 3]),
        |cluster| restart_aggregator(cluster, [-HOUR_MS, MINUTE_MS, MINUTE_MS + 2_000]),
    ];
    for inject_fault in faults {
        let mut cluster = start_cluster(11);
        let expired = spawn_transfer(&cluster, 30 * SECOND, 6 * SECOND);
        inject_fault(&mut cluster);
        cluster.simulation.run_for(20 * SECOND);
        assert!(!expired.is_finished());
        let time_ms = get_true_time_ms(&cluster) + MINUTE_MS as u64;
        cluster.run_as_operator("setting the time", move |client| async move {
            client.call_aggregator(SetTime { time_ms }).await
        });
        assert_eq!(cluster.wait_for_task("expiring", expired).err(), Some(ErrorCode::Expired));
    }
}

#[test]
fn a_genesis_from_a_fast_clock_does_not_set_checkpoint_time() {
    let (mut cluster, group) = (Cluster::start(Configuration::new(12)), GroupId::Aggregator);
    // The aggregator starts anew, so no chain may show it an earlier checkpoint.
    let mut replicas = cluster.list_servers();
    replicas.retain(|node| node.get_chain().is_some());
    cluster.simulation.partition_machines(&cluster.list_machines(&replicas));
    set_clock_offsets(&mut cluster, [-HOUR_MS, -HOUR_MS, -5 * HOUR_MS]);
    swap_disks(&mut cluster, group, &<[SimulatedDisk; 3]>::default());
    cluster.run_as_operator("initializing", move |client| async move {
        initialize_group(&client.endpoint, group, 0).await.unwrap();
    });
    check_time_offset(&mut cluster, -HOUR_MS);
}

/// Returns the machines of the aggregator's leader and of its followers.
fn list_machines_by_role(cluster: &mut Cluster) -> [MachineId; 3] {
    let leader = cluster.wait_for_leader(GroupId::Aggregator);
    let mut machines = list_aggregator_machines(cluster);
    machines.sort_by_key(|machine| *machine != cluster.get_machine(leader));
    machines.try_into().unwrap()
}

#[test]
fn a_fast_clock_beside_a_dead_replica_delays_no_operation() {
    for fast_index in [1, 2] {
        let mut cluster = start_cluster(13);
        let machines = list_machines_by_role(&mut cluster);
        cluster.simulation.set_clock_offset_ms(machines[fast_index], 10 * MINUTE_MS);
        cluster.simulation.run_for(3 * SECOND / 2);
        cluster.simulation.fail_machine(machines[0], Failure::PowerLoss);
        // The later elections are long after the last sample of the dead replica's clock.
        for _ in 0..3 {
            let valid = spawn_transfer(&cluster, 8 * SECOND, Duration::ZERO);
            assert_eq!(cluster.wait_for_task("transferring", valid).err(), None);
            cluster.simulation.run_for(40 * SECOND);
            cluster.simulation.partition_machines(&machines[1..2]);
            cluster.simulation.run_for(4 * SECOND);
            cluster.simulation.heal_network();
        }
    }
}

/// Expected failure. Delete `should_panic` with the fix.
#[test]
#[should_panic(expected = "the operation waits for the operator to set the time")]
fn known_issue_h15_a_clock_that_jumps_after_a_replica_has_died_delays_no_operation() {
    let mut cluster = start_cluster(13);
    let machines = list_machines_by_role(&mut cluster);
    cluster.simulation.fail_machine(machines[0], Failure::PowerLoss);
    cluster.simulation.set_clock_offset_ms(machines[1], 10 * MINUTE_MS);
    // The election is long after the last sample of the dead replica's clock.
    cluster.simulation.run_for(40 * SECOND);
    cluster.simulation.partition_machines(&machines[1..2]);
    cluster.simulation.run_for(4 * SECOND);
    cluster.simulation.heal_network();
    let valid = spawn_transfer(&cluster, 120 * SECOND, Duration::ZERO);
    cluster.simulation.run_for(60 * SECOND);
    assert!(valid.is_finished(), "the operation waits for the operator to set the time");
    assert_eq!(cluster.wait_for_task("transferring", valid).err(), None);
}

#[test]
fn a_slow_clock_beside_a_dead_replica_does_not_hide_a_suspension() {
    for slow_index in [0, 1] {
        let mut cluster = start_cluster(14);
        let machines = list_machines_by_role(&mut cluster);
        cluster.simulation.set_clock_offset_ms(machines[slow_index], -HOUR_MS);
        cluster.simulation.fail_machine(machines[2], Failure::PowerLoss);
        let expired = spawn_transfer(&cluster, 30 * SECOND, 70 * SECOND);
        suspend_machines(&mut cluster, &machines[..2], 60 * SECOND);
        assert_eq!(cluster.wait_for_task("expiring", expired).err(), Some(ErrorCode::Expired));
    }
}

#[test]
fn no_expired_operation_executes_just_after_a_suspension_of_the_aggregator() {
    for offset_ms in [0, -HOUR_MS] {
        let mut cluster = start_cluster(15);
        let machines = list_machines_by_role(&mut cluster);
        cluster.simulation.set_clock_offset_ms(machines[0], offset_ms);
        measure_withdrawal_ms(&mut cluster, 1);
        let expired = spawn_transfer(&cluster, 10 * SECOND, 20 * SECOND);
        suspend_machines(&mut cluster, &machines, 20 * SECOND);
        assert_eq!(cluster.wait_for_task("expiring", expired).err(), Some(ErrorCode::Expired));
    }
}

#[test]
fn clocks_that_are_seconds_apart_step_to_the_earliest_after_an_outage() {
    let mut cluster = start_cluster(11);
    let expired = spawn_transfer(&cluster, 30 * SECOND, 6 * SECOND);
    restart_aggregator(&mut cluster, [-2_000, 0, 2_000].map(|error_ms| MINUTE_MS + error_ms));
    check_time_offset(&mut cluster, MINUTE_MS - 2_000);
    assert_eq!(cluster.wait_for_task("expiring", expired).err(), Some(ErrorCode::Expired));
}

fn suspend_machines(cluster: &mut Cluster, machines: &[MachineId], duration: Duration) {
    machines.iter().for_each(|&machine| cluster.simulation.set_paused(machine, true));
    cluster.simulation.run_for(duration);
    machines.iter().for_each(|&machine| cluster.simulation.resume_from_suspension(machine));
}

#[test]
fn two_fast_clocks_stop_only_the_operations_that_have_expired_by_them() {
    for offsets_ms in [[0, HOUR_MS, HOUR_MS], [7 * HOUR_MS, 0, 3 * HOUR_MS]] {
        let mut cluster = start_cluster(16);
        let workload = Workload::start(&cluster);
        set_clock_offsets(&mut cluster, offsets_ms);
        cluster.simulation.run_for(3 * SECOND);
        workload.stop();
        let offsets_ms =
            list_aggregator_machines(&cluster).into_iter().zip(offsets_ms.map(|it| vec![it]));
        let faults = ClockFaults { offsets_ms: offsets_ms.collect(), ..ClockFaults::default() };
        resolve_undecided_expiries(&mut cluster, &workload, &faults);
        assert_eq!(
            cluster.get_counters().get_count("run: expiry undecided until the operator acted"),
            1
        );
        workload.finish(&mut cluster);
        settle_and_check(&mut cluster);
    }
}

/// Moves both clocks of one replica `step_count` times by `step`, every 100 ms. Requires a correct time, and
/// a receipt for an operation that is valid meanwhile.
fn check_clock_steps(role_index: usize, has_dead_peer: bool, step: Duration, step_count: u32) {
    let mut cluster = start_cluster(17);
    let machines = list_machines_by_role(&mut cluster);
    let machine = machines[role_index];
    if has_dead_peer {
        cluster.simulation.fail_machine(machines[2], Failure::PowerLoss);
    }
    let duration = step_count * SECOND / 10;
    let valid = spawn_transfer(&cluster, duration + 20 * SECOND, duration + 5 * SECOND);
    for count in 1..=step_count {
        cluster.simulation.jump_monotonic_clock(machine, step);
        cluster.simulation.set_clock_offset_ms(machine, (count * step).as_millis() as i64);
        cluster.simulation.run_for(SECOND / 10);
    }
    if role_index > 0 {
        cluster.restart_machine(machines[0]);
    }
    check_time_offset(&mut cluster, 0);
    if has_dead_peer {
        cluster.restart_machine(machines[2]);
    }
    assert_eq!(cluster.wait_for_task("transferring", valid).err(), None);
    check_time_offset(&mut cluster, 0);
}

#[test]
fn a_jump_of_both_clocks_of_one_replica_does_not_move_checkpoint_time() {
    for (role_index, has_dead_peer) in [(0, false), (0, true), (1, false), (2, false)] {
        for step in [8 * SECOND, 25 * SECOND, 3_600 * SECOND] {
            check_clock_steps(role_index, has_dead_peer, step, 1);
        }
    }
}

#[test]
fn a_leader_whose_clocks_run_fast_does_not_move_checkpoint_time() {
    for has_dead_peer in [false, true] {
        check_clock_steps(0, has_dead_peer, SECOND / 20, 400);
    }
}
