//! How a role reports its metrics and readiness.
//!
//! There is no long-lived registry. Each scrape asks a [`Monitored`] role to add its current values
//! to a new [`Scrape`], so a value that the role already keeps costs nothing between scrapes.

mod histogram;

use std::fmt::Display;
use std::sync::atomic::AtomicU64;

use buttonwood_runtime::BoxFuture;
pub use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;

pub use crate::histogram::DurationHistogram;
use crate::histogram::HistogramFamily;

/// The content type of [`Scrape::encode_text`].
pub const CONTENT_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";

pub trait Monitored: Send + Sync {
    fn collect_metrics<'a>(&'a self, scrape: &'a mut Scrape) -> BoxFuture<'a, ()>;

    /// Fails with the cause while the role cannot do its job.
    fn check_readiness(&self) -> BoxFuture<'_, Result<(), String>> {
        Box::pin(async { Ok(()) })
    }
}

/// One counter for each value of a label. The values are static, so input cannot add a series.
#[derive(Clone)]
pub struct LabeledCounter {
    label: &'static str,
    counters: Family<[(&'static str, &'static str); 1], Counter>,
}

impl LabeledCounter {
    /// The `initial_values` are exported from the start, and other values once they are counted.
    pub fn new(label: &'static str, initial_values: &[&'static str]) -> Self {
        let counter = Self { label, counters: Family::default() };
        initial_values.iter().for_each(|value| counter.add_count(value, 0));
        counter
    }

    pub fn add_count(&self, value: &'static str, count: u64) {
        self.counters.get_or_create(&[(self.label, value)]).inc_by(count);
    }
}

pub type Labels = Vec<(&'static str, String)>;

/// The values of one scrape. A `help` text has no final period, and a counter's `name` no `_total`.
#[derive(Default)]
pub struct Scrape(Registry);

impl Scrape {
    pub fn add_gauge(&mut self, name: &str, help: &str, value: f64) {
        self.0.register(name, help, ConstGauge::new(value));
    }

    /// The caller bounds the number of `samples`.
    pub fn add_gauges(
        &mut self,
        name: &str,
        help: &str,
        samples: impl IntoIterator<Item = (Labels, f64)>,
    ) {
        let gauges = Family::<Labels, Gauge<f64, AtomicU64>>::default();
        for (labels, value) in samples {
            gauges.get_or_create(&labels).set(value);
        }
        self.0.register(name, help, gauges);
    }

    /// Adds one gauge for each of `states`: 1 for `current` and 0 for the others.
    pub fn add_states(
        &mut self,
        name: &str,
        help: &str,
        label: &'static str,
        states: &[&str],
        current: &str,
    ) {
        let build_sample = |state: &&str| (build_label(label, state), f64::from(*state == current));
        self.add_gauges(name, help, states.iter().map(build_sample));
    }

    pub fn add_total(&mut self, name: &str, help: &str, total: f64) {
        self.0.register(name, help, prometheus_client::metrics::counter::ConstCounter::new(total));
    }

    pub fn add_counter(&mut self, name: &str, help: &str, counter: &Counter) {
        self.add_total(name, help, counter.get() as f64);
    }

    pub fn add_labeled_counter(&mut self, name: &str, help: &str, counter: &LabeledCounter) {
        self.0.register(name, help, counter.counters.clone());
    }

    pub fn add_histogram(&mut self, name: &str, help: &str, histogram: &DurationHistogram) {
        self.add_histograms(name, help, [(Labels::new(), histogram)]);
    }

    pub fn add_histograms<'a>(
        &mut self,
        name: &str,
        help: &str,
        histograms: impl IntoIterator<Item = (Labels, &'a DurationHistogram)>,
    ) {
        let copies = histograms
            .into_iter()
            .map(|(labels, histogram)| (labels, histogram.copy_observations()));
        self.0.register(name, help, HistogramFamily(copies.collect()));
    }

    pub fn encode_text(&self) -> String {
        let mut text = String::new();
        prometheus_client::encoding::prometheus_text::encode(&mut text, &self.0)
            .expect("writing to a string succeeds");
        text
    }
}

pub fn build_label(name: &'static str, value: impl Display) -> Labels {
    vec![(name, value.to_string())]
}
