//! Faults of disks. A group loses data on one disk at a time: the next only after that replica has
//! caught up.

use std::path::{Path, PathBuf};
use std::time::Duration;

use buttonwood_protocol::{GroupId, NodeId};
use buttonwood_replication::{ReplicaStatus, ReplicationSettings, Role, get_replica_status};
use buttonwood_runtime::simulation::{Failure, MachineId, SimulatedDisk};
use buttonwood_runtime::{DIRECT_IO_ALIGNMENT_BYTES, FileSystem};
use buttonwood_transport::testing::list_replicas;
use futures::future::join_all;
use rand::RngExt;
use tokio::time::sleep;

use super::partitions::list_both_directions;
use super::{FaultInjector, STEP_TIMEOUT_MS};
use crate::configuration::choose;
use crate::node::DATA_DIRECTORY;
use crate::observer::ObservedRole;
use crate::{Client, Task};

/// How `io::ErrorKind::StorageFull` is displayed.
const FULL_DISK_MESSAGE: &str = "no storage space";
/// A replica exits if it cannot apply an entry without a corrupt block.
const CORRUPTION_MESSAGE: &str = "checksum mismatch";
const DELETION_MESSAGES: [&str; 2] = ["cannot write the Raft log", "not found"];
const STOPPED_GROUP_TIMEOUT_MS: u64 = 30_000;
const STATUS_INTERVAL: Duration = Duration::from_millis(400);

/// A byte that was inverted or deleted on the disk of `node`.
pub(super) struct Corruption {
    node: NodeId,
    path: PathBuf,
    offset: u64,
    value: Option<u8>,
}

fn read_byte(disk: &SimulatedDisk, path: &Path, offset: u64) -> Option<u8> {
    disk.read_file(path).ok()??.get(offset as usize).copied()
}

fn list_log_segments(disk: &SimulatedDisk) -> Vec<(PathBuf, u64)> {
    disk.list_files(&Path::new(DATA_DIRECTORY).join("log")).unwrap_or_default()
}

impl FaultInjector<'_> {
    /// Copies the disk of one running replica of each group.
    pub(super) fn take_backup(&mut self) {
        for group in self.cluster.list_groups() {
            let node = choose(&mut self.random, &list_replicas(group));
            let backup = self.copy_disk(node);
            self.backups.entry(node).or_default().push(backup);
        }
    }

    fn copy_disk(&self, node: NodeId) -> SimulatedDisk {
        let disk = self.cluster.simulation.get_disk(self.cluster.get_machine(node)).copy();
        disk.set_full(false);
        disk
    }

    fn allow_panics(&mut self, machine: MachineId, texts: &[&'static str]) {
        let allowed = self.allowed_panics.entry(machine).or_default();
        allowed.extend(texts);
        self.cluster.simulation.allow_panics(machine, allowed.clone());
    }

    pub(super) fn fill_disk(&mut self) {
        let machine = self.draw_server();
        self.cluster.simulation.get_disk(machine).set_full(true);
        self.allow_panics(machine, &[FULL_DISK_MESSAGE]);
        self.schedule_undo(move |injector| {
            injector.cluster.simulation.get_disk(machine).set_full(false);
            // A write may have failed already, on a blocking thread that has yet to return.
            injector.restart_machine(machine);
        });
    }

    /// Inverts bytes outside the Raft log, or deletes the tables. Each group has one disk that does so during a run.
    pub(super) fn corrupt_stored_data(&mut self) {
        let group = self.draw_group();
        let replicas = list_replicas(group);
        let node = replicas[self.cluster.network.configuration.seed as usize % replicas.len()];
        let machine = self.cluster.get_machine(node);
        let (disk, root) =
            (self.cluster.simulation.get_disk(machine).clone(), Path::new(DATA_DIRECTORY));
        let mut files = disk.list_files(root).unwrap_or_default();
        files.retain(|(path, length)| *length > 0 && !path.starts_with(root.join("log")));
        let mut has_lost_tables = false;
        for (path, length) in files {
            if self.random.random_ratio(1, 3) {
                let offset = self.random.random_range(0..length);
                self.cluster
                    .log_action(format_args!("  on {node}: {} at {offset}", path.display()));
                if path.ends_with("tables") && offset % 3 == 0 {
                    disk.remove(&path).expect("the file exists");
                    has_lost_tables = true;
                } else {
                    disk.corrupt_byte(&path, offset).expect("the file exists");
                }
                let value = read_byte(&disk, &path, offset);
                self.corruptions.push(Corruption { node, path, offset, value });
            }
        }
        self.allow_panics(machine, &[CORRUPTION_MESSAGE]);
        if !self.is_intact(group) {
            self.record_fault("corrupt stored byte: while the group recovers a disk");
            if self.lost_disks.get(&group).is_some_and(|(lost, _)| self.may_hold_last_copy(*lost)) {
                self.last_copies.extend(self.lost_disks.remove_entry(&group));
            }
        }
        if has_lost_tables {
            self.record_fault("start without tables");
            self.restart_machine(machine);
        }
    }

    /// A whole group loses power, and each log segment's last block, if unused, cannot be read. That damages
    /// no record, so it counts as no lost disk.
    pub(super) fn fail_unused_log_blocks(&mut self) {
        let (group, lacks_direct_io) = (self.draw_group(), self.random.random_bool(0.5));
        self.cluster.log_action(format_args!("  on {group}"));
        for machine in self.cluster.list_machines(&list_replicas(group)) {
            self.cluster.simulation.fail_machine(machine, Failure::PowerLoss);
            let disk = self.cluster.simulation.get_disk(machine);
            for (path, _) in list_log_segments(disk) {
                let bytes = disk.read_file(&path).ok().flatten().unwrap_or_default();
                let offset = bytes.len().saturating_sub(DIRECT_IO_ALIGNMENT_BYTES);
                // The last record may end with zeros.
                let unused = &bytes[offset.saturating_sub(DIRECT_IO_ALIGNMENT_BYTES)..];
                if offset > 0 && unused.iter().all(|byte| *byte == 0) {
                    disk.fail_reads(&path, offset as u64, u64::MAX).expect("the segment exists");
                }
            }
            if lacks_direct_io {
                disk.disable_direct_io();
            }
        }
    }

    pub(super) fn lose_any_disk(&mut self) {
        let Some(group) = self.draw_intact_group() else { return };
        let node = self.draw_replica(group);
        if let Some(leader) = self.cluster.find_leader(group).filter(|leader| *leader != node)
            && self.random.random_ratio(1, 3)
        {
            let (leader, peers) = (self.cluster.get_machine(leader), list_replicas(group));
            let peers = self.cluster.list_machines(&peers);
            self.block_temporarily(list_both_directions(vec![leader], peers));
        }
        self.lose_disk(node, None);
    }

    /// The leader and one follower commit entries that the other follower lacks. The first follower
    /// then forgets them, and the leader is cut off before or just after it answers the gate.
    pub(super) fn lose_acknowledged_entries(&mut self) {
        let Some([leader, forgetful, lagging]) = self.draw_roles() else { return };
        let backup = self.copy_disk(forgetful);
        let lag = self.separate_nodes(leader, lagging);
        self.run_up_to(3_000);
        self.lose_disk(forgetful, Some(backup));
        if self.random.random_ratio(2, 3) {
            self.wait_for_gate(forgetful);
        }
        let isolation = self.separate_nodes(leader, forgetful);
        self.run_up_to(STEP_TIMEOUT_MS);
        self.unblock_links(lag);
        self.unblock_links(isolation);
    }

    /// The followers replace a leader that is cut off. The voter then forgets the new term, and
    /// after its gate it reaches only the stale leader.
    pub(super) fn lose_vote(&mut self) {
        let Some([stale, first, second]) = self.draw_roles() else { return };
        let group = stale.get_group().expect("the node is a replica");
        let mut peers = [first, second]
            .map(|node| (node, self.copy_disk(node), self.separate_nodes(stale, node)));
        let has_successor = self.run_until(STEP_TIMEOUT_MS, |cluster| {
            cluster.find_leader(group).is_some_and(|leader| leader != stale)
        });
        if self.cluster.find_leader(group) == Some(first) {
            peers.reverse();
        }
        let [(voter, backup, voter_partition), (successor, _, successor_partition)] = peers;
        self.run_up_to(1_000);
        self.unblock_links(voter_partition);
        if has_successor {
            self.lose_disk(voter, Some(backup));
            self.wait_for_gate(voter);
            let partition = self.separate_nodes(voter, successor);
            self.run_up_to(STEP_TIMEOUT_MS);
            self.unblock_links(partition);
        }
        self.unblock_links(successor_partition);
    }

    fn draw_intact_group(&mut self) -> Option<GroupId> {
        let group = self.draw_group();
        self.is_intact(group).then_some(group)
    }

    pub(super) fn is_intact(&self, group: GroupId) -> bool {
        self.recoveries.get(&group).is_none_or(Task::is_finished)
    }

    /// Returns the leader and the two followers of an intact group.
    fn draw_roles(&mut self) -> Option<[NodeId; 3]> {
        let group = self.draw_intact_group()?;
        let leader = self.cluster.find_leader(group)?;
        let mut followers = list_replicas(group);
        followers.retain(|node| *node != leader);
        followers.rotate_left(self.random.random_range(0..2));
        Some([leader, followers[0], followers[1]])
    }

    fn separate_nodes(&mut self, left: NodeId, right: NodeId) -> u64 {
        let [left_side, right_side] = [left, right].map(|node| self.cluster.list_machines(&[node]));
        let id = self.block_links(list_both_directions(left_side, right_side));
        self.cluster.log_action(format_args!("partition {id} between {left} and {right}"));
        id
    }

    fn wait_for_gate(&mut self, node: NodeId) {
        self.run_until(STEP_TIMEOUT_MS, |cluster| {
            cluster.get_role(node).is_some_and(|role| role != ObservedRole::Gated)
        });
    }

    /// Returns whether `node` may have the only intact copy of a committed entry: a peer's state is still
    /// corrupt, and the group's logs are too short to cover a lagging third replica.
    fn may_hold_last_copy(&self, node: NodeId) -> bool {
        let configuration = &self.cluster.network.configuration;
        let settings = match node.get_group().expect("the node is a replica") {
            GroupId::Aggregator => &configuration.aggregator.replication,
            GroupId::Chain(chain) => &configuration.chains[chain.0 as usize].replication,
        };
        let is_on_peer = |corruption: &Corruption| {
            let disk = self.cluster.simulation.get_disk(self.cluster.get_machine(corruption.node));
            corruption.node != node
                && corruption.node.get_group() == node.get_group()
                && read_byte(disk, &corruption.path, corruption.offset) == corruption.value
                && corruption.path.parent().is_some_and(|parent| disk.list(parent).is_ok())
        };
        settings.retained_log_bytes < ReplicationSettings::default().retained_log_bytes
            && self.corruptions.iter().any(is_on_peer)
    }

    /// Returns whether a peer of `node` is rebuilding its tables, which keeps it from purging, and the
    /// third replica has every entry that it has purged.
    fn is_rebuild_independent_of(&mut self, node: NodeId) -> bool {
        self.check_statuses(node, |_, damaged, third| {
            damaged.damage.as_ref().is_some_and(|cause| cause.contains("its tables"))
                && damaged.purged_index <= third.applied_index
        })
    }

    /// Returns whether `condition` holds for the statuses of `node` and of its peers, in either order.
    fn check_statuses(
        &mut self,
        node: NodeId,
        condition: fn(&ReplicaStatus, &ReplicaStatus, &ReplicaStatus) -> bool,
    ) -> bool {
        let mut replicas = list_replicas(node.get_group().expect("the node is a replica"));
        replicas.sort_by_key(|replica| *replica != node);
        let task = self.cluster.spawn_task(NodeId::Operator, move |mut client| async move {
            client.reload_operator_files();
            let statuses = replicas.iter().map(|node| get_replica_status(&client.endpoint, *node));
            matches!(&join_all(statuses).await[..], [Ok(own), Ok(first), Ok(second)]
                if condition(own, first, second) || condition(own, second, first))
        });
        self.run_until(STEP_TIMEOUT_MS, |_| task.is_finished())
            && self.cluster.wait_for_task("reading the statuses", task)
    }

    /// Puts a lost disk back if its group has stopped because an entry is on no other disk, apart from a
    /// damaged state. Two disks have then lost that entry, which is beyond the fault model.
    pub(super) fn return_last_copies(&mut self) {
        for (group, (node, disk)) in std::mem::take(&mut self.last_copies) {
            let recovery = self.recoveries[&group].clone();
            if !self.run_until(STOPPED_GROUP_TIMEOUT_MS, |_| recovery.is_finished())
                && self.check_statuses(node, |own, damaged, third| {
                    // A follower applies what it shares with its leader, so its later entries conflict.
                    let get_end_index = |peer: &ReplicaStatus| match damaged.role {
                        Role::Leader { .. } => peer.applied_index,
                        _ => peer.last_log_index,
                    };
                    damaged.damage.is_some()
                        && damaged.purged_index > get_end_index(own).max(get_end_index(third))
                })
            {
                self.record_fault("disk loss: undone for the last copy of an entry");
                self.install_disk(self.cluster.get_machine(node), disk);
            }
        }
    }

    /// Makes `node` lose data in one of five ways, and starts it. A rollback goes to `backup`, or
    /// else to an earlier one.
    fn lose_disk(&mut self, node: NodeId, backup: Option<SimulatedDisk>) {
        let group = node.get_group().expect("the node is a replica");
        if self.may_hold_last_copy(node) && !self.is_rebuild_independent_of(node) {
            self.record_fault("disk loss beside a corrupt peer");
            self.lost_disks.remove(&group);
            self.last_copies.insert(group, (node, self.copy_disk(node)));
        } else {
            self.lost_disks.insert(group, (node, self.copy_disk(node)));
        }
        let machine = self.cluster.get_machine(node);
        let backup = backup.or_else(|| Some(choose(&mut self.random, self.backups.get(&node)?)));
        self.cluster.log_action(format_args!("  on {node}"));
        let (name, loss) = match (self.random.random_range(0..7), backup) {
            (0..=2, Some(backup)) => ("rollback", self.install_disk(machine, backup)),
            (3, _) => {
                let disk = self.corrupt_log(node);
                ("corrupt log record", self.install_disk(machine, disk))
            }
            (4, _) => ("replacement", self.replace_replica(node, machine)),
            (5, _) => ("deleted directory", self.delete_directory(machine)),
            _ => ("empty disk", self.install_disk(machine, SimulatedDisk::default())),
        };
        self.record_fault(&format!("disk loss: {name}"));
        let recovery = self.cluster.spawn_task(NodeId::Operator, move |client| async move {
            while !loss.is_finished() {
                sleep(STATUS_INTERVAL).await;
            }
            wait_for_catch_up(client, node).await;
        });
        self.recoveries.insert(group, recovery);
    }

    /// Like the next two, it returns a task that finishes when the replica starts without its data.
    fn install_disk(&mut self, machine: MachineId, disk: SimulatedDisk) -> Task<()> {
        self.cluster.simulation.replace_disk(machine, &disk);
        self.restart_machine(machine);
        let task = Task::default();
        task.finish(());
        task
    }

    /// The process keeps running until it notices.
    fn delete_directory(&mut self, machine: MachineId) -> Task<()> {
        let (disk, root) = (self.cluster.simulation.get_disk(machine), Path::new(DATA_DIRECTORY));
        disk.schedule_crash(u64::MAX);
        // A replica that has just started has no directory yet.
        _ = disk.remove(root).and_then(|()| disk.sync_parent_directory(root));
        self.allow_panics(machine, &DELETION_MESSAGES);
        let task = Task::default();
        let restart = task.clone();
        self.schedule_undo(move |injector| {
            injector.restart_machine(machine);
            restart.finish(());
        });
        task
    }

    /// The old incarnation keeps running, cut off for a while or not at all.
    fn replace_replica(&mut self, node: NodeId, old_machine: MachineId) -> Task<()> {
        if self.random.random_bool(0.5) {
            let peers = list_replicas(node.get_group().expect("the node is a replica"));
            let peers = self.cluster.list_machines(&peers);
            self.block_temporarily(list_both_directions(vec![old_machine], peers));
        }
        self.replace_host(node)
    }

    /// Returns a copy of the disk of `node`, with one byte of a log segment's records inverted.
    fn corrupt_log(&mut self, node: NodeId) -> SimulatedDisk {
        let disk = self.copy_disk(node);
        let segments = list_log_segments(&disk);
        if !segments.is_empty() {
            let (path, length) = choose(&mut self.random, &segments);
            for offset in (0..length).step_by(DIRECT_IO_ALIGNMENT_BYTES) {
                disk.fail_reads(&path, offset, 0).expect("the segment exists");
            }
            let bytes = disk.read_file(&path).ok().flatten().expect("the segment exists");
            let last_offset = bytes.iter().rposition(|byte| *byte != 0).unwrap_or(0) as u64;
            let offset = self.random.random_range(0..=last_offset);
            disk.corrupt_byte(&path, offset).expect("the segment exists");
        }
        disk
    }
}

/// Returns once `node` has applied all that a leader's log held after the loss, and still has after
/// the time that a sync takes.
async fn wait_for_catch_up(mut client: Client, node: NodeId) {
    let replicas = list_replicas(node.get_group().expect("the node is a replica"));
    let target_index = loop {
        sleep(STATUS_INTERVAL).await;
        client.reload_operator_files();
        let statuses = replicas.iter().map(|node| get_replica_status(&client.endpoint, *node));
        let statuses = join_all(statuses).await;
        let Ok(statuses) = statuses.into_iter().collect::<Result<Vec<_>, _>>() else { continue };
        let latest = statuses
            .iter()
            .max_by_key(|status| (status.term, matches!(status.role, Role::Leader { .. })));
        if let Some(leader) = latest.filter(|status| matches!(status.role, Role::Leader { .. })) {
            break leader.last_log_index;
        }
    };
    let mut confirmation_count = 0;
    while confirmation_count < 2 {
        sleep(STATUS_INTERVAL).await;
        client.reload_operator_files();
        let status = get_replica_status(&client.endpoint, node).await;
        let has_caught_up = status.is_ok_and(|status| status.applied_index >= target_index);
        confirmation_count = if has_caught_up { confirmation_count + 1 } else { 0 };
    }
}
