//! The public API's metrics and readiness.

use std::time::Duration;

use buttonwood_messages::health::DeliverySurvey;
use buttonwood_metrics::{Counter, Monitored, Scrape};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::ApiServer;

/// Registry fetches are spaced, so frequent probes would wait for each other and delay real ones.
const READINESS_LIFETIME: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct ServerMetrics {
    pub request_count: Counter,
    pub failed_handshake_count: Counter,
    ready_until: Mutex<Option<Instant>>,
}

impl ApiServer {
    pub fn get_survey(&self) -> Option<DeliverySurvey> {
        self.gateway.survey.borrow().clone()
    }
}

fn collect_survey_metrics(survey: &DeliverySurvey, scrape: &mut Scrape) {
    let age_ms = survey.undelivered_exits.first().map_or(0, |exit| exit.age_ms);
    for (name, help, value) in [
        (
            "oldest_exit_age_seconds",
            "The age of the oldest undelivered automatic exit",
            age_ms as f64 / 1e3,
        ),
        (
            "unreachable_chains",
            "Active chains whose sequencer does not serve this gateway",
            survey.unreachable_chains.len() as f64,
        ),
        (
            "chains_without_relayer",
            "Active chains whose sequencer reaches no relayer",
            survey.chains_without_relayer.len() as f64,
        ),
    ] {
        scrape.add_gauge(&format!("buttonwood_delivery_{name}"), help, value);
    }
}

impl Monitored for ApiServer {
    fn collect_metrics<'a>(&'a self, scrape: &'a mut Scrape) -> BoxFuture<'a, ()> {
        let (admission, metrics) = (&self.gateway.admission, &self.metrics);
        let connection_count = self.clients.get_connection_count() as f64;
        scrape.add_gauge("buttonwood_api_connections", "Open connections", connection_count);
        scrape.add_counter("buttonwood_api_requests", "HTTP requests", &metrics.request_count);
        let (in_flight_count, admitted_count) = admission.get_item_counts();
        scrape.add_gauge(
            "buttonwood_api_items_in_flight",
            "Unanswered items",
            in_flight_count as f64,
        );
        scrape.add_total("buttonwood_api_items", "Admitted items", admitted_count as f64);
        let help = "Connections, requests and batches that a limit refused";
        scrape.add_labeled_counter("buttonwood_api_refusals", help, admission.get_refusals());
        let help = "Calls to chains that failed as a whole";
        scrape.add_labeled_counter("buttonwood_api_chain_errors", help, &self.gateway.chain_errors);
        if let Some(survey) = self.get_survey() {
            collect_survey_metrics(&survey, scrape);
        }
        if let Some(tls) = &self.tls {
            let (name, help) = ("buttonwood_api_tls_handshake_failures", "Failed TLS handshakes");
            scrape.add_counter(name, help, &metrics.failed_handshake_count);
            let help = "1 while the certificate and key files are unusable";
            scrape.add_gauge(
                "buttonwood_api_tls_reload_failed",
                help,
                tls.has_reload_error().into(),
            );
        }
        let help = "1 while api_keys_file is unreadable, or has an invalid line";
        let has_error = self.gateway.access.has_reload_error();
        scrape.add_gauge("buttonwood_api_keys_reload_failed", help, has_error.into());
        Box::pin(async {})
    }

    /// A gateway that cannot reach the aggregator is probably cut off from the chains too.
    fn check_readiness(&self) -> BoxFuture<'_, Result<(), String>> {
        Box::pin(async {
            if *self.is_draining.borrow() {
                return Err("stopping".to_owned());
            }
            if !self.is_replica && self.gateway.access.is_file_unreadable() {
                return Err("api_keys_file is unreadable".to_owned());
            }
            let ready_until = *self.metrics.ready_until.lock();
            if self.is_replica || ready_until.is_some_and(|time| Instant::now() < time) {
                return Ok(());
            }
            let registry = self.gateway.backend.fetch_registry().await;
            registry.ok_or("the aggregator is unreachable")?;
            *self.metrics.ready_until.lock() = Some(Instant::now() + READINESS_LIFETIME);
            Ok(())
        })
    }
}
