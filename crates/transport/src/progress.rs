//! Timeouts that a slow transfer restarts, so that nothing is sent again while it is in transit.
//!
//! A transfer is *slow* once its receiver has been in the middle of a frame for [`REPORT_INTERVAL`].
//! The receiver then reports its progress, and both ends record the time of each report.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::error::Elapsed;
use tokio::time::{Instant, timeout_at};

use crate::liveness::Observation;

const REPORT_INTERVAL: Duration = Duration::from_millis(250);
/// A slow transfer counts as active for this long after a report. A full link drops packets, and bytes
/// arrive only as whole TLS records.
const MAX_REPORT_GAP: Duration = Duration::from_secs(10);

/// When a slow transfer on one connection, in either direction, last made progress.
#[derive(Clone, Default)]
pub struct TransferProgress(Arc<Mutex<Option<Instant>>>);

impl TransferProgress {
    pub(crate) fn record_report(&self) {
        *self.0.lock() = Some(Instant::now());
    }

    pub(crate) fn is_active(&self) -> bool {
        self.0.lock().is_some_and(|time| time.elapsed() < MAX_REPORT_GAP)
    }

    /// Runs `future` until `timeout` has passed without progress. The peer can prolong that at will.
    pub async fn run_with_idle_timeout<T>(
        &self,
        timeout: Duration,
        future: impl Future<Output = T>,
    ) -> Result<T, Elapsed> {
        self.run_with_idle_timeout_from(Instant::now(), timeout, future).await
    }

    /// [`Self::run_with_idle_timeout`] for a wait that began at `start_time`.
    pub async fn run_with_idle_timeout_from<T>(
        &self,
        mut start_time: Instant,
        timeout: Duration,
        future: impl Future<Output = T>,
    ) -> Result<T, Elapsed> {
        let mut future = std::pin::pin!(future);
        loop {
            let result = timeout_at(start_time + timeout, &mut future).await;
            match *self.0.lock() {
                Some(time) if result.is_err() && time > start_time => start_time = time,
                _ => return result,
            }
        }
    }
}

/// Decides when the receiver of a transfer reports progress.
#[derive(Default)]
pub(crate) struct ProgressReporter {
    /// `None` between two frames.
    report_time: Option<Instant>,
}

impl ProgressReporter {
    /// Returns whether a report is due.
    pub fn observe_read(&mut self, observation: Observation, now: Instant) -> bool {
        if !observation.has_partial_frame || observation.is_backpressured {
            self.report_time = None;
            return false;
        }
        let due_time =
            self.report_time.take_if(|time| observation.has_received_bytes && *time <= now);
        self.report_time.get_or_insert(now + REPORT_INTERVAL);
        due_time.is_some()
    }
}
