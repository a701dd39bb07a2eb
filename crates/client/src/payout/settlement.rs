//! Confirms the credits of a payout's withdrawals, and claims the exits that no relayer delivers.

use std::collections::BTreeMap;

use buttonwood_messages::ApiError;
use buttonwood_protocol::OperationReceipt;
use futures::future::join_all;
use futures::stream::{Stream, StreamExt};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::plan::Batch;
use super::{PaymentOutcome, PaymentStatus, Payout};
use crate::OutputStatus;

const MAX_CONCURRENT_SETTLEMENTS: usize = 32;

impl Payout {
    /// Returns the executed withdrawals that have an unconfirmed credit.
    pub(super) fn list_sent_parts(&self) -> Vec<Batch> {
        let (mut parts, mut start) = (Vec::new(), 0);
        let get_key = |outcome: &PaymentOutcome| (outcome.transfer_id, outcome.is_paid());
        for group in self.outcomes.lock().chunk_by(|left, right| get_key(left) == get_key(right)) {
            if group.iter().any(|outcome| outcome.status == PaymentStatus::Sent) {
                let (transfer_id, range) = (group[0].transfer_id, start..start + group.len());
                parts.push(Batch {
                    transfer_id,
                    destination: self.plan.payments[start].destination,
                    range,
                });
            }
            start += group.len();
        }
        parts
    }

    /// Waits up to the client's deadline for each part's credits. A destination that times out is
    /// not asked again, so it delays the others only once.
    pub(super) async fn settle_parts(
        &self,
        parts: impl Stream<Item = Batch>,
    ) -> Result<(), ApiError> {
        let errors = &Mutex::new(BTreeMap::<_, ApiError>::new());
        let settle_part = |part: Batch| async move {
            let earlier_error = errors.lock().get(&part.destination).cloned();
            if let Some(error) = earlier_error.filter(ApiError::is_retriable) {
                self.outcomes.record_error(part.range, &error);
            } else if let Err(error) = self.settle_part(&part).await {
                self.outcomes.record_error(part.range, &error);
                errors.lock().insert(part.destination, error);
            }
        };
        parts.for_each_concurrent(MAX_CONCURRENT_SETTLEMENTS, settle_part).await;
        errors
            .lock()
            .values()
            .min_by_key(|error| !error.is_retriable())
            .cloned()
            .map_or(Ok(()), Err)
    }

    async fn settle_part(&self, part: &Batch) -> Result<(), ApiError> {
        let started_at = Instant::now();
        loop {
            if let Some((receipt, outputs)) = self.find_operation(part.transfer_id).await? {
                self.check_receipt(&receipt, part.transfer_id, self.plan.build_action(part))?;
                self.record_receipt(part, &receipt, &outputs);
                let is_final = |output: &OutputStatus| {
                    matches!(output, &OutputStatus::Settled(_))
                        || output.needs_own_claim()
                        || output.is_external()
                };
                if outputs.iter().all(is_final) {
                    return self.claim_outputs(part, &receipt, &outputs).await;
                }
            }
            self.wait_for_poll(part.destination, started_at).await?;
        }
    }

    /// One refusal does not stop the other claims.
    async fn claim_outputs(
        &self,
        part: &Batch,
        receipt: &OperationReceipt,
        outputs: &[OutputStatus],
    ) -> Result<(), ApiError> {
        let indexes =
            Vec::from_iter((0..outputs.len()).filter(|index| outputs[*index].needs_own_claim()));
        let claims = indexes.into_iter().map(|index| async move {
            let credit = self.client.claim_output(receipt, index).await?;
            let height = credit.certificate.header.height;
            self.outcomes.lock()[part.range.start + index].record_credit(height);
            Ok(())
        });
        join_all(claims).await.into_iter().collect()
    }
}
