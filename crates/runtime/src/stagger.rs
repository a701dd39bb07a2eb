//! Finds the first node of a pool that accepts a connection, without waiting for a silent one.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::timeout;

/// Starts each of `attempts` once an earlier one has failed or `interval` has passed.
/// Returns the first success with its index, or else the last error, or `None` for no attempts.
pub async fn race_staggered<T, E>(
    attempts: Vec<impl Future<Output = Result<T, E>>>,
    interval: Duration,
) -> Option<Result<(usize, T), E>> {
    let (mut running, mut last_error) = (FuturesUnordered::new(), None);
    for (index, attempt) in attempts.into_iter().enumerate() {
        running.push(async move { attempt.await.map(|value| (index, value)) });
        match timeout(interval, running.next()).await {
            Ok(Some(Err(error))) => last_error = Some(error),
            Ok(success) => return success,
            Err(_) => {}
        }
    }
    while let Some(result) = running.next().await {
        match result {
            Err(error) => last_error = Some(error),
            success => return Some(success),
        }
    }
    last_error.map(Err)
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, sleep};

    use super::*;

    /// Each attempt is its duration in milliseconds and whether it succeeds.
    async fn run_race(attempts: &[(u64, bool)]) -> (Option<usize>, u128) {
        let started_at = Instant::now();
        let attempts = attempts.iter().map(|&(duration_ms, succeeds)| async move {
            sleep(Duration::from_millis(duration_ms)).await;
            succeeds.then_some(()).ok_or(())
        });
        let winner = race_staggered(attempts.collect(), Duration::from_millis(300))
            .await
            .and_then(Result::ok);
        (winner.map(|(index, ())| index), started_at.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_node_costs_one_interval_and_a_slow_one_can_still_win() {
        assert_eq!(run_race(&[(200, true), (1, true)]).await, (Some(0), 200));
        assert_eq!(run_race(&[(5, false), (1, true)]).await, (Some(1), 6));
        assert_eq!(run_race(&[(5_000, false), (5_000, false), (1, true)]).await, (Some(2), 601));
        assert_eq!(run_race(&[(900, true), (1, false)]).await, (Some(0), 900));
        assert_eq!(run_race(&[(900, false), (1, false)]).await, (None, 900));
    }
}
