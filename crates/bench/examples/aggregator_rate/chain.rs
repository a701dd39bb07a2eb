//! One chain's headers, submitted on an open-loop schedule in the way that a sequencer submits them.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use buttonwood_checker::HeaderSubmitter;
use buttonwood_messages::aggregator::{AggregatorError, AttestedHeader, SubmitHeaders};
use buttonwood_messages::checker::CheckerReply;
use buttonwood_messages::header_batch::{CheckedHeader, SubmissionResult};
use buttonwood_node::{AggregatorCallError, AggregatorClient};
use buttonwood_protocol::{Certificate, EpochHeader, Height, RegistryVersion, SecretKey};
use futures::StreamExt;
use futures::stream::FuturesOrdered;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::network::Network;

/// The limit of a sequencer.
const MAX_UNCERTIFIED_HEADERS: usize = 16;
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// After a step's last header is due.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone)]
pub enum Route {
    Checker(Arc<HeaderSubmitter>),
    /// The chain's own connection, as under an attestation threshold above one.
    Direct(AggregatorClient),
}

pub struct Chain {
    pub route: Route,
    pub key: SecretKey,
    pub latest_header: EpochHeader,
}

#[derive(Default)]
pub struct Outcome {
    /// Not yet verified.
    pub certificates: Vec<Certificate>,
    /// From each header's scheduled time until its certificate arrived.
    pub latencies: Vec<Duration>,
    pub retry_count: usize,
}

impl Outcome {
    pub fn append(&mut self, other: Self) {
        self.certificates.extend(other.certificates);
        self.latencies.extend(other.latencies);
        self.retry_count += other.retry_count;
    }
}

impl Chain {
    /// Extends the chain by `count` headers.
    pub fn attest_headers(&mut self, network: &Network, count: usize) -> Vec<AttestedHeader> {
        let attest_next = |_| {
            let (header, previous_hash) = (&self.latest_header, self.latest_header.compute_hash());
            let height = Height(header.height.0 + 1);
            let stored_height = Height(height.0.saturating_sub(MAX_UNCERTIFIED_HEADERS as u64));
            self.latest_header =
                EpochHeader { height, stored_height, previous_hash, ..header.clone() };
            network.attest_header(self.latest_header.clone(), &self.key)
        };
        (0..count).map(attest_next).collect()
    }

    /// Header `index` is due at `started_at + interval * index`.
    pub fn submit_headers(
        &self,
        headers: Vec<AttestedHeader>,
        started_at: Instant,
        interval: Duration,
    ) -> impl Future<Output = anyhow::Result<Outcome>> + use<> {
        let (route, chain) = (self.route.clone(), self.latest_header.chain);
        let get_due_time = move |index: usize| started_at + interval * index as u32;
        async move {
            let deadline = get_due_time(headers.len()) + DRAIN_TIMEOUT;
            let result = timeout_at(deadline, run_calls(&route, &headers, get_due_time)).await;
            let result = result.with_context(|| {
                format!("chain {chain} has uncertified headers {DRAIN_TIMEOUT:?} after the step")
            })?;
            result.with_context(|| format!("a valid header of chain {chain} was refused"))
        }
    }
}

impl Route {
    /// Returns `None` without an answer.
    async fn submit_header(&self, header: AttestedHeader) -> Option<SubmissionResult> {
        let checked_version = RegistryVersion(0);
        match self {
            Self::Checker(submitter) => {
                let (signed, attestation) = (header.signed, header.attestations[0]);
                let header =
                    CheckedHeader { signed, attestation, checked_version, checkpoints: Vec::new() };
                match submitter.submit_header(header).await {
                    Ok(CheckerReply::Answered { result, .. }) => Some(result),
                    _ => None,
                }
            }
            Self::Direct(client) => {
                match client.call(SubmitHeaders { headers: vec![header], checked_version }).await {
                    Err(AggregatorCallError::Refused(error)) => Some(Err(error)),
                    result => result.ok().map(Ok),
                }
            }
        }
    }
}

/// Returns the certificate, and the number of retries.
async fn certify_header(
    route: &Route,
    attested: &AttestedHeader,
) -> anyhow::Result<(Certificate, usize)> {
    use AggregatorError::{NotLeader, NotNextHeader, Overloaded};
    let mut retry_count = 0;
    loop {
        match route.submit_header(attested.clone()).await {
            Some(Ok(mut reply)) => {
                let inclusion = reply.value.inclusions.pop().context("the reply is empty")?;
                let header = attested.signed.header.clone();
                return Ok((Certificate { header, inclusion }, retry_count));
            }
            None | Some(Err(Overloaded | NotLeader { .. } | NotNextHeader { .. })) => {}
            Some(Err(error)) => bail!(error),
        }
        retry_count += 1;
        sleep(RETRY_INTERVAL).await;
    }
}

async fn run_calls(
    route: &Route,
    headers: &[AttestedHeader],
    get_due_time: impl Fn(usize) -> Instant,
) -> anyhow::Result<Outcome> {
    let (mut outcome, mut calls) = (Outcome::default(), FuturesOrdered::new());
    while outcome.certificates.len() < headers.len() {
        let next_index = outcome.certificates.len() + calls.len();
        let may_submit = next_index < headers.len() && calls.len() < MAX_UNCERTIFIED_HEADERS;
        tokio::select! {
            () = sleep_until(get_due_time(next_index)), if may_submit => {
                calls.push_back(certify_header(route, &headers[next_index]));
            }
            Some(result) = calls.next() => {
                let (certificate, retry_count) = result?;
                outcome.latencies.push(get_due_time(outcome.certificates.len()).elapsed());
                outcome.certificates.push(certificate);
                outcome.retry_count += retry_count;
            }
        }
    }
    Ok(outcome)
}
