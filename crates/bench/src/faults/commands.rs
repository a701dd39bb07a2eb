//! How the nodes start that have a wrong clock, a slow resolver, a blocked log, or a disk that will
//! fill up or stall.

use std::ffi::OsString;
use std::io;
use std::path::PathBuf;

use buttonwood_deployment::{
    ClusterOptions, DeploymentError, LoadedNode, NodeCommand, NodeLifetime, run_node,
};
use buttonwood_protocol::NodeId;

use super::selection::is_targeted;
use super::slow_names::{create_host, is_resolving_node};
use super::stalling_disk::add_stalling_disk;
use crate::trace::{Fault, FaultAction, FaultTarget};

/// Consecutive nodes get these multiples of half the offset, so a group's clocks all disagree, and
/// their median is wrong too.
const HALF_OFFSET_MULTIPLES: [i64; 3] = [2, -2, 1];
/// Ignoring SIGXFSZ makes a write past the file-size limit fail instead of ending the process.
const IGNORE_SIGNAL_SCRIPT: &str = r#"trap "" XFSZ; exec "$0" "$@""#;
/// Makes standard error a full pipe that nobody reads. `dd` ends when a write would block.
const BLOCK_LOG_SCRIPT: &str = r#"set -e; pipe=$(mktemp -u); mkfifo "$pipe"; exec 3<>"$pipe"
LC_ALL=C dd if=/dev/zero of="$pipe" bs=4096 oflag=nonblock 2>&1 | grep -q "temporarily unavailable"
rm "$pipe"; exec "$0" "$@" 2>&3 3>&-"#;

/// The arguments of the hidden subcommand that runs a node with a faulty clock, resolver or disk.
#[derive(Clone, Debug, clap::Args)]
pub struct FaultyNodeOptions {
    #[arg(long, allow_negative_numbers = true, default_value_t = 0)]
    clock_offset_ms: i64,
    #[arg(long)]
    config: PathBuf,
    #[arg(long, required = true)]
    exit_with_parent: bool,
}

pub fn run_faulty_node(options: &FaultyNodeOptions) -> Result<(), DeploymentError> {
    // This executable's allocator asks for huge pages, which cost each quiet node tens of megabytes.
    #[cfg(target_os = "linux")]
    rustix::thread::disable_transparent_huge_pages(true).ok();
    let host = create_host(&options.config).with_clock_offset_ms(options.clock_offset_ms);
    let host = add_stalling_disk(host, &options.config);
    run_node(LoadedNode::load(&options.config)?, host, NodeLifetime::BoundToParent)
}

pub(super) fn override_commands(
    options: &mut ClusterOptions,
    nodes: &[NodeId],
    faults: &[Fault],
) -> io::Result<()> {
    let overrides = &mut options.command_overrides;
    let faulty_node = NodeCommand {
        arguments: vec!["faulty-node".into()],
        ..NodeCommand::new(std::env::current_exe()?)
    };
    for fault in faults {
        let FaultAction::SkewClocks { offset_ms } = fault.action else { continue };
        let is_skewed =
            |node: &&NodeId| fault.target == FaultTarget::All || is_targeted(fault.target, **node);
        for (node, multiple) in
            nodes.iter().filter(is_skewed).zip(HALF_OFFSET_MULTIPLES.iter().cycle())
        {
            let offset = format!("--clock-offset-ms={}", offset_ms / 2 * multiple);
            let mut command = faulty_node.clone();
            command.arguments.push(offset.into());
            overrides.insert(*node, command);
        }
    }
    for &node in nodes {
        let has_action = |is_match: fn(FaultAction) -> bool| {
            faults.iter().any(|fault| is_match(fault.action) && is_targeted(fault.target, node))
        };
        let has_slow_names = is_resolving_node(node)
            && faults.iter().any(|fault| fault.action == FaultAction::SlowNameResolution);
        if has_slow_names || has_action(|action| matches!(action, FaultAction::StallDisk { .. })) {
            overrides.entry(node).or_insert_with(|| faulty_node.clone());
        }
        let scripts = [
            (
                has_action(|action| matches!(action, FaultAction::FillDisk { .. })),
                IGNORE_SIGNAL_SCRIPT,
            ),
            (has_action(|action| action == FaultAction::BlockLog), BLOCK_LOG_SCRIPT),
        ];
        for (_, script) in scripts.into_iter().filter(|(is_used, _)| *is_used) {
            let command = overrides.entry(node).or_insert_with(|| options.command.clone());
            let program = std::mem::replace(&mut command.program, "sh".into());
            let prefix: [OsString; 3] = ["-c".into(), script.into(), program.into()];
            command.arguments.splice(0..0, prefix);
        }
    }
    Ok(())
}

/// Makes the process's writes beyond the first block of any file fail, overwrites included, as on a
/// full copy-on-write file system. A write that crosses the limit is cut short.
#[cfg(target_os = "linux")]
pub(super) fn limit_file_size(process_id: u32) -> io::Result<()> {
    use rustix::process::{Pid, Resource, Rlimit, prlimit};
    const LIMIT_BYTES: Option<u64> = Some(buttonwood_runtime::DIRECT_IO_ALIGNMENT_BYTES as u64);
    let process = Pid::from_raw(process_id as i32).ok_or(io::ErrorKind::InvalidInput)?;
    prlimit(Some(process), Resource::Fsize, Rlimit { current: LIMIT_BYTES, maximum: LIMIT_BYTES })?;
    Ok(())
}

#[cfg(not(target_os = "linux"))]
pub(super) fn limit_file_size(_: u32) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}
