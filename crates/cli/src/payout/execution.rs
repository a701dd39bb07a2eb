//! Looks up, submits and settles the batches of a [`Plan`], and records each payment's outcome.

use std::cell::{Ref, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use buttonwood_client::{ApiError, ErrorCode, OutputStatus, TransferStatus};
use buttonwood_protocol::{Action, ChainId, OperationReceipt, Output, TransferId};
use futures::channel::mpsc;
use futures::future::{join_all, try_join_all};
use futures::stream::{self, Stream, StreamExt, TryStreamExt};
use tokio::time::{Instant, sleep};

use super::plan::{Batch, MAX_BATCH_ROWS, Plan};
use super::results::{Outcome, Status};
use crate::signer::Signer;

const MAX_SUBMITTED_ROWS: usize = 10_000;
const MAX_CONCURRENT_LOOKUPS: usize = 128;
const MAX_CONCURRENT_SETTLEMENTS: usize = 32;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub struct Execution<'a> {
    signer: &'a Signer,
    plan: &'a Plan,
    /// For each wait for a certificate.
    timeout: Duration,
    /// By payment.
    outcomes: RefCell<Vec<Outcome>>,
}

async fn wait_for_poll(chain: ChainId, deadline: Instant) -> Result<(), ApiError> {
    if Instant::now() >= deadline {
        let message = format!("chain {chain} has not certified a payment within --timeout-seconds");
        return Err(ApiError::new(ErrorCode::NotCertified, message));
    }
    sleep(POLL_INTERVAL).await;
    Ok(())
}

impl<'a> Execution<'a> {
    pub fn new(signer: &'a Signer, plan: &'a Plan, timeout: Duration) -> Self {
        Self {
            signer,
            plan,
            timeout,
            outcomes: RefCell::new(vec![Outcome::default(); plan.payments.len()]),
        }
    }

    pub fn get_outcomes(&self) -> Ref<'_, Vec<Outcome>> {
        self.outcomes.borrow()
    }

    pub fn count_rows(&self, status: Status) -> usize {
        self.get_outcomes().iter().filter(|outcome| outcome.status == status).count()
    }

    fn list_batches(&self, status: Status) -> Vec<&'a Batch> {
        let outcomes = self.get_outcomes();
        let has_status = |outcome: &Outcome| outcome.status == status;
        let batches = self.plan.batches.iter();
        batches.filter(|batch| outcomes[batch.range.clone()].iter().any(has_status)).collect()
    }

    pub fn iterate_unpaid(&self) -> impl Iterator<Item = &'a Output> {
        let batches = self.list_batches(Status::Unpaid).into_iter();
        batches.flat_map(|batch| &self.plan.payments[batch.range.clone()])
    }

    fn update_outcomes(&self, batch: &Batch, update: impl Fn(usize, &mut Outcome)) {
        let mut outcomes = self.outcomes.borrow_mut();
        for (index, outcome) in outcomes[batch.range.clone()].iter_mut().enumerate() {
            update(index, outcome);
        }
    }

    fn record_receipt(&self, batch: &Batch, receipt: &OperationReceipt, outputs: &[OutputStatus]) {
        let height = receipt.certificate.header.height;
        self.update_outcomes(batch, |index, outcome| {
            outcome.position = receipt.get_exits().get(index).map(|exit| exit.position);
            (outcome.status, outcome.error) = (outcome.status.max(Status::Sent), None);
            match outputs.get(index) {
                Some(OutputStatus::Settled(credit)) => {
                    outcome.record_credit(credit.certificate.header.height);
                }
                _ if batch.destination == self.plan.source => outcome.record_credit(height),
                _ => {}
            }
        });
    }

    fn record_error(&self, batch: &Batch, error: &ApiError) {
        self.update_outcomes(batch, |_, outcome| {
            if outcome.status != Status::Settled {
                outcome.error = Some(Box::new(error.clone()));
            }
        });
    }

    /// Returns the receipt and the outputs' statuses if the operation has executed. It submits
    /// nothing, and fails with `TRANSFER_ID_CONFLICT` if the id has executed another `action`.
    async fn find_operation(
        &self,
        transfer_id: TransferId,
        action: Action,
    ) -> Result<Option<(OperationReceipt, Vec<OutputStatus>)>, ApiError> {
        let deadline = Instant::now() + self.timeout;
        loop {
            match self
                .signer
                .client
                .get_transfer_status(self.signer.build_query(transfer_id))
                .await?
            {
                TransferStatus::Unknown | TransferStatus::Expired => return Ok(None),
                TransferStatus::Committed { .. } => {
                    wait_for_poll(self.plan.source, deadline).await?
                }
                TransferStatus::Certified { receipt, outputs } => {
                    return match receipt
                        .is_for(&self.signer.sign_action(transfer_id, action).await?)
                    {
                        true => Ok(Some((receipt, outputs))),
                        false => Err(ApiError::new(ErrorCode::TransferIdConflict, transfer_id)),
                    };
                }
            }
        }
    }

    /// Returns the checkpoint time at which the first of `operations` executed, if one has. Fails
    /// with `TRANSFER_ID_CONFLICT` if one of their ids has executed another action.
    pub async fn find_start_time_ms(
        &self,
        operations: Vec<(TransferId, Action)>,
    ) -> Result<Option<u64>, ApiError> {
        let operations = operations.into_iter();
        let found = try_join_all(operations.map(|(id, action)| self.find_operation(id, action)));
        let receipts = found.await?.into_iter().flatten();
        Ok(receipts.map(|(receipt, _)| receipt.certificate.header.timestamp_ms).min())
    }

    /// Finds out what earlier runs have paid.
    pub async fn look_up_batches(&self) -> Result<(), ApiError> {
        let look_up_batch = |batch: &'a Batch| async move {
            let found = self.find_operation(batch.transfer_id, self.plan.build_action(batch));
            if let Some((receipt, outputs)) = found.await? {
                self.record_receipt(batch, &receipt, &outputs);
                self.update_outcomes(batch, |_, outcome| outcome.is_from_earlier_run = true);
            }
            Ok(())
        };
        let batches = stream::iter(&self.plan.batches).map(Ok);
        batches.try_for_each_concurrent(MAX_CONCURRENT_LOOKUPS, look_up_batch).await
    }

    async fn submit_action(
        &self,
        transfer_id: TransferId,
        action: Action,
    ) -> Result<OperationReceipt, ApiError> {
        self.signer.client.submit(self.signer.sign_action(transfer_id, action).await?).await
    }

    pub async fn has_naming_marker(&self) -> Result<bool, ApiError> {
        let (transfer_id, action) = self.plan.build_naming_marker();
        match self.find_operation(transfer_id, action).await {
            Err(error) if error.code == ErrorCode::TransferIdConflict => Ok(true),
            result => result.map(|found| found.is_some()),
        }
    }

    pub async fn submit_name_guards(&self, has_explicit_name: bool) -> Result<(), ApiError> {
        if has_explicit_name && !self.has_naming_marker().await? {
            let (id, action) = self.plan.build_naming_marker();
            match self.submit_action(id, action).await {
                // A concurrent payout of another token has recorded it.
                Err(error) if error.code == ErrorCode::TransferIdConflict => {}
                result => drop(result?),
            }
        }
        self.submit_guards(&self.plan.name_guards).await
    }

    pub async fn submit_guards(&self, guards: &[(TransferId, Action)]) -> Result<(), ApiError> {
        let guards = guards.iter().cloned();
        try_join_all(guards.map(|(id, action)| self.submit_action(id, action))).await.map(drop)
    }

    /// After an error the status stays unknown: an earlier attempt may still execute.
    async fn submit_batch(&self, batch: &Batch) -> Result<(), ApiError> {
        self.update_outcomes(batch, |_, outcome| outcome.status = Status::Unknown);
        let receipt = self.submit_action(batch.transfer_id, self.plan.build_action(batch)).await;
        let receipt = receipt.inspect_err(|error| self.record_error(batch, error))?;
        self.record_receipt(batch, &receipt, &[]);
        Ok(())
    }

    /// Submits the unpaid batches and, with `should_settle`, meanwhile confirms the sent ones.
    pub async fn pay_batches(&self, should_settle: bool) -> Result<(), ApiError> {
        // It holds each batch at most once.
        let (sender, receiver) = mpsc::unbounded();
        let sent_batches = stream::iter(self.list_batches(Status::Sent)).chain(receiver);
        let settlement =
            async { if should_settle { self.settle_batches(sent_batches).await } else { Ok(()) } };
        let (submitted, settled) = tokio::join!(self.submit_unpaid_batches(sender), settlement);
        submitted.and(settled)
    }

    /// Starts no batch after the first error, and waits for those in flight.
    async fn submit_unpaid_batches(
        &self,
        sent_batches: mpsc::UnboundedSender<&'a Batch>,
    ) -> Result<(), ApiError> {
        let (first_error, sent_batches) = (&RefCell::new(None), &sent_batches);
        let submit_batch = |batch: &'a Batch| async move {
            if first_error.borrow().is_some() {
                return;
            }
            if let Err(error) = self.submit_batch(batch).await {
                first_error.borrow_mut().get_or_insert(error);
            } else if batch.destination != self.plan.source {
                sent_batches.unbounded_send(batch).ok();
            }
        };
        let batches = self.list_batches(Status::Unpaid).into_iter();
        let (local, remote): (Vec<_>, Vec<_>) =
            batches.partition(|batch| batch.destination == self.plan.source);
        tokio::join!(
            stream::iter(local).for_each_concurrent(MAX_SUBMITTED_ROWS, submit_batch),
            stream::iter(remote)
                .for_each_concurrent(MAX_SUBMITTED_ROWS / MAX_BATCH_ROWS, submit_batch),
        );
        first_error.take().map_or(Ok(()), Err)
    }

    /// Waits up to the timeout for each batch's credits. A destination that times out is not asked
    /// again, so it delays the others only once.
    async fn settle_batches(&self, batches: impl Stream<Item = &'a Batch>) -> Result<(), ApiError> {
        let errors = &RefCell::new(BTreeMap::<_, ApiError>::new());
        let settle_batch = |batch: &'a Batch| async move {
            let earlier_error = errors.borrow().get(&batch.destination).cloned();
            if let Some(error) = earlier_error.filter(ApiError::is_retriable) {
                self.record_error(batch, &error);
            } else if let Err(error) = self.settle_batch(batch).await {
                self.record_error(batch, &error);
                errors.borrow_mut().insert(batch.destination, error);
            }
        };
        batches.for_each_concurrent(MAX_CONCURRENT_SETTLEMENTS, settle_batch).await;
        errors.take().into_values().min_by_key(|error| !error.is_retriable()).map_or(Ok(()), Err)
    }

    async fn settle_batch(&self, batch: &Batch) -> Result<(), ApiError> {
        let deadline = Instant::now() + self.timeout;
        loop {
            let found = self.find_operation(batch.transfer_id, self.plan.build_action(batch));
            if let Some((receipt, outputs)) = found.await? {
                self.record_receipt(batch, &receipt, &outputs);
                let is_final = |output: &OutputStatus| {
                    matches!(output, &OutputStatus::Settled(_))
                        || output.needs_own_claim()
                        || output.is_external()
                };
                if outputs.iter().all(is_final) {
                    return self.claim_outputs(batch, &receipt, &outputs).await;
                }
            }
            wait_for_poll(batch.destination, deadline).await?;
        }
    }

    /// Claims the exits that no relayer delivers. One refusal does not stop the others.
    async fn claim_outputs(
        &self,
        batch: &Batch,
        receipt: &OperationReceipt,
        outputs: &[OutputStatus],
    ) -> Result<(), ApiError> {
        let indexes = (0..outputs.len()).filter(|index| outputs[*index].needs_own_claim());
        let claims = indexes.map(|index| async move {
            let credit = self.signer.client.claim_output(receipt, index).await?;
            let height = credit.certificate.header.height;
            self.outcomes.borrow_mut()[batch.range.start + index].record_credit(height);
            Ok(())
        });
        join_all(claims).await.into_iter().collect()
    }
}
