//! `Submitter`: many operations in flight from one task, without a future or a timer for each.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_messages::ApiError;
use buttonwood_protocol::{OperationReceipt, SignedOperation};
use foldhash::HashMap;
use futures::future::poll_immediate;
use tokio::sync::mpsc;
use tokio::time::{Instant, Interval, MissedTickBehavior, interval, timeout};

use crate::failure::Failure;
use crate::operations::encode_operation;
use crate::retry::{add_timeout, report_timeout};
use crate::server::Server;
use crate::submit_stream::{Reply, Submission, SubmitResult};
use crate::{Client, SharedReceipt};

/// An attempt times out later than its policy says by up to a tenth of that time, within these bounds.
const MIN_TIMEOUT_CHECK_INTERVAL: Duration = Duration::from_millis(1);
const MAX_TIMEOUT_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Makes **one** attempt for each operation. After an error, pass the operation to [`Client::submit`],
/// which retries. Here even a final error is only the server's word, and that gets the chain's signature.
pub struct Submitter<T> {
    client: Client,
    pending: HashMap<u64, Attempt<T>>,
    next_key: u64,
    /// Holds at most two results for each operation that was sent: its answer and its timeout.
    sender: mpsc::UnboundedSender<(u64, SubmitResult)>,
    receiver: mpsc::UnboundedReceiver<(u64, SubmitResult)>,
    attempt_timeout: Duration,
    timeout_checks: Interval,
}

pub(crate) struct Attempt<T> {
    pub tag: T,
    pub operation: SignedOperation,
    pub server: Arc<Server>,
    pub started_at: Instant,
    is_timeout_queued: bool,
}

/// The outcome of one attempt, for [`Submitter::verify_answer`].
pub struct UnverifiedReply<T> {
    attempt: Attempt<T>,
    result: SubmitResult,
}

#[deprecated(since = "0.2.0", note = "renamed to `UnverifiedReply`")]
pub type Answer<T> = UnverifiedReply<T>;

impl Client {
    /// Returns a submitter whose results carry the caller's tags of type `T`.
    pub fn open_submitter<T>(&self) -> Submitter<T> {
        let (sender, receiver) = mpsc::unbounded_channel();
        let attempt_timeout = self.caller.policy.get_attempt_timeout(self.caller.policy.deadline);
        let mut timeout_checks = interval(
            (attempt_timeout / 10).clamp(MIN_TIMEOUT_CHECK_INTERVAL, MAX_TIMEOUT_CHECK_INTERVAL),
        );
        timeout_checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (client, pending) = (self.clone(), HashMap::default());
        Submitter {
            client,
            pending,
            next_key: 0,
            sender,
            receiver,
            attempt_timeout,
            timeout_checks,
        }
    }
}

/// Creates a timer only if `future` has to wait.
async fn run_with_timeout<T>(
    started_at: Instant,
    limit: Duration,
    future: impl Future<Output = T>,
) -> Option<T> {
    let mut future = pin!(future);
    match poll_immediate(&mut future).await {
        Some(output) => Some(output),
        None => timeout(limit.saturating_sub(started_at.elapsed()), future).await.ok(),
    }
}

impl<T> Submitter<T> {
    /// Queues `operation`. It waits only while the server's send queue is full, and at most until
    /// the attempt times out.
    pub async fn send_operation(&mut self, tag: T, operation: SignedOperation) {
        self.start_attempt(tag, operation, Instant::now()).await;
    }

    /// The attempt's timeout runs from `started_at`.
    pub(crate) async fn start_attempt(
        &mut self,
        tag: T,
        operation: SignedOperation,
        started_at: Instant,
    ) {
        let key = self.next_key;
        self.next_key += 1;
        let chain = operation.operation.chain;
        let server = self.client.caller.select_server(Some(chain));
        let (encoded, reply) =
            (encode_operation(&operation), Reply::Keyed(key, self.sender.clone()));
        let attempt = Attempt { tag, operation, server, started_at, is_timeout_queued: false };
        let attempt = self.pending.entry(key).insert_entry(attempt);
        match encoded {
            Ok(encoded) => {
                let deadline = add_timeout(started_at, self.attempt_timeout);
                let submission = Submission { chain, encoded, deadline, reply };
                let queueing = attempt.get().server.submit_stream.queue_submission(submission);
                run_with_timeout(started_at, self.attempt_timeout, queueing).await;
            }
            Err(error) => reply.send(Err(Failure::from_error(error))),
        }
    }

    /// Returns the number of operations that [`Self::receive_answer`] has yet to return.
    pub fn count_pending(&self) -> usize {
        self.pending.len()
    }

    /// Waits for the next answer or timeout, in any order. Cancel-safe.
    pub async fn receive_answer(&mut self) -> UnverifiedReply<T> {
        loop {
            tokio::select! {
                biased;
                now = self.timeout_checks.tick() => self.queue_timeouts(now),
                Some((key, result)) = self.receiver.recv() => {
                    if let Some(attempt) = self.pending.remove(&key) {
                        return UnverifiedReply { attempt, result };
                    }
                }
            }
        }
    }

    /// Returns the answer's tag and operation, with the verified receipt or the attempt's error.
    pub async fn verify_answer(
        &self,
        answer: UnverifiedReply<T>,
    ) -> (T, SignedOperation, Result<OperationReceipt, ApiError>) {
        let (tag, operation, result) = self.verify_shared_answer(answer).await;
        (tag, operation, result.map(SharedReceipt::into_receipt))
    }

    /// [`Self::verify_answer`] for a caller that needs few receipts' own proofs.
    pub async fn verify_shared_answer(
        &self,
        answer: UnverifiedReply<T>,
    ) -> (T, SignedOperation, Result<SharedReceipt, ApiError>) {
        let (Attempt { tag, operation, .. }, result) = self.finish_attempt(answer).await;
        (tag, operation, result.map_err(|failure| failure.error))
    }

    pub(crate) async fn finish_attempt(
        &self,
        UnverifiedReply { attempt, result }: UnverifiedReply<T>,
    ) -> (Attempt<T>, Result<SharedReceipt, Failure>) {
        let (Attempt { operation, server, started_at, .. }, limit) =
            (&attempt, self.attempt_timeout);
        // A certificate that fails verification costs a fetch of the registry, and those are spaced.
        let verification = async { result?.verify(operation, &self.client.verifier, server).await };
        let result = run_with_timeout(*started_at, limit, verification).await;
        let result = result.unwrap_or_else(|| Err(report_timeout(server, limit)));
        self.client.verifier.observe_answer(result.as_ref().map(SharedReceipt::get_certificate));
        let (caller, chain) = (&self.client.caller, Some(operation.operation.chain));
        if let Err(failure) = &result {
            self.client.observe_refusal(operation.operation.transfer_id, &failure.error);
            caller.observe_failure(chain, server, *started_at, failure);
            caller.routes.record_failure(chain, server, failure);
            if failure.is_server_down {
                caller.routes.spawn_probe();
            }
        } else {
            caller.routes.record_success(chain);
        }
        (attempt, result)
    }

    fn queue_timeouts(&mut self, now: Instant) {
        let limit = self.attempt_timeout;
        for (key, attempt) in &mut self.pending {
            if now.saturating_duration_since(attempt.started_at) >= limit
                && !std::mem::replace(&mut attempt.is_timeout_queued, true)
            {
                self.sender.send((*key, Err(report_timeout(&attempt.server, limit)))).ok();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use buttonwood_api::NetworkInfo;
    use buttonwood_protocol::testing::{TOKEN, TestNetwork, derive_key};
    use buttonwood_protocol::{Action, Address, Amount, ChainId, Operation, Position, TransferId};

    use super::*;
    use crate::retry::Caller;
    use crate::routes::Routes;
    use crate::verifier::Verifier;

    #[tokio::test]
    async fn an_attempt_queues_one_timeout_however_long_its_result_is_unread() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let urls = [listener.local_addr().unwrap().to_string()];
        let genesis = Arc::new(TestNetwork::new(2, Amount(1), Position(0)).genesis);
        let info =
            NetworkInfo { genesis, registry_entries: vec![], checkpoint: None, nodes: vec![] };
        let routes = Arc::new(Routes::new(&urls, Default::default()).unwrap());
        let client = Client {
            caller: Caller { routes, policy: Default::default(), observer: None },
            verifier: Arc::new(Verifier::new(&info).map_err(|failure| failure.error).unwrap()),
            policies: Arc::default(),
            signing_times: Arc::default(),
        };
        let action =
            Action::Transfer { recipient: Address([2; 20]), token: TOKEN, amount: Amount(1) };
        let transfer_id = TransferId([1; 16]);
        let operation =
            Operation { chain: ChainId(0), transfer_id, valid_until_ms: 0, action, guard: None };
        let signed = operation.sign(client.get_network_id(), &derive_key("wallet", 0));

        // The listener accepts nothing, so every queued result is a timeout.
        let mut submitter = client.open_submitter();
        submitter.send_operation((), signed).await;
        let expired_at = Instant::now() + submitter.attempt_timeout;
        (0..3).for_each(|_| submitter.queue_timeouts(expired_at));
        assert_eq!(submitter.receiver.len(), 1);
    }
}
