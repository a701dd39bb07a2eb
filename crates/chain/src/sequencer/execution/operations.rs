//! Decides about wallet operations: a repeat, a refusal, or a new item of the draft.

use buttonwood_messages::chain::ClientId;
use buttonwood_messages::signed_answers::MAX_REFUSAL_EXTENSION_MS;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{Action, Address, Height, LedgerError, LedgerState, TokenId};
use buttonwood_storage::IdMatch;

use super::Execution;
use super::draft::REFUSAL_BYTES;
use crate::sequencer::job::{
    CheckedOperation, OperationDecisions, OperationJob, PendingReply, VerifiedOperation,
};
use crate::state::tables::ItemLocation;

/// Yields the key of the balance that each output of `operations` debits.
pub fn iterate_debited_keys(
    operations: &[CheckedOperation],
) -> impl Iterator<Item = (Address, TokenId)> {
    operations.iter().flatten().flat_map(|verified| {
        let outputs = verified.signed.operation.get_outputs().iter();
        outputs.map(|output| (output.get_payer(verified.hashes.sender), output.token))
    })
}

impl Execution<'_> {
    /// Returns the job if some of its operations have to wait for the next draft.
    pub(super) fn add_operations(
        &mut self,
        mut job: OperationJob<CheckedOperation>,
    ) -> Option<OperationJob<CheckedOperation>> {
        job.decisions.results.reserve_exact(job.operations.len());
        self.executor.ledger.cache.warm_entries(iterate_debited_keys(job.operations.as_slice()));
        while let Some(next) = job.operations.as_slice().first() {
            let operation = next.as_ref().ok().map(|verified| &verified.signed);
            if !self.executor.draft.has_room_for_operation(operation) {
                return Some(job);
            }
            let count_before = self.executor.draft.content.operations.len();
            let result = job.operations.next()?.and_then(|verified| {
                let content = (verified.signed.operation.transfer_id, verified.hashes);
                let result = match (self.find_exact_match(&verified), &verified.applied_match) {
                    (Some(location), _) => Ok(location),
                    (None, IdMatch::Candidates(locations))
                        if locations.iter().any(|it| it.height > job.decisions.searched_height) =>
                    {
                        Err(job.decisions.defer_operation(verified))
                    }
                    (None, _) if !job.decisions.deferred_operations.is_empty() => {
                        Err(job.decisions.defer_operation(verified))
                    }
                    (None, _) => self.add_operation(job.client, verified, &mut job.decisions),
                };
                let height = match &result {
                    Ok(location) => location.height,
                    Err(error) if error.is_retriable() => Height(0),
                    Err(_) => self.executor.draft.content.height,
                };
                job.decisions.required_height = job.decisions.required_height.max(height);
                Ok((result?, content))
            });
            job.decisions.results.push(result);
            let content = &mut self.executor.draft.content;
            if let Some(executed) = content.operations.get(count_before) {
                job.decisions.executed_count += 1;
                job.decisions.executed_signature_cost += executed.compute_signature_cost();
                content.first_received_at.get_or_insert(job.received_at);
            }
        }
        if let Some(sender) = job.decisions.execution_sender.take()
            && job.decisions.find_retriable_error().is_none()
        {
            sender.send(job.decisions.executed_signature_cost).ok();
        }
        let mut height = job.decisions.required_height;
        if !job.decisions.deferred_operations.is_empty() {
            // The call resolves them now, so that they can join this draft. It then waits for the certificate itself.
            self.executor.draft.status.has_work |= height == self.executor.draft.content.height;
            height = Height(0);
        }
        self.add_reply(height, PendingReply::Operations(job.reply, Ok(job.decisions)));
        None
    }

    /// Returns the location of the operation that has this transfer id, if that needs no confirmation.
    fn find_exact_match(&self, verified: &VerifiedOperation) -> Option<ItemLocation> {
        let key = verified.get_key();
        match verified.applied_match {
            IdMatch::Exact(location) => Some(location),
            _ => self.executor.iterate_overlays().find_map(|overlay| overlay.find_operation(&key)),
        }
    }

    /// Adds an operation whose transfer id is new, and returns its location.
    fn add_operation(
        &mut self,
        client: ClientId,
        verified: VerifiedOperation,
        decisions: &mut OperationDecisions,
    ) -> Result<ItemLocation, ApiError> {
        let (key, operation, time) =
            (verified.get_key(), &verified.signed.operation, self.rules.time);
        // Neither time ever decreases, so an expiry is final without a record.
        let time_ms = self.executor.draft.content.timestamp_ms.max(time.confirmed_ms);
        let max_refused_ms = operation.valid_until_ms.saturating_add(MAX_REFUSAL_EXTENSION_MS);
        let refused_ms = decisions.refuse_until_ms.clamp(operation.valid_until_ms, max_refused_ms);
        let result = (decisions.undecided_operations)
            .check_order(verified.hashes.sender, &operation.action)
            .and_then(|()| operation.check_expiry(time_ms).map_err(ApiError::from))
            .and_then(|()| self.executor.refusals.check_signing(&key, operation.valid_until_ms))
            .and_then(|()| {
                // The next certificate brings a later time.
                let expiry = time.check_expiry_is_known(operation.valid_until_ms);
                expiry.inspect_err(|_| self.executor.draft.status.has_work = true)
            })
            .and_then(|()| {
                self.executor.refusals.check_revived_records(&key, operation.valid_until_ms)
            })
            .and_then(|()| self.executor.refusals.fence.check_operation(operation))
            .and_then(|()| decisions.registry_error.clone().map_or(Ok(()), Err));
        let is_checked = result.is_ok();
        let error = match result.and_then(|()| self.execute_operation(client, &verified)) {
            Ok(()) => {
                let exit_count = operation.get_outputs().len() as u64;
                self.executor.quota_queue.record_exits(client, exit_count);
                self.record_execution_time();
                return Ok(self.executor.draft.push_operation(verified));
            }
            Err(error) if error.is_retriable() => error,
            Err(error) if is_checked => {
                self.record_refusal(client, &verified, (refused_ms, time_ms), error)
            }
            // The signing has expired or has a record, which may not cover the later ones.
            Err(error)
                if refused_ms > operation.valid_until_ms
                    && refused_ms >= time_ms
                    && self.executor.refusals.check_signing(&key, refused_ms).is_ok() =>
            {
                let error = ApiError::from_recorded_refusal(error.code, refused_ms);
                self.record_refusal(client, &verified, (refused_ms, time_ms), error)
            }
            Err(error) => error,
        };
        if error.is_retriable() {
            decisions.mark_undecided(&verified, &error);
        }
        Err(error)
    }

    /// Refuses the signings of a transfer id up to `refused_ms`. Returns `error`, or a retriable one.
    fn record_refusal(
        &mut self,
        client: ClientId,
        verified: &VerifiedOperation,
        (refused_ms, time_ms): (u64, u64),
        error: ApiError,
    ) -> ApiError {
        self.executor.draft.content.byte_count += REFUSAL_BYTES;
        let (signing, is_funded) =
            ((verified.get_key(), refused_ms), self.is_sender_funded(verified));
        self.executor.refusals.record_refusal(client, is_funded, signing, error, time_ms)
    }

    /// Returns whether the sender holds the first token that it pays, or is the authority that the action needs.
    fn is_sender_funded(&mut self, verified: &VerifiedOperation) -> bool {
        let sender = verified.hashes.sender;
        if verified.signed.operation.is_sweep() {
            return sender == self.executor.token_authority;
        }
        let token = match &verified.signed.operation.action {
            Action::Withdraw { outputs } => outputs.first().map(|output| output.token),
            Action::Transfer { token, .. }
            | Action::TransferWithReference { token, .. }
            | Action::SetRecords { held_token: token, .. } => Some(*token),
            Action::Issue { .. }
            | Action::SetTokenAuthority { .. }
            | Action::SetWallet { .. }
            | Action::RequireOpenWallets { .. } => {
                return sender == self.executor.token_authority;
            }
        };
        token.is_some_and(|token| self.open_ledger().state.get_balance(sender, token).0 > 0)
    }

    /// Every check here depends on state that can change.
    fn execute_operation(
        &mut self,
        client: ClientId,
        verified: &VerifiedOperation,
    ) -> Result<(), ApiError> {
        let (sender, operation) = (verified.hashes.sender, &verified.signed.operation);
        operation.validate(operation.chain, self.rules.registry.get_chain_count())?;
        self.rules.registry.check_open_destinations(operation)?;
        let registry_version = self.executor.draft.content.registry_version;
        self.rules.registry.check_upgrades(&verified.signed, registry_version)?;
        let timestamp_ms = self.executor.draft.content.timestamp_ms;
        if let Err(error) =
            self.executor.outflows.check_outputs(operation.get_outputs(), timestamp_ms)
        {
            // A withdrawal that cannot be paid does not wait for the limit.
            self.open_ledger().check_withdrawal(sender, operation)?;
            return Err(error.into());
        }
        let draft = &mut self.executor.draft;
        if draft.outflow_limit_count > 0
            && !operation.get_outputs().is_empty()
            && !draft.limit_timestamp_for_withdrawal()
        {
            // This draft's certificate raises the limit.
            draft.status.has_work = true;
            let message = "the chain has outflow limits, and takes withdrawals again once an epoch \
                           with a recent timestamp is certified";
            return Err(ApiError::new(ErrorCode::Unavailable, message));
        }
        self.check_quota(client, operation.get_outputs().len() as u64)?;
        if let Action::Issue { operation: issue, .. } = operation.action
            && sender == self.executor.token_authority
        {
            let (index, amount) = issue.get_issuance();
            issue.apply(self.open_ledger().state.get_supply(index)).map_err(LedgerError::from)?;
            self.reserve_holding(TokenId { issuer: operation.chain, index }, amount)?;
        }
        self.open_ledger().apply_operation(sender, operation, timestamp_ms)?;
        self.executor.outflows.add_outputs(operation.get_outputs());
        if let Some(authority) = operation.action.get_new_authority() {
            self.executor.token_authority = authority;
        }
        Ok(())
    }

    fn check_quota(&mut self, client: ClientId, output_count: u64) -> Result<(), ApiError> {
        let record = self.rules.registry.get_chain(self.executor.chain);
        let quota = record.expect("the chain was in the registry at start").quota;
        let burst_exits = quota.get_burst_exits();
        if output_count > burst_exits {
            let message = format!(
                "the withdrawal has {output_count} outputs, but the chain's quota allows {burst_exits} at once"
            );
            return Err(ApiError::new(ErrorCode::RequestTooLarge, message));
        }
        let (draft, queue) = (&mut self.executor.draft, &mut self.executor.quota_queue);
        let free_count = self.available_exits.saturating_sub(draft.content.exit_count);
        if output_count > free_count.saturating_sub(queue.get_reserved_count(client)) {
            if output_count <= free_count {
                queue.record_unused_quota(free_count, quota, self.now);
            }
            queue.record_refusal(client, output_count, quota, self.now);
            // The next certificate brings the bucket's new level.
            (draft.status.has_work, draft.status.is_quota_exhausted) = (true, true);
            let message = "the chain has used up its exit quota, which refills every second";
            return Err(ApiError::new(ErrorCode::QuotaExceeded, message));
        }
        Ok(())
    }
}
