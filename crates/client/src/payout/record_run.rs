//! The look-up and the start of a run on records, and the choice between records and markers.

use std::collections::BTreeMap;

use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{Amount, OperationError, OutputTerms, RegistryVersion, TokenId};

use super::name_record::NameRecord;
use super::run::PayoutRun;
use super::{Payout, PayoutError};

/// What a look-up has found of a payout on records.
pub(super) struct RecordState {
    record: Option<NameRecord>,
    /// Whether an earlier run's signing of a row may still execute.
    may_execute: bool,
    /// Whether a signing from before a recovery may be valid.
    is_key_recent: bool,
}

fn report_delay(cause: &str) -> PayoutError {
    ApiError::new(ErrorCode::Unavailable, cause).into()
}

impl Payout {
    /// A payout keeps the form in which it started, and a new one uses records if its chain has them.
    pub(super) async fn is_on_records(&self) -> Result<bool, PayoutError> {
        self.check_upgrades().await?;
        if !self.client.get_registry().is_chain_upgraded(self.plan.source) {
            return Ok(false);
        }
        // The traces may be those of a concurrent run on records, so the record is read again.
        let is_on_records = !self.may_have_markers()
            || self.fetch_name_record().await?.is_some()
            || !Box::pin(self.has_started_on_markers()).await?
            || self.fetch_name_record().await?.is_some();
        if !is_on_records && self.plan.find_terms().is_returnable() {
            let (name, terms) = (self.plan.name.clone(), OutputTerms::Final);
            return Err(PayoutError::TermsConflict { name, terms });
        }
        match is_on_records || !self.plan.has_references() {
            true => Ok(is_on_records),
            // Its rows were paid without these references.
            false => Err(PayoutError::NameConflict(self.plan.name.clone())),
        }
    }

    /// Fails unless both chains of each row that is returnable or has a reference are upgraded, and the
    /// wallet's key can spend on the source.
    pub(super) async fn check_upgrades(&self) -> Result<(), ApiError> {
        self.client.check_key_support(&self.wallet.get_wallet_key(), self.plan.source).await?;
        let find_chain = || {
            let registry = self.client.get_registry();
            let rows = self.plan.payments.iter().filter(|row| !row.is_plain());
            let mut chains = rows.flat_map(|row| [self.plan.source, row.destination]);
            chains.find(|chain| !registry.is_chain_upgraded(*chain))
        };
        if find_chain().is_some() {
            self.client.fetch_latest_registry().await?;
        }
        find_chain().map_or(Ok(()), |chain| Err(OperationError::NotUpgraded(chain).into()))
    }

    /// Returns when the payout started, if it has. The receipt proves what the record says of its rows.
    pub(super) async fn fetch_record_start_ms(&self) -> Result<Option<u64>, PayoutError> {
        let Some(record) = self.check_name_record(self.fetch_name_record().await?)? else {
            if self.options.name.is_none() && self.has_naming_marker().await? {
                return Err(PayoutError::NameRequired);
            }
            return Ok(None);
        };
        let (transfer_id, action) = self.build_name_operation(record);
        let receipt = self.find_receipt(transfer_id).await?;
        let receipt =
            receipt.ok_or_else(|| report_delay("a recovery has voided the payout's record"))?;
        self.check_receipt(&receipt, transfer_id, action)?;
        Ok(Some(receipt.certificate.header.timestamp_ms))
    }

    /// `key_version` and `balances` were read before the call.
    pub(super) async fn fetch_record_run(
        &self,
        key_version: RegistryVersion,
        balances: Result<BTreeMap<TokenId, Amount>, ApiError>,
    ) -> Result<PayoutRun<'_>, PayoutError> {
        let is_key_recent = !matches!(self.is_key_recent(key_version).await, Ok(false));
        let start_time_ms = self.fetch_record_start_ms().await?;
        let (mut record, mut may_execute) = (None, false);
        if start_time_ms.is_some() {
            // In this order, a signing that has expired is among the rows if it has executed.
            let source_time_ms = self.fetch_source_header(&self.client).await?.timestamp_ms;
            record = self.check_name_record(self.fetch_name_record().await?)?;
            may_execute = record.is_some_and(|record| record.expiry_ms >= source_time_ms);
        }
        if record.is_some_and(|record| record.has_position()) {
            self.look_up_batches(true).await?;
            self.look_up_credits().await;
        } else {
            self.plan_position().await?;
        }
        // A proof may have shown a recovery that the registry lacked.
        let is_key_recent = is_key_recent || self.get_key_version() != key_version;
        may_execute |= is_key_recent;
        self.set_absent_status(start_time_ms.is_some(), may_execute).await;
        let records = Some(RecordState { record, may_execute, is_key_recent });
        Ok(PayoutRun { records, ..PayoutRun::new(self, key_version, start_time_ms, balances) })
    }

    /// Returns the record under which the run pays. The wallet has a balance of `held_token`.
    pub(super) async fn start_record_run(
        &self,
        state: &RecordState,
        held_token: TokenId,
    ) -> Result<NameRecord, PayoutError> {
        let exit_limit = self.compute_exit_limit();
        let record = match state.record.filter(NameRecord::has_position) {
            Some(record) => record,
            None if state.is_key_recent && self.may_have_markers() => {
                return Err(report_delay(
                    "the aggregator's key may have changed in the last 6 minutes, so rows that a run \
                     signed before this chain's upgrade and a recovery could still execute",
                ));
            }
            None => {
                let record = self.take_position(exit_limit).await?;
                if self.may_have_markers() && self.find_marker_conflict().await?.is_some() {
                    return Err(report_delay(
                        "a concurrent run has resumed a payout with these rows",
                    ));
                }
                record
            }
        };
        if record.is_resized && state.is_key_recent {
            return Err(report_delay(
                "the aggregator's key may have changed in the last 6 minutes, and rows that were \
                 signed before that could overlap this run's",
            ));
        }
        let mut batches = self.plan.batches.iter();
        let is_too_large = |batch| {
            self.outcomes.find_unpaid_offsets(batch).is_some_and(|it| it.len() > exit_limit)
        };
        if usize::from(record.part_rows) <= exit_limit || !batches.any(is_too_large) {
            return Ok(record);
        }
        if state.may_execute || state.record != Some(record) {
            return Err(report_delay(&format!(
                "the rows in each operation are now limited to {exit_limit}, and an earlier run's \
                 larger operations can execute for up to 5 minutes"
            )));
        }
        let resized = NameRecord { part_rows: exit_limit as u8, is_resized: true, ..record };
        self.replace_name_record(record, resized, held_token).await?;
        Ok(resized)
    }
}
