//! Chooses which replica to try next while a group's leader is unknown. It does no IO.
//!
//! A round tries each replica at most once, in the order that redirects suggest, so a replica with
//! a stale belief cannot hide the leader. Rounds are paced.

use std::time::Duration;

use buttonwood_protocol::REPLICA_COUNT;
use buttonwood_runtime::add_jitter;
use tokio::time::Instant;

const ROUND_INTERVAL: Duration = Duration::from_millis(70);
/// A handover takes less than [`ROUND_INTERVAL`]. So after the loss of a known leader, the interval starts
/// at the first value, and grows by the second with each round.
const HANDOVER_ROUND_INTERVAL: Duration = Duration::from_millis(20);
const ROUND_INTERVAL_STEP: Duration = Duration::from_millis(5);
/// An outage of more rounds than this is longer than an election, and is probed less often.
const MAX_FAST_ROUNDS: u32 = 70;
const SLOW_ROUND_INTERVAL: Duration = Duration::from_millis(300);

pub(crate) struct LeaderSearch {
    next_index: u8,
    is_tried: [bool; REPLICA_COUNT as usize],
    /// The last leader or first candidate, and those that a redirect has named since.
    is_named: [bool; REPLICA_COUNT as usize],
    next_round_time: Instant,
    failed_round_count: u32,
    /// Until [`MAX_FAST_ROUNDS`].
    round_interval: Duration,
    pub added_interval: Duration,
}

impl LeaderSearch {
    pub fn new(now: Instant) -> Self {
        let is_tried = [true; REPLICA_COUNT as usize];
        Self {
            next_index: 0,
            is_tried,
            is_named: Default::default(),
            next_round_time: now,
            failed_round_count: 0,
            round_interval: ROUND_INTERVAL,
            added_interval: Duration::ZERO,
        }
    }

    /// Returns the replica to try, or the time at which the next round starts.
    pub fn choose_replica(&mut self, now: Instant, random: u64) -> Result<u8, Instant> {
        if !self.is_tried.contains(&false) {
            if now < self.next_round_time {
                return Err(self.next_round_time);
            }
            let is_fast = self.failed_round_count < MAX_FAST_ROUNDS;
            let interval = if is_fast { self.round_interval } else { SLOW_ROUND_INTERVAL };
            self.round_interval = ROUND_INTERVAL.min(self.round_interval + ROUND_INTERVAL_STEP);
            self.next_round_time = now + add_jitter(interval + self.added_interval, random);
            self.failed_round_count = self.failed_round_count.saturating_add(1);
            self.is_tried.fill(false);
        }
        let index = (0..REPLICA_COUNT)
            .map(|offset| (self.next_index + offset) % REPLICA_COUNT)
            .find(|index| !self.is_tried[usize::from(*index)])
            .expect("the round has an untried replica");
        self.is_tried[usize::from(index)] = true;
        Ok(index)
    }

    /// Records that replica `index` failed or redirected to `leader`, which is untrusted.
    pub fn record_failure(&mut self, index: u8, leader: Option<u8>) {
        let leader = leader.filter(|leader| *leader < REPLICA_COUNT && *leader != index);
        self.next_index = leader.unwrap_or((index + 1) % REPLICA_COUNT);
        self.is_named[usize::from(self.next_index)] |= leader.is_some();
    }

    pub fn set_next_index(&mut self, index: u8) {
        self.next_index = index % REPLICA_COUNT;
        self.is_named = std::array::from_fn(|other| other == usize::from(self.next_index));
    }

    /// Returns whether there is a reason to take replica `index` for the leader.
    pub fn is_named(&self, index: u8) -> bool {
        self.is_named[usize::from(index)]
    }

    /// Ends the round, because replica `index` leads.
    pub fn record_success(&mut self, index: u8) {
        self.set_next_index(index);
        self.is_tried.fill(true);
        (self.failed_round_count, self.round_interval) = (0, HANDOVER_ROUND_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn round_follows_redirects_tries_each_replica_once_and_is_paced() {
        let now = Instant::now();
        let mut search = LeaderSearch::new(now);
        for (expected_index, redirect) in [(0, 2), (2, 0), (1, 200)] {
            assert_eq!(search.choose_replica(now, 0), Ok(expected_index));
            search.record_failure(expected_index, Some(redirect));
        }
        let next_round_time = search.choose_replica(now, 0).unwrap_err();
        assert!(next_round_time > now + ROUND_INTERVAL / 2);
        assert_eq!(search.choose_replica(next_round_time, 0), Ok(2));
    }

    #[test]
    fn first_rounds_after_the_loss_of_a_known_leader_are_shorter() {
        let mut now = Instant::now();
        let mut search = LeaderSearch::new(now);
        search.record_success(0);
        let intervals = [(); 12].map(|()| {
            let next_time = (0..).find_map(|_| search.choose_replica(now, 0).err()).unwrap();
            next_time - std::mem::replace(&mut now, next_time)
        });
        assert!(intervals[0] < ROUND_INTERVAL / 2 && intervals.is_sorted(), "{intervals:?}");
        assert_eq!(intervals[11], add_jitter(ROUND_INTERVAL, 0));
    }
}
