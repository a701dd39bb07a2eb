//! Repeats an admin call until a deadline.

use std::fmt;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout_at};

use crate::DeploymentError;

/// Between these bounds, the interval is a quarter of the time spent so far. Most attempts cost a
/// handshake, so polling many slow nodes at a fixed rate would keep them slow.
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(100);
const MAX_RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// Repeats `attempt` until it succeeds. A timeout names the `condition` and the last error.
pub(crate) async fn retry_until<T, F: Future<Output = Result<T, String>>>(
    deadline: Instant,
    condition: impl fmt::Display,
    attempt: impl Fn() -> F,
) -> Result<T, DeploymentError> {
    let (started_at, mut last_error) = (Instant::now(), "no reply".to_owned());
    while let Ok(result) = timeout_at(deadline, attempt()).await {
        match result {
            Ok(value) => return Ok(value),
            Err(error) => last_error = error,
        }
        let interval = (started_at.elapsed() / 4).clamp(MIN_RETRY_INTERVAL, MAX_RETRY_INTERVAL);
        if timeout_at(deadline, sleep(interval)).await.is_err() {
            break;
        }
    }
    Err(DeploymentError::Timeout { condition: condition.to_string(), last_error })
}
