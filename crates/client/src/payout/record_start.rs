//! Starts a payout on records: takes its name, and then its position among the payouts of its rows.
//!
//! The payouts whose rows are equal but for their references form one list. Two of them have the *same
//! rows* if their references are equal too, or if one has none: that may be one file, run with and
//! without its reference column.
//!
//! The two operations have the transfer ids of the first name guard and the first digest guard of a
//! payout on markers. So of two such payouts with one name or the same payments, only one starts.

use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{
    Action, RecordChange, RecordKey, RecordRunId, TokenId, TransferId, WalletRecord, decode, encode,
};

use super::guards::GuardState;
use super::name_record::{NameRecord, derive_id, derive_name_key, refuse_unknown_record};
use super::plan::{Guard, MAX_BATCH_ROWS};
use super::{Payout, PayoutError, PayoutName};

/// Each step of a start is repeated only after a concurrent run has changed what it read.
const MAX_START_STEPS: usize = 8;

/// What takes a payout's position, as of one read.
#[derive(PartialEq)]
pub(super) struct PositionPlan {
    record: Option<NameRecord>,
    position: u32,
    /// Give a predecessor on markers its position. They execute first, one list after another.
    guard_lists: Vec<Vec<Guard>>,
    transfer_id: TransferId,
    /// All but the change of the name's record.
    changes: Vec<RecordChange>,
}

fn build_label(run_id: [u8; 16]) -> WalletRecord {
    WalletRecord { run_id: RecordRunId(run_id), value: Vec::new() }
}

/// Returns the position that a record of the latest payout holds, or 0 without one.
fn parse_position(latest: Option<&WalletRecord>) -> Result<u32, ApiError> {
    latest.map_or(Ok(0), |record| decode(&record.value).map_err(|_| refuse_unknown_record()))
}

impl Payout {
    /// Returns whether the source has ever had protocol version 1, and so may have payouts on markers.
    pub(super) fn may_have_markers(&self) -> bool {
        let registry = self.client.get_registry();
        let record = registry.get_chain(self.plan.source);
        record.is_none_or(|record| record.upgraded_version != Some(record.admitted_version))
    }

    /// Returns the record of this name, unless other rows, invoices or terms have it.
    pub(super) fn check_name_record(
        &self,
        record: Option<NameRecord>,
    ) -> Result<Option<NameRecord>, PayoutError> {
        match record {
            Some(record) if record.digest != self.plan.digest => {
                Err(PayoutError::NameConflict(self.plan.name.clone()))
            }
            Some(record) if self.invoice_hash.is_some_and(|it| Some(it) != record.invoice_hash) => {
                Err(PayoutError::InvoiceConflict(self.plan.name.clone()))
            }
            Some(NameRecord { terms, .. }) if terms != self.plan.find_terms() => {
                Err(PayoutError::TermsConflict { name: self.plan.name.clone(), terms })
            }
            record => Ok(record),
        }
    }

    /// Returns the operation that creates the name's record. Every run builds the same one.
    pub(super) fn build_name_operation(&self, record: NameRecord) -> (TransferId, Action) {
        let changes = vec![self.build_name_change(None, record.to_initial())];
        let held_token = self.plan.payments[0].token;
        (self.plan.derive_name_guard_id(), Action::SetRecords { held_token, changes })
    }

    /// Fails if the payout has no position, and cannot take one.
    pub(super) async fn plan_position(&self) -> Result<PositionPlan, PayoutError> {
        let (plan, predecessor) = (&self.plan, self.options.repeat_of.as_ref());
        let guard_id = plan.derive_digest_guard_id(predecessor);
        // This precedes the records, which then show whether a payout on records has used the id.
        let is_id_used = self.may_have_markers() && self.has_any_executed(vec![guard_id]).await?;
        let latest_key = RecordKey(derive_id("latest-name-key", plan.digest));
        let id_key = RecordKey(derive_id("guard-id-key", guard_id));
        let predecessor_key = derive_name_key(predecessor.unwrap_or(&plan.name));
        let base_key = RecordKey(derive_id("latest-name-key", plan.base_digest));
        let last_key = RecordKey(derive_id("last-position-key", plan.base_digest));
        let name_key = derive_name_key(&plan.name);
        let keys = [name_key, latest_key, id_key, predecessor_key, base_key, last_key];
        let [record, latest, id_owner, predecessor_record, base_latest, last] =
            self.fetch_records(keys).await?;
        let record =
            self.check_name_record(record.as_ref().map(NameRecord::parse_record).transpose()?)?;
        let last_position = parse_position(last.as_ref())?;
        let mut position = PositionPlan {
            record,
            position: last_position.checked_add(1).ok_or_else(refuse_unknown_record)?,
            guard_lists: Vec::new(),
            transfer_id: guard_id,
            changes: Vec::new(),
        };
        if record.is_some_and(|record| record.has_position()) {
            return Ok(position);
        }
        let mut predecessor_position = 0;
        if let Some(name) = predecessor {
            (predecessor_position, position.guard_lists) =
                self.check_record_predecessor(name, predecessor_record).await?;
        }
        let same_rows_position = match plan.has_references() {
            true => parse_position(latest.as_ref())?.max(parse_position(base_latest.as_ref())?),
            false => last_position,
        };
        // New references may also follow a later payout with other ones, as each month's file does.
        let follows_latest = predecessor_position == same_rows_position
            || predecessor_position > same_rows_position && latest.is_none();
        if !follows_latest || is_id_used && id_owner.is_none() {
            return Err(PayoutError::RepeatedRows);
        }
        if self.may_have_markers() {
            self.find_marker_conflict().await?.map_or(Ok(()), Err)?;
        }
        if id_owner.is_some() {
            // A payout whose rows differ only in their references has that id.
            position.transfer_id =
                TransferId(derive_id("position-id", (plan.name.as_str(), guard_id)));
        }
        let label = WalletRecord { value: encode(&position.position), ..build_label(name_key.0) };
        position.changes = vec![
            // Every start in the list changes this record, so it guards all that was read above.
            RecordChange { key: last_key, expected: last, record: label.clone() },
            RecordChange { key: latest_key, expected: latest, record: label },
            RecordChange { key: id_key, expected: id_owner, record: build_label([0; 16]) },
        ];
        Ok(position)
    }

    /// Returns the position of the payout `name`. If it is on markers, that is 0, and it may still need
    /// the returned guards.
    async fn check_record_predecessor(
        &self,
        name: &PayoutName,
        record: Option<WalletRecord>,
    ) -> Result<(u32, Vec<Vec<Guard>>), PayoutError> {
        let cause = match record.as_ref().map(NameRecord::parse_record).transpose()? {
            _ if *name == self.plan.name => PayoutError::SELF_REPEAT,
            None if self.may_have_markers() => {
                return Ok((0, Box::pin(self.remove_references().check_predecessor(name)).await?));
            }
            Some(record) if record.base_digest == self.plan.base_digest => {
                if record.has_position() {
                    return Ok((record.position, Vec::new()));
                }
                PayoutError::UNPAID_PREDECESSOR
            }
            _ => PayoutError::UNKNOWN_PREDECESSOR,
        };
        Err(PayoutError::InvalidRepeat { name: name.clone(), cause })
    }

    /// Returns the record of the payout once it has its position. If this run takes that, its parts
    /// have up to `part_rows`. The wallet holds every token of the payout.
    pub(super) async fn take_position(&self, part_rows: usize) -> Result<NameRecord, PayoutError> {
        let mut failure: Option<(PositionPlan, ApiError)> = None;
        for _ in 0..MAX_START_STEPS {
            let position = self.plan_position().await?;
            if let Some(record) = position.record.filter(NameRecord::has_position) {
                return Ok(record);
            }
            if let Some((_, error)) = failure.take().filter(|(earlier, _)| *earlier == position) {
                return Err(self.explain_start_error(error));
            }
            let result = match position.record {
                None => self.take_name().await,
                Some(record) => self.submit_position(&position, record, part_rows).await,
            };
            match result {
                Err(error) if error.is_retriable() => return Err(error.into()),
                result => failure = result.err().map(|error| (position, error)),
            }
        }
        let message = "concurrent runs keep changing this payout's records";
        Err(ApiError::new(ErrorCode::Unavailable, message).into())
    }

    /// Only a look-up can tell what a concurrent run on markers has started.
    fn explain_start_error(&self, error: ApiError) -> PayoutError {
        if error.code != ErrorCode::TransferIdConflict || !self.may_have_markers() {
            return error.into();
        }
        let message = "a concurrent run has started a payout with this name or these rows";
        ApiError::new(ErrorCode::Unavailable, message).into()
    }

    async fn take_name(&self) -> Result<(), ApiError> {
        let (plan, held_token) = (&self.plan, self.plan.payments[0].token);
        if self.options.name.is_some() && !self.has_naming_marker().await? {
            self.record_naming(held_token).await?;
        }
        let (transfer_id, action) = self.build_name_operation(NameRecord {
            digest: plan.digest,
            base_digest: plan.base_digest,
            invoice_hash: self.invoice_hash,
            position: 0,
            part_rows: 0,
            is_resized: false,
            expiry_ms: 0,
            terms: plan.find_terms(),
        });
        self.submit_with_renewal(transfer_id, action).await
    }

    /// Uses the id of the naming marker, without a payment.
    async fn record_naming(&self, held_token: TokenId) -> Result<(), ApiError> {
        let (key, record) = (RecordKey(derive_id("naming-key", ())), build_label([0; 16]));
        let changes = vec![RecordChange { key, expected: None, record }];
        let (transfer_id, _) = self.plan.build_naming_marker(held_token);
        match self
            .submit_with_renewal(transfer_id, Action::SetRecords { held_token, changes })
            .await
        {
            // A concurrent payout of another token has used it.
            Err(error) if error.code == ErrorCode::TransferIdConflict => Ok(()),
            result => result,
        }
    }

    async fn submit_position(
        &self,
        position: &PositionPlan,
        record: NameRecord,
        part_rows: usize,
    ) -> Result<(), ApiError> {
        for guards in &position.guard_lists {
            if !self.submit_guards(guards.clone()).await? {
                return Err(ApiError::new(ErrorCode::TransferIdConflict, guards[0].0));
            }
        }
        let part_rows = part_rows.min(MAX_BATCH_ROWS) as u8;
        let next = NameRecord { position: position.position, part_rows, ..record };
        let mut changes = position.changes.clone();
        changes.push(self.build_name_change(Some(record), next));
        let action = Action::SetRecords { held_token: self.plan.payments[0].token, changes };
        self.submit_with_renewal(position.transfer_id, action).await
    }

    /// Returns whether a run on markers has left any trace of this name, or of these payments under it.
    pub(super) async fn has_started_on_markers(&self) -> Result<bool, ApiError> {
        let payout = self.remove_references();
        let guards = payout.plan.build_name_guards(&payout.plan.name);
        if payout.look_up_guards(guards).await? != GuardState::Absent {
            return Ok(true);
        }
        // A recovery may have voided the guards of paid rows.
        payout.look_up_batches(false).await?;
        Ok(payout.outcomes.count_matching(|outcome| outcome.is_paid()) > 0)
    }
}
