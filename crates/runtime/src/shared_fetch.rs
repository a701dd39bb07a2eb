//! [`SharedFetch`]: lets any number of callers read a remote value at a bounded rate, linearizably.

use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

pub struct SharedFetch<T> {
    min_interval: Duration,
    /// Locked during a fetch.
    last_fetch: Mutex<Option<Fetch<T>>>,
}

struct Fetch<T> {
    started_at: Instant,
    /// `None` if the fetch was cancelled.
    output: Option<T>,
}

impl<T: Clone> SharedFetch<T> {
    /// Fetches start at least `min_interval` apart.
    pub fn new(min_interval: Duration) -> Self {
        Self { min_interval, last_fetch: Mutex::new(None) }
    }

    /// Returns the output of a fetch that started after this call: `fetch`, or another caller's.
    pub fn run_fetch(&self, fetch: impl Future<Output = T>) -> impl Future<Output = T> {
        self.run_spaced_fetch(self.min_interval, fetch)
    }

    /// Like [`Self::run_fetch`], but `fetch` also starts at least `interval` after the previous one.
    pub async fn run_spaced_fetch(&self, interval: Duration, fetch: impl Future<Output = T>) -> T {
        let called_at = Instant::now();
        let mut last_fetch = self.last_fetch.lock().await;
        match &*last_fetch {
            Some(Fetch { started_at, output: Some(output) }) if *started_at > called_at => {
                return output.clone();
            }
            Some(Fetch { started_at, .. }) => {
                sleep_until(*started_at + interval.max(self.min_interval)).await
            }
            None => {}
        }
        let started = last_fetch.insert(Fetch { started_at: Instant::now(), output: None });
        started.output.insert(fetch.await).clone()
    }
}
