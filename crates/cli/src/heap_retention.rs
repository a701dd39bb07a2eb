//! Makes glibc keep the free pages of a busy replica, or of an audit, between its epochs.
//!
//! A supervisor starts replicas with a low `MALLOC_TRIM_THRESHOLD_`, so that hundreds of quiet ones stay
//! small. A busy one would then fault in the pages of each epoch again. See
//! `journal/chain/small-epoch-tuning.md`.

use std::ffi::c_int;
use std::sync::{LazyLock, Mutex};
use std::time::{Duration, Instant};

/// Such an epoch frees about as much as a supervisor's threshold.
const MIN_BUSY_ITEM_COUNT: usize = 128;
/// The most that stays free at the end of each of glibc's arenas.
const BUSY_TRIM_THRESHOLD_BYTES: c_int = 16 << 20;
/// The first epoch this long after the last busy one restores the threshold.
const RETENTION_TIME: Duration = Duration::from_secs(5);

/// For an audit, which holds several large epochs at a time. The second is the most that glibc accepts.
const AUDIT_TRIM_THRESHOLD_BYTES: c_int = 64 << 20;
const AUDIT_MMAP_THRESHOLD_BYTES: c_int = 32 << 20;

struct Retention {
    /// `Some` while the threshold is raised.
    busy_at: Option<Instant>,
}

impl Retention {
    /// Returns whether to retain pages, if that has changed.
    fn record_epoch(&mut self, item_count: usize, now: Instant) -> Option<bool> {
        match item_count >= MIN_BUSY_ITEM_COUNT {
            true => self.busy_at.replace(now).is_none().then_some(true),
            false => self.busy_at.take_if(|at| now - *at >= RETENTION_TIME).map(|_| false),
        }
    }
}

/// `item_count` is the number of operations and credits in an epoch that this node processes.
#[allow(unsafe_code, reason = "no library wraps mallopt")]
pub fn adapt_to_epoch(item_count: usize) {
    /// `None` if the threshold is high, or if glibc raises it by itself because none is set.
    static QUIET_THRESHOLD_BYTES: LazyLock<Option<c_int>> = LazyLock::new(|| {
        let bytes = std::env::var("MALLOC_TRIM_THRESHOLD_").ok()?.parse().ok()?;
        (0..BUSY_TRIM_THRESHOLD_BYTES).contains(&bytes).then_some(bytes)
    });
    static RETENTION: Mutex<Retention> = Mutex::new(Retention { busy_at: None });
    let Some(quiet_bytes) = *QUIET_THRESHOLD_BYTES else { return };
    let mut retention = RETENTION.lock().expect("a panic aborts the process");
    if let Some(is_busy) = retention.record_epoch(item_count, Instant::now()) {
        let bytes = if is_busy { BUSY_TRIM_THRESHOLD_BYTES } else { quiet_bytes };
        // SAFETY: The call stores one aligned word under the main arena's lock. Other threads compare
        // sizes with the old or the new value, and either is valid.
        unsafe { libc::mallopt(libc::M_TRIM_THRESHOLD, bytes) };
    }
}

/// Saves an audit about a tenth of its CPU time. See `journal/chain/transfer-cost-goals.md`.
#[allow(unsafe_code, reason = "no library wraps mallopt")]
pub fn retain_audit_pages() {
    // SAFETY: As in `adapt_to_epoch`.
    unsafe {
        libc::mallopt(libc::M_TRIM_THRESHOLD, AUDIT_TRIM_THRESHOLD_BYTES);
        libc::mallopt(libc::M_MMAP_THRESHOLD, AUDIT_MMAP_THRESHOLD_BYTES);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pages_are_retained_from_a_busy_epoch_until_a_quiet_one_after_the_retention_time() {
        let (mut retention, start) = (Retention { busy_at: None }, Instant::now());
        let changes = [(0, 127), (1, 128), (2, 500), (6, 0), (7, 0), (20, 0), (21, 128)].map(
            |(seconds, count)| retention.record_epoch(count, start + Duration::from_secs(seconds)),
        );
        assert_eq!(changes, [None, Some(true), None, None, Some(false), None, Some(true)]);
    }
}
