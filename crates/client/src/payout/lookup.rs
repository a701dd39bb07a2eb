//! Finds out which of a payout's operations have executed. It asks only the source chain.

use buttonwood_messages::batch_receipts::MAX_PROVEN_ITEMS;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{
    Action, Operation, OperationReceipt, Signature, SignedOperation, TransferId,
};
use futures::stream::{self, StreamExt, TryStreamExt};

use super::Payout;
use super::plan::{Batch, MAX_BATCH_ROWS};

pub(super) const MAX_CONCURRENT_LOOKUPS: usize = 32;
/// Of calls that each prove up to [`MAX_PROVEN_ITEMS`] on one chain.
pub(super) const MAX_CONCURRENT_PROOFS: usize = 8;

fn check_operation(is_expected: bool, transfer_id: TransferId) -> Result<(), ApiError> {
    is_expected
        .then_some(())
        .ok_or_else(|| ApiError::new(ErrorCode::TransferIdConflict, transfer_id))
}

impl Payout {
    pub(super) async fn find_receipt(
        &self,
        transfer_id: TransferId,
    ) -> Result<Option<OperationReceipt>, ApiError> {
        self.client.get_receipt(self.plan.source, self.wallet.get_address(), transfer_id).await
    }

    /// A receipt covers neither the time nor the signature.
    fn build_unsigned(&self, transfer_id: TransferId, action: Action) -> SignedOperation {
        SignedOperation {
            signer: self.wallet.get_wallet_key(),
            operation: Operation {
                chain: self.plan.source,
                transfer_id,
                valid_until_ms: 0,
                action,
                guard: None,
            },
            signature: Signature([0; _]).into(),
        }
    }

    /// Fails with `TRANSFER_ID_CONFLICT` if `receipt` is of another action.
    pub(super) fn check_receipt(
        &self,
        receipt: &OperationReceipt,
        transfer_id: TransferId,
        action: Action,
    ) -> Result<(), ApiError> {
        check_operation(receipt.is_for(&self.build_unsigned(transfer_id, action)), transfer_id)
    }

    /// Records and returns the part of `batch` at `offset`, if that has executed.
    pub(super) async fn look_up_part(
        &self,
        batch: &Batch,
        offset: usize,
    ) -> Result<Option<Batch>, ApiError> {
        let Some(receipt) = self.find_receipt(batch.derive_part_id(offset)).await? else {
            return Ok(None);
        };
        let part = batch.build_part(offset, receipt.get_exits().len().max(1));
        self.check_receipt(&receipt, part.transfer_id, self.plan.build_action(&part))?;
        self.accept_part(batch, &part, &receipt).await.map(|()| Some(part))
    }

    /// Records that `part` of `batch` has executed, with the exits of `receipt`.
    pub(super) async fn accept_part(
        &self,
        batch: &Batch,
        part: &Batch,
        receipt: &OperationReceipt,
    ) -> Result<(), ApiError> {
        // A receipt verifies with any subset of its exits, and the next part would pay the omitted
        // ones again. Only the content hash proves that the operation has no further output.
        if part.range.end < batch.range.end {
            let (sender, ids) = (self.wallet.get_address(), [part.transfer_id]);
            let items = self.client.prove_operations(self.plan.source, sender, &ids).await?;
            let expected = self.build_unsigned(part.transfer_id, self.plan.build_action(part));
            if items[0].is_none_or(|item| item.hash != expected.compute_content_hash()) {
                let message =
                    format!("the receipt of transfer {} omits some of its exits", part.transfer_id);
                return Err(ApiError::new(ErrorCode::InvalidResponse, message));
            }
        }
        let height = receipt.certificate.header.height;
        self.outcomes.record_part(batch, part, height, receipt.get_exits());
        Ok(())
    }

    /// Records what earlier runs have paid. `is_started` only selects the cheaper calls.
    pub(super) async fn look_up_batches(&self, is_started: bool) -> Result<(), ApiError> {
        let (local, remote) = self.plan.partition_batches();
        let chunks = stream::iter(Vec::from_iter(
            local.chunks(MAX_PROVEN_ITEMS).map(|chunk| Ok(chunk.to_vec())),
        ));
        chunks
            .try_for_each_concurrent(MAX_CONCURRENT_PROOFS, |indexes| {
                self.look_up_transfers(indexes)
            })
            .await?;
        if is_started {
            let indexes = stream::iter(remote.clone()).map(Ok);
            indexes
                .try_for_each_concurrent(MAX_CONCURRENT_LOOKUPS, |index| {
                    self.look_up_withdrawal(index)
                })
                .await?;
        }
        let chunks = remote.chunks(MAX_PROVEN_ITEMS / MAX_BATCH_ROWS);
        stream::iter(Vec::from_iter(chunks.map(|chunk| Ok(chunk.to_vec()))))
            .try_for_each_concurrent(MAX_CONCURRENT_PROOFS, |indexes| {
                self.look_up_later_parts(indexes)
            })
            .await
    }

    /// A recovery can void the guards and a batch's first parts, and a later part that was in flight
    /// then executes without them. So each unpaid row may start a part.
    async fn look_up_later_parts(&self, batch_indexes: Vec<usize>) -> Result<(), ApiError> {
        let parts = Vec::from_iter(batch_indexes.into_iter().flat_map(|index| {
            let batch = &self.plan.batches[index];
            let start =
                self.outcomes.find_unpaid_offsets(batch).map_or(batch.range.len(), |it| it.start);
            (start..batch.range.len()).map(move |offset| (batch, offset))
        }));
        let ids = Vec::from_iter(parts.iter().map(|(batch, offset)| batch.derive_part_id(*offset)));
        let items =
            self.client.prove_operations(self.plan.source, self.wallet.get_address(), &ids).await?;
        for ((batch, offset), item) in parts.into_iter().zip(items) {
            if item.is_some() && self.look_up_part(batch, offset).await?.is_none() {
                let message = format!(
                    "transfer {} has a proof, but no receipt",
                    batch.derive_part_id(offset)
                );
                return Err(ApiError::new(ErrorCode::InvalidResponse, message));
            }
        }
        Ok(())
    }

    async fn look_up_withdrawal(&self, batch_index: usize) -> Result<(), ApiError> {
        let (batch, mut offset) = (&self.plan.batches[batch_index], 0);
        while offset < batch.range.len()
            && let Some(part) = self.look_up_part(batch, offset).await?
        {
            offset += part.range.len();
        }
        Ok(())
    }

    async fn look_up_transfers(&self, batch_indexes: Vec<usize>) -> Result<(), ApiError> {
        let ids =
            Vec::from_iter(batch_indexes.iter().map(|index| self.plan.batches[*index].transfer_id));
        let items =
            self.client.prove_operations(self.plan.source, self.wallet.get_address(), &ids).await?;
        for (index, item) in batch_indexes.into_iter().zip(items) {
            let (batch, Some(item)) = (&self.plan.batches[index], item) else { continue };
            let expected = self.build_unsigned(batch.transfer_id, self.plan.build_action(batch));
            check_operation(item.hash == expected.compute_content_hash(), batch.transfer_id)?;
            self.outcomes.record_execution(batch, item.height, &[]);
        }
        Ok(())
    }

    pub(super) async fn has_any_executed(&self, ids: Vec<TransferId>) -> Result<bool, ApiError> {
        for ids in ids.chunks(MAX_PROVEN_ITEMS) {
            let items = self
                .client
                .prove_operations(self.plan.source, self.wallet.get_address(), ids)
                .await?;
            if items.iter().any(Option::is_some) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
