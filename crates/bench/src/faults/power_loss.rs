//! `power_loss`, and [`ClusterDisk`]: the file system that holds the cluster's files.
//!
//! SIGKILL alone loses nothing, because the page cache outlives a process. So a trace with a power
//! loss runs on an ext4 image of its own, which is shut down without flushing and mounted again.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use tokio::task::block_in_place;

use super::Injection;
use super::nodes::Condition;
use crate::trace::{FaultAction, Trace};

/// The image is sparse, and no larger than the free space.
const MAX_IMAGE_BYTES: u64 = 128 << 30;
const FORMAT_OPTIONS: &str = "-q -F -m 0 -E lazy_itable_init=1,lazy_journal_init=1,nodiscard";
/// Without the journal's timer, only a sync makes metadata durable.
const MOUNT_OPTIONS: &str = "noinit_itable,commit=600";
/// Unmounts when its standard input closes, so also after this process is killed.
const WATCHDOG_SCRIPT: &str = r#"read -r line; umount -l "$0""#;
/// This process reads the image too, as when it measures the data directories. Those reads fail once
/// the file system is shut down, and then close their files.
const UNMOUNT_TIMEOUT: Duration = Duration::from_secs(30);
const UNMOUNT_RETRY_INTERVAL: Duration = Duration::from_millis(20);
const CANARY_FILE_NAME: &str = "unsynced-canary";
const CANARY: &[u8] = b"written without a sync";
/// The name of the count that is 1 if unsynced writes were lost, and 0 if they survived.
pub const UNSYNCED_WRITES_DROPPED: &str = "unsynced_writes_dropped";

/// Returns the tool's standard output.
fn run_tool(program: &str, options: &str, paths: &[&OsStr]) -> anyhow::Result<String> {
    let search_path = std::env::var("PATH").unwrap_or_default() + ":/usr/sbin:/sbin";
    let mut command = Command::new(program);
    command.args(options.split_whitespace()).args(paths).env("PATH", search_path).process_group(0);
    let output = command.output().with_context(|| format!("cannot run {program}"))?;
    let error_text = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{program} failed: {}", error_text.trim());
    Ok(String::from_utf8_lossy(&output.stdout).trim().to_owned())
}

/// Describes each file below `directory` that a process has open.
fn list_open_files(directory: &Path) -> Vec<String> {
    let list_entries = |path: PathBuf| fs::read_dir(path).into_iter().flatten().flatten();
    let processes = list_entries("/proc".into()).filter(|entry| !entry.path().is_symlink());
    let descriptors = processes.flat_map(|process| list_entries(process.path().join("fd")));
    let describe = |descriptor: fs::DirEntry| {
        let target =
            fs::read_link(descriptor.path()).ok().filter(|it| it.starts_with(directory))?;
        Some(format!("{} is {}", descriptor.path().display(), target.display()))
    };
    descriptors.filter_map(describe).collect()
}

struct Image {
    file: PathBuf,
    mount_point: PathBuf,
    watchdog: Child,
}

impl Image {
    fn create(parent: &Path) -> anyhow::Result<Self> {
        ensure!(cfg!(target_os = "linux"), "loop devices need Linux");
        let (file, mount_point) = (parent.join("disk.img"), parent.join("disk"));
        let space = rustix::fs::statvfs(parent)?;
        File::create_new(&file)?.set_len((space.f_bavail * space.f_frsize).min(MAX_IMAGE_BYTES))?;
        run_tool("mkfs.ext4", FORMAT_OPTIONS, &[file.as_ref()])?;
        fs::create_dir(&mount_point)?;
        let mut command = Command::new("sh");
        command.args(["-c", WATCHDOG_SCRIPT]).arg(&mount_point).process_group(0);
        let watchdog =
            command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
        let image = Self { file, mount_point, watchdog };
        image.mount_file_system()?;
        Ok(image)
    }

    fn mount_file_system(&self) -> anyhow::Result<()> {
        let device = run_tool("losetup", "--find --show --direct-io=on", &[self.file.as_ref()])?;
        let options = format!("-t ext4 -o {MOUNT_OPTIONS}");
        let mounted = run_tool("mount", &options, &[device.as_ref(), self.mount_point.as_ref()]);
        // A device that is in use is detached at its unmount.
        run_tool("losetup", "--detach", &[device.as_ref()])?;
        mounted.map(drop)
    }

    fn unmount_file_system(&self, timeout: Duration) -> anyhow::Result<()> {
        let deadline = Instant::now() + timeout;
        while let Err(error) = run_tool("umount", "", &[self.mount_point.as_ref()]) {
            ensure!(
                Instant::now() < deadline,
                "{error:#}; open files after {timeout:?}: {:?}",
                list_open_files(&self.mount_point)
            );
            std::thread::sleep(UNMOUNT_RETRY_INTERVAL);
        }
        Ok(())
    }

    /// No process may keep a file open. Returns whether an unsynced write was lost.
    fn drop_unsynced_writes(&self) -> anyhow::Result<bool> {
        let canary = self.mount_point.join(CANARY_FILE_NAME);
        fs::write(&canary, CANARY)?;
        self.shut_down_file_system()?;
        self.unmount_file_system(UNMOUNT_TIMEOUT)?;
        self.mount_file_system()?;
        Ok(!fs::read(&canary).is_ok_and(|contents| contents == CANARY))
    }

    #[cfg(target_os = "linux")]
    #[allow(unsafe_code, reason = "no library wraps this ioctl")]
    fn shut_down_file_system(&self) -> anyhow::Result<()> {
        use std::os::unix::fs::MetadataExt;

        use rustix::ioctl::{Opcode, Setter, ioctl, opcode};
        const EXT4_IOC_SHUTDOWN: Opcode = opcode::read::<u32>(b'X', 125);
        const EXT4_GOING_FLAGS_NOLOGFLUSH: u32 = 2;

        // If the image were not mounted, the call would shut down the machine's own file system.
        let root = File::open(&self.mount_point)?;
        let device = root.metadata()?.dev();
        let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
        let backing_file =
            fs::read_to_string(format!("/sys/dev/block/{major}:{minor}/loop/backing_file"));
        ensure!(
            backing_file.is_ok_and(|path| Path::new(path.trim_end_matches('\n')) == self.file),
            "{} is not the mount point of image {}",
            self.mount_point.display(),
            self.file.display()
        );
        // SAFETY: the kernel reads one `u32` of flags for this opcode, and writes nothing.
        unsafe { ioctl(&root, Setter::<EXT4_IOC_SHUTDOWN, u32>::new(EXT4_GOING_FLAGS_NOLOGFLUSH)) }
            .context("cannot shut down the image's file system")
    }

    #[cfg(not(target_os = "linux"))]
    fn shut_down_file_system(&self) -> anyhow::Result<()> {
        unreachable!("only Linux creates an image")
    }
}

impl Drop for Image {
    fn drop(&mut self) {
        // Waiting closes the watchdog's standard input.
        if let Err(error) = self.watchdog.wait() {
            eprintln!("warning: cannot unmount {}: {error}", self.mount_point.display());
        }
    }
}

/// Drop it after the nodes have ended, and before its parent directory is removed.
pub struct ClusterDisk {
    parent: PathBuf,
    /// The error says why there is none.
    image: Result<Image, String>,
}

impl ClusterDisk {
    /// Mounts an image in the empty directory `parent` if the trace needs one and the machine allows it.
    pub fn prepare(trace: &Trace, parent: &Path) -> anyhow::Result<Self> {
        let parent = fs::canonicalize(parent)?;
        let image = match trace.faults.iter().any(|fault| fault.action == FaultAction::PowerLoss) {
            true => Image::create(&parent).map_err(|error| format!("{error:#}")),
            false => Err("the trace has no power_loss".to_owned()),
        };
        Ok(Self { parent, image })
    }

    /// Returns where the network's files belong.
    pub fn get_root(&self) -> &Path {
        self.image.as_ref().map_or(&self.parent, |image| &image.mount_point)
    }

    /// Returns a directory that no power loss affects.
    pub fn get_parent(&self) -> &Path {
        &self.parent
    }
}

impl Injection<'_> {
    pub(super) async fn cut_power(&self) -> anyhow::Result<()> {
        let mut nodes = self.cluster.get_deployment().list_nodes();
        // The hub starts first, as it does in a new cluster.
        nodes.sort_by_key(|node| node.get_chain().is_some());
        self.mark_injected();
        let lose_writes = async {
            let guard = self.harness.disk_lock.lock().await;
            self.harness.replaced_processes.kill_all();
            nodes.iter().for_each(|node| self.cluster.discard_supervisor_memory(*node));
            let are_writes_dropped = match &self.harness.disk.image {
                Ok(image) => block_in_place(|| image.drop_unsynced_writes())?,
                Err(cause) => {
                    self.add_note(format!("only SIGKILL, so unsynced writes survived: {cause}"));
                    false
                }
            };
            drop(guard);
            self.add_count(UNSYNCED_WRITES_DROPPED, are_writes_dropped.into());
            self.wait_for_duration().await;
            Ok(())
        };
        self.run_with_condition(&nodes, Condition::Killed, lose_writes).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[ignore = "needs root and a loop device"]
    fn a_power_loss_waits_for_an_open_directory_and_a_timeout_names_it() {
        let parent = tempfile::tempdir().unwrap();
        let image = Image::create(&fs::canonicalize(parent.path()).unwrap()).unwrap();
        let entries = fs::read_dir(image.mount_point.join("lost+found")).unwrap();
        let error = image.unmount_file_system(Duration::ZERO).unwrap_err().to_string();
        assert!(error.contains("lost+found"), "{error}");
        std::thread::spawn(move || {
            std::thread::sleep(Duration::from_secs(1));
            drop(entries);
        });
        assert!(image.drop_unsynced_writes().unwrap());
    }
}
