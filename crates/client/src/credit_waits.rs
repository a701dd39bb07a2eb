//! Batches the waits of concurrent callers into `WaitForCredits` calls, and returns each credit to its
//! caller as soon as it arrives.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use buttonwood_api::field::encode_field;
use buttonwood_api::limits::MAX_REQUEST_WAITS;
use buttonwood_api::proto;
use buttonwood_protocol::Exit;
use bytes::Bytes;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::failure::Failure;
use crate::retry::compute_timeout_ms;
use crate::server::Stub;
use crate::shared_certificate::{SharedCertificate, UnverifiedCredit};

/// Further callers wait for space in the queue.
const MAX_QUEUED_WAITS: usize = 16_384;
/// What each call in flight beyond `UNSPACED_CALL_COUNT` adds to the time before one that is not full.
/// So a trickle of long waits takes some hundred of a connection's streams, and not all.
const SPACING_PER_CALL: Duration = Duration::from_micros(100);
const UNSPACED_CALL_COUNT: usize = 16;
/// The end of a stream follows its last result. A server closes a connection that resets many streams.
const END_OF_STREAM_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) enum UnverifiedOutcome {
    Credit(UnverifiedCredit),
    /// An encoded `ReturnReceipt`.
    Return(Bytes),
}

type WaitResult = Result<UnverifiedOutcome, Failure>;
type ResultSender = oneshot::Sender<WaitResult>;

struct Wait {
    exit: Exit,
    deadline: Instant,
    sender: ResultSender,
}

pub(crate) struct CreditWaits {
    stub: Stub,
    /// The task and its calls end when this is dropped.
    queue: OnceLock<mpsc::Sender<Wait>>,
}

impl CreditWaits {
    pub fn new(stub: Stub) -> Self {
        Self { stub, queue: OnceLock::new() }
    }

    /// Fails with `NOT_CERTIFIED` at `deadline`, or at the earlier one of a wait in the same call.
    pub async fn wait_for_credit(&self, exit: Exit, deadline: Instant) -> WaitResult {
        let queue = self.queue.get_or_init(|| {
            let (sender, receiver) = mpsc::channel(MAX_QUEUED_WAITS);
            tokio::spawn(start_calls(self.stub.clone(), receiver));
            sender
        });
        let (sender, result) = oneshot::channel();
        queue.send(Wait { exit, deadline, sender }).await.ok();
        result.await.map_err(|_| Failure::from_lost_connection("the wait's task has stopped"))?
    }
}

async fn start_calls(stub: Stub, mut queue: mpsc::Receiver<Wait>) {
    let (mut calls, mut waits) = (JoinSet::new(), Vec::new());
    while queue.recv_many(&mut waits, MAX_REQUEST_WAITS).await > 0 {
        calls.spawn(run_call(stub.clone(), std::mem::take(&mut waits)));
        while calls.try_join_next().is_some() {}
        if calls.len() > UNSPACED_CALL_COUNT && queue.len() < MAX_REQUEST_WAITS {
            sleep(SPACING_PER_CALL * (calls.len() - UNSPACED_CALL_COUNT) as u32).await;
        }
    }
}

/// Ends when every wait has a result or has been cancelled.
async fn run_call(stub: Stub, waits: Vec<Wait>) {
    let deadline = waits.iter().map(|wait| wait.deadline).min().expect("a call has a wait");
    let request = proto::WaitForCreditsRequest {
        exits: waits.iter().map(|wait| encode_field(&wait.exit)).collect(),
        timeout_ms: Some(compute_timeout_ms(deadline)),
    };
    let mut senders = Vec::from_iter(waits.into_iter().map(|wait| Some(wait.sender)));
    let Err(mut failure) = receive_results(&stub, request, &mut senders).await else { return };
    // The call's error says nothing about any one exit.
    if !failure.error.is_retriable() {
        failure = Failure::from_lost_connection(failure.error);
    }
    senders.into_iter().flatten().for_each(|sender| drop(sender.send(Err(failure.clone()))));
}

async fn receive_results(
    stub: &Stub,
    request: proto::WaitForCreditsRequest,
    senders: &mut [Option<ResultSender>],
) -> Result<(), Failure> {
    let Some(stream) = run_unless_cancelled(stub.wait_for_credits(request), senders).await else {
        return Ok(());
    };
    let mut stream = stream?;
    while let Some(response) = run_unless_cancelled(stream.message(), senders).await {
        let Some(response) = response? else {
            return Err(Failure::from_invalid_response("an exit has no result"));
        };
        let response: proto::WaitForCreditsResponse = response.to_owned_message();
        let mut send_result = |index: u32, result| {
            let sender = senders.get_mut(index as usize).and_then(Option::take);
            sender.map(|sender| sender.send(result));
        };
        for proto::CreditFailure { indexes, error } in response.failures {
            let missing = || Failure::from_invalid_response("a failure has no error");
            let failure = error.into_option().map_or_else(missing, Failure::from);
            indexes.into_iter().for_each(|index| send_result(index, Err(failure.clone())));
        }
        for proto::ReturnedExit { index, receipt } in response.returns {
            send_result(index.unwrap_or(u32::MAX), Ok(UnverifiedOutcome::Return(receipt)));
        }
        for group in response.credit_groups {
            let certificate: Result<Arc<_>, _> = SharedCertificate::decode(&group.certificate);
            for (index, inclusion) in group.indexes.into_iter().zip(group.inclusions) {
                let credit = |certificate| {
                    UnverifiedOutcome::Credit(UnverifiedCredit { certificate, inclusion })
                };
                send_result(index, certificate.clone().map(credit));
            }
        }
    }
    Ok(())
}

/// Returns `None` once no caller waits. A stream that has ended by then is not reset.
async fn run_unless_cancelled<T>(
    future: impl Future<Output = T>,
    senders: &mut [Option<ResultSender>],
) -> Option<T> {
    let wait_for_cancellation = async {
        for sender in senders.iter_mut().flatten() {
            sender.closed().await;
        }
        sleep(END_OF_STREAM_TIMEOUT).await;
    };
    tokio::select! {
        biased;
        output = future => Some(output),
        () = wait_for_cancellation => None,
    }
}
