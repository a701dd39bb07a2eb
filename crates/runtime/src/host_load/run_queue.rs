//! Adds the calling thread's waits for a CPU to its host's measure.
//!
//! A scheduler favours a thread that hardly runs, so the meter's own timer misses most of the wait of
//! threads that work. A thread samples itself only while it is awake anyway.

use std::cell::Cell;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use procfs_core::FromRead;
use procfs_core::process::Schedstat;

use super::{HostPage, SAMPLE_INTERVAL};

/// An older sample says nothing about the host's present state.
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(4);

thread_local! {
    /// When this thread was last sampled, with its total wait in nanoseconds and its count of wake-ups.
    static LAST_SAMPLE: Cell<Option<(Instant, [u64; 2])>> = const { Cell::new(None) };
    /// It stays open, because opening it takes several times as long as reading it.
    static SCHEDSTAT: Option<File> = File::open("/proc/thread-self/schedstat").ok();
}

/// Returns `None` on a system other than Linux.
fn read_counters() -> Option<[u64; 2]> {
    // Three decimal 64-bit numbers with their separators.
    let mut line = [0; 64];
    let length = SCHEDSTAT.try_with(|file| file.as_ref()?.read_at(&mut line, 0).ok()).ok()??;
    let counters = Schedstat::from_read(&line[..length]).ok()?;
    Some([counters.run_delay, counters.pcount])
}

pub(super) fn sample_thread_if_due(page: &HostPage) {
    let (previous, now) = (LAST_SAMPLE.get(), Instant::now());
    if previous.is_some_and(|(time, _)| now < time + SAMPLE_INTERVAL) {
        return;
    }
    let counters = read_counters().unwrap_or_default();
    LAST_SAMPLE.set(Some((now, counters)));
    if let Some((_, earlier)) = previous.filter(|(time, _)| now < *time + MAX_SAMPLE_AGE) {
        let [wait_ns, wakeup_count] =
            [0, 1].map(|index| counters[index].saturating_sub(earlier[index]));
        page.record_waits(Duration::from_nanos(wait_ns), wakeup_count);
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn thread_adds_its_wakeups_once_a_sample_is_due() {
        if read_counters().is_none() {
            return eprintln!("skipped: this kernel keeps no scheduler statistics");
        }
        let (page, deadline) =
            (HostPage::create_private(), Instant::now() + Duration::from_secs(60));
        sample_thread_if_due(&page);
        assert_eq!(page.take_waits(), (Duration::ZERO, 0));
        while page.take_waits().1 == 0 {
            assert!(Instant::now() < deadline, "no wake-up was recorded");
            std::thread::sleep(SAMPLE_INTERVAL / 4);
            sample_thread_if_due(&page);
        }
    }
}
