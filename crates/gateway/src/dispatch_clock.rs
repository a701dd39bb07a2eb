//! Aligns the calls to sequencers while the machine is congested.
//!
//! Calls that leave together share one write and one wake-up of their sequencer.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

#[derive(Default)]
pub(crate) struct DispatchClock {
    next_tick: Mutex<Option<Instant>>,
}

impl DispatchClock {
    /// Returns when a call that is ready `now` leaves: at most `delay` later.
    pub fn get_dispatch_time(&self, now: Instant, delay: Duration) -> Instant {
        let mut next_tick = self.next_tick.lock();
        next_tick.take_if(|tick| *tick <= now);
        *next_tick.get_or_insert(now + delay)
    }
}
