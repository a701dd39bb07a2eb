//! Tracks the process that this thread is stepping, to attribute its log events and its panic.

use std::cell::RefCell;
use std::panic;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Once};

use super::MachineId;
use super::platform::ProcessContext;
use crate::Host;

thread_local! {
    /// The process, and the simulated time at which its step began.
    static RUNNING: RefCell<Option<(Arc<ProcessContext>, u64)>> = const { RefCell::new(None) };
}

pub struct RunningProcess {
    pub machine: MachineId,
    pub name: Arc<str>,
    pub elapsed_ms: u64,
}

/// Returns the simulated process from which this function is called, if any.
pub fn get_running_process() -> Option<RunningProcess> {
    let (context, elapsed_ms) = RUNNING.with_borrow(Clone::clone)?;
    Some(RunningProcess { machine: context.machine, name: context.name.clone(), elapsed_ms })
}

pub(crate) fn get_running_host() -> Option<Host> {
    RUNNING.with_borrow(|running| running.as_ref().map(|(context, _)| context.create_host()))
}

/// Runs `step`. A panic in it is recorded in `context` and stops the process at once, as the abort
/// of a release build does: the destructors that unwinding runs cannot reach the network.
pub(super) fn run_as_process(context: &Arc<ProcessContext>, elapsed_ms: u64, step: impl FnOnce()) {
    static HOOK: Once = Once::new();
    HOOK.call_once(install_panic_hook);
    RUNNING.set(Some((context.clone(), elapsed_ms)));
    step();
    RUNNING.set(None);
}

/// tokio's `UnhandledPanic::ShutdownRuntime` cannot replace this hook: it aborts the test when the
/// destructor of one task wakes another.
fn install_panic_hook() {
    let previous_hook = panic::take_hook();
    panic::set_hook(Box::new(move |info| {
        match RUNNING.try_with(|running| running.borrow().clone()).ok().flatten() {
            Some((context, _)) => {
                context.is_stopped.store(true, Ordering::Relaxed);
                context.panic_message.get_or_init(|| info.to_string());
            }
            None => previous_hook(info),
        }
    }));
}
