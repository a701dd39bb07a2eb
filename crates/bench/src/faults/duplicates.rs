//! The actions that send withdrawals and claims again. The check of the history judges the answers.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use buttonwood_client::ApiError;
use buttonwood_protocol::{ChainId, ClaimBundle, REPLICA_COUNT};
use foldhash::HashSet;
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::Injection;
use crate::history::Route;
use crate::load::Load;
use crate::trace::{FaultTarget, Transfer, TransferIndex};

/// More proofs are kept than are replayed, because some claims are still unacknowledged by then.
const KEPT_PROOFS_PER_REPLAY: usize = 2;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// For the first acknowledged claim, which takes two epochs at a fixed cadence.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(40);

pub(super) type KeptProofs = Arc<Mutex<Vec<(TransferIndex, ClaimBundle)>>>;

fn includes_chain(target: FaultTarget, chain: ChainId) -> bool {
    !matches!(target, FaultTarget::Chain(only) if only != chain)
}

fn draw_delay(maximum_delay_ms: u32) -> Duration {
    Duration::from_millis(rand::random_range(0..=maximum_delay_ms).into())
}

/// Sends to a random replica. Only the sequencer executes a request, so after a follower's refusal
/// the duplicate goes through the gateways.
async fn send_duplicate<T, F: Future<Output = Result<T, ApiError>>>(send: impl Fn(Route) -> F) {
    let route = Route::Replica(rand::random_range(0..REPLICA_COUNT));
    if send(route).await.is_err_and(|error| error.is_retriable()) {
        let _ = send(Route::Gateways).await;
    }
}

impl Injection<'_> {
    /// With a `duration_ms` of 0, the window lasts until the trace ends.
    fn get_window_ms(&self) -> std::ops::Range<u64> {
        let end_ms = self.fault.get_end_time_ms().filter(|_| self.fault.duration_ms > 0);
        self.fault.time_ms.into()..end_ms.unwrap_or(u64::MAX)
    }

    fn iterate_rows(&self) -> impl Iterator<Item = (TransferIndex, &Transfer)> {
        (0..).zip(&self.get_trace().transfers)
    }

    /// Returns the due time of each claim on the target. A dishonest chain need not answer any.
    fn iterate_claims(&self) -> impl Iterator<Item = (TransferIndex, u64)> {
        let rows = self.iterate_rows().filter(|(_, row)| {
            includes_chain(self.fault.target, row.destination)
                && self.harness.nodes.is_honest_chain(row.destination)
        });
        rows.filter_map(|(index, row)| Some((index, row.get_due_time_ms()?)))
    }

    pub(super) async fn duplicate_withdrawals(&self, percent: f64, maximum_delay_ms: u32) {
        let window_ms = self.get_window_ms();
        let rows = self.iterate_rows().filter(|(_, row)| {
            window_ms.contains(&row.time_ms.into())
                && includes_chain(self.fault.target, row.source)
                && rand::random_bool(percent / 100.0)
        });
        let mut duplicate_count = 0;
        for (index, row) in rows {
            let (load, sent_at) =
                (self.load.clone(), self.load.convert_to_instant(row.time_ms.into()));
            if sent_at > Instant::now() {
                sleep_until(sent_at).await;
            }
            self.load.spawn_task(async move {
                sleep_until(sent_at + draw_delay(maximum_delay_ms)).await;
                send_duplicate(|route| load.get_client().withdraw(route, index)).await;
            });
            duplicate_count += 1;
        }
        self.add_count("duplicate_count", duplicate_count);
    }

    /// A duplicate follows its claim's due time, or the receipt if that is later. The receipt of a
    /// claim that is due in the window may arrive before the window.
    pub(super) fn prepare_claim_duplicates(&self, percent: f64, maximum_delay_ms: u32) {
        let window_ms = self.get_window_ms();
        let claims = self
            .iterate_claims()
            .filter(|(_, due_ms)| window_ms.contains(due_ms) && rand::random_bool(percent / 100.0));
        let due_times_ms = foldhash::HashMap::from_iter(claims);
        self.add_count("duplicate_count", due_times_ms.len() as u64);
        self.load.observe_receipts(move |load: &Arc<Load>, index, receipt| {
            let Some(due_ms) = due_times_ms.get(&index) else { return };
            let bundle = receipt.build_claim_bundle(0).expect("the SDK has verified the receipt");
            let claimed_at = load.convert_to_instant(*due_ms).max(Instant::now());
            let shared_load = load.clone();
            load.spawn_task(async move {
                sleep_until(claimed_at + draw_delay(maximum_delay_ms)).await;
                send_duplicate(|route| shared_load.get_client().claim(route, &bundle, true)).await;
            });
        });
    }

    /// Keeps the proofs of random claims that are due before the fault, or else of the first one.
    pub(super) fn prepare_claim_replay(&self, claim_count: u32) {
        let earlier =
            self.iterate_claims().filter(|(_, due_ms)| *due_ms < self.fault.time_ms.into());
        let mut claims =
            earlier.sample(&mut rand::rng(), KEPT_PROOFS_PER_REPLAY * claim_count as usize);
        claims.extend(self.iterate_claims().min_by_key(|(_, due_ms)| *due_ms));
        let indexes = HashSet::from_iter(claims.into_iter().map(|(index, _)| index));
        let proofs = self.state.proofs.clone();
        self.load.observe_receipts(move |_, index, receipt| {
            if indexes.contains(&index) {
                let bundle =
                    receipt.build_claim_bundle(0).expect("the SDK has verified the receipt");
                proofs.lock().push((index, bundle));
            }
        });
    }

    /// With fewer acknowledged claims than `claim_count`, some are sent several times.
    pub(super) async fn replay_acknowledged_claims(&self, claim_count: u32) -> anyhow::Result<()> {
        ensure!(
            self.iterate_claims().next().is_some(),
            "the trace has no claim on an honest target"
        );
        let table = self.load.get_client().get_table();
        let wait_for_claims = async {
            loop {
                let bundles = Vec::from_iter(
                    self.state
                        .proofs
                        .lock()
                        .iter()
                        .filter(|(index, _)| table.is_credited(*index))
                        .map(|(_, bundle)| Arc::new(bundle.clone())),
                );
                if !bundles.is_empty() {
                    return bundles;
                }
                sleep(POLL_INTERVAL).await;
            }
        };
        let bundles = timeout(ACKNOWLEDGEMENT_TIMEOUT, wait_for_claims).await;
        let bundles = bundles.with_context(|| {
            format!("no claim was acknowledged within {ACKNOWLEDGEMENT_TIMEOUT:?}")
        })?;
        self.mark_injected();
        self.add_count("distinct_claim_count", bundles.len().min(claim_count as usize) as u64);
        for bundle in bundles.into_iter().cycle().take(claim_count as usize) {
            let load = self.load.clone();
            self.harness.pending_claims.spawn(async move {
                let _ = load.get_client().claim(Route::Gateways, &bundle, true).await;
            });
        }
        Ok(())
    }
}
