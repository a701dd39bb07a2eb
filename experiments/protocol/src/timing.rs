//! Thread CPU time, which excludes the time that other processes hold the core.

use std::fmt;
use std::hint::black_box;

use rustix::time::{ClockId, clock_gettime};

fn get_thread_time_ns() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 * 1e9 + time.tv_nsec as f64
}

/// Returns the result of `work` and its CPU time in nanoseconds.
pub fn measure_ns<T>(work: impl FnOnce() -> T) -> (T, f64) {
    let start_ns = get_thread_time_ns();
    let result = black_box(work());
    (result, get_thread_time_ns() - start_ns)
}

/// One value for each run. Displayed as the median and the range.
#[derive(Clone, Default)]
pub struct Samples(pub Vec<f64>);

impl fmt::Display for Samples {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let mut values = self.0.clone();
        values.sort_by(f64::total_cmp);
        let (min, median, max) = (values[0], values[values.len() / 2], values[values.len() - 1]);
        let digits = formatter.precision().unwrap_or(2);
        write!(formatter, "{median:.digits$} ({min:.digits$} to {max:.digits$})")
    }
}
