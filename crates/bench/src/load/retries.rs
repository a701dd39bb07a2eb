//! [`Retries`]: when a lane sends again the rows that got a retriable error.
//!
//! Each row backs off as the SDK does. A chain's rows beyond a window wait in order, so that an
//! overload costs the generator a few bytes a row, and the network a bounded rate of retries.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use buttonwood_client::RetryPolicy;
use buttonwood_protocol::ChainId;
use foldhash::HashMap;
use tokio::time::Instant;

use crate::trace::TransferIndex;

/// For each lane and source chain: the most rows that back off or are being retried.
const WINDOW_ROWS: usize = 4_096;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Attempt {
    pub row: TransferIndex,
    pub failure_count: u32,
}

#[derive(Default)]
struct Window {
    active_count: usize,
    waiting_rows: VecDeque<TransferIndex>,
}

#[derive(Default)]
pub(super) struct Retries {
    scheduled: BinaryHeap<Reverse<(Instant, Attempt)>>,
    windows: HashMap<ChainId, Window>,
}

impl Retries {
    pub fn record_failure(&mut self, source: ChainId, attempt: Attempt, now: Instant) {
        if attempt.failure_count == 0 {
            let window = self.windows.entry(source).or_default();
            if window.active_count == WINDOW_ROWS {
                return window.waiting_rows.push_back(attempt.row);
            }
            window.active_count += 1;
        }
        let initial_backoff = RetryPolicy::default().initial_backoff;
        let backoff = initial_backoff.saturating_mul(2u32.saturating_pow(attempt.failure_count));
        let delay =
            backoff.min(RetryPolicy::FAILOVER_BACKOFF).mul_f64(rand::random_range(0.5..=1.0));
        let retry = Attempt { failure_count: attempt.failure_count + 1, ..attempt };
        self.scheduled.push(Reverse((now + delay, retry)));
    }

    pub fn record_final_answer(&mut self, source: ChainId, attempt: Attempt, now: Instant) {
        if attempt.failure_count == 0 {
            return;
        }
        let window = self.windows.get_mut(&source).expect("the row has failed before");
        match window.waiting_rows.pop_front() {
            Some(row) => self.scheduled.push(Reverse((now, Attempt { row, failure_count: 1 }))),
            None => window.active_count -= 1,
        }
    }

    pub fn get_next_time(&self) -> Option<Instant> {
        self.scheduled.peek().map(|Reverse((time, _))| *time)
    }

    pub fn take_due_attempt(&mut self, now: Instant) -> Option<Attempt> {
        self.get_next_time().filter(|time| *time <= now)?;
        self.scheduled.pop().map(|Reverse((_, attempt))| attempt)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_row_is_retried_and_a_full_window_delays_only_its_chain() {
        let (mut retries, now) = (Retries::default(), Instant::now());
        let row_count = 2 * WINDOW_ROWS as u32;
        let get_source = |row| ChainId((row == row_count - 1).into());
        for row in 0..row_count {
            retries.record_failure(get_source(row), Attempt { row, failure_count: 0 }, now);
        }
        assert_eq!(retries.take_due_attempt(now), None);
        let later = now + RetryPolicy::default().initial_backoff;
        for expected_count in [WINDOW_ROWS + 1, WINDOW_ROWS - 1, 0] {
            let attempts = Vec::from_iter(std::iter::from_fn(|| retries.take_due_attempt(later)));
            assert_eq!(attempts.len(), expected_count);
            for attempt in attempts {
                retries.record_final_answer(get_source(attempt.row), attempt, later);
            }
        }
    }
}
