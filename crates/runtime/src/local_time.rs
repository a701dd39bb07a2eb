//! [`LocalTime`]: measures durations that include a suspension of the machine.

use std::time::Duration;

use tokio::time::Instant;

/// One moment on both clocks of a machine.
#[derive(Clone, Copy, Debug)]
pub struct LocalTime {
    /// Stands still while the machine is suspended.
    pub instant: Instant,
    /// May be wrong, and may jump in either direction.
    pub unix_time_ms: u64,
}

impl LocalTime {
    /// Returns the longer of the two clocks' durations, so a jump can only lengthen the result.
    pub fn duration_since(self, earlier: Self) -> Duration {
        let wall = Duration::from_millis(self.unix_time_ms.saturating_sub(earlier.unix_time_ms));
        wall.max(self.instant.saturating_duration_since(earlier.instant))
    }
}

impl std::ops::Add<Duration> for LocalTime {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        let unix_time_ms = self.unix_time_ms + duration.as_millis() as u64;
        Self { instant: self.instant + duration, unix_time_ms }
    }
}
