//! Seals, checks and certifies a rogue chain's epochs, with all three steps running at once.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_messages::aggregator::{AggregatorError, AttestedHeader};
use buttonwood_protocol::limits::MAX_UNSTORED_EPOCHS;
use buttonwood_protocol::{Certificate, EpochHeader, EpochInput, encode};
use bytes::Bytes;
use futures::{StreamExt, stream};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use super::Chain;
use super::sealer::{SealedWitness, Sealer};
use crate::{RogueError, run_blocking};

const EPOCH_INTERVAL: Duration = Duration::from_millis(100);
const IDLE_EPOCH_INTERVAL: Duration = Duration::from_secs(2);
/// How often the sealer looks for a full epoch of spam, or for work that is due.
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const MAX_CHECKS_IN_FLIGHT: usize = 8;
/// At the fixed cadence the aggregator answers one call a second, so a call carries many.
const MAX_SUBMITTED_HEADERS: usize = 26;
const _: () =
    assert!(MAX_CHECKS_IN_FLIGHT + 2 * MAX_SUBMITTED_HEADERS + 3 < MAX_UNSTORED_EPOCHS as usize);

/// With its witness, which a new leader of the aggregator needs checked again.
type AttestedEpoch = (AttestedHeader, Bytes);

impl Chain {
    /// Every epoch is valid, so a refusal is an error.
    pub(super) async fn run_pipeline(&self) -> Result<Infallible, RogueError> {
        let (sealed_sender, sealed) = mpsc::channel(1);
        let (attested_sender, attested) = mpsc::channel(MAX_SUBMITTED_HEADERS);
        tokio::select! {
            never = self.seal_epochs(sealed_sender) => Ok(never),
            result = self.attest_epochs(sealed, attested_sender) => result,
            result = self.certify_epochs(attested) => result,
        }
    }

    async fn seal_epochs(&self, output: mpsc::Sender<SealedWitness>) -> Infallible {
        let (mut jobs_sealed_at, mut spam_sealed_at) = (Instant::now(), Instant::now());
        loop {
            let permit = output.reserve().await.expect("the next step is running");
            let (mut sealer, now) = (self.sealer.clone().lock_owned().await, Instant::now());
            let interval = if sealer.has_jobs() { EPOCH_INTERVAL } else { IDLE_EPOCH_INTERVAL };
            let is_spam_due = sealer.is_spam_epoch_full(now)
                || (now >= spam_sealed_at + EPOCH_INTERVAL && sealer.count_due_spam(now) > 0);
            let input = self.build_empty_input(&sealer);
            if now >= jobs_sealed_at + interval {
                jobs_sealed_at = now;
                permit.send(run_blocking(move || sealer.seal_jobs(input)).await);
            } else if is_spam_due {
                spam_sealed_at = now;
                let sealed = run_blocking(move || sealer.seal_spam(input, now)).await;
                permit.send(sealed.expect("spam is due"));
            } else {
                drop(sealer);
                sleep(POLL_INTERVAL).await;
            }
        }
    }

    fn build_empty_input(&self, sealer: &Sealer) -> EpochInput {
        let latest = self.latest_certificate.borrow();
        let input = sealer.state.build_empty_input();
        EpochInput {
            timestamp_ms: input.timestamp_ms.max(latest.inclusion.get_checkpoint().time_ms),
            stored_height: latest.header.height,
            ..input
        }
    }

    async fn attest_epochs(
        &self,
        mut sealed: mpsc::Receiver<SealedWitness>,
        output: mpsc::Sender<AttestedEpoch>,
    ) -> Result<Infallible, RogueError> {
        let attest_epoch = |(header, witness): SealedWitness| async move {
            let witness = run_blocking(move || encode(&witness)).await;
            self.attest_epoch(header, witness.into()).await
        };
        let epochs = stream::poll_fn(|context| sealed.poll_recv(context));
        let mut results = epochs.map(attest_epoch).buffered(MAX_CHECKS_IN_FLIGHT);
        loop {
            let attested = results.next().await.expect("the previous step is running")?;
            output.send(attested).await.expect("the next step is running");
        }
    }

    async fn attest_epoch(
        &self,
        header: EpochHeader,
        witness: Bytes,
    ) -> Result<AttestedEpoch, RogueError> {
        let height = header.height;
        let result = self.hub.attest_witness(witness.clone(), height.0 as usize).await;
        let attestations = result.map_err(|error| {
            RogueError::Violation(format!("a checker refused valid epoch {height}: {error}"))
        })?;
        Ok((self.hub.sign_header(header, attestations), witness))
    }

    async fn certify_epochs(
        &self,
        mut attested: mpsc::Receiver<AttestedEpoch>,
    ) -> Result<Infallible, RogueError> {
        let mut pending = Vec::<AttestedEpoch>::new();
        loop {
            if pending.is_empty() {
                pending.extend(attested.recv().await);
            }
            let free_count = MAX_SUBMITTED_HEADERS - pending.len();
            pending.extend(std::iter::from_fn(|| attested.try_recv().ok()).take(free_count));
            let headers = pending.iter().map(|(header, _)| header.clone()).collect();
            let reply = self.hub.submit_headers(headers).await;
            if matches!(reply, Err(AggregatorError::UnconfirmedClaims)) {
                sleep(EPOCH_INTERVAL).await;
                let (attested, witness) = pending[0].clone();
                pending[0] = self.attest_epoch(attested.signed.header, witness).await?;
                continue;
            }
            let reply = reply.map_err(|error| {
                RogueError::Violation(format!("the aggregator refused a valid header: {error}"))
            })?;
            for inclusion in reply.inclusions {
                let header = pending.remove(0).0.signed.header;
                self.record_certificate(Arc::new(Certificate { header, inclusion })).await;
            }
        }
    }

    async fn record_certificate(&self, certificate: Arc<Certificate>) {
        let entry = self.lock_history().add_certificate(certificate.clone());
        self.latest_certificate.send_replace(certificate.clone());
        if certificate.header.exit_count > 0 && !certificate.inclusion.is_over_quota {
            // Nobody receives it while the chain withholds its exits.
            drop(self.deliverable_epochs.send(self.load_exits(entry).await));
        }
    }
}
