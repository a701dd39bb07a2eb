//! Waits until transfers have settled, or until no relayer will settle them.
//!
//! Once a source has certified a transfer, its answer is the receipt with each output's stage. An
//! output whose destination fails or lies is marked as unanswered.

use std::sync::atomic::{AtomicUsize, Ordering};

use buttonwood_api::field::check_length;
use buttonwood_api::limits::MAX_REQUEST_WAITS;
use buttonwood_api::{ClaimWait, Detail, OutputStatus, TransferQuery, TransferStatus, proto};
use buttonwood_messages::chain::{ClientId, GetCertificate};
use buttonwood_messages::credit_waits::{MAX_WAITED_EXITS, WaitMode};
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{ChainId, ClaimMode, Exit, OperationReceipt};
use futures::FutureExt;
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout_at};

use crate::admission::Permit;
use crate::credit_waits::{ExitOutcome, MIN_REGISTRATION_TIME, group_by_destination};
use crate::deadlines::Deadlines;
use crate::gateway::{CallResult, Gateway};
use crate::status::{UNANSWERED_OUTPUT, describe_status};

/// Bounds a response at about 30 MB. Further transfers get a retriable error.
const MAX_RESPONSE_OUTPUTS: usize = 10_000;

impl Gateway {
    pub async fn wait_for_settlement(
        &self,
        client: ClientId,
        request: proto::WaitForSettlementRequest,
        deadlines: Deadlines,
    ) -> CallResult<proto::WaitForSettlementResponse> {
        check_length("transfers", request.transfers.len(), MAX_REQUEST_WAITS)?;
        let versions = Vec::from_iter(request.transfers.iter().map(|it| it.protocol_version));
        let queries = request.transfers.into_iter().map(TransferQuery::try_from);
        let queries = queries.collect::<Result<Vec<_>, _>>()?;
        let output_count = &AtomicUsize::new(0);
        let reads = queries.into_iter().map(|query| async move {
            let status = self.wait_for_source(client, query, deadlines).await?;
            let count = status.get_receipt().map_or(0, |receipt| receipt.get_exits().len());
            if output_count.fetch_add(count, Ordering::Relaxed) + count > MAX_RESPONSE_OUTPUTS {
                let message = format!("a response holds at most {MAX_RESPONSE_OUTPUTS} outputs");
                return Err(ApiError::new(ErrorCode::Overloaded, message).into());
            }
            // A large receipt counts as in flight while the call waits for another source.
            let permit =
                (count > 1).then(|| self.admission.try_acquire(client, query.source, count));
            Ok((status, permit.transpose()?))
        });
        let reads = join_all(reads).await.into_iter();
        let mut statuses: Vec<CallResult<_>> = reads.map(|read| read.map(|it| it.0)).collect();
        let receipts = statuses.iter().flatten().filter_map(TransferStatus::get_receipt);
        let receipts = Vec::from_iter(receipts);
        let mut all_outputs = self.wait_for_outputs(client, &receipts, deadlines).await.into_iter();
        for status in statuses.iter_mut().flatten() {
            if let TransferStatus::Certified { receipt, outputs } = status {
                outputs.extend(all_outputs.by_ref().take(receipt.get_exits().len()));
            }
        }
        let detail = Detail::from_encoded_only(request.encoded_only);
        let results = statuses
            .into_iter()
            .zip(versions)
            .map(|(status, version)| describe_status(&status?, version, detail));
        let results = results.map(|status| match status {
            Ok(status) => proto::SettlementResult { status: status.into(), ..Default::default() },
            Err(error) => proto::SettlementResult { error: error.into(), ..Default::default() },
        });
        Ok(proto::WaitForSettlementResponse { results: results.collect() })
    }

    /// Waits while the transfer is only committed. A certified status has no outputs yet.
    async fn wait_for_source(
        &self,
        client: ClientId,
        query: TransferQuery,
        deadlines: Deadlines,
    ) -> CallResult<TransferStatus> {
        let read_deadline = deadlines.timeout.max(deadlines.compute_read_deadline());
        let read = timeout_at(read_deadline, self.get_source_status(client, query));
        let status = read.await.map_err(|_| {
            let message = format!("chain {} did not answer in time", query.source);
            ApiError::new(ErrorCode::Unavailable, message)
        })??;
        let TransferStatus::Committed { height } = status else { return Ok(status) };
        let call = GetCertificate { height: Some(height) };
        // A failure of this call only ends the wait: the next read tells the stage.
        _ = timeout_at(deadlines.timeout, self.call_chain(client, query.source, 1, call)).await;
        let read = self.get_source_status(client, query);
        let later = timeout_at(deadlines.compute_read_deadline(), read).await;
        Ok(later.ok().and_then(Result::ok).unwrap_or(status))
    }

    /// Returns the status of each exit of `receipts`, once none waits for automatic delivery.
    pub async fn wait_for_outputs(
        &self,
        client: ClientId,
        receipts: &[&OperationReceipt],
        deadlines: Deadlines,
    ) -> Vec<OutputStatus> {
        let (mut exits, mut over_quota) = (Vec::new(), Vec::new());
        for receipt in receipts {
            exits.extend_from_slice(receipt.get_exits());
            over_quota.resize(exits.len(), receipt.certificate.inclusion.is_over_quota);
        }
        let groups = group_by_destination(&exits);
        let parts = groups.values().flat_map(|group| group.chunks(MAX_WAITED_EXITS));
        let waits = Vec::from_iter(parts.map(|part| {
            let destination = part[0].1.destination;
            let wait = self.wait_at_destination(client, destination, part, &over_quota, deadlines);
            (destination, wait.map(Ok))
        }));
        let answers = self.join_destination_reads(client, exits.len(), waits).await;
        let mut outputs = vec![UNANSWERED_OUTPUT; exits.len()];
        for (index, output) in answers.into_iter().flatten().flatten() {
            outputs[index] = output;
        }
        outputs
    }

    /// Returns the statuses that `destination` gave, each with its exit's index in `over_quota`.
    async fn wait_at_destination(
        &self,
        client: ClientId,
        destination: ChainId,
        exits: &[(usize, Exit)],
        over_quota: &[bool],
        deadlines: Deadlines,
    ) -> Vec<(usize, OutputStatus)> {
        // No wait for a retired chain ends in a credit, and its sources know the refunds.
        let is_retired = self.backend.get_registry().is_chain_retired(destination);
        if !is_retired && self.backend.get_registry().lacks_replicas(destination) {
            let status = OutputStatus::ExitCertified(ClaimWait::ExternalDestination);
            return exits.iter().map(|(index, _)| (*index, status.clone())).collect();
        }
        let Ok(permit) = self.admission.try_acquire(client, destination, exits.len()) else {
            return Vec::new();
        };
        let automatic = exits.iter().filter(|(index, exit)| {
            exit.payment.claim_mode == ClaimMode::Automatic && !over_quota[*index]
        });
        let mut statuses = Vec::new();
        if !is_retired && Instant::now() < deadlines.timeout {
            let wait = self.collect_credits(
                &permit,
                automatic.copied().collect(),
                deadlines,
                &mut statuses,
            );
            _ = timeout_at(deadlines.timeout, wait).await;
        }
        statuses.sort_unstable_by_key(|(index, _)| *index);
        let unsettled =
            exits.iter().filter(|exit| statuses.binary_search_by_key(&exit.0, |it| it.0).is_err());
        let reads = unsettled.map(|&(index, exit)| async move {
            let deadline = deadlines.compute_read_deadline();
            (index, self.get_partial_output_status(client, exit, over_quota[index], deadline).await)
        });
        // Boxed, because this rare path would otherwise enlarge every waiting call's future.
        let reads = Vec::from_iter(reads.map(Box::pin));
        statuses.extend(join_all(reads).await);
        statuses
    }

    /// Adds the credits of `pending` to `statuses`, until each exit has an outcome or the chain refuses.
    async fn collect_credits(
        &self,
        permit: &Permit,
        mut pending: Vec<(usize, Exit)>,
        deadlines: Deadlines,
        statuses: &mut Vec<(usize, OutputStatus)>,
    ) {
        while !pending.is_empty() {
            let mode = WaitMode::UntilClaimedOrHeld;
            match self.take_outcomes(permit, &mut pending, mode, deadlines.timeout).await {
                Ok(outcomes) if outcomes.is_empty() => return,
                Ok(outcomes) => {
                    for (index, outcome) in outcomes {
                        statuses.push((
                            index,
                            match outcome {
                                ExitOutcome::Credited(receipt) => OutputStatus::Settled(receipt),
                                ExitOutcome::Returned(receipt) => OutputStatus::Returned(receipt),
                                ExitOutcome::Held | ExitOutcome::Replaced => continue,
                            },
                        ));
                    }
                }
                Err(error) if error.code == ErrorCode::Unavailable.get_name() => {
                    sleep(MIN_REGISTRATION_TIME).await;
                }
                Err(_) => return,
            }
        }
    }
}
