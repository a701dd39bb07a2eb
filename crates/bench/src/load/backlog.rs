//! Tells whether the load generator itself is the bottleneck.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering};

use tokio::task::coop::has_budget_remaining;
use tokio::time::Instant;

/// Runs `task`, and raises `max_backlog_us` to the longest time for which it never ran out of work.
/// A wait for a server, even for its flow control, ends such a time. A forced yield does not.
pub(super) async fn measure_backlog(task: impl Future<Output = ()>, max_backlog_us: &AtomicU64) {
    let (mut task, mut busy_since) = (pin!(task), None);
    poll_fn(|context| {
        let started_at = *busy_since.get_or_insert_with(Instant::now);
        let poll = task.as_mut().poll(context);
        max_backlog_us.fetch_max(started_at.elapsed().as_micros() as u64, Ordering::Relaxed);
        busy_since.take_if(|_| has_budget_remaining());
        poll
    })
    .await
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn time_counts_across_forced_yields_but_not_across_waits() {
        let (max_backlog_us, duration) = (AtomicU64::new(0), Duration::from_secs(3));
        measure_backlog(tokio::time::sleep(duration), &max_backlog_us).await;
        assert_eq!(max_backlog_us.load(Ordering::Relaxed), 0);

        let deadline = Instant::now() + duration;
        tokio::spawn(tokio::time::advance(duration));
        let work = async {
            while Instant::now() < deadline {
                tokio::task::coop::consume_budget().await;
            }
        };
        measure_backlog(work, &max_backlog_us).await;
        assert_eq!(max_backlog_us.load(Ordering::Relaxed), 3_000_000);
    }
}
