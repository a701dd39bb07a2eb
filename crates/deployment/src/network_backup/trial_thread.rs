//! Runs a step of a trial restore so that its panic fails one group instead of the command.
//!
//! A replica trusts its own log and tables, and panics on an impossible value. A member's replica can
//! send such a value. The release build aborts after the panic hook, so that hook never returns here.

use std::cell::RefCell;
use std::sync::Once;
use std::{panic, thread};

use buttonwood_runtime::IoFailureWatch;
use tokio::sync::oneshot;

use crate::backup::{BackupError, check_io_failures};
use crate::error::IoContext;

thread_local! {
    static PANIC_SENDER: RefCell<Option<oneshot::Sender<String>>> = const { RefCell::new(None) };
}

fn install_panic_hook() {
    let previous_hook = panic::take_hook();
    panic::set_hook(Box::new(move |info| {
        let Some(sender) = PANIC_SENDER.take() else { return previous_hook(info) };
        _ = sender.send(info.to_string());
        loop {
            thread::park();
        }
    }));
}

/// Runs `task` on a thread and a runtime of its own. After a panic, all that `task` owns is leaked, so it
/// must share no lock with the caller. After a failed file access, it neither succeeds nor reports damage.
pub(super) async fn run_trial_step<T: Send + 'static>(
    task: impl AsyncFnOnce() -> Result<T, BackupError> + Send + 'static,
) -> Result<T, BackupError> {
    static HOOK: Once = Once::new();
    HOOK.call_once(install_panic_hook);
    let (panic_sender, panic_receiver) = oneshot::channel();
    let (result_sender, result_receiver) = oneshot::channel();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build();
    let runtime = runtime.with_action("build the async runtime")?;
    let run = move || {
        PANIC_SENDER.set(Some(panic_sender));
        let result = runtime.block_on(task());
        drop(runtime);
        _ = result_sender.send(result);
    };
    let watch = IoFailureWatch::start();
    thread::Builder::new().spawn(run).with_action("start a thread")?;
    let result = tokio::select! {
        Ok(result) = result_receiver => result,
        Ok(cause) = panic_receiver => {
            Err(BackupError::Invalid(format!("its data is impossible; the trial restore {cause}")))
        }
    };
    check_io_failures(&watch, result)
}
