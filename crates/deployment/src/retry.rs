//! Repeats an admin call until a deadline.

use std::fmt;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout_at};

use crate::DeploymentError;

const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Repeats `attempt` until it succeeds. A timeout names the `condition` and the last error.
pub(crate) async fn retry_until<T, F: Future<Output = Result<T, String>>>(
    deadline: Instant,
    condition: impl fmt::Display,
    attempt: impl Fn() -> F,
) -> Result<T, DeploymentError> {
    let mut last_error = "no reply".to_owned();
    while let Ok(result) = timeout_at(deadline, attempt()).await {
        match result {
            Ok(value) => return Ok(value),
            Err(error) => last_error = error,
        }
        if timeout_at(deadline, sleep(RETRY_INTERVAL)).await.is_err() {
            break;
        }
    }
    Err(DeploymentError::Timeout { condition: condition.to_string(), last_error })
}
