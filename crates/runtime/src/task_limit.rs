//! Starts the threads that a node can do without, and names the limits that refuse one.
//!
//! All threads of a machine share the kernel's process ids. See `journal/product/task-limits.md`.

use std::sync::LazyLock;
use std::thread::{Builder, JoinHandle};
use std::time::{Duration, Instant};
use std::{fs, io};

use parking_lot::Mutex;

pub const TASK_LIMITS: &str =
    "a limit on tasks (ulimit -u, the cgroup's pids.max, kernel.pid_max or kernel.threads-max)";
/// One in this many of the machine's process ids is left to new processes, and to the threads that they need.
const RESERVE_DIVISOR: u64 = 16;
const MIN_WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// `None` on systems other than Linux.
static MAX_TASK_COUNT: LazyLock<Option<u64>> = LazyLock::new(|| {
    let read_limit = |path| fs::read_to_string(path).ok()?.trim().parse().ok();
    ["/proc/sys/kernel/pid_max", "/proc/sys/kernel/threads-max"]
        .into_iter()
        .filter_map(read_limit)
        .min()
});
static WARNED_AT: Mutex<Option<Instant>> = Mutex::new(None);

/// Returns the machine's threads from the text of `/proc/loadavg`.
fn parse_task_count(text: &str) -> Option<u64> {
    text.split_once('/')?.1.split(' ').next()?.parse().ok()
}

/// Fails if the machine has only its reserve of process ids left.
pub(crate) fn check_spare_tasks() -> io::Result<()> {
    let count = fs::read_to_string("/proc/loadavg").ok().and_then(|text| parse_task_count(&text));
    match count.zip(*MAX_TASK_COUNT) {
        Some((count, limit)) if count >= limit - limit / RESERVE_DIVISOR => {
            Err(io::Error::other(format!("the machine runs {count} of at most {limit} tasks")))
        }
        _ => Ok(()),
    }
}

pub(crate) fn report_missing_thread(error: &dyn std::fmt::Display) {
    let mut warned_at = WARNED_AT.lock();
    if warned_at.is_none_or(|time| time.elapsed() >= MIN_WARNING_INTERVAL) {
        *warned_at = Some(Instant::now());
        drop(warned_at);
        tracing::warn!(%error, "working with fewer threads, because of {TASK_LIMITS}");
    }
}

/// Returns `None`, and logs the cause, if the caller has to do without the thread.
pub fn spawn_optional_thread<T: Send + 'static>(
    name: &str,
    run: impl FnOnce() -> T + Send + 'static,
) -> Option<JoinHandle<T>> {
    let result = check_spare_tasks().and_then(|()| Builder::new().name(name.to_owned()).spawn(run));
    result.inspect_err(|error| report_missing_thread(error)).ok()
}

/// Returns how many threads, up to `max_count`, this process can start at once right now.
pub fn count_available_threads(max_count: usize) -> usize {
    let gate = Mutex::new(());
    std::thread::scope(|scope| {
        let _closed = gate.lock();
        let spawn = |_| Builder::new().spawn_scoped(scope, || drop(gate.lock())).ok();
        (0..max_count).map_while(spawn).count()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn task_count_is_read_from_the_fourth_field() {
        assert_eq!(parse_task_count("0.20 0.18 0.12 3/32617 11206\n"), Some(32_617));
        assert_eq!(parse_task_count(""), None);
    }
}
