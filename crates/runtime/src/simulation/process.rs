//! One simulated process: a current-thread tokio runtime whose clock moves only when it is stepped.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::runtime::{Builder, RngSeed, Runtime};
use tokio::task::JoinHandle;
use tokio::time::Instant;

use super::platform::ProcessContext;
use super::running::run_as_process;
use crate::{BoxFuture, Host};

pub(super) type Program = dyn Fn(Host) -> BoxFuture<'static, ()>;

pub(super) struct Process {
    context: Arc<ProcessContext>,
    runtime: Runtime,
    main_task: JoinHandle<()>,
    /// The simulated time, and the runtime's time, at which the last step ended.
    clock: (u64, Instant),
    /// What the next step adds to the monotonic clock.
    pub clock_jump: Duration,
}

impl Process {
    pub fn start(context: ProcessContext, program: &Program, seed: u64, now_ms: u64) -> Self {
        let runtime = Builder::new_current_thread()
            .enable_time()
            .start_paused(true)
            .rng_seed(RngSeed::from_bytes(&seed.to_le_bytes()))
            .build()
            .expect("a runtime without an IO driver needs no system resources");
        let context = Arc::new(context);
        let host = context.create_host();
        let (main_task, started_at) = {
            let _guard = runtime.enter();
            (tokio::spawn(program(host)), Instant::now())
        };
        Self {
            context,
            runtime,
            main_task,
            clock: (now_ms, started_at),
            clock_jump: Duration::ZERO,
        }
    }

    /// Runs the process from `start_ms` to `end_ms`, and returns the message of its panic, if any.
    pub fn run_step(&mut self, start_ms: u64, end_ms: u64) -> Option<&str> {
        let clock_jump = std::mem::take(&mut self.clock_jump);
        let paused_duration = clock_jump + Duration::from_millis(start_ms - self.clock.0);
        let deadline = self.clock.1 + clock_jump + Duration::from_millis(end_ms - self.clock.0);
        self.clock = (end_ms, deadline);
        let step = async {
            if !paused_duration.is_zero() {
                tokio::time::advance(paused_duration).await;
            }
            tokio::time::sleep_until(deadline).await;
        };
        run_as_process(&self.context, start_ms, || self.runtime.block_on(step));
        self.context.panic_message.get().map(String::as_str)
    }

    /// Hides the simulated time since the last step from the monotonic clock.
    pub fn skip_time_until(&mut self, now_ms: u64) {
        self.clock.0 = now_ms;
    }

    pub fn has_exited(&self) -> bool {
        self.main_task.is_finished()
    }
}

impl Drop for Process {
    /// Runs before the runtime drops the tasks, so that their destructors send nothing.
    fn drop(&mut self) {
        self.context.is_stopped.store(true, Ordering::Relaxed);
    }
}
