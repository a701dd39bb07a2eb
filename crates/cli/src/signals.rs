//! The signals that ask a command to stop.

use tokio::signal::unix::{Signal, SignalKind, signal};

use crate::failure::{Failure, FailureClass, IoContext};

/// From its creation on, SIGINT, SIGTERM and SIGHUP no longer end the process by themselves.
pub struct StopSignals([Signal; 3]);

impl StopSignals {
    pub fn install() -> Result<Self, Failure> {
        let listen = |kind| signal(kind).with_action("install a signal handler");
        Ok(Self([
            listen(SignalKind::interrupt())?,
            listen(SignalKind::terminate())?,
            listen(SignalKind::hangup())?,
        ]))
    }

    /// Runs `work`, and drops it if a signal arrives first.
    pub async fn run_until_signal<T>(
        &mut self,
        work: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        let [interrupt, terminate, hangup] = &mut self.0;
        let name = tokio::select! {
            result = work => return result,
            _ = interrupt.recv() => "SIGINT",
            _ = terminate.recv() => "SIGTERM",
            _ = hangup.recv() => "SIGHUP",
        };
        Err(Failure::new(FailureClass::Interrupted, "INTERRUPTED", format!("stopped by {name}")))
    }
}
