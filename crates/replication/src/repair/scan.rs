//! Reads all stored data again and again at a low rate, so that damage is found before it is needed.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_storage::{TableScan, indicates_damage};
use tokio::time::{sleep, timeout};

use super::log::repair_log;
use super::{StoragePart, wait_for_damage};
use crate::context::ReplicaContext;
use crate::log::LogScan;

const STEP_BYTES: usize = 512 << 10;
/// The pause between two passes is 0.5 to 1.5 times this.
const PASS_INTERVAL: Duration = Duration::from_secs(20);
/// What a pass is charged for its wake-ups and small files, so that a host's rate bounds those too.
const PASS_OVERHEAD_BYTES: u64 = 256 << 10;
const MAX_ARCHIVE_PASS_SECONDS: u64 = 7 * 24 * 3600;
/// The scan of the archive records its offset this often, so that restarts cannot starve its end.
const SAVE_INTERVAL_BYTES: u64 = 64 << 20;
/// The scan waits this long for the repair of an archive block, and then skips it.
const BLOCK_REPAIR_TIMEOUT: Duration = Duration::from_secs(15);
/// The archive is scanned separately, because its pass takes far longer than that of the rest.
const SCANS_PER_REPLICA: u64 = 2;

/// Scans forever.
pub(crate) async fn scan_storage(context: Arc<ReplicaContext>) {
    let context = &*context;
    let scan_working_set = async {
        loop {
            wait_for_next_pass(context).await;
            report_failure(scan_log(context).await);
            report_failure(scan_tables(context).await);
        }
    };
    let scan_history = async {
        loop {
            wait_for_next_pass(context).await;
            report_failure(scan_archive(context).await);
        }
    };
    tokio::join!(scan_working_set, scan_history);
}

fn report_failure(result: io::Result<()>) {
    if let Err(error) = result {
        tracing::warn!(%error, "a scan of the data directory ended early");
    }
}

/// Returns one scan's share of the rate of all replicas that have this one's host address.
fn compute_rate_share(context: &ReplicaContext) -> u64 {
    fn get_host_name(address: &str) -> Option<&str> {
        Some(address.rsplit_once(':')?.0)
    }
    let own_host_name = get_host_name(&context.peers.own_record.record.address);
    let directory = context.peers.endpoint.get_directory();
    let mut replica_count = directory.get_unlisted_local_replica_count();
    directory.visit_records(|signed| {
        let is_local = get_host_name(&signed.record.address) == own_host_name;
        replica_count += u64::from(is_local && signed.record.node.get_group().is_some());
    });
    context.settings.scan_bytes_per_second.div_ceil(SCANS_PER_REPLICA * replica_count.max(1))
}

fn compute_duration(byte_count: u64, bytes_per_second: u64) -> Duration {
    Duration::from_millis(byte_count * 1000 / bytes_per_second)
}

async fn wait_for_next_pass(context: &ReplicaContext) {
    let interval =
        PASS_INTERVAL + compute_duration(PASS_OVERHEAD_BYTES, compute_rate_share(context));
    let percentage = 50 + (context.peers.endpoint.get_host().get_random_u64() % 100) as u32;
    sleep(interval * percentage / 100).await;
}

/// Waits for as long as `byte_count` takes at the scan's rate, or at `min_bytes_per_second`.
async fn charge_bytes(context: &ReplicaContext, byte_count: u64, min_bytes_per_second: u64) {
    context.storage_health.count_scanned_bytes(byte_count);
    sleep(compute_duration(byte_count, compute_rate_share(context).max(min_bytes_per_second)))
        .await;
}

/// Repeats the blocking `step`, which `prepare` gives its input, until it reads less than `STEP_BYTES`.
async fn run_pass<S: Default + Send + 'static, T: Send + 'static>(
    context: &ReplicaContext,
    prepare: impl Fn() -> T,
    step: fn(&mut S, &T) -> io::Result<usize>,
) -> io::Result<()> {
    let mut scan = S::default();
    loop {
        let input = prepare();
        let run_step = move || step(&mut scan, &input).map(|byte_count| (byte_count, scan));
        let byte_count;
        (byte_count, scan) = context.run_blocking(run_step).await?;
        charge_bytes(context, byte_count as u64, 0).await;
        if byte_count < STEP_BYTES {
            return Ok(());
        }
    }
}

async fn scan_log(context: &ReplicaContext) -> io::Result<()> {
    let get_log = || context.peers.log.clone();
    match run_pass(context, get_log, |scan: &mut LogScan, log| scan.scan_records(log, STEP_BYTES))
        .await
    {
        Err(error) if indicates_damage(&error) => repair_log(context, error).await,
        result => result,
    }
}

async fn scan_tables(context: &ReplicaContext) -> io::Result<()> {
    let (log, snapshot) = (context.peers.log.clone(), context.get_flushed_snapshot());
    let history_file = context.history_file.clone();
    let restore = move || {
        // The files of a directory that has replaced this replica's must not be overwritten.
        log.check_directory()?;
        Ok(snapshot.restore_metadata().map_err(io::Error::other)?
            | history_file.copy_from_log(&log)?)
    };
    let restored = context.run_blocking(restore).await;
    if let Ok(true) = restored {
        context.storage_health.count_repairs(StoragePart::Metadata, 1);
    }
    report_failure(restored.map(drop));
    run_pass(
        context,
        || context.get_flushed_snapshot(),
        |scan: &mut TableScan, snapshot| {
            scan.scan_files(snapshot, STEP_BYTES).map_err(io::Error::other)
        },
    )
    .await
}

/// An offset stays valid when the store is replaced, because all archives have the same blocks.
async fn scan_archive(context: &ReplicaContext) -> io::Result<()> {
    let get_repairer = || context.get_flushed_snapshot().get_archive_repairer();
    let save_offset = async |offset| {
        let repairer = get_repairer();
        let saved = context.run_blocking(move || repairer.save_scan_offset(offset)).await;
        report_failure(saved.map_err(io::Error::other));
        offset
    };
    let get_start = || context.get_flushed_snapshot().get_archive_prefix().get_start();
    let start_offset = get_start();
    let end_offset = context.get_flushed_snapshot().get_archive_prefix().get_length();
    let (local_bytes, mut saved_offset) = (end_offset.saturating_sub(start_offset), 0);
    if local_bytes > SAVE_INTERVAL_BYTES {
        let repairer = get_repairer();
        saved_offset = context.run_blocking(move || repairer.load_scan_offset()).await;
    }
    let mut offset = saved_offset;
    while offset < end_offset {
        offset = offset.max(get_start());
        let repairer = get_repairer();
        let valid_end =
            context.run_blocking(move || repairer.scan_blocks(offset, STEP_BYTES)).await;
        charge_bytes(context, valid_end - offset, local_bytes / MAX_ARCHIVE_PASS_SECONDS).await;
        if valid_end > offset {
            offset = valid_end;
        } else {
            let repair =
                wait_for_damage(context, |damage| !damage.corrupt_blocks.contains(&offset));
            drop(timeout(BLOCK_REPAIR_TIMEOUT, repair).await);
            let repairer = get_repairer();
            let next_offset = context.run_blocking(move || repairer.find_next_block(offset)).await;
            offset = next_offset.unwrap_or(end_offset);
        }
        if offset.saturating_sub(saved_offset.max(start_offset)) >= SAVE_INTERVAL_BYTES {
            saved_offset = save_offset(offset).await;
        }
    }
    if saved_offset > 0 {
        save_offset(0).await;
    }
    Ok(())
}
