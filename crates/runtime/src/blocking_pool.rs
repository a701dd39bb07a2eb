//! [`BlockingPool`]: a node's blocking threads, which start on demand and end when idle.
//!
//! Tokio's pool panics if it has no thread and cannot start one, and an idle replica has none. This one
//! lets the caller do the work instead. See `journal/product/task-limits.md`.

use std::cell::OnceCell;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use crate::task_limit::spawn_optional_thread;

type Job = Box<dyn FnOnce() + Send>;
/// Returns whether it has started a thread for the job.
type ThreadSpawner = fn(Job) -> bool;

thread_local! {
    static CURRENT_POOL: OnceCell<Arc<BlockingPool>> = const { OnceCell::new() };
}

/// Only for a process that aborts on a panic. Each runtime has its own, so that none waits for another's jobs.
pub struct BlockingPool {
    max_thread_count: usize,
    keep_alive: Duration,
    spawn_thread: ThreadSpawner,
    state: Mutex<State>,
    has_job: Condvar,
}

#[derive(Default)]
struct State {
    /// Its callers bound it. It is empty while there is no thread.
    jobs: VecDeque<(Job, oneshot::Sender<()>)>,
    /// With those that are being started.
    thread_count: usize,
    idle_count: usize,
}

impl BlockingPool {
    /// A thread ends after `keep_alive` without a job.
    pub fn new(max_thread_count: usize, keep_alive: Duration) -> Arc<Self> {
        let spawn_thread = |run| spawn_optional_thread("blocking", run).is_some();
        Self::with_spawner(max_thread_count, keep_alive, spawn_thread)
    }

    fn with_spawner(
        max_thread_count: usize,
        keep_alive: Duration,
        spawn_thread: ThreadSpawner,
    ) -> Arc<Self> {
        let (state, has_job) = Default::default();
        Arc::new(Self { max_thread_count, keep_alive, spawn_thread, state, has_job })
    }

    /// Makes `Host::run_blocking` on this thread use the pool, unless it has one already.
    pub fn attach_thread(self: &Arc<Self>) {
        CURRENT_POOL.with(|pool| _ = pool.set(self.clone()));
    }

    pub(crate) fn find_current() -> Option<Arc<Self>> {
        CURRENT_POOL.with(|pool| pool.get().cloned())
    }

    pub(crate) async fn run_job(self: Arc<Self>, job: Job) {
        let (sender, completion) = oneshot::channel();
        self.queue_job(job, sender);
        completion.await.expect("a panic aborts the process");
    }

    fn queue_job(self: &Arc<Self>, job: Job, sender: oneshot::Sender<()>) {
        let mut state = self.state.lock();
        state.jobs.push_back((job, sender));
        if state.jobs.len() <= state.idle_count {
            drop(state);
            self.has_job.notify_one();
        } else if state.thread_count < self.max_thread_count {
            state.thread_count += 1;
            let (pool, runtime) = (self.clone(), Handle::current());
            let run = Box::new(move || pool.run_thread(&runtime));
            if !MutexGuard::unlocked(&mut state, || (self.spawn_thread)(run)) {
                // The last thread to leave empties the queue, and this caller stands in for one.
                while state.thread_count == 1 && run_next_job(&mut state) {}
                state.thread_count -= 1;
            }
        }
    }

    fn run_thread(self: &Arc<Self>, runtime: &Handle) {
        // A job may poll a future that has blocking work of its own.
        self.attach_thread();
        let (_context, mut state) = (runtime.enter(), self.state.lock());
        loop {
            while run_next_job(&mut state) {}
            state.idle_count += 1;
            let result = self.has_job.wait_for(&mut state, self.keep_alive);
            state.idle_count -= 1;
            if result.timed_out() && state.jobs.is_empty() {
                state.thread_count -= 1;
                return;
            }
        }
    }
}

/// Returns whether there was a job.
fn run_next_job(state: &mut MutexGuard<State>) -> bool {
    let Some((job, sender)) = state.jobs.pop_front() else { return false };
    MutexGuard::unlocked(state, || {
        job();
        _ = sender.send(());
    });
    true
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::thread::{self, ThreadId};

    use futures::future::join_all;

    use super::*;

    const KEEP_ALIVE: Duration = Duration::from_millis(1);

    async fn find_thread(
        pool: &Arc<BlockingPool>,
        work: impl FnOnce() + Send + 'static,
    ) -> ThreadId {
        let (sender, thread) = oneshot::channel();
        let job = move || {
            work();
            sender.send(thread::current().id()).unwrap();
        };
        pool.clone().run_job(Box::new(job)).await;
        thread.await.unwrap()
    }

    #[tokio::test]
    async fn jobs_run_concurrently_on_threads_that_end_when_idle() {
        let (pool, barrier) = (BlockingPool::new(3, KEEP_ALIVE), Arc::new(Barrier::new(3)));
        for _ in 0..50 {
            let jobs =
                (0..9).map(|_| barrier.clone()).map(|it| find_thread(&pool, move || _ = it.wait()));
            assert!(!join_all(jobs).await.contains(&thread::current().id()));
            assert!(pool.state.lock().thread_count <= 3);
            tokio::time::sleep(KEEP_ALIVE).await;
        }
        while pool.state.lock().thread_count > 0 {
            tokio::time::sleep(KEEP_ALIVE).await;
        }
    }

    #[tokio::test]
    async fn the_caller_runs_a_job_for_which_no_thread_can_be_started() {
        let pool = BlockingPool::with_spawner(3, KEEP_ALIVE, |_| false);
        let threads = join_all((0..4).map(|_| find_thread(&pool, || {}))).await;
        assert_eq!(threads, [thread::current().id(); 4]);
        assert_eq!(pool.state.lock().thread_count, 0);
    }
}
