//! A histogram of durations in which one observation can stand for many items.

use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;

use crate::Labels;

const DEFAULT_BOUNDS_MS: [u32; 12] = [1, 5, 10, 25, 50, 100, 250, 500, 1_000, 2_500, 5_000, 10_000];

pub struct DurationHistogram(Mutex<Observations>);

#[derive(Clone, Debug)]
pub(crate) struct Observations {
    sum_seconds: f64,
    /// Each bucket's upper bound in seconds, and its own count. `f64::MAX` is encoded as `+Inf`.
    buckets: Vec<(f64, u64)>,
}

impl Default for DurationHistogram {
    fn default() -> Self {
        Self::new(&DEFAULT_BOUNDS_MS)
    }
}

impl DurationHistogram {
    /// `bounds_ms` ascend.
    pub fn new(bounds_ms: &[u32]) -> Self {
        let bounds = bounds_ms.iter().map(|bound| f64::from(*bound) / 1e3).chain([f64::MAX]);
        let buckets = bounds.map(|bound| (bound, 0)).collect();
        Self(Mutex::new(Observations { sum_seconds: 0.0, buckets }))
    }

    pub fn observe_duration(&self, duration: Duration) {
        self.observe_items(duration, 1);
    }

    pub fn observe_items(&self, duration: Duration, item_count: u64) {
        let (Observations { sum_seconds, buckets }, seconds) =
            (&mut *self.0.lock(), duration.as_secs_f64());
        *sum_seconds += seconds * item_count as f64;
        let index = buckets.partition_point(|(bound, _)| *bound < seconds);
        buckets[index].1 += item_count;
    }

    pub(crate) fn copy_observations(&self) -> Observations {
        self.0.lock().clone()
    }
}

#[derive(Debug)]
pub(crate) struct HistogramFamily(pub Vec<(Labels, Observations)>);

impl EncodeMetric for HistogramFamily {
    fn encode(&self, mut encoder: MetricEncoder) -> std::fmt::Result {
        self.0.iter().try_for_each(|(labels, Observations { sum_seconds, buckets })| {
            let count = buckets.iter().map(|(_, count)| count).sum();
            let encode = |encoder: &mut MetricEncoder| {
                encoder.encode_histogram::<NoLabelSet>(*sum_seconds, count, buckets, None)
            };
            match labels.is_empty() {
                true => encode(&mut encoder),
                false => encode(&mut encoder.encode_family(labels)?),
            }
        })
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}
