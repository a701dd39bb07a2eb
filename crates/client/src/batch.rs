//! Submits many operations. Only one whose first attempt fails gets a future and timers of its own.

use buttonwood_messages::ApiError;
use buttonwood_protocol::{OperationReceipt, SignedOperation};
use futures::StreamExt;
use futures::channel::mpsc;
use tokio::time::Instant;

use crate::Client;
use crate::failure::Failure;
use crate::retry::Retry;
use crate::submitter::Attempt;

impl Client {
    /// Submits the operations concurrently, each as by [`Self::submit`], and returns their results
    /// in order.
    pub async fn submit_batch(
        &self,
        operations: Vec<SignedOperation>,
    ) -> Vec<Result<OperationReceipt, ApiError>> {
        let mut results = vec![None; operations.len()];
        // It holds each operation at most once.
        let (failure_sender, failures) = mpsc::unbounded();
        let first_attempts = async {
            let (mut submitter, started_at) = (self.open_submitter(), Instant::now());
            for (index, operation) in operations.into_iter().enumerate() {
                submitter.start_attempt(index, operation, started_at).await;
            }
            while submitter.count_pending() > 0 {
                let answer = submitter.receive_answer().await;
                match submitter.finish_attempt(answer).await {
                    (attempt, Ok(receipt)) => {
                        results[attempt.tag] = Some(Ok(receipt.into_receipt()))
                    }
                    (attempt, Err(failure)) => {
                        drop(failure_sender.unbounded_send((attempt, failure)))
                    }
                }
            }
            failure_sender.close_channel();
        };
        let retry = |(attempt, failure): (Attempt<usize>, _)| async move {
            (attempt.tag, self.retry_submission(attempt, failure).await)
        };
        let retries = failures.map(retry).buffer_unordered(usize::MAX).collect::<Vec<_>>();
        let ((), retried) = tokio::join!(first_attempts, retries);
        retried.into_iter().for_each(|(index, result)| results[index] = Some(result));
        results.into_iter().map(|result| result.expect("each attempt has an answer")).collect()
    }

    async fn retry_submission(
        &self,
        Attempt { operation, server, started_at, .. }: Attempt<usize>,
        failure: Failure,
    ) -> Result<OperationReceipt, ApiError> {
        let mut retry =
            Retry::from_start_time(&self.caller, Some(operation.operation.chain), started_at);
        if !failure.error.is_retriable() {
            return self.run_submission(&operation, &mut retry, Some(failure.error)).await;
        }
        retry.wait_for_retry(&server, failure).await?;
        self.run_submission(&operation, &mut retry, None).await
    }
}
