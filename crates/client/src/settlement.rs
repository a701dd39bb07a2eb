//! Waits for transfers to settle, without polling.

use std::sync::Arc;

use buttonwood_api::field::check_length;
use buttonwood_api::limits::MAX_REQUEST_WAITS;
use buttonwood_api::{ClaimWait, OutputStatus, TransferQuery, TransferStatus, proto};
use buttonwood_messages::ApiError;
use buttonwood_protocol::{ClaimReceipt, Exit, OperationReceipt, SignedOperation};
use futures::future::try_join_all;

use crate::Client;
use crate::credit_waits::UnverifiedOutcome;
use crate::failure::{Failure, accept_field, check_match, mark_undecided};
use crate::operations::encode_operation;
use crate::retry::{Retry, compute_timeout_ms};
use crate::server::Server;

impl Client {
    /// Waits until every exit of `receipt` is credited, and returns the receipts in output order.
    /// It claims nothing itself. At the retry deadline it fails with `NOT_CERTIFIED`. The sender is debited,
    /// so every error is retriable but `TRANSFER_RETURNED`, which has the verified receipt of one output and
    /// says nothing about the others. Concurrent waits share calls.
    pub async fn wait_for_settlement(
        &self,
        receipt: &OperationReceipt,
    ) -> Result<Vec<ClaimReceipt>, ApiError> {
        try_join_all(receipt.get_exits().iter().map(|exit| self.wait_for_credit(exit))).await
    }

    /// [`Self::wait_for_settlement`] for one exit.
    pub async fn wait_for_credit(&self, exit: &Exit) -> Result<ClaimReceipt, ApiError> {
        let mut retry = Retry::new(&self.caller, Some(exit.destination)).for_long_poll();
        let limits = retry.get_limits();
        let attempt = |server: Arc<Server>| async move {
            let credit = server.credit_waits.wait_for_credit(*exit, limits.compute_wait_deadline());
            match credit.await? {
                UnverifiedOutcome::Credit(credit) => {
                    credit.verify(exit, &self.verifier, &server).await
                }
                UnverifiedOutcome::Return(encoded) => {
                    Err(self.accept_return(&server, &encoded, exit).await?)
                }
            }
        };
        retry.repeat_attempts(&attempt).await.map_err(|error| {
            if error.return_receipt.is_some() {
                return error;
            }
            let (position, source) = (exit.position, exit.source);
            let message = format!("position {position} of chain {source}: {}", error.message);
            mark_undecided(ApiError { message, ..error })
        })
    }

    /// [`Self::submit`], and a wait for settlement, in one call to a gateway. The status is always
    /// `Certified`, and its receipts are verified. An output is unsettled if no relayer will deliver
    /// it, or after 15 s: [`Self::wait_for_credit`] goes on from there.
    pub async fn submit_and_wait(
        &self,
        operation: SignedOperation,
    ) -> Result<TransferStatus, ApiError> {
        let (encoded, operation) = (&encode_operation(&operation)?, &operation);
        let mut retry = Retry::new(&self.caller, Some(operation.operation.chain));
        let limits = retry.get_limits();
        let attempt = |server: Arc<Server>| async move {
            let request = proto::Operation {
                encoded: encoded.clone(),
                wait_for_settlement: true,
                timeout_ms: Some(compute_timeout_ms(limits.compute_submission_deadline())),
                encoded_only: true,
                ..Default::default()
            };
            let status = async {
                let response = server.stub.submit(request).await?.into_owned();
                let status: TransferStatus = accept_field(response.try_into())?;
                let is_match = status.get_receipt().is_some_and(|it| it.is_for(operation));
                check_match(is_match, "the receipt")?;
                self.verify_status(&server, operation.into(), &status).await.map(|()| status)
            };
            let status = status.await;
            if let Some(answer) = status.as_ref().map(TransferStatus::get_receipt).transpose() {
                self.verifier.observe_answer(answer.map(|receipt| &receipt.certificate));
            }
            status
        };
        let from_receipt = |receipt: OperationReceipt| {
            let outputs = vec![
                OutputStatus::ExitCertified(ClaimWait::UnansweredDestination);
                receipt.get_exits().len()
            ];
            TransferStatus::Certified { receipt, outputs }
        };
        self.repeat_submission(operation, (&mut retry, None), attempt, from_receipt).await
    }

    /// Returns the verified status of up to 1,000 transfers, once none of their outputs waits for
    /// automatic delivery, or after 15 s. An inner error is that of reading the transfer's source, and
    /// is not retried.
    pub async fn wait_for_transfers(
        &self,
        queries: &[TransferQuery],
    ) -> Result<Vec<Result<TransferStatus, ApiError>>, ApiError> {
        check_length("transfers", queries.len(), MAX_REQUEST_WAITS)?;
        let mut retry = Retry::new(&self.caller, queries.first().map(|query| query.source));
        let limits = retry.get_limits();
        let attempt = |server: Arc<Server>| async move {
            let request = proto::WaitForSettlementRequest {
                transfers: queries.iter().map(|query| (*query).into()).collect(),
                timeout_ms: Some(compute_timeout_ms(limits.compute_wait_deadline())),
                encoded_only: true,
            };
            let results = server.stub.wait_for_settlement(request).await?.into_owned().results;
            check_match(results.len() == queries.len(), "the number of results")?;
            let mut statuses = Vec::with_capacity(results.len());
            for (query, proto::SettlementResult { status, error }) in queries.iter().zip(results) {
                statuses.push(match error.into_option() {
                    Some(error) => Err(error.into()),
                    None => {
                        let status = status.into_option().unwrap_or_default();
                        let status = accept_field(status.try_into())?;
                        self.verify_status(&server, *query, &status).await?;
                        Ok(status)
                    }
                });
            }
            Ok::<_, Failure>(statuses)
        };
        retry.repeat_attempts(&attempt).await
    }
}
