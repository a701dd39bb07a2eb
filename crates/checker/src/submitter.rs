//! [`HeaderSubmitter`]: passes the attested headers of many chains to the aggregator in batches.
//!
//! So the aggregator's connections and messages follow the number of checkers, and only the checkers
//! search for its next leader. See `journal/protocol/checker-submits.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_messages::aggregator::{AggregatorError, AggregatorReply, AggregatorService};
use buttonwood_messages::checker::{CheckError, CheckerReply};
use buttonwood_messages::header_batch::{
    BatchAnswer, CheckedHeader, PartialSink, SubmissionResult, SubmitBatch,
};
use buttonwood_node::{AggregatorCallError, AggregatorClient};
use buttonwood_protocol::limits::MAX_UNSTORED_EPOCHS;
use buttonwood_protocol::{ChainId, measure_encoding};
use buttonwood_runtime::RateLimiter;
use buttonwood_transport::Service;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

/// A header leaves at once, unless the previous batch left less than the batch interval ago. That is the
/// mean time of the aggregator's answers divided by [`BATCHES_PER_ANSWER_TIME`], within these limits.
const MIN_BATCH_INTERVAL: Duration = Duration::from_millis(1);
const MAX_BATCH_INTERVAL: Duration = Duration::from_millis(10);
const BATCHES_PER_ANSWER_TIME: u32 = 4;
/// The weight of a new answer in the mean is the inverse of this.
const MEAN_SAMPLE_COUNT: u32 = 8;
/// Leaves room for the call's tag and the list's length.
const MAX_BATCH_BYTES: usize = AggregatorService::MAX_REQUEST_BYTES - 64;
/// Of one chain, without an answer.
const MAX_PENDING_HEADERS: u64 = MAX_UNSTORED_EPOCHS;
/// Of one chain, also as a burst. It bounds what the aggregator decodes only to refuse it.
const HEADERS_PER_SECOND: u64 = 1_024;

/// Takes the aggregator's answer, or why there is none.
type ReplySender = oneshot::Sender<Result<SubmissionResult, String>>;

pub struct HeaderSubmitter {
    /// [`MAX_PENDING_HEADERS`] bounds it.
    queue: mpsc::UnboundedSender<(CheckedHeader, ReplySender)>,
    /// The keys come from operator-signed node records.
    budgets: Mutex<BTreeMap<ChainId, ChainBudget>>,
}

struct ChainBudget {
    pending_count: u64,
    limiter: RateLimiter,
}

/// An aggregator with rare checkpoints, or with a backlog, gets fewer and larger batches.
struct BatchInterval(Mutex<Duration>);

impl BatchInterval {
    fn new() -> Self {
        Self(Mutex::new(MIN_BATCH_INTERVAL))
    }

    fn record_answer_time(&self, duration: Duration) {
        let sample =
            (duration / BATCHES_PER_ANSWER_TIME).clamp(MIN_BATCH_INTERVAL, MAX_BATCH_INTERVAL);
        let mut mean = self.0.lock();
        *mean = (*mean * (MEAN_SAMPLE_COUNT - 1) + sample) / MEAN_SAMPLE_COUNT;
    }
}

/// Counts one pending header of `chain` until it is dropped.
struct PendingHeader<'a> {
    submitter: &'a HeaderSubmitter,
    chain: ChainId,
}

impl Drop for PendingHeader<'_> {
    fn drop(&mut self) {
        self.submitter.budgets.lock().entry(self.chain).and_modify(|it| it.pending_count -= 1);
    }
}

impl HeaderSubmitter {
    /// Sends on the current runtime, until it is dropped.
    pub fn start(aggregator: AggregatorClient) -> Self {
        let (queue, headers) = mpsc::unbounded_channel();
        tokio::spawn(send_batches(aggregator, headers));
        Self { queue, budgets: Mutex::default() }
    }

    /// Returns the answer to this very submission, because a sequencer renews its time and leases with it.
    pub async fn submit_header(&self, header: CheckedHeader) -> Result<CheckerReply, CheckError> {
        let _pending = self.charge_chain(header.signed.header.chain)?;
        let ((sender, reply), started_at) = (oneshot::channel(), Instant::now());
        _ = self.queue.send((header, sender));
        match reply.await {
            Ok(Ok(Err(AggregatorError::UnconfirmedClaims))) => {
                Err(CheckError::UnconfirmedCheckpoint("the aggregator's log lacks one".to_owned()))
            }
            Ok(Ok(result)) => {
                let wait_us = started_at.elapsed().as_micros().try_into().unwrap_or(u32::MAX);
                Ok(CheckerReply::Answered { result, wait_us })
            }
            Ok(Err(cause)) => Ok(CheckerReply::Unanswered(cause)),
            Err(_) => {
                Ok(CheckerReply::Unanswered("the aggregator has discarded its answer".to_owned()))
            }
        }
    }

    fn charge_chain(&self, chain: ChainId) -> Result<PendingHeader<'_>, CheckError> {
        let (mut budgets, now) = (self.budgets.lock(), Instant::now());
        let budget = budgets.entry(chain).or_insert_with(|| ChainBudget {
            pending_count: 0,
            limiter: RateLimiter::new(HEADERS_PER_SECOND, HEADERS_PER_SECOND, now),
        });
        if budget.pending_count == MAX_PENDING_HEADERS || budget.limiter.get_available(now) == 0 {
            return Err(CheckError::Overloaded);
        }
        budget.limiter.take_saturating(1, now);
        budget.pending_count += 1;
        Ok(PendingHeader { submitter: self, chain })
    }
}

async fn send_batches(
    aggregator: AggregatorClient,
    mut queue: mpsc::UnboundedReceiver<(CheckedHeader, ReplySender)>,
) {
    let (interval, mut next_batch_time) = (Arc::new(BatchInterval::new()), Instant::now());
    let start_batch = |batch| {
        let (aggregator, interval, started_at) =
            (aggregator.clone(), interval.clone(), Instant::now());
        tokio::spawn(async move {
            submit_batch(aggregator, batch).await;
            interval.record_answer_time(started_at.elapsed());
        });
    };
    while let Some(first) = queue.recv().await {
        if Instant::now() < next_batch_time {
            sleep_until(next_batch_time).await;
        }
        next_batch_time = Instant::now() + *interval.0.lock();
        let (mut batch, mut batch_bytes) = (Vec::new(), 0);
        for item in std::iter::once(first).chain(std::iter::from_fn(|| queue.try_recv().ok())) {
            let header_bytes = measure_encoding(&item.0);
            if batch_bytes + header_bytes > MAX_BATCH_BYTES {
                start_batch(std::mem::take(&mut batch));
                batch_bytes = 0;
            }
            batch_bytes += header_bytes;
            batch.push(item);
        }
        start_batch(batch);
    }
}

async fn submit_batch(aggregator: AggregatorClient, batch: Vec<(CheckedHeader, ReplySender)>) {
    let (headers, senders): (Vec<_>, Vec<_>) =
        batch.into_iter().map(|(header, sender)| (header, Some(sender))).unzip();
    let senders = Arc::new(Mutex::new(senders));
    let partial_senders = senders.clone();
    let sink = PartialSink(Some(Arc::new(move |response| {
        if let Ok(AggregatorReply::SubmitBatch(answers)) = response {
            deliver_answers(&mut partial_senders.lock(), answers);
        }
        true
    })));
    let reply = match aggregator.call_for_commit(SubmitBatch { headers, sink }).await {
        Ok(answers) => return deliver_answers(&mut senders.lock(), answers),
        Err(AggregatorCallError::Refused(error @ AggregatorError::Halted(_))) => Ok(Err(error)),
        Err(error) => Err(error.to_string()),
    };
    for sender in senders.lock().drain(..).flatten() {
        _ = sender.send(reply.clone());
    }
}

/// A batch that was sent again to another leader may answer a header twice.
fn deliver_answers(senders: &mut [Option<ReplySender>], answers: Vec<BatchAnswer>) {
    for BatchAnswer { header_index, result } in answers {
        if let Some(sender) = senders.get_mut(header_index as usize).and_then(Option::take) {
            _ = sender.send(Ok(result));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batch_interval_follows_the_answer_time_within_its_limits() {
        let interval = BatchInterval::new();
        let intervals_ms = [20, 5_000, 0].map(|answer_ms| {
            (0..100).for_each(|_| interval.record_answer_time(Duration::from_millis(answer_ms)));
            (interval.0.lock().as_secs_f64() * 1e3).round()
        });
        assert_eq!(intervals_ms, [5.0, 10.0, 1.0]);
    }
}
