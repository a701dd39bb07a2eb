//! Confirms the credits of a payout's withdrawals, and claims the exits that no relayer delivers.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use buttonwood_messages::batch_receipts::MAX_PROVEN_ITEMS;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{OperationReceipt, RegistryVersion};
use futures::future::join_all;
use futures::stream::{self, Stream, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::lookup::{MAX_CONCURRENT_LOOKUPS, MAX_CONCURRENT_PROOFS};
use super::plan::Batch;
use super::{PaymentOutcome, PaymentStatus, Payout};
use crate::{
    ClaimWait, Client, DESTINATION_TIMEOUT, OutputStatus, RetryPolicy, TransferQuery,
    TransferStatus,
};

const MAX_CONCURRENT_SETTLEMENTS: usize = 32;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// After this many polls, a part's status is read to find the exits that no relayer will deliver.
const POLLS_PER_STATUS: usize = 3;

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
    /// not asked again, so it delays the others only once. It stops waiting once the aggregator's key
    /// of `key_version` is retired.
    pub(super) async fn settle_parts(
        &self,
        key_version: RegistryVersion,
        parts: impl Stream<Item = Batch>,
    ) -> Result<(), ApiError> {
        let errors = &Mutex::new(BTreeMap::<_, ApiError>::new());
        let settle_part = |part: Batch| async move {
            let earlier_error = errors.lock().get(&part.destination).cloned();
            if let Some(error) = earlier_error.filter(ApiError::is_retriable) {
                self.outcomes.record_error(part.range, &error);
            } else if let Err(error) = self.settle_part(&part, key_version).await {
                self.outcomes.record_error(part.range, &error);
                errors.lock().insert(part.destination, error);
            }
        };
        parts.for_each_concurrent(MAX_CONCURRENT_SETTLEMENTS, settle_part).await;
        if !errors.lock().is_empty() {
            // The source alone proves a refund, and a retired destination may never answer.
            Box::pin(self.look_up_returned_parts()).await;
        }
        errors
            .lock()
            .values()
            .min_by_key(|error| !error.is_retriable())
            .cloned()
            .map_or(Ok(()), Err)
    }

    async fn settle_part(
        &self,
        part: &Batch,
        key_version: RegistryVersion,
    ) -> Result<(), ApiError> {
        let (destination, timeout) = (part.destination, self.client.caller.policy.deadline);
        let (started_at, mut poll_count) = (Instant::now(), 0);
        while self.get_key_version() == key_version
            && self.confirm_credits(&self.client, part.range.clone()).await? > 0
        {
            poll_count += 1;
            if poll_count % POLLS_PER_STATUS == 0 {
                self.claim_undelivered_exits(part).await?;
            } else if started_at.elapsed() < timeout {
                sleep(POLL_INTERVAL).await;
            } else {
                let message =
                    format!("chain {destination} has not credited a payment within {timeout:?}");
                return Err(ApiError::new(ErrorCode::NotCertified, message));
            }
        }
        Ok(())
    }

    /// Records the credits and returns of earlier runs, as far as their destinations answer.
    pub(super) async fn look_up_credits(&self) {
        let (mut ranges, mut start) = (Vec::new(), 0);
        for group in
            self.plan.payments.chunk_by(|left, right| left.destination == right.destination)
        {
            ranges.push(start..start + group.len());
            start += group.len();
        }
        stream::iter(ranges)
            .for_each_concurrent(MAX_CONCURRENT_LOOKUPS, |range| self.look_up_destination(range))
            .await;
        self.look_up_returned_parts().await;
    }

    /// Records the returns of sent payments as far as their destinations answer, and all their refunds.
    async fn look_up_returned_parts(&self) {
        let (is_returnable, registry) =
            (self.plan.find_terms().is_returnable(), self.client.get_registry());
        let mut parts = self.list_sent_parts();
        parts.retain(|part| is_returnable || registry.is_chain_retired(part.destination));
        let client =
            &self.client.with_retry_policy(RetryPolicy::from_deadline(DESTINATION_TIMEOUT));
        let failed_destinations = &Mutex::new(BTreeSet::new());
        let look_up_part = |part: Batch| async move {
            let has_failed = failed_destinations.lock().contains(&part.destination);
            if !self.may_have_refund(client, &part).await && (has_failed || !is_returnable) {
                return;
            }
            let unanswered = OutputStatus::ExitCertified(ClaimWait::UnansweredDestination);
            let result = self.look_up_returns(client, &part, true).await;
            if !result.is_ok_and(|it| it.is_none_or(|(_, outputs)| !outputs.contains(&unanswered)))
            {
                failed_destinations.lock().insert(part.destination);
            }
        };
        stream::iter(parts).for_each_concurrent(MAX_CONCURRENT_LOOKUPS, look_up_part).await;
    }

    async fn may_have_refund(&self, client: &Client, part: &Batch) -> bool {
        if !client.get_registry().is_chain_retired(part.destination) {
            return false;
        }
        let positions = Vec::from_iter(
            self.outcomes.lock()[part.range.clone()].iter().filter_map(|it| it.position),
        );
        let refunds = client.prove_credits(self.plan.source, self.plan.source, &positions).await;
        !refunds.is_ok_and(|refunds| refunds.iter().all(Option::is_none))
    }

    async fn look_up_destination(&self, Range { start, end }: Range<usize>) {
        let client =
            &self.client.with_retry_policy(RetryPolicy::from_deadline(DESTINATION_TIMEOUT));
        let confirm_chunk =
            |start: usize| self.confirm_credits(client, start..end.min(start + MAX_PROVEN_ITEMS));
        let chunks = stream::iter((start..end).step_by(MAX_PROVEN_ITEMS)).map(confirm_chunk);
        // Settling reports the error, if it lasts.
        chunks.buffer_unordered(MAX_CONCURRENT_PROOFS).try_collect::<Vec<_>>().await.ok();
    }

    /// Records the credits of the sent payments in `range`, which have one destination. Returns the
    /// number of those whose credit can still be expected.
    async fn confirm_credits(
        &self,
        client: &Client,
        range: Range<usize>,
    ) -> Result<usize, ApiError> {
        let destination = self.plan.payments[range.start].destination;
        if client.get_registry().lacks_replicas(destination) {
            return Ok(0);
        }
        let (indexes, positions): (Vec<_>, Vec<_>) = {
            let outcomes = self.outcomes.lock();
            let sent = range.filter(|index| outcomes[*index].status == PaymentStatus::Sent);
            sent.filter_map(|index| Some((index, outcomes[index].position?))).unzip()
        };
        let credits = client.prove_credits(destination, self.plan.source, &positions).await?;
        let (mut outcomes, mut missing_count) = (self.outcomes.lock(), 0);
        for (index, credit) in indexes.into_iter().zip(credits) {
            match credit.filter(|credit| credit.hash == outcomes[index].exit_hash) {
                Some(credit) => outcomes[index].record_credit(credit.height),
                None => missing_count += 1,
            }
        }
        Ok(missing_count)
    }

    /// Records the returned payments of `part`, and returns its receipt and its outputs' statuses.
    async fn look_up_returns(
        &self,
        client: &Client,
        part: &Batch,
        allow_partial: bool,
    ) -> Result<Option<(OperationReceipt, Vec<OutputStatus>)>, ApiError> {
        let (source, sender, transfer_id) =
            (self.plan.source, self.wallet.get_address(), part.transfer_id);
        let query = TransferQuery { source, sender, transfer_id, valid_until_ms: None };
        let TransferStatus::Certified { receipt, outputs } =
            client.read_transfer_status(query, allow_partial).await?
        else {
            return Ok(None);
        };
        self.check_receipt(&receipt, transfer_id, self.plan.build_action(part))?;
        for (outcome, output) in self.outcomes.lock()[part.range.clone()].iter_mut().zip(&outputs) {
            outcome.record_status(output);
        }
        Ok(Some((receipt, outputs)))
    }

    /// Claims nothing until the part's other exits are settled. One refusal does not stop the other claims.
    async fn claim_undelivered_exits(&self, part: &Batch) -> Result<(), ApiError> {
        let Some((receipt, outputs)) = &self.look_up_returns(&self.client, part, false).await?
        else {
            // The part has had a receipt, so a recovery may have voided it.
            self.refresh_key_version().await;
            return Ok(());
        };
        let indexes = Vec::from_iter(
            (0..outputs.len()).filter(|index| !outputs[*index].get_stage().is_resolved()),
        );
        if !indexes.iter().all(|index| outputs[*index].needs_own_claim()) {
            return Ok(());
        }
        let claims = indexes.into_iter().map(|index| async move {
            let status = OutputStatus::from_claim(self.client.claim_output(receipt, index).await)?;
            self.outcomes.lock()[part.range.start + index].record_status(&status);
            Ok(())
        });
        join_all(claims).await.into_iter().collect()
    }
}
