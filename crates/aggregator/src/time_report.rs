//! What the leader may say about checkpoint time, and the operator's call that sets it.

use std::time::Duration;

use buttonwood_messages::aggregator::{AggregatorError, TimedReply};
use buttonwood_messages::health::{MAX_TIME_LAG_MS, NetworkProblem};
use buttonwood_runtime::LocalTime;
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::clock::has_clock_jumped;
use crate::proposer::Request;
use crate::service::Aggregator;

/// Far longer than a commit, so that a leader that was only paused reports no problem.
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(2);

/// Describes the latest checkpoint that this replica has committed since it began to lead.
#[derive(Clone, Copy)]
pub struct TimeReport {
    pub proposed_at: LocalTime,
    /// How far the replicas' clocks were ahead of its time.
    pub lag_ms: i64,
    /// As [`TimedReply::max_time_ms`].
    pub max_time_ms: u64,
}

impl Aggregator {
    /// Precedes every read that reports the time, so that it is never from before an outage, pause or suspension.
    pub async fn wait_for_recent_checkpoint(&self) -> Result<(), AggregatorError> {
        let max_age = Duration::from_millis(self.settings.idle_checkpoint_interval_ms);
        let (called_at, mut reports) =
            (self.context.get_host().get_local_time(), self.time_report.subscribe());
        let is_recent = |report: TimeReport| {
            report.proposed_at.instant + max_age >= called_at.instant
                && (report.proposed_at.instant > called_at.instant
                    || !has_clock_jumped(report.proposed_at, called_at))
        };
        let mut role = self.replica.watch_role();
        self.check_role()?;
        tokio::select! {
            biased;
            _ = reports.wait_for(|report| report.is_some_and(is_recent)) => Ok(()),
            _ = role.changed() => Err(AggregatorError::NotLeader { leader: None }),
        }
    }

    /// A status may have an old checkpoint only together with the problem that explains it.
    pub async fn wait_for_checkpoint_or_problem(&self) -> Result<(), AggregatorError> {
        if self.guard.get_halt().is_some() {
            return Ok(());
        }
        let mut checkpoint = std::pin::pin!(self.wait_for_recent_checkpoint());
        loop {
            if let Ok(result) = timeout(CHECKPOINT_TIMEOUT, &mut checkpoint).await {
                return result;
            }
            if self.list_problems().await.iter().any(NetworkProblem::stops_checkpoints) {
                return Ok(());
            }
        }
    }

    /// `value` must have been read before this call, so that the report is not an earlier term's.
    pub fn build_timed_reply<T>(&self, value: T) -> Result<TimedReply<T>, AggregatorError> {
        let report =
            self.time_report.borrow().ok_or(AggregatorError::NotLeader { leader: None })?;
        Ok(TimedReply { value, max_time_ms: report.max_time_ms })
    }

    /// Returns `None` unless this replica leads.
    pub fn get_time_lag_ms(&self) -> Option<i64> {
        self.time_report.borrow().map(|report| report.lag_ms)
    }

    pub fn find_time_problem(&self) -> Option<String> {
        let lag_ms =
            self.get_time_lag_ms().filter(|lag_ms| lag_ms.unsigned_abs() > MAX_TIME_LAG_MS)?;
        let (direction, remedy) = match lag_ms > 0 {
            true => ("behind", "if they are right, run `buttonwood operator set-time`"),
            false => ("ahead of", "if they are right, it slews back by 1%"),
        };
        let seconds = lag_ms.unsigned_abs() / 1_000;
        Some(format!(
            "checkpoint time is {seconds} s {direction} the aggregator replicas' clocks; {remedy}"
        ))
    }

    pub async fn set_time(&self, time_ms: u64) -> Result<u64, AggregatorError> {
        let (reply, receiver) = oneshot::channel();
        self.call_proposer(Request::SetTime(time_ms, reply), receiver).await
    }
}
