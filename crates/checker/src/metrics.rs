//! A checker's metrics.

use std::time::Duration;

use buttonwood_messages::checker::CheckError;
use buttonwood_metrics::{Counter, DurationHistogram, LabeledCounter, Scrape};

const RESULTS: [&str; 6] = [
    "attested",
    "overloaded",
    "unknown_registry_version",
    "inactive_checker",
    "invalid_witness",
    "unconfirmed_checkpoint",
];

pub struct CheckerMetrics {
    checks: LabeledCounter,
    witness_bytes: Counter,
    check_time: DurationHistogram,
}

impl CheckerMetrics {
    pub fn new() -> Self {
        let (witness_bytes, check_time) = Default::default();
        Self { checks: LabeledCounter::new("result", &RESULTS), witness_bytes, check_time }
    }

    pub fn record_check<T>(
        &self,
        result: &Result<T, CheckError>,
        witness_bytes: usize,
        duration: Duration,
    ) {
        let result = match result {
            Ok(_) => "attested",
            Err(CheckError::Overloaded) => "overloaded",
            Err(
                CheckError::UnknownRegistryVersion(_) | CheckError::MissingRetirementProof { .. },
            ) => "unknown_registry_version",
            Err(CheckError::InactiveChecker) => "inactive_checker",
            Err(CheckError::InvalidWitness { .. }) => "invalid_witness",
            Err(CheckError::UnconfirmedCheckpoint(_)) => "unconfirmed_checkpoint",
        };
        self.checks.add_count(result, 1);
        self.witness_bytes.inc_by(witness_bytes as u64);
        self.check_time.observe_duration(duration);
    }

    pub fn collect_metrics(&self, scrape: &mut Scrape) {
        scrape.add_labeled_counter("buttonwood_checker_checks", "Answered checks", &self.checks);
        let help = "Witness bytes of answered checks";
        scrape.add_counter("buttonwood_checker_witness_bytes", help, &self.witness_bytes);
        let help = "Time from a request to its answer, queueing included";
        scrape.add_histogram("buttonwood_checker_check_seconds", help, &self.check_time);
    }
}
