//! The aggregator's metrics. Only the leader exports those of each chain.

use std::collections::BTreeMap;

use buttonwood_messages::health::NetworkProblemKind::{
    AggregatorHalted, AggregatorRestored, CheckpointsStopped, StoreFails, TimeLag,
};
use buttonwood_metrics::{Monitored, Scrape, build_label};
use buttonwood_protocol::ChainId;
use buttonwood_replication::Role;
use buttonwood_runtime::BoxFuture;

use crate::AggregatorHandle;
use crate::machine::Machine;
use crate::state::{AggregatorState, ChainEntry, ChainSnapshot, Proposal};

/// A gap that has ended is reported for one to two of these, so that a scrape sees it.
const GAP_WINDOW_MS: u64 = 60_000;

/// The longest recent time between two certificates of each chain, in checkpoint time.
#[derive(Clone, Default)]
pub struct CertificateGaps {
    window_index: u64,
    current_ms: BTreeMap<ChainId, u64>,
    previous_ms: BTreeMap<ChainId, u64>,
}

impl CertificateGaps {
    /// `state` has yet to apply `proposal`. The time before a chain's first certificate is no gap.
    pub fn record_proposal(&mut self, state: &AggregatorState, proposal: &Proposal) {
        self.advance_window(proposal.time_ms);
        for signed in &proposal.headers {
            if let Ok(entry) = state.get_chain(signed.header.chain)
                && entry.header.height.0 > 0
            {
                let gap_ms = proposal.time_ms.saturating_sub(entry.certified_at_ms);
                self.record_gap(entry.header.chain, gap_ms);
            }
        }
    }

    fn advance_window(&mut self, time_ms: u64) {
        let window_index = time_ms / GAP_WINDOW_MS;
        for _ in (self.window_index..window_index).take(2) {
            self.previous_ms = std::mem::take(&mut self.current_ms);
        }
        self.window_index = self.window_index.max(window_index);
    }

    fn record_gap(&mut self, chain: ChainId, gap_ms: u64) {
        let longest_ms = self.current_ms.entry(chain).or_default();
        *longest_ms = gap_ms.max(*longest_ms);
    }

    fn get_longest_ms(&self, chain: ChainId) -> u64 {
        self.current_ms.get(&chain).max(self.previous_ms.get(&chain)).copied().unwrap_or(0)
    }
}

impl Monitored for AggregatorHandle {
    fn collect_metrics<'a>(&'a self, scrape: &'a mut Scrape) -> BoxFuture<'a, ()> {
        Box::pin(async {
            let status = self.0.replica.get_status();
            status.collect_metrics(scrape);
            let help = "Submissions of headers that this replica refused";
            scrape.add_labeled_counter("buttonwood_aggregator_errors", help, &self.0.errors);
            let problems = self.0.list_problems().await;
            let samples =
                [AggregatorHalted, AggregatorRestored, CheckpointsStopped, TimeLag].map(|kind| {
                    (
                        build_label("reason", kind),
                        problems.iter().any(|problem| problem.kind == kind).into(),
                    )
                });
            let help = "1 while the aggregator has a problem, with the reason";
            scrape.add_gauges("buttonwood_aggregator_problem", help, samples);
            let (sequence, snapshot, gaps) = {
                let Machine { state, certificate_gaps, .. } =
                    &self.0.replica.lock_state().await.machine;
                (state.get_sequence(), state.create_chain_snapshot(), certificate_gaps.clone())
            };
            let (name, help) = ("buttonwood_aggregator_checkpoint_sequence", "The last checkpoint");
            scrape.add_gauge(name, help, sequence as f64);
            let name = "buttonwood_aggregator_checkpoint_time_seconds";
            scrape.add_gauge(name, "The last checkpoint's time", snapshot.time_ms as f64 / 1e3);
            if let Some(lag_ms) = self.0.get_time_lag_ms() {
                let help = "How far the replicas' clocks are ahead of checkpoint time";
                scrape.add_gauge(
                    "buttonwood_aggregator_time_lag_seconds",
                    help,
                    lag_ms as f64 / 1e3,
                );
            }
            if matches!(status.role, Role::Leader { .. }) {
                collect_chain_metrics(&snapshot, &gaps, scrape);
                let refusals = self.0.lock_refusals();
                let samples = refusals.iter().map(|(chain, error)| {
                    let reason = build_label("reason", error.get_reason());
                    ([build_label("chain", chain), reason].concat(), 1.0)
                });
                let help = "1 if the chain's last submission was refused, with the reason";
                scrape.add_gauges("buttonwood_aggregator_chain_refused", help, samples);
            }
        })
    }

    fn check_readiness(&self) -> BoxFuture<'_, Result<(), String>> {
        Box::pin(async {
            self.0.replica.get_status().check_readiness()?;
            if !self.0.guard.is_disk_intact() {
                let cause =
                    "its disk was empty or restored, and its peers have yet to confirm its log";
                return Err(cause.to_owned());
            }
            let mut problems = self.0.list_problems().await.into_iter();
            // Transfers settle while the time is wrong or the object store fails.
            let problem = problems.find(|problem| ![TimeLag, StoreFails].contains(&problem.kind));
            problem.map_or(Ok(()), |problem| Err(problem.cause))
        })
    }
}

fn collect_chain_metrics(snapshot: &ChainSnapshot, gaps: &CertificateGaps, scrape: &mut Scrape) {
    let (registry, time_ms) = (&snapshot.registry, snapshot.time_ms);
    let mut add_gauges = |name, help, get_value: &dyn Fn(&ChainEntry) -> f64| {
        let entries = snapshot.chains.iter();
        let samples =
            entries.map(|entry| (build_label("chain", entry.header.chain), get_value(entry)));
        scrape.add_gauges(&format!("buttonwood_aggregator_chain_{name}"), help, samples);
    };
    add_gauges("height", "The last certified epoch", &|entry| entry.header.height.0 as f64);
    add_gauges(
        "gap_seconds",
        "The longest current or recent time without a certificate",
        &|entry| {
            let current_ms = time_ms.saturating_sub(entry.certified_at_ms);
            current_ms.max(gaps.get_longest_ms(entry.header.chain)) as f64 / 1e3
        },
    );
    add_gauges("is_active", "0 while the chain is paused", &|entry| {
        registry.get_chain(entry.header.chain).is_some_and(|record| record.is_active).into()
    });
    add_gauges("is_over_quota", "1 if the last certified epoch exceeded the quota", &|entry| {
        entry.unstored.back().is_some_and(|latest| latest.is_over_quota).into()
    });
    add_gauges("available_exits", "The exits that the quota still allows", &|entry| {
        entry.quota.get_available_exits(time_ms) as f64
    });
    add_gauges("has_equivocated", "1 if the chain signed two headers for one height", &|entry| {
        entry.equivocation.is_some().into()
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ended_gap_is_reported_for_at_least_one_window() {
        let (mut gaps, chain) = (CertificateGaps::default(), ChainId(3));
        gaps.advance_window(GAP_WINDOW_MS - 1);
        gaps.record_gap(chain, 12_000);
        gaps.advance_window(2 * GAP_WINDOW_MS - 1);
        gaps.record_gap(chain, 100);
        assert_eq!([gaps.get_longest_ms(chain), gaps.get_longest_ms(ChainId(0))], [12_000, 0]);
        gaps.advance_window(2 * GAP_WINDOW_MS);
        assert_eq!(gaps.get_longest_ms(chain), 100);
    }
}
