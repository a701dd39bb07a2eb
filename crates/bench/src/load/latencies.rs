//! [`RowLatencies`]: the latency summary that is printed as the load ends, before the final checks.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use rayon::prelude::*;

use crate::report::{Latency, Percentiles};
use crate::trace::TransferIndex;

/// By row: 1 plus its latency in microseconds, or 0 while it has none.
pub(super) struct RowLatencies(Vec<AtomicU32>);

impl RowLatencies {
    pub fn new(row_count: usize) -> Self {
        Self((0..row_count).into_par_iter().map(|_| AtomicU32::new(0)).collect())
    }

    /// Ignores a transfer that is not a row.
    pub fn record_latency(&self, index: TransferIndex, latency: Duration) {
        if let Some(slot) = self.0.get(index as usize) {
            slot.store(u32::try_from(latency.as_micros() + 1).unwrap_or(!0), Ordering::Relaxed);
        }
    }

    /// A row that has neither settled nor finished counts as infinite, as in the report.
    pub fn describe_percentiles(
        &self,
        is_finished: impl Fn(TransferIndex) -> bool + Sync,
    ) -> String {
        let latencies_us = self.0.par_iter().enumerate().filter_map(|(index, slot)| {
            let latency_us = slot.load(Ordering::Relaxed).checked_sub(1);
            (latency_us.is_some() || !is_finished(index as TransferIndex)).then_some(latency_us)
        });
        let latencies: Vec<_> = latencies_us.map(Latency::from_microseconds).collect();
        let settled_count = latencies.iter().filter_map(|it| it.get_milliseconds()).count();
        let unfinished_count = latencies.len() - settled_count;
        let mut text = format!("{settled_count} rows settled, {unfinished_count} unfinished");
        if let Some(Percentiles { p50_ms, p99_ms, max_ms, .. }) = Percentiles::compute(latencies) {
            text += &format!("; p50 {p50_ms} ms, p99 {p99_ms} ms, max {max_ms} ms");
        }
        format!("before the checks: {text}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_settled_and_unfinished_rows_count() {
        let latencies = RowLatencies::new(5);
        for (index, latency_ms) in [(0, 0), (1, 20), (2, 30), (5, 40)] {
            latencies.record_latency(index, Duration::from_millis(latency_ms));
        }
        assert_eq!(
            latencies.describe_percentiles(|index| index == 3),
            "before the checks: 3 rows settled, 1 unfinished; p50 20.0 ms, p99 inf ms, max inf ms"
        );
    }
}
