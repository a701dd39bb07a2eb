//! Random schedules of faults under load. `SEED_COUNT=1000` runs more of them.

use buttonwood_runtime::simulation::{Failure, SimulatedDisk};

use crate::cluster::{Cluster, build_small_settings};

const DEFAULT_SEED_COUNT: u64 = 8;

/// Proposes on every replica that believes that it leads.
fn run_load(cluster: &mut Cluster) {
    for _ in 0..cluster.simulation.draw_random(0..=40) {
        for machine in 0..3 {
            if cluster.is_leader(machine) {
                let length = cluster.simulation.draw_random(8..=2000);
                cluster.spawn_proposal(machine, length as usize);
            }
        }
        let interval_ms = cluster.simulation.draw_random(0..=80);
        cluster.run_for_ms(interval_ms);
    }
}

fn repair_faults(cluster: &mut Cluster) {
    cluster.simulation.heal_network();
    for (index, machine) in cluster.machines.clone().into_iter().enumerate() {
        cluster.simulation.set_paused(machine, false);
        if cluster.get_role(index).is_none() {
            cluster.simulation.restart_process(machine);
        }
    }
}

/// Returns the run's trace hash.
fn run_schedule(seed: u64, is_supervised: bool) -> u64 {
    let mut cluster = Cluster::start_with_supervision(seed, build_small_settings(), is_supervised);
    let mut old_disks: [SimulatedDisk; 3] = Default::default();
    // The fault model allows one lost or rolled-back disk at a time: here, one a round.
    for round in 0..3 {
        let victim = (seed + round) as usize % 3;
        for _ in 0..12 {
            let simulation = &mut cluster.simulation;
            let index = simulation.draw_random(0..=2) as usize;
            let (machine, other) = (cluster.machines[index], cluster.machines[(index + 1) % 3]);
            match simulation.draw_random(0..=12) {
                0 => simulation.restart_process(machine),
                1 => simulation.fail_machine(machine, Failure::PowerLoss),
                2 => {
                    let operation_count = simulation.draw_random(0..=20);
                    simulation.schedule_failure(machine, Failure::PowerLoss, operation_count);
                    run_load(&mut cluster);
                    cluster.simulation.restart_process(machine);
                }
                3 => simulation.partition_machines(&[machine]),
                4 => simulation.block_links(&[machine], &[other]),
                5 => simulation.set_paused(machine, true),
                6 => simulation.reset_connections(machine),
                7 => old_disks[index] = simulation.get_disk(machine).copy(),
                8 | 9 => {
                    simulation.replace_disk(cluster.machines[victim], &old_disks[victim]);
                    simulation.restart_process(cluster.machines[victim]);
                }
                _ => repair_faults(&mut cluster),
            }
            run_load(&mut cluster);
        }
        repair_faults(&mut cluster);
        cluster.assert_converged(&[0, 1, 2]);
    }
    cluster.simulation.get_trace_hash()
}

/// Loses two disks at once, and interrupts the creation of the next history.
fn interrupt_new_histories(seed: u64, is_supervised: bool) {
    let mut cluster = Cluster::start_with_supervision(seed, build_small_settings(), is_supervised);
    cluster.commit_commands(0, 3);
    let backups = [0, 1, 2].map(|index| cluster.restore_backup(0, index));
    for survivor in 0..3 {
        cluster.assert_converged(&[0, 1, 2]);
        // The survivor syncs what it has applied.
        cluster.run_for_ms(1000);
        for index in (0..3).filter(|index| *index != survivor) {
            let disks = [&backups[index], &SimulatedDisk::default()];
            let disk = disks[cluster.simulation.draw_random(0..=1) as usize];
            cluster.simulation.replace_disk(cluster.machines[index], disk);
            cluster.simulation.restart_process(cluster.machines[index]);
        }
        for _ in 0..30 {
            let index = cluster.simulation.draw_random(0..=2) as usize;
            let (machine, other) = (cluster.machines[index], cluster.machines[(index + 1) % 3]);
            match cluster.simulation.draw_random(0..=15) {
                0 => cluster.simulation.restart_process(machine),
                1 => cluster.simulation.fail_machine(machine, Failure::PowerLoss),
                2 => cluster.simulation.block_links(&[machine], &[other]),
                3 => cluster.simulation.set_paused(machine, true),
                4..=10 if cluster.is_leader(survivor) => drop(cluster.spawn_proposal(survivor, 8)),
                _ => repair_faults(&mut cluster),
            }
            let interval_ms = cluster.simulation.draw_random(1..=40);
            cluster.run_for_ms(interval_ms);
        }
        repair_faults(&mut cluster);
    }
    cluster.assert_converged(&[0, 1, 2]);
}

fn get_seed_count() -> u64 {
    std::env::var("SEED_COUNT")
        .map_or(DEFAULT_SEED_COUNT, |text| text.parse().expect("SEED_COUNT is a number"))
}

#[test]
fn a_group_continues_from_its_last_disk_despite_faults_during_its_gate() {
    for seed in 0..get_seed_count() {
        println!("seed {seed}");
        interrupt_new_histories(seed, false);
        interrupt_new_histories(seed, true);
    }
}

#[test]
fn no_schedule_of_faults_loses_an_acknowledged_command() {
    for seed in 0..get_seed_count() {
        println!("seed {seed}");
        run_schedule(seed, false);
        run_schedule(seed, true);
    }
}

#[test]
fn a_seed_replays_exactly() {
    assert_eq!(run_schedule(u64::from(u32::MAX), false), run_schedule(u64::from(u32::MAX), false));
}
