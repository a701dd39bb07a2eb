//! Spreads one large computation over several cores.
//!
//! The threads start at the first large computation, so a quiet node has none. The results do not
//! depend on them, so the simulation stays deterministic.

use std::sync::OnceLock;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::task_limit::{check_spare_tasks, report_missing_thread};

/// Below this, waking other cores costs more than it saves.
const MIN_PARALLEL_COST: Duration = Duration::from_millis(8);
const MAX_THREADS: usize = 6;
/// After the system has refused the threads.
const RETRY_INTERVAL: Duration = Duration::from_secs(10);

static POOL: OnceLock<ThreadPool> = OnceLock::new();
static FAILED_AT: Mutex<Option<Instant>> = Mutex::new(None);

/// Returns `None` for a small computation, and while the threads cannot be started.
fn find_pool(estimated_cost: Duration) -> Option<&'static ThreadPool> {
    if estimated_cost < MIN_PARALLEL_COST {
        return None;
    }
    let mut failed_at = FAILED_AT.lock();
    if POOL.get().is_none() && failed_at.is_none_or(|time| time.elapsed() >= RETRY_INTERVAL) {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let builder = ThreadPoolBuilder::new().num_threads(core_count.min(MAX_THREADS));
        match check_spare_tasks().and_then(|()| builder.build().map_err(std::io::Error::other)) {
            Ok(pool) => _ = POOL.set(pool),
            Err(error) => {
                *failed_at = Some(Instant::now());
                report_missing_thread(&error);
            }
        }
    }
    POOL.get()
}

/// Runs `left` on this thread, and `right` at the same time if `estimated_cost` of both is high.
pub fn join_computations<L, R: Send>(
    estimated_cost: Duration,
    left: impl FnOnce() -> L,
    right: impl FnOnce() -> R + Send,
) -> (L, R) {
    let Some(pool) = find_pool(estimated_cost) else { return (left(), right()) };
    let mut right_output = None;
    let left_output = pool.in_place_scope(|scope| {
        scope.spawn(|_| right_output = Some(right()));
        left()
    });
    (left_output, right_output.expect("the scope waits for its task"))
}

/// Returns `compute` of each item, in order, on several threads if `estimated_cost` of all is high.
pub fn map_computations<T: Send, R: Send>(
    estimated_cost: Duration,
    items: Vec<T>,
    compute: impl Fn(T) -> R + Send + Sync,
) -> Vec<R> {
    match find_pool(estimated_cost) {
        None => items.into_iter().map(compute).collect(),
        Some(pool) => pool.install(|| items.into_par_iter().map(compute).collect()),
    }
}

#[cfg(test)]
mod tests {
    use std::thread::current;

    use super::*;

    #[test]
    fn only_large_computations_leave_the_thread_and_results_keep_their_order() {
        let caller = current().id();
        for (cost, is_parallel) in [(Duration::ZERO, false), (MIN_PARALLEL_COST, true)] {
            let is_elsewhere = || current().id() != caller;
            assert_eq!(join_computations(cost, is_elsewhere, is_elsewhere), (false, is_parallel));
            let outputs =
                map_computations(cost, Vec::from_iter(0..100), |item| (item, is_elsewhere()));
            assert_eq!(outputs, Vec::from_iter((0..100).map(|item| (item, is_parallel))));
        }
    }
}
