//! One chain's headers, submitted on an open-loop schedule in the way that a sequencer submits them.

use std::time::Duration;

use anyhow::Context;
use buttonwood_messages::aggregator::{AggregatorError, AttestedHeader, SubmitHeaders};
use buttonwood_node::{AggregatorCallError, AggregatorClient};
use buttonwood_protocol::{Certificate, EpochHeader, Height, RegistryVersion, SecretKey};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::network::Network;

// The limits of a sequencer. Each of its calls carries every uncertified header.
const MAX_UNCERTIFIED_HEADERS: usize = 16;
const MAX_CONCURRENT_CALLS: usize = 2;
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// After a step's last header is due.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(120);

pub struct Chain {
    pub client: AggregatorClient,
    pub key: SecretKey,
    pub latest_header: EpochHeader,
}

#[derive(Default)]
pub struct Outcome {
    /// Not yet verified.
    pub certificates: Vec<Certificate>,
    /// From each header's scheduled time until its certificate arrived.
    pub latencies: Vec<Duration>,
    pub call_count: usize,
}

impl Outcome {
    pub fn append(&mut self, other: Self) {
        self.certificates.extend(other.certificates);
        self.latencies.extend(other.latencies);
        self.call_count += other.call_count;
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
        let (client, chain) = (self.client.clone(), self.latest_header.chain);
        let get_due_time = move |index: usize| started_at + interval * index as u32;
        async move {
            let deadline = get_due_time(headers.len()) + DRAIN_TIMEOUT;
            let result = timeout_at(deadline, run_calls(&client, &headers, get_due_time)).await;
            let result = result.with_context(|| {
                format!("chain {chain} has uncertified headers {DRAIN_TIMEOUT:?} after the step")
            })?;
            result.with_context(|| format!("a valid header of chain {chain} was refused"))
        }
    }
}

async fn run_calls(
    client: &AggregatorClient,
    headers: &[AttestedHeader],
    get_due_time: impl Fn(usize) -> Instant,
) -> Result<Outcome, AggregatorError> {
    let call_aggregator = async |first_index: usize, end_index: usize| {
        let headers = headers[first_index..end_index].to_vec();
        let result =
            client.call(SubmitHeaders { headers, checked_version: RegistryVersion(0) }).await;
        if result.is_err() {
            sleep(RETRY_INTERVAL).await;
        }
        (first_index, result)
    };
    let (mut outcome, mut calls) = (Outcome::default(), FuturesUnordered::new());
    let (mut due_count, mut submitted_count) = (0, 0);
    while outcome.certificates.len() < headers.len() {
        let certified_count = outcome.certificates.len();
        let max_due_count = headers.len().min(certified_count + MAX_UNCERTIFIED_HEADERS);
        while due_count < max_due_count && get_due_time(due_count) <= Instant::now() {
            due_count += 1;
        }
        let max_calls = if submitted_count < due_count { MAX_CONCURRENT_CALLS } else { 1 };
        if certified_count < due_count && calls.len() < max_calls {
            calls.push(call_aggregator(certified_count, due_count));
            submitted_count = due_count;
            outcome.call_count += 1;
        }
        tokio::select! {
            () = sleep_until(get_due_time(due_count)), if due_count < max_due_count => {}
            Some((first_index, result)) = calls.next() => match result {
                Ok(reply) => {
                    let inclusions = (first_index..due_count).zip(reply.value.inclusions);
                    for (index, inclusion) in inclusions.skip(certified_count - first_index) {
                        let header = headers[index].signed.header.clone();
                        outcome.certificates.push(Certificate { header, inclusion });
                        outcome.latencies.push(get_due_time(index).elapsed());
                    }
                }
                // The other call has overtaken this one.
                Err(_) if first_index < certified_count => {}
                Err(AggregatorCallError::Refused(AggregatorError::Overloaded | AggregatorError::NotLeader { .. })) => {}
                Err(AggregatorCallError::Refused(error)) => return Err(error),
                Err(AggregatorCallError::Unreachable(_) | AggregatorCallError::MismatchedReply) => {}
            },
        }
    }
    Ok(outcome)
}
