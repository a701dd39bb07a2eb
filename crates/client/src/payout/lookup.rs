//! Finds out which of a payout's operations have executed. It submits nothing.

use std::time::Duration;

use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{
    Action, ChainId, Operation, OperationReceipt, Signature, SignedOperation, TransferId, WalletKey,
};
use futures::stream::{self, StreamExt, TryStreamExt};
use tokio::time::{Instant, sleep};

use super::Payout;
use super::plan::Batch;
use crate::{OutputStatus, TransferQuery, TransferStatus};

pub(super) const MAX_CONCURRENT_LOOKUPS: usize = 128;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Payout {
    /// Waits between two polls of `chain`, and fails once the client's deadline has passed.
    pub(super) async fn wait_for_poll(
        &self,
        chain: ChainId,
        started_at: Instant,
    ) -> Result<(), ApiError> {
        let timeout = self.client.caller.policy.deadline;
        if started_at.elapsed() >= timeout {
            let message = format!("chain {chain} has not certified a payment within {timeout:?}");
            return Err(ApiError::new(ErrorCode::NotCertified, message));
        }
        sleep(POLL_INTERVAL).await;
        Ok(())
    }

    /// Returns the receipt and the outputs' statuses, if `transfer_id` has executed.
    pub(super) async fn find_operation(
        &self,
        transfer_id: TransferId,
    ) -> Result<Option<(OperationReceipt, Vec<OutputStatus>)>, ApiError> {
        let (source, sender, started_at) =
            (self.plan.source, self.wallet.get_address(), Instant::now());
        let query = TransferQuery { source, sender, transfer_id, valid_until_ms: None };
        loop {
            match self.client.get_transfer_status(query).await? {
                TransferStatus::Unknown | TransferStatus::Expired => return Ok(None),
                TransferStatus::Committed { .. } => self.wait_for_poll(source, started_at).await?,
                TransferStatus::Certified { receipt, outputs } => {
                    return Ok(Some((receipt, outputs)));
                }
            }
        }
    }

    /// Fails with `TRANSFER_ID_CONFLICT` if `receipt` is of another action.
    pub(super) fn check_receipt(
        &self,
        receipt: &OperationReceipt,
        transfer_id: TransferId,
        action: Action,
    ) -> Result<(), ApiError> {
        // A receipt covers neither the time nor the signature.
        let expected = SignedOperation {
            signer: WalletKey::Ed25519(self.wallet.get_key().get_public_key()),
            operation: Operation {
                chain: self.plan.source,
                transfer_id,
                valid_until_ms: 0,
                action,
            },
            signature: Signature([0; _]),
        };
        let is_match = receipt.is_for(&expected);
        is_match
            .then_some(())
            .ok_or_else(|| ApiError::new(ErrorCode::TransferIdConflict, transfer_id))
    }

    /// Records and returns the next part of `batch`, if that has executed.
    pub(super) async fn look_up_part(
        &self,
        batch: &Batch,
        offset: usize,
    ) -> Result<Option<Batch>, ApiError> {
        let found = self.find_operation(batch.derive_part_id(offset)).await?;
        let Some((receipt, outputs)) = found else { return Ok(None) };
        let part = batch.build_part(offset, receipt.get_exits().len().max(1));
        self.check_receipt(&receipt, part.transfer_id, self.plan.build_action(&part))?;
        self.record_receipt(&part, &receipt, &outputs);
        Ok(Some(part))
    }

    pub(super) fn record_receipt(
        &self,
        part: &Batch,
        receipt: &OperationReceipt,
        outputs: &[OutputStatus],
    ) {
        let positions = receipt.get_exits().iter().map(|exit| exit.position);
        self.outcomes.record_execution(part, receipt.certificate.header.height, positions);
        for (outcome, output) in self.outcomes.lock()[part.range.clone()].iter_mut().zip(outputs) {
            if let OutputStatus::Settled(credit) = output {
                outcome.record_credit(credit.certificate.header.height);
            }
        }
    }

    /// Records what earlier runs have paid.
    pub(super) async fn look_up_batches(&self) -> Result<(), ApiError> {
        let look_up_batch = |index: usize| async move {
            let (batch, mut offset) = (&self.plan.batches[index], 0);
            while offset < batch.range.len()
                && let Some(part) = self.look_up_part(batch, offset).await?
            {
                offset += part.range.len();
            }
            Ok(())
        };
        let indexes = stream::iter(0..self.plan.batches.len()).map(Ok);
        indexes.try_for_each_concurrent(MAX_CONCURRENT_LOOKUPS, look_up_batch).await
    }

    pub(super) async fn has_any_executed(&self, ids: Vec<TransferId>) -> Result<bool, ApiError> {
        let lookups = stream::iter(ids).map(|id| self.find_operation(id));
        let results = lookups.buffer_unordered(MAX_CONCURRENT_LOOKUPS);
        results.try_any(|found| async move { found.is_some() }).await
    }
}
