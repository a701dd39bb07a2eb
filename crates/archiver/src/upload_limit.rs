//! [`UploadLimit`]: bounds a log object by what the store's link carries in its interval, so that a group
//! that exceeds the link ages only its own part of the archive. No IO.

use std::time::Duration;

/// Bounds the entries in memory while the store fails.
pub(crate) const MAX_PENDING_BYTES: usize = 128 << 20;
/// The time for the bytes of one log object and its read-back, without the store's latency.
pub(crate) const TARGET_TRANSFER_TIME: Duration = Duration::from_millis(900);
/// Until the first large object has shown the link's rate.
const INITIAL_OBJECT_BYTES: usize = 4 << 20;
/// A group below this is never limited by the link, and a smaller object says nothing about the link.
pub(crate) const MIN_GROUP_BYTES: usize = 256 << 10;
/// Recent objects get a quarter of what a log object may have.
const RECENT_DIVISOR: usize = 4;

pub(crate) struct UploadLimit {
    object_bytes: usize,
    /// Each group's bytes in the last object, ascending.
    last_group_bytes: Vec<usize>,
    /// One group's share of `object_bytes`.
    group_bytes: usize,
}

impl Default for UploadLimit {
    fn default() -> Self {
        let object_bytes = INITIAL_OBJECT_BYTES;
        Self { object_bytes, last_group_bytes: Vec::new(), group_bytes: object_bytes }
    }
}

impl UploadLimit {
    pub fn get_group_bytes(&self) -> usize {
        self.group_bytes
    }

    /// Records the sizes of the groups in the object that has been sealed.
    pub fn record_object(&mut self, group_bytes: Vec<usize>) {
        self.last_group_bytes = group_bytes;
        self.last_group_bytes.sort_unstable();
        self.set_object_bytes(self.object_bytes);
    }

    /// Records that the store has taken and returned `byte_count` bytes in `transfer_time`.
    pub fn record_transfer(&mut self, byte_count: usize, transfer_time: Duration) {
        let factor = TARGET_TRANSFER_TIME.div_duration_f64(transfer_time);
        let estimate = (byte_count as f64 * factor) as usize;
        // A short transfer shows only a lower bound of the rate.
        let is_short = transfer_time < TARGET_TRANSFER_TIME || byte_count < MIN_GROUP_BYTES;
        self.set_object_bytes(if is_short { estimate.max(self.object_bytes) } else { estimate });
    }

    /// No cut is recorded while the store fails, so the archiver then holds all that it may.
    pub fn record_failure(&mut self) {
        self.set_object_bytes(MAX_PENDING_BYTES);
    }

    /// Returns how many of a group's bytes in one log object may also go into recent objects.
    pub fn compute_recent_group_bytes(&self) -> usize {
        self.compute_share(self.object_bytes / RECENT_DIVISOR)
    }

    fn set_object_bytes(&mut self, object_bytes: usize) {
        self.object_bytes = object_bytes.min(MAX_PENDING_BYTES);
        self.group_bytes = self.compute_share(self.object_bytes).max(MIN_GROUP_BYTES);
    }

    /// Returns the max-min fair share of `total_bytes`, if the groups send as much as in the last object.
    fn compute_share(&self, total_bytes: usize) -> usize {
        let (mut remaining_bytes, mut group_count) =
            (total_bytes, self.last_group_bytes.len().max(1));
        for &byte_count in &self.last_group_bytes {
            if group_count == 1 || byte_count >= remaining_bytes / group_count {
                break;
            }
            (remaining_bytes, group_count) = (remaining_bytes - byte_count, group_count - 1);
        }
        remaining_bytes / group_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the bytes of each group in the tenth object.
    fn run_link(bytes_per_second: f64, demands: &[usize]) -> Vec<usize> {
        let (mut limit, mut sizes) = (UploadLimit::default(), Vec::new());
        for _ in 0..10 {
            sizes = Vec::from_iter(demands.iter().map(|it| limit.get_group_bytes().min(*it)));
            limit.record_object(sizes.clone());
            let byte_count: usize = sizes.iter().sum();
            let seconds = byte_count as f64 / bytes_per_second;
            limit.record_transfer(byte_count, Duration::from_secs_f64(seconds));
        }
        sizes
    }

    #[test]
    fn a_flooding_group_gets_only_what_the_others_leave_of_the_link() {
        let sizes = run_link(10e6, &[10_000, 3_000_000, usize::MAX]);
        assert_eq!(sizes[..2], [10_000, 3_000_000]);
        assert!((5_900_000..6_000_000).contains(&sizes[2]), "{sizes:?}");
    }

    #[test]
    fn a_link_that_suffices_limits_no_group() {
        let demands = [10_000, 20_000_000, 60_000_000];
        assert_eq!(run_link(100e6, &demands), demands);
    }
}
