//! The actions on one replica's disk: an empty one, an old copy, a damaged log and a full one.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use buttonwood_deployment::{LocalCluster, NodeConfig};
use buttonwood_protocol::NodeId;
use futures::future::join_all;
use procfs_core::FromRead;
use procfs_core::process::Stat;
use tokio::sync::Notify;
use tokio::task::block_in_place;
use tokio::time::{sleep, sleep_until, timeout};

use super::Injection;
use super::log_damage::damage_log;
use super::nodes::Condition;
use crate::trace::{LogDamage, ReplicaRole};

/// An old copy is taken this long before its fault, or halfway to it if that is later.
const MAX_BACKUP_AGE_MS: u32 = 10_000;
const POLL_INTERVAL: Duration = Duration::from_millis(2);
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A replica writes at least every few seconds, unless its group is stalled.
const WRITE_TIMEOUT: Duration = Duration::from_secs(15);
/// Without `/proc`, a write in progress at SIGSTOP gets this long to complete.
const STOP_DELAY: Duration = Duration::from_millis(200);

/// A replacement has another directory than the generated one.
fn find_data_directory(cluster: &LocalCluster, replica: NodeId) -> anyhow::Result<PathBuf> {
    let config_path = cluster.get_deployment().get_config_path(replica);
    let directory = NodeConfig::read(&config_path)?.data_directory.context("it has no disk")?;
    Ok(config_path.with_file_name(directory))
}

fn sync_path(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// With `is_durable`, a later power loss cannot tear the copy.
fn copy_directory(source: &Path, destination: &Path, is_durable: bool) -> io::Result<()> {
    fs::create_dir_all(destination)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let path = destination.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy_directory(&entry.path(), &path, is_durable)?;
        } else {
            fs::copy(entry.path(), &path)?;
        }
        if is_durable {
            sync_path(&path)?;
        }
    }
    Ok(())
}

/// Replaces `directory` with a copy of `contents`, or with an empty one.
fn replace_directory(directory: &Path, contents: Option<&Path>) -> io::Result<()> {
    if directory.exists() {
        fs::remove_dir_all(directory)?;
    }
    fs::create_dir(directory)?;
    contents.map_or(Ok(()), |source| copy_directory(source, directory, true))?;
    sync_path(directory)?;
    sync_path(directory.parent().expect("it is in the node's directory"))
}

/// SIGSTOP takes effect for a thread only when its system call returns.
async fn wait_until_stopped(process_id: u32) {
    if !Path::new("/proc/self/task").exists() {
        return sleep(STOP_DELAY).await;
    }
    let is_running = |thread: fs::DirEntry| {
        Stat::from_file(thread.path().join("stat")).is_ok_and(|stat| !"TtZX".contains(stat.state))
    };
    while fs::read_dir(format!("/proc/{process_id}/task"))
        .is_ok_and(|threads| threads.flatten().any(is_running))
    {
        sleep(POLL_INTERVAL).await;
    }
}

impl Injection<'_> {
    /// Runs `edit` on a replica's data directory while nothing else touches any disk.
    async fn access_disk<T>(
        &self,
        replica: NodeId,
        edit: impl FnOnce(&Path) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let _guard = self.harness.disk_lock.lock().await;
        let result = block_in_place(|| edit(&find_data_directory(self.cluster, replica)?));
        result.with_context(|| format!("cannot access the disk of {replica}"))
    }

    /// Kills the replica in `role` of each targeted group, and runs `edit` on its data directory.
    async fn kill_and_edit_disks(
        &self,
        role: ReplicaRole,
        edit: impl Fn(NodeId, &Path) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let kill_and_edit = |replicas: Vec<NodeId>| async move {
            let edit_disks = async {
                for &replica in &replicas {
                    self.access_disk(replica, |directory| edit(replica, directory)).await?;
                }
                self.wait_for_duration().await;
                Ok(())
            };
            self.run_with_condition(&replicas, Condition::Killed, edit_disks).await
        };
        self.run_disk_fault(role, kill_and_edit).await
    }

    pub(super) async fn wipe_disks(&self, role: ReplicaRole) -> anyhow::Result<()> {
        self.kill_and_edit_disks(role, |_, directory| Ok(replace_directory(directory, None)?)).await
    }

    pub(super) async fn damage_logs(
        &self,
        role: ReplicaRole,
        damage: LogDamage,
    ) -> anyhow::Result<()> {
        let edit =
            |_, directory: &Path| damage_log(directory, damage).map(|note| self.add_note(note));
        self.kill_and_edit_disks(role, edit).await
    }

    /// Copies all replicas of each group, because their later roles are unknown. One is stopped at a
    /// time, so its copy is what a crash would have left.
    async fn take_backups(&self, backups: &Path) -> anyhow::Result<()> {
        for replica in self.list_replicas() {
            let copy = async {
                if let Some(process_id) = self.cluster.get_process_id(replica) {
                    wait_until_stopped(process_id).await;
                }
                let backup = backups.join(replica.to_string());
                let copy = |directory: &Path| match directory.exists() {
                    true => Ok(copy_directory(directory, &backup, false)?),
                    false => Ok(fs::create_dir(&backup)?),
                };
                self.access_disk(replica, copy).await
            };
            self.run_with_condition(&[replica], Condition::Paused, copy).await?;
        }
        Ok(())
    }

    pub(super) async fn restore_old_disks(&self, role: ReplicaRole) -> anyhow::Result<()> {
        let time_ms = self.fault.time_ms;
        let backup_time_ms = time_ms - (time_ms / 2).min(MAX_BACKUP_AGE_MS);
        sleep_until(self.load.convert_to_instant(backup_time_ms.into())).await;
        let backups = tempfile::Builder::new()
            .prefix("backup-")
            .tempdir_in(self.harness.disk.get_parent())?;
        self.take_backups(backups.path()).await?;
        self.add_count("backup_time_ms", backup_time_ms.into());
        self.wait_for_start().await;
        let restore = |replica: NodeId, directory: &Path| {
            Ok(replace_directory(directory, Some(&backups.path().join(replica.to_string())))?)
        };
        self.kill_and_edit_disks(role, restore).await
    }

    /// The disks stay full beyond the duration until each replica has tried to write.
    pub(super) async fn fill_disks(&self, role: ReplicaRole) -> anyhow::Result<()> {
        let replicas = self.select_replicas(role).await;
        let is_honest = replicas.iter().all(|replica| self.harness.nodes.is_honest(*replica));
        ensure!(is_honest, "a dishonest chain runs its own processes");
        ensure!(cfg!(target_os = "linux"), "only Linux can limit a running process");
        self.mark_injected();
        let fills = replicas.iter().map(|&replica| async move {
            let has_exited = Notify::new();
            let wait = async {
                self.wait_for_duration().await;
                timeout(WRITE_TIMEOUT, has_exited.notified()).await
            };
            tokio::select! {
                result = self.limit_file_size(replica, &has_exited) => result?,
                _ = wait => {}
            }
            // A running process would keep its limit.
            self.restart_node(replica).await
        });
        let fill_all = async { join_all(fills).await.into_iter().collect() };
        self.run_with_condition(&replicas, Condition::Failing, fill_all).await
    }

    /// Returns only an error. Restarts the replica on its full disk whenever it exits, as a
    /// supervisor would.
    async fn limit_file_size(&self, replica: NodeId, has_exited: &Notify) -> anyhow::Result<()> {
        loop {
            if self.harness.nodes.has_failed(self.cluster, replica) {
                self.add_count("exit_count", 1);
                has_exited.notify_one();
                self.restart_node(replica).await?;
            }
            if let Some(process_id) = self.cluster.get_process_id(replica) {
                // The process may have ended meanwhile.
                let _ = super::commands::limit_file_size(process_id);
            }
            sleep(EXIT_POLL_INTERVAL).await;
        }
    }
}
