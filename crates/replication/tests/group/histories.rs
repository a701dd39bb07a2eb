//! Groups that have lost two or three disks, and disks or backups of their other histories.

use std::path::Path;

use buttonwood_protocol::SecretKey;
use buttonwood_replication::{ReplicationSettings, Role};
use buttonwood_runtime::FileSystem;
use buttonwood_runtime::simulation::{Failure, ProcessStatus, SimulatedDisk};

use crate::cluster::{Cluster, build_small_settings};
use crate::history::IRREVOCABLE_COMMAND_BYTES;

/// Runs `test` with and without flushes and supervisors. It gets a group and a backup of its three commands.
fn run_variants(test: impl Fn(Cluster, [SimulatedDisk; 3])) {
    for seed in 0..8 {
        println!("seed {seed}");
        let settings = [ReplicationSettings::default(), build_small_settings()][seed % 2].clone();
        let mut cluster = Cluster::start_with_supervision(seed as u64, settings, seed / 2 % 2 == 1);
        cluster.commit_commands(0, 3);
        let backups = [0, 1, 2].map(|index| cluster.restore_backup(0, index));
        test(cluster, backups);
    }
}

impl Cluster {
    fn copy_disks(&self) -> [SimulatedDisk; 3] {
        [0, 1, 2].map(|index| self.simulation.get_disk(self.machines[index]).copy())
    }

    fn install_disk(&mut self, machine: usize, disk: &SimulatedDisk) {
        self.simulation.replace_disk(self.machines[machine], disk);
        self.simulation.restart_process(self.machines[machine]);
    }

    /// Commits in several terms, so that this history's log ids exceed those of one that is restored.
    fn advance_history(&mut self) {
        for _ in 0..4 {
            for machine in self.machines.clone() {
                self.simulation.restart_process(machine);
            }
            let leader = self.wait_for_leader(&[0, 1, 2]);
            self.commit_commands(leader, 10);
        }
        self.assert_converged(&[0, 1, 2]);
    }

    /// Restores every replica, accepts the loss of all later commands, and commits others.
    fn recover_group(&mut self, backups: &[SimulatedDisk; 3]) {
        let seed = self.simulation.get_elapsed().as_nanos().to_le_bytes().repeat(2);
        let key = SecretKey::from_seed(seed.try_into().unwrap()).get_public_key();
        self.aggregator_keys.lock().unwrap().push(key);
        (0..3).for_each(|index| self.install_disk(index, &backups[index]));
        self.acknowledged.lock().unwrap().split_off(&3);
        let leader = self.wait_for_leader(&[0, 1, 2]);
        self.commit_commands(leader, 12);
        self.assert_converged(&[0, 1, 2]);
    }

    fn accept_loss(&mut self) {
        let leader = self.wait_for_leader(&[0, 1, 2]);
        let proposal = self.spawn_proposal(leader, IRREVOCABLE_COMMAND_BYTES);
        self.wait_for_task(proposal).unwrap();
        self.assert_converged(&[0, 1, 2]);
    }

    fn has_diverged(&self, machine: usize) -> bool {
        matches!(self.get_role(machine), Some(Role::Diverged { .. }))
    }

    /// Starts the process again, as a supervisor would, once it has asked for that.
    #[track_caller]
    fn restart_after_exit(&mut self, machine: usize) {
        let machine = self.machines[machine];
        self.wait_until(|cluster| cluster.simulation.get_status(machine) == ProcessStatus::Exited);
        self.simulation.restart_process(machine);
    }

    fn count_renamed_directories(&self, machine: usize) -> usize {
        let names = self.simulation.get_disk(self.machines[machine]).list(Path::new(".")).unwrap();
        names.iter().filter(|name| name.starts_with("data.diverged-")).count()
    }
}

#[test]
fn a_backup_of_a_discarded_history_is_renamed_and_overwrites_nothing() {
    run_variants(|mut cluster, backups| {
        cluster.advance_history();
        let discarded = cluster.restore_backup(0, 0);
        cluster.recover_group(&backups);
        cluster.accept_loss();
        cluster.install_disk(0, &discarded);
        cluster.run_for_ms(5000);
        cluster.assert_converged(&[1, 2]);
        cluster.restart_after_exit(0);
        cluster.assert_converged(&[0, 1, 2]);
        assert_eq!(cluster.count_renamed_directories(0), 1);
    });
}

#[test]
fn a_replacement_on_a_disk_of_a_discarded_history_restarts_empty() {
    run_variants(|mut cluster, backups| {
        cluster.advance_history();
        let originals = cluster.copy_disks();
        cluster.recover_group(&backups);
        cluster.accept_loss();
        cluster.simulation.fail_machine(cluster.machines[2], Failure::PowerLoss);
        let replacement = cluster.add_replacement(2);
        cluster.install_disk(replacement, &originals[2]);
        cluster.restart_after_exit(replacement);
        cluster.assert_converged(&[0, 1, replacement]);
        assert_eq!(cluster.count_renamed_directories(replacement), 1);
    });
}

#[test]
fn a_later_backup_replaces_an_unaccepted_recovery_one_replica_at_a_time() {
    run_variants(|mut cluster, backups| {
        cluster.commit_commands(0, 20);
        let later_backups = [0, 1, 2].map(|index| cluster.restore_backup(0, index));
        let acknowledged = cluster.acknowledged.lock().unwrap().clone();
        cluster.recover_group(&backups);
        for (index, disk) in later_backups.iter().enumerate() {
            cluster.install_disk(index, disk);
            cluster.run_for_ms(5000);
            assert_eq!(cluster.count_renamed_directories(index), 0);
        }
        *cluster.acknowledged.lock().unwrap() = acknowledged;
        cluster.assert_converged(&[0, 1, 2]);
    });
}

#[test]
fn backups_from_before_and_after_a_recovery_catch_up() {
    run_variants(|mut cluster, backups| {
        cluster.advance_history();
        cluster.recover_group(&backups);
        for disk in [&backups[1], &cluster.restore_backup(0, 1)] {
            cluster.install_disk(1, disk);
            cluster.assert_converged(&[0, 1, 2]);
        }
    });
}

#[test]
fn one_original_disk_keeps_its_data_and_two_continue_their_history() {
    run_variants(|mut cluster, backups| {
        cluster.commit_commands(0, 30);
        cluster.assert_converged(&[0, 1, 2]);
        let (originals, last_log_index) =
            (cluster.copy_disks(), cluster.get_status(0).last_log_index);
        let acknowledged = cluster.acknowledged.lock().unwrap().clone();
        cluster.recover_group(&backups);

        cluster.install_disk(0, &originals[0]);
        // Its peers pass the gate beside it.
        cluster.simulation.fail_machine(cluster.machines[1], Failure::PowerLoss);
        cluster.simulation.restart_process(cluster.machines[1]);
        cluster.assert_converged(&[1, 2]);
        cluster.run_for_ms(5000);
        assert_eq!(cluster.get_status(0).last_log_index, last_log_index);
        assert!(cluster.has_diverged(0));

        cluster.install_disk(1, &originals[1]);
        *cluster.acknowledged.lock().unwrap() = acknowledged;
        cluster.assert_converged(&[0, 1]);
        cluster.restart_after_exit(2);
        cluster.wait_until(|cluster| cluster.has_diverged(2));
        cluster.install_disk(2, &SimulatedDisk::default());
        cluster.assert_converged(&[0, 1, 2]);
    });
}

#[test]
fn two_original_disks_stop_beside_an_irrevocable_command_of_a_later_history() {
    assert_discarded_disks_stop(false);
}

#[test]
fn two_disks_from_between_two_recoveries_with_one_backup_stop() {
    assert_discarded_disks_stop(true);
}

impl Cluster {
    /// Recovers twice from `backups`, and returns the disks from in between. `prepare` precedes the second.
    fn recover_twice(
        &mut self,
        backups: &[SimulatedDisk; 3],
        prepare: impl Fn(&mut Self),
    ) -> [SimulatedDisk; 3] {
        self.recover_group(backups);
        self.accept_loss();
        let siblings = self.copy_disks();
        prepare(self);
        self.recover_group(backups);
        self.accept_loss();
        self.run_for_ms(1000);
        siblings
    }
}

#[test]
fn clocks_that_step_back_do_not_reverse_the_order_of_two_recoveries() {
    run_variants(|mut cluster, backups| {
        let siblings = cluster.recover_twice(&backups, |cluster| {
            for machine in cluster.machines.clone() {
                cluster.simulation.set_clock_offset_ms(machine, -3_600_000);
            }
        });
        cluster.install_disk(0, &siblings[0]);
        (1..3).for_each(|index| cluster.simulation.restart_process(cluster.machines[index]));
        cluster.assert_converged(&[1, 2]);
        let role = cluster.get_status(0).role.to_string();
        assert!(role.contains("has discarded the data of replicas [0]"), "{role}");
    });
}

#[test]
fn two_recoveries_whose_keys_have_no_order_stop_the_group_and_name_no_replica() {
    run_variants(|mut cluster, backups| {
        let forget_keys = |cluster: &mut Cluster| cluster.aggregator_keys.lock().unwrap().clear();
        let siblings = cluster.recover_twice(&backups, forget_keys);
        (0..2).for_each(|index| cluster.install_disk(index, &siblings[index]));
        cluster.simulation.restart_process(cluster.machines[2]);
        cluster.run_for_ms(10_000);
        for index in 0..2 {
            let role = cluster.get_status(index).role.to_string();
            assert!(role.contains("are of the histories"), "{role}");
        }
    });
}

#[test]
fn a_follower_with_a_stale_registry_is_not_outvoted_by_an_earlier_recovery() {
    run_variants(|mut cluster, backups| {
        let [first_key, next_key] =
            [1, 2].map(|seed| SecretKey::from_seed([seed; 32]).get_public_key());
        cluster.aggregator_keys.lock().unwrap().push(first_key);
        cluster.recover_group(&backups);
        cluster.accept_loss();
        let discarded = cluster.copy_disks();

        // The second recovery lacks the first one's key, and one follower learns of neither.
        *cluster.aggregator_keys.lock().unwrap() = vec![first_key, next_key];
        (0..3).for_each(|index| cluster.install_disk(index, &backups[index]));
        cluster.acknowledged.lock().unwrap().split_off(&3);
        let follower = (cluster.wait_for_leader(&[0, 1, 2]) + 1) % 3;
        cluster.assert_converged(&[0, 1, 2]);
        cluster.aggregator_keys.lock().unwrap().pop();
        cluster.simulation.restart_process(cluster.machines[follower]);
        cluster.accept_loss();
        cluster.run_for_ms(1000);

        let others = [1, 2].map(|offset| (follower + offset) % 3);
        others.iter().for_each(|index| cluster.install_disk(*index, &discarded[*index]));
        cluster.simulation.restart_process(cluster.machines[follower]);
        cluster.run_for_ms(10_000);
        for index in others {
            assert!(cluster.has_diverged(index), "{:?}", cluster.get_role(index));
        }
        assert_eq!(cluster.count_renamed_directories(follower), 0);
    });
}

fn assert_discarded_disks_stop(has_earlier_recovery: bool) {
    run_variants(|mut cluster, backups| {
        if has_earlier_recovery {
            cluster.recover_group(&backups);
            cluster.accept_loss();
        }
        cluster.advance_history();
        let originals = cluster.copy_disks();
        cluster.recover_group(&backups);
        cluster.accept_loss();
        cluster.run_for_ms(1000);
        (0..2).for_each(|index| cluster.install_disk(index, &originals[index]));
        cluster.simulation.restart_process(cluster.machines[2]);
        cluster.run_for_ms(10_000);
        for index in 0..2 {
            let role = cluster.get_status(index).role.to_string();
            assert!(role.contains("has discarded the data of replicas [0, 1]"), "{role}");
        }
        (0..2).for_each(|index| cluster.install_disk(index, &SimulatedDisk::default()));
        cluster.assert_converged(&[0, 1, 2]);
    });
}

#[test]
fn an_empty_disk_makes_no_quorum_with_either_of_two_histories() {
    run_variants(|mut cluster, backups| {
        cluster.advance_history();
        let originals = cluster.copy_disks();
        cluster.recover_group(&backups);
        cluster.install_disk(0, &originals[0]);
        cluster.install_disk(1, &SimulatedDisk::default());
        cluster.run_for_ms(10_000);
        assert!(cluster.has_diverged(0) && cluster.has_diverged(1) && !cluster.is_leader(2));
        cluster.install_disk(0, &SimulatedDisk::default());
        cluster.assert_converged(&[0, 1, 2]);
    });
}

#[test]
fn a_group_that_is_initialized_again_has_another_history() {
    run_variants(|mut cluster, _| {
        let originals = cluster.copy_disks();
        (0..3).for_each(|index| cluster.install_disk(index, &SimulatedDisk::default()));
        cluster.acknowledged.lock().unwrap().clear();
        cluster.initialize_group(0).unwrap();
        cluster.assert_converged(&[0, 1, 2]);
        cluster.install_disk(0, &originals[0]);
        cluster.assert_converged(&[1, 2]);
        cluster.wait_until(|cluster| cluster.has_diverged(0));
    });
}

#[test]
fn original_disks_return_in_turn_to_replicas_that_have_started_empty() {
    run_variants(|mut cluster, _| {
        cluster.advance_history();
        let originals = cluster.copy_disks();
        (0..3).for_each(|index| cluster.install_disk(index, &SimulatedDisk::default()));
        cluster.run_for_ms(2000);
        for (index, disk) in originals.iter().enumerate() {
            cluster.install_disk(index, disk);
            cluster.assert_converged(&[0, 1, 2]);
        }
    });
}

#[test]
fn a_damaged_state_is_not_rebuilt_from_another_history() {
    run_variants(|mut cluster, backups| {
        cluster.advance_history();
        let originals = cluster.copy_disks();
        cluster.recover_group(&backups);
        // Replica 0 asks replica 1 first.
        cluster.install_disk(1, &originals[1]);
        let [damaged, ..] = cluster.copy_disks();
        damaged.remove(Path::new("data/state")).unwrap();
        cluster.install_disk(0, &damaged);
        cluster.assert_converged(&[0, 2]);
    });
}

/// Both disks with the last commands are replaced, the second before the first replica has caught up.
#[test]
fn entries_that_two_restores_in_turn_have_lost_stay_on_an_original_disk() {
    run_variants(|mut cluster, backups| {
        cluster.assert_converged(&[0, 1, 2]);
        let machines = cluster.machines.clone();
        cluster.simulation.block_links(&machines[..1], &machines[2..]);
        cluster.commit_commands(0, 3);
        let (originals, last_log_index) =
            (cluster.copy_disks(), cluster.get_status(0).last_log_index);
        cluster.install_disk(1, &backups[1]);
        cluster.wait_until(|cluster| cluster.get_role(1) == Some(Role::CatchingUp));
        cluster.install_disk(0, &backups[0]);
        cluster.simulation.reset_connections(machines[2]);
        cluster.simulation.heal_network();
        let mut lost = cluster.acknowledged.lock().unwrap().split_off(&4);
        cluster.assert_converged(&[0, 1, 2]);
        assert!(!cluster.read_history(0).contains(&lost[&4]));

        cluster.install_disk(0, &originals[0]);
        cluster.run_for_ms(5000);
        assert_eq!(cluster.get_status(0).last_log_index, last_log_index);
        (1..3).for_each(|index| cluster.install_disk(index, &SimulatedDisk::default()));
        cluster.acknowledged.lock().unwrap().append(&mut lost);
        cluster.assert_converged(&[0, 1, 2]);
    });
}

#[test]
fn a_returned_disk_and_a_lagging_survivor_undo_an_unaccepted_recovery() {
    run_variants(|mut cluster, backups| {
        cluster.assert_converged(&[0, 1, 2]);
        cluster.run_for_ms(1000);
        let [_, _, survivor] = cluster.copy_disks();
        cluster.commit_commands(0, 30);
        let [original, ..] = cluster.copy_disks();
        let acknowledged = cluster.acknowledged.lock().unwrap().clone();
        // The power loss erases the watermarks.
        for machine in cluster.machines.clone() {
            cluster.simulation.fail_machine(machine, Failure::PowerLoss);
        }
        let [first, second, _] = backups;
        cluster.recover_group(&[first, second, survivor]);

        cluster.install_disk(0, &original);
        *cluster.acknowledged.lock().unwrap() = acknowledged;
        // Each stops Raft, and then renames its directory.
        for machine in [1, 1, 2, 2] {
            cluster.restart_after_exit(machine);
            assert!(!cluster.has_diverged(0));
        }
        cluster.assert_converged(&[0, 1, 2]);
        assert_eq!([0, 1, 2].map(|machine| cluster.count_renamed_directories(machine)), [0, 1, 1]);
    });
}
