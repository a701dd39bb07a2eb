//! Submits a payout's unpaid batches, within its chain's exit quota and outflow limits.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{
    Action, Amount, ChainId, OperationReceipt, RegistryVersion, TokenId, TransferId, WalletState,
};
use futures::FutureExt;
use futures::channel::mpsc::UnboundedSender;
use futures::future::join;
use futures::stream::{self, StreamExt};
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::task::coop::unconstrained;
use tokio::time::{Instant, timeout};

use super::Payout;
use super::error_scope::ErrorScope;
use super::expiry_markers::{RunMarkers, SigningLog};
use super::name_record::NameRecord;
use super::plan::{Batch, MAX_BATCH_ROWS};

const MAX_SUBMITTED_ROWS: usize = 10_000;
/// The quota refills for all exits in flight within this time, so that none times out.
const MAX_QUOTA_WAIT_SECONDS: u32 = 10;
/// Bounds how long a destination that is down delays a part.
const POLICY_RECHECK_TIMEOUT: Duration = Duration::from_secs(1);
/// After a failed read, a destination's policy is not read again for this long.
const POLICY_RETRY_INTERVAL: Duration = Duration::from_secs(10);

fn needs_later_signing(error: &ApiError) -> bool {
    error.code == ErrorCode::Expired || error.find_refusal_time_ms().is_some()
}

/// How a run divides batches into parts.
#[derive(Clone, Copy)]
pub(super) enum PartSize {
    /// On markers: as the quota allows, up to `max_rows`.
    ByQuota {
        max_rows: usize,
        needs_single_row_marker: bool,
    },
    Recorded(NameRecord),
}

impl Payout {
    /// Returns the most exits that may be in flight, which is at least 1.
    pub(super) fn compute_exit_limit(&self) -> usize {
        let (registry, source) = (self.client.get_registry(), self.plan.source);
        let mut quota = registry.get_chain(source).map(|it| it.quota).unwrap_or_default();
        quota.burst_seconds = quota.burst_seconds.min(MAX_QUOTA_WAIT_SECONDS);
        let burst_exits = quota.get_burst_exits().min(MAX_SUBMITTED_ROWS as u64) as usize;
        let rules = registry.build_chain_rules(source, registry.get_version());
        let row_limits = (rules.outflow_limits.iter())
            .filter_map(|(&token, limit)| self.count_rows_within(token, limit.capacity));
        row_limits.fold(burst_exits, usize::min).max(1)
    }

    /// Returns how many of the largest exits of `token` add up to at most `capacity`, unless all do.
    fn count_rows_within(&self, token: TokenId, capacity: Amount) -> Option<usize> {
        let exits = self.plan.payments.iter().filter(|it| it.destination != self.plan.source);
        let mut amounts = Vec::from_iter(exits.filter(|it| it.token == token).map(|it| it.amount));
        amounts.sort_unstable();
        let mut remainder = Some(capacity);
        amounts.iter().rev().position(|&amount| {
            remainder = remainder.and_then(|remainder| remainder.checked_sub(amount));
            remainder.is_none()
        })
    }

    /// [`Self::submit_action`] for an id of which a concurrent run may have had a later signing refused.
    pub(super) async fn submit_with_renewal(
        &self,
        transfer_id: TransferId,
        action: Action,
    ) -> Result<(), ApiError> {
        match self.submit_action(transfer_id, action.clone()).await {
            Err(error) if needs_later_signing(&error) => {
                self.submit_action(transfer_id, action).await
            }
            result => result,
        }
        .map(drop)
    }

    /// Signs anew, so that the refusal of an earlier run does not cover this attempt.
    pub(super) async fn submit_action(
        &self,
        transfer_id: TransferId,
        action: Action,
    ) -> Result<OperationReceipt, ApiError> {
        let signed =
            self.client.sign_unchecked(&*self.wallet, self.plan.source, transfer_id, action);
        self.client.submit(signed.await?).await
    }

    /// Passes each executed withdrawal to `sent_parts`. An error stops the rows in its
    /// [`ErrorScope`], and the retirement of the aggregator's key of `key_version` stops all. It waits
    /// for the operations in flight.
    pub(super) async fn submit_unpaid_batches(
        &self,
        key_version: RegistryVersion,
        part_size: PartSize,
        skipped_destinations: &BTreeSet<ChainId>,
        sent_parts: Option<UnboundedSender<Batch>>,
    ) -> Result<(), ApiError> {
        let (batches, exit_limit) = (&self.plan.batches, self.compute_exit_limit());
        let (first_error, sent_parts) = (&Mutex::new(None), &sent_parts);
        let (max_part_rows, log) = match part_size {
            PartSize::ByQuota { max_rows, needs_single_row_marker } => {
                let marked_size = if needs_single_row_marker { 1 } else { exit_limit };
                let splits_batch = batches.iter().any(|batch| batch.range.len() > marked_size);
                (max_rows.min(exit_limit), SigningLog::Markers(splits_batch.then_some(marked_size)))
            }
            PartSize::Recorded(record) => (record.part_rows.into(), SigningLog::Record(record)),
        };
        let markers = &RunMarkers::new(log, self.wallet.get_max_pending_signings());
        let (first_refusal, failed_reads) = (&Mutex::new(None), &Mutex::default());
        // By token, and by whether the rows are local.
        let token_errors = &Mutex::new(BTreeMap::<(TokenId, bool), ApiError>::new());
        let is_sender_blocked = &OnceCell::new();
        // Otherwise another run's part could cover both a skipped row and the rows after it.
        let can_skip_rows =
            matches!(part_size, PartSize::Recorded(record) if record.part_rows == 1);
        let submit_batch = |index: usize| async move {
            let (batch, mut min_offset) = (&batches[index], 0);
            let is_local = batch.destination == self.plan.source;
            while let Some(offsets) = self.outcomes.find_unpaid_offsets_from(batch, min_offset)
                && first_error.lock().is_none()
                && self.get_key_version() == key_version
            {
                let max_row_count = max_part_rows.min(offsets.len());
                let part = batch.build_part(offsets.start, max_row_count);
                let rows = &self.plan.payments[part.range.clone()];
                let token_error = rows
                    .iter()
                    .find_map(|row| token_errors.lock().get(&(row.token, is_local)).cloned());
                let refusal = match token_error {
                    None => Box::pin(self.find_new_refusal(&part, failed_reads)).await,
                    error => error,
                };
                let error = match refusal {
                    Some(error) => {
                        self.outcomes.record_error(part.range, &error);
                        error
                    }
                    None => match self
                        .submit_part(batch, offsets.start, max_row_count, markers, key_version)
                        .await
                    {
                        Ok(part) => {
                            if let Some(sender) = sent_parts.as_ref().filter(|_| !is_local) {
                                sender.unbounded_send(part).ok();
                            }
                            continue;
                        }
                        Err(error) => {
                            let keys = [(rows[0].token, false), (rows[0].token, true)];
                            let keys = match Box::pin(self.find_error_scope(
                                &part,
                                &error,
                                is_sender_blocked,
                            ))
                            .await
                            {
                                ErrorScope::Part => &[],
                                ErrorScope::TokenExits => &keys[..1],
                                ErrorScope::Token => &keys[..],
                                ErrorScope::Run => {
                                    first_error.lock().get_or_insert(error);
                                    break;
                                }
                            };
                            token_errors
                                .lock()
                                .extend(keys.iter().map(|key| (*key, error.clone())));
                            error
                        }
                    },
                };
                first_refusal.lock().get_or_insert(error);
                min_offset = if can_skip_rows { offsets.start + 1 } else { batch.range.len() };
            }
        };
        let (local, mut remote) = self.plan.partition_batches();
        remote.retain(|index| !skipped_destinations.contains(&batches[*index].destination));
        let max_row_count = remote.iter().map(|index| batches[*index].range.len()).max();
        let batch_limit =
            (exit_limit / max_row_count.unwrap_or(MAX_BATCH_ROWS).min(max_part_rows)).max(1);
        let [local_limit, batch_limit] = [MAX_SUBMITTED_ROWS, batch_limit]
            .map(|it| it.min(self.wallet.get_max_pending_signings()));
        // Unless they are boxed, the compiler cannot prove that they are `Send`.
        let submissions = join(
            stream::iter(local).for_each_concurrent(local_limit, submit_batch).boxed(),
            stream::iter(remote).for_each_concurrent(batch_limit, submit_batch).boxed(),
        );
        // Tokio's budget lets a task advance 128 futures a poll, and wakes the rest in reverse order.
        // Those in the middle would not advance until the payout ends, and would time out.
        unconstrained(submissions).await;
        first_error.lock().take().or(first_refusal.lock().take()).map_or(Ok(()), Err)
    }

    /// Returns what `error`, with which `part` has failed, stops. `is_sender_blocked` caches one read.
    async fn find_error_scope(
        &self,
        part: &Batch,
        error: &ApiError,
        is_sender_blocked: &OnceCell<bool>,
    ) -> ErrorScope {
        let read_sender = || async {
            let sender = [self.wallet.get_address()];
            let result = self.client.get_wallet_states(self.plan.source, &sender).await;
            !result.is_ok_and(|it| it.states != [WalletState::Blocked])
        };
        if error.code == ErrorCode::WalletBlocked
            && *is_sender_blocked.get_or_init(read_sender).await
        {
            return ErrorScope::Run;
        }
        let rows = &self.plan.payments[part.range.clone()];
        let has_several_tokens = rows.iter().any(|row| row.token != rows[0].token);
        match ErrorScope::from_code(error.code) {
            // The error does not say which of them it concerns.
            ErrorScope::Token | ErrorScope::TokenExits if has_several_tokens => ErrorScope::Part,
            scope => scope,
        }
    }

    /// Returns the final error of a destination that no longer accepts `part`. One that does not
    /// answer is judged by its last answer. `failed_reads` has the time of each such read.
    async fn find_new_refusal(
        &self,
        part: &Batch,
        failed_reads: &Mutex<BTreeMap<ChainId, Instant>>,
    ) -> Option<ApiError> {
        let failed_at = failed_reads.lock().get(&part.destination).copied();
        if part.destination == self.plan.source {
            return None;
        }
        let payments = &self.plan.payments[part.range.clone()];
        let find_last_refusal =
            || self.client.check_last_policies(self.plan.source, payments).err();
        if failed_at.is_some_and(|time| time.elapsed() < POLICY_RETRY_INTERVAL) {
            return find_last_refusal();
        }
        let check = self.client.check_destinations(self.plan.source, payments);
        match timeout(POLICY_RECHECK_TIMEOUT, check).await {
            Ok(Ok(())) => None,
            Ok(Err(error)) if !error.is_retriable() => Some(error),
            _ => {
                failed_reads.lock().insert(part.destination, Instant::now());
                find_last_refusal()
            }
        }
    }

    /// Returns the part of `batch` at `offset` as it has executed, in this run or a concurrent one.
    async fn submit_part(
        &self,
        batch: &Batch,
        offset: usize,
        max_row_count: usize,
        markers: &RunMarkers,
        key_version: RegistryVersion,
    ) -> Result<Batch, ApiError> {
        let mut part = batch.build_part(offset, max_row_count);
        let mut is_first_signing = true;
        let result = loop {
            let submission = async {
                let signed = self.sign_part(&mut part, markers).await?;
                // The marker's receipt may have shown a recovery, which can void the earlier parts.
                if self.get_key_version() != key_version {
                    return Err(ApiError::new(
                        ErrorCode::Unavailable,
                        "the aggregator's key has changed",
                    ));
                }
                self.client.submit(signed).await
            };
            match submission.await {
                Err(error) if is_first_signing && needs_later_signing(&error) => {}
                result => break result,
            }
            is_first_signing = false;
        };
        let error = match result {
            Ok(receipt) => return self.accept_part(batch, &part, &receipt).await.map(|()| part),
            Err(error) => error,
        };
        // A run that saw another quota has paid a part of another size, or a concurrent one has
        // left no balance for the marker.
        if matches!(error.code, ErrorCode::TransferIdConflict | ErrorCode::InsufficientBalance)
            && let Some(executed_part) = self.look_up_part(batch, offset).await?
        {
            return Ok(executed_part);
        }
        // The status stays unknown after a final error too: it does not cover another run's signing.
        self.outcomes.record_error(part.range, &error);
        Err(error)
    }
}
