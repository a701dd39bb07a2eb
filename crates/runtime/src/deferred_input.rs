//! Lets a nearly idle thread sleep through input that it would only queue.
//!
//! A wake-up with cold caches costs more than the message that causes it. While input is deferred, the
//! thread sleeps outside its poller once it runs out of work, and then takes all input at once. Its
//! other timers are late by as much. See `journal/chain/sequencer-core.md`.

use std::cell::RefCell;
use std::time::{Duration, Instant};

/// Far below every timeout between nodes.
const MAX_DEFERRAL: Duration = Duration::from_millis(50);
/// A small epoch takes about ten wake-ups. A thread with more than this many in `MAX_DEFERRAL` has
/// other work, such as reads or a snapshot, and defers nothing for `BUSY_DURATION`.
const MAX_QUIET_WAKEUPS: u32 = 32;
const BUSY_DURATION: Duration = Duration::from_millis(250);

thread_local! {
    static DEFERRAL: RefCell<Deferral> = RefCell::new(Deferral::new(Instant::now()));
}

struct Deferral {
    end: Option<Instant>,
    window_end: Instant,
    wakeup_count: u32,
    busy_until: Instant,
}

impl Deferral {
    fn new(now: Instant) -> Self {
        Self { end: None, window_end: now, wakeup_count: 0, busy_until: now }
    }

    fn set_end(&mut self, end: Option<Instant>, now: Instant) {
        self.end = end.map(|end| end.min(now + MAX_DEFERRAL));
    }

    /// Returns how long the thread sleeps, now that it has run out of work.
    fn take_sleep_duration(&mut self, now: Instant) -> Option<Duration> {
        if now >= self.window_end {
            (self.window_end, self.wakeup_count) = (now + MAX_DEFERRAL, 0);
        }
        self.wakeup_count += 1;
        if self.wakeup_count > MAX_QUIET_WAKEUPS {
            self.busy_until = now + BUSY_DURATION;
        }
        self.end.take().filter(|_| now >= self.busy_until)?.checked_duration_since(now)
    }
}

/// Defers this thread's input until `end`, or with `None` no longer. It has an effect only in a runtime
/// that calls [`sleep_while_input_is_deferred`], so none in the simulation.
pub fn defer_input(end: Option<tokio::time::Instant>) {
    DEFERRAL.with_borrow_mut(|deferral| deferral.set_end(end.map(Into::into), Instant::now()));
}

/// The `on_thread_park` hook of a single-threaded runtime.
pub fn sleep_while_input_is_deferred() {
    if let Some(duration) =
        DEFERRAL.with_borrow_mut(|deferral| deferral.take_sleep_duration(Instant::now()))
    {
        std::thread::sleep(duration);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sleep_is_bounded_and_a_busy_thread_skips_it() {
        let start = Instant::now();
        let mut deferral = Deferral::new(start);
        let mut park_thread = |now: Instant, deferred_ms: Option<u64>| {
            deferral.set_end(deferred_ms.map(|ms| now + Duration::from_millis(ms)), now);
            deferral.take_sleep_duration(now).map(|duration| duration.as_millis())
        };
        assert_eq!(
            [Some(30), Some(900), None].map(|ms| park_thread(start, ms)),
            [Some(30), Some(50), None]
        );
        assert!((0..MAX_QUIET_WAKEUPS).all(|_| park_thread(start, None).is_none()));
        assert_eq!(park_thread(start + BUSY_DURATION / 2, Some(30)), None);
        assert_eq!(park_thread(start + BUSY_DURATION, Some(30)), Some(30));
    }
}
