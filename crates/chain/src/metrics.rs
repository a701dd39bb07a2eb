//! A chain replica's metrics. The counters grow only while the replica is the sequencer.

use std::sync::Arc;

use buttonwood_delivery::DeliveryMonitor;
use buttonwood_messages::ApiError;
use buttonwood_messages::chain::{ChainReply, ReplicaStatus};
use buttonwood_metrics::{Counter, DurationHistogram, LabeledCounter, Scrape, build_label};
use buttonwood_protocol::Certificate;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Epoch;
use crate::chain::Chain;
use crate::health::get_allowed_gap;

pub struct ChainMetrics {
    pub delivery: Arc<DeliveryMonitor>,
    /// When this replica last got a certificate as the sequencer.
    pub certified_at: Mutex<Option<Instant>>,
    certification_time: DurationHistogram,
    epoch_count: Counter,
    operation_count: Counter,
    exit_count: Counter,
    credit_count: Counter,
    witness_bytes: Counter,
    errors: LabeledCounter,
}

impl Default for ChainMetrics {
    fn default() -> Self {
        Self {
            delivery: Arc::default(),
            certified_at: Mutex::default(),
            certification_time: DurationHistogram::default(),
            epoch_count: Counter::default(),
            operation_count: Counter::default(),
            exit_count: Counter::default(),
            credit_count: Counter::default(),
            witness_bytes: Counter::default(),
            errors: LabeledCounter::new("code", &["OVERLOADED"]),
        }
    }
}

impl ChainMetrics {
    pub fn record_commit(&self, epoch: &Epoch) {
        self.delivery.record_commit(epoch.get_header().height, Instant::now());
    }

    pub fn record_certificate(&self, epoch: &Epoch, certificate: &Certificate) {
        let (header, now) = (epoch.get_header(), Instant::now());
        *self.certified_at.lock() = Some(now);
        if let Some(duration) = self.delivery.record_certificate(certificate, now) {
            self.certification_time.observe_duration(duration);
        }
        self.epoch_count.inc();
        self.operation_count.inc_by(epoch.batch.content_hashes.len() as u64);
        self.exit_count.inc_by(header.exit_count.into());
        self.credit_count.inc_by(header.claim_count.into());
        self.witness_bytes.inc_by(epoch.witness.len() as u64);
    }

    /// Counts the error of a whole call, or those of its operations or claims.
    pub fn record_reply(&self, reply: &Result<ChainReply, ApiError>) {
        let count_error = |error: &ApiError| self.errors.add_count(error.code.get_name(), 1);
        match reply {
            Ok(ChainReply::SubmitPacked(parts)) => {
                for range in parts.iter().flat_map(|part| &part.failures) {
                    self.errors.add_count(range.error.code.get_name(), range.count.into());
                }
            }
            Ok(ChainReply::SubmitOperations(results)) => {
                results.iter().filter_map(|result| result.as_ref().err()).for_each(count_error);
            }
            Ok(ChainReply::SubmitClaim(results)) => {
                results.iter().filter_map(|result| result.as_ref().err()).for_each(count_error);
            }
            Ok(_) => {}
            Err(error) => count_error(error),
        }
    }
}

pub fn collect_metrics(chain: &Chain, status: &ReplicaStatus, scrape: &mut Scrape) {
    let build_name = |name| format!("buttonwood_chain_{name}");
    let metrics = &chain.metrics;
    for (name, help, counter) in [
        ("epochs", "Certified epochs", &metrics.epoch_count),
        ("operations", "Wallet operations in certified epochs", &metrics.operation_count),
        ("exits", "Exits in certified epochs", &metrics.exit_count),
        ("credits", "Credits in certified epochs: settled transfers", &metrics.credit_count),
        ("witness_bytes", "Witness bytes of certified epochs", &metrics.witness_bytes),
    ] {
        scrape.add_counter(&build_name(name), help, counter);
    }
    let help = "Refused calls, operations and claims";
    scrape.add_labeled_counter(&build_name("errors"), help, &metrics.errors);
    let help = "Time from an epoch's commit to its certificate";
    scrape.add_histogram(&build_name("certification_seconds"), help, &metrics.certification_time);
    metrics.delivery.collect_metrics(scrape);

    let max_gap_seconds = get_allowed_gap(chain.settings.epoch_cadence).as_secs_f64();
    let chain_label = build_label("chain", chain.id);
    for (name, help, value) in [
        ("is_sequencer", "1 while this replica sequences", f64::from(status.is_sequencer)),
        (
            "lacks_disk_space",
            "1 while the chain refuses operations and claims to protect a disk",
            f64::from(status.disk_problem.is_some()),
        ),
        ("committed_height", "The last applied epoch", status.committed_height.0 as f64),
        (
            "certified_height",
            "The last epoch known to be certified",
            status.certified_height.0 as f64,
        ),
        ("allowed_gap_seconds", "The longest allowed time between certificates", max_gap_seconds),
    ] {
        scrape.add_gauges(&build_name(name), help, [(chain_label.clone(), value)]);
    }
    let problem = chain.progress.lock().problem.as_ref().map(|problem| problem.reason);
    let build_sample = |reason| ([chain_label, build_label("reason", reason)].concat(), 1.0);
    let help = "1 while epochs are not being certified, with the reason";
    scrape.add_gauges(&build_name("problem"), help, problem.map(build_sample));
}
