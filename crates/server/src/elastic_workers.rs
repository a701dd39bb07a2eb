//! A multi-threaded runtime that runs on as few of its workers as its load needs.
//!
//! Tokio wakes another worker whenever two tasks are ready, which costs a lightly loaded node up to a
//! fifth of its CPU. One thread would cap a busy node. So idle workers are *suspended* one by one,
//! inside a task that blocks, and one is resumed whenever a worker has a backlog. See
//! `journal/chain/small-epoch-tuning.md`.

use std::cell::Cell;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use tokio::runtime::{Builder, Runtime};

#[derive(Clone, Copy)]
struct Timing {
    /// A worker that has not been idle for this long resumes another. Time in the run queue counts.
    max_busy_period: Duration,
    /// The least time from a backlog, or from an attempt to suspend a worker, to the next attempt.
    suspension_interval: Duration,
}

const TIMING: Timing = Timing {
    max_busy_period: Duration::from_millis(4),
    suspension_interval: Duration::from_millis(100),
};

thread_local! {
    /// When this worker's busy period started, or last resumed a worker. `None` while it is idle.
    static BUSY_SINCE: Cell<Option<Instant>> = const { Cell::new(None) };
    /// The polls that this worker has started since it was idle.
    static POLL_COUNT: Cell<u64> = const { Cell::new(0) };
}

struct State {
    /// Always fewer than all workers.
    suspended_count: usize,
    max_suspended_count: usize,
    next_suspension_at: Instant,
}

struct Workers {
    timing: Timing,
    state: Mutex<State>,
    /// Each suspended worker waits here. It has no spurious wake-ups.
    resumption: Condvar,
}

impl Workers {
    fn handle_poll(&self) {
        POLL_COUNT.set(POLL_COUNT.get() + 1);
        let now = Instant::now();
        match BUSY_SINCE.get() {
            Some(since) if now - since < self.timing.max_busy_period => return,
            Some(_) => {
                let mut state = self.state.lock();
                state.next_suspension_at = now + self.timing.suspension_interval;
                state.suspended_count -= usize::from(self.resumption.notify_one());
            }
            None => {}
        }
        BUSY_SINCE.set(Some(now));
    }

    fn handle_park(self: &Arc<Self>) {
        BUSY_SINCE.set(None);
        // A worker that found no task must not start one, or two idle workers would wake each other.
        if POLL_COUNT.replace(0) == 0 {
            return;
        }
        let mut state = self.state.lock();
        if state.suspended_count < state.max_suspended_count
            && let now = Instant::now()
            && now >= state.next_suspension_at
        {
            state.next_suspension_at = now + self.timing.suspension_interval;
            drop(state);
            // Blocking in this hook would leave the worker counted as one that searches for tasks,
            // and Tokio then wakes no other.
            let workers = self.clone();
            tokio::spawn(async move { workers.suspend_current_worker() });
        }
    }

    fn suspend_current_worker(&self) {
        // A task that has yielded stays with its worker until that is idle.
        if POLL_COUNT.get() != 1 {
            return;
        }
        // No other worker can steal the task in the LIFO slot. The first spawn moves it to the queue.
        // The second wakes a worker even if there was none, and that worker takes over the IO driver.
        for _ in 0..2 {
            tokio::spawn(async {});
        }
        let mut state = self.state.lock();
        if state.suspended_count < state.max_suspended_count {
            state.suspended_count += 1;
            self.resumption.wait(&mut state);
            BUSY_SINCE.set(None);
        }
    }
}

/// Resumes all workers for good when the runtime drops its tasks, because it then joins them.
struct ShutdownGuard(Arc<Workers>);

impl Drop for ShutdownGuard {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        (state.suspended_count, state.max_suspended_count) = (0, 0);
        self.0.resumption.notify_all();
    }
}

/// Builds the multi-threaded `builder` with `worker_count` workers. It sets the park and poll hooks.
pub fn build_elastic_runtime(builder: &mut Builder, worker_count: usize) -> io::Result<Runtime> {
    Ok(build_with_timing(builder, worker_count, TIMING)?.0)
}

fn build_with_timing(
    builder: &mut Builder,
    worker_count: usize,
    timing: Timing,
) -> io::Result<(Runtime, Arc<Workers>)> {
    let (max_suspended_count, next_suspension_at) = (worker_count - 1, Instant::now());
    let state = Mutex::new(State { suspended_count: 0, max_suspended_count, next_suspension_at });
    let workers = Arc::new(Workers { timing, state, resumption: Condvar::new() });
    let (for_polls, for_parks) = (workers.clone(), workers.clone());
    let runtime = builder
        .worker_threads(worker_count)
        .on_before_task_poll(move |_| for_polls.handle_poll())
        .on_thread_park(move || for_parks.handle_park())
        .build()?;
    let guard = ShutdownGuard(workers.clone());
    runtime.spawn(async move {
        let _guard = guard;
        std::future::pending::<()>().await;
    });
    Ok((runtime, workers))
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::sync::mpsc;
    use std::thread;

    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::UnixStream;
    use tokio::task::{spawn_blocking, yield_now};
    use tokio::time::sleep;

    use super::*;

    const WORKER_COUNT: usize = 4;
    /// Only a task that is never polled again takes this long.
    const TEST_TIMEOUT: Duration = Duration::from_secs(120);

    fn start_runtime(timing: Timing) -> (Runtime, Arc<Workers>) {
        build_with_timing(Builder::new_multi_thread().enable_all(), WORKER_COUNT, timing).unwrap()
    }

    /// Waits outside the runtime, whose timers might be what is stuck.
    fn run_task(runtime: &Runtime, task: impl Future<Output = ()> + Send + 'static) {
        let (sender, receiver) = mpsc::channel();
        runtime.spawn(async move {
            task.await;
            sender.send(()).unwrap();
        });
        receiver.recv_timeout(TEST_TIMEOUT).expect("the task finishes");
    }

    async fn wait_for_one_worker(workers: Arc<Workers>) {
        while workers.state.lock().suspended_count < WORKER_COUNT - 1 {
            sleep(Duration::from_millis(1)).await;
        }
    }

    /// Is woken by a socket, by its own yield, by another thread and by a timer.
    async fn exchange_bytes(mut stream: UnixStream, round_count: u8) {
        for round in 0..round_count {
            stream.write_u8(round).await.unwrap();
            yield_now().await;
            assert_eq!(stream.read_u8().await.unwrap(), round);
            match round % 8 {
                0 => spawn_blocking(|| ()).await.unwrap(),
                4 => sleep(Duration::from_micros(1)).await,
                _ => {}
            }
        }
    }

    #[test]
    fn a_backlog_uses_every_worker_and_a_quiet_runtime_one() {
        let (runtime, workers) = start_runtime(TIMING);
        run_task(&runtime, async move {
            wait_for_one_worker(workers.clone()).await;
            let threads = Arc::new(Mutex::new(HashSet::new()));
            let tasks = Vec::from_iter((0..64).map(|_| {
                let threads = threads.clone();
                tokio::spawn(async move {
                    while threads.lock().len() < WORKER_COUNT {
                        threads.lock().insert(thread::current().id());
                        thread::sleep(Duration::from_micros(200));
                        yield_now().await;
                    }
                })
            }));
            for task in tasks {
                task.await.unwrap();
            }
            wait_for_one_worker(workers).await;
        });
    }

    /// No worker is ever resumed here, so a task that a suspension strands would never finish.
    #[test]
    fn no_suspension_strands_a_task() {
        for index in 0..300 {
            let suspension_interval = Duration::from_micros(index % 30 * 10);
            let (runtime, workers) =
                start_runtime(Timing { max_busy_period: Duration::MAX, suspension_interval });
            run_task(&runtime, async move {
                let pairs = (0..1 + index % 4).map(|_| UnixStream::pair().unwrap());
                let streams = pairs.flat_map(<[_; 2]>::from);
                for task in Vec::from_iter(streams.map(|it| tokio::spawn(exchange_bytes(it, 24)))) {
                    task.await.unwrap();
                }
                wait_for_one_worker(workers).await;
            });
        }
    }
}
