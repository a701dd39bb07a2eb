//! [`SigningWindow`]: limits the operations that wait for a signature to what the signer serves in time.
//!
//! An operation's `valid_until_ms` is part of what is signed, so its lifetime passes while it waits at a
//! signer that serves one request at a time. Before it has a permit, it has no `valid_until_ms`.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

/// A signature that takes less widens the window by one, and any other narrows it.
const TARGET_SIGNING_DURATION: Duration = Duration::from_secs(5);

pub(super) struct SigningWindow {
    permits: Semaphore,
    size: Mutex<usize>,
    max_size: usize,
}

impl SigningWindow {
    pub fn new(max_size: usize) -> Self {
        Self { permits: Semaphore::new(1), size: Mutex::new(1), max_size }
    }

    pub async fn acquire_permit(&self) -> SemaphorePermit<'_> {
        self.permits.acquire().await.expect("the semaphore is never closed")
    }

    /// `duration` is that of the signature for which `permit` was acquired, with its wait at the signer.
    pub fn release_permit(&self, permit: SemaphorePermit, duration: Duration) {
        let mut size = self.size.lock();
        if duration < TARGET_SIGNING_DURATION && *size < self.max_size {
            *size += 1;
            self.permits.add_permits(1);
        } else if duration >= TARGET_SIGNING_DURATION && *size > 1 {
            *size -= 1;
            permit.forget();
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::{Instant, sleep};

    use super::*;

    /// Returns the longest time for which one of 200 operations holds a permit, and the final size.
    async fn run_serial_signer(signing_duration: Duration) -> (Duration, usize) {
        let (window, signer) = (&SigningWindow::new(32), &tokio::sync::Mutex::new(()));
        let signings = (0..200).map(|_| async move {
            let (permit, started_at) = (window.acquire_permit().await, Instant::now());
            let _lock = signer.lock().await;
            sleep(signing_duration).await;
            window.release_permit(permit, started_at.elapsed());
            started_at.elapsed()
        });
        (join_all(signings).await.into_iter().max().unwrap(), *window.size.lock())
    }

    #[tokio::test(start_paused = true)]
    async fn no_operation_uses_up_its_lifetime_at_a_serial_signer() {
        for duration in [10, 500, 1_000, 4_900, 7_000, 59_000].map(Duration::from_millis) {
            let (max_duration, _) = run_serial_signer(duration).await;
            assert!(max_duration <= duration.max(4 * TARGET_SIGNING_DURATION), "{duration:?}");
        }
        assert_eq!(run_serial_signer(Duration::from_millis(10)).await.1, 32);
    }
}
