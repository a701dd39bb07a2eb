//! Calls a row unpaid only on the source chain's signature. The look-up's negative answers are a server's word.

use buttonwood_messages::ApiError;
use buttonwood_messages::batch_receipts::MAX_PROVEN_ITEMS;
use buttonwood_protocol::{LookupQuery, TransferId};
use futures::stream::{self, StreamExt, TryStreamExt};

use super::lookup::MAX_CONCURRENT_PROOFS;
use super::name_record::{NameRecord, derive_name_key};
use super::{PaymentStatus, Payout};

impl Payout {
    /// Sets the status of the rows that the look-up has not found. `is_started` is whether it has found
    /// the payout's start, and `may_execute` whether it has found that a signing may be valid.
    pub(super) async fn set_absent_status(&self, is_started: bool, may_execute: bool) {
        let is_unpaid = !may_execute
            && self.outcomes.count_matching(|outcome| !outcome.is_paid()) > 0
            && matches!(Box::pin(self.confirm_absence(is_started)).await, Ok(true));
        let status = if is_unpaid { PaymentStatus::Unpaid } else { PaymentStatus::Unknown };
        self.outcomes.set_unpaid_status(0..self.plan.payments.len(), status);
    }

    /// Returns whether the source signs that no such row has executed, and that no signing of one is valid.
    async fn confirm_absence(&self, is_started: bool) -> Result<bool, ApiError> {
        let (client, plan) = (&self.build_short_deadline_client(), &self.plan);
        let look_up = |transfer_ids: Vec<TransferId>, record_keys| async move {
            let query =
                LookupQuery { sender: self.wallet.get_address(), transfer_ids, record_keys };
            client.look_up_operations(plan.source, &query).await
        };
        let start =
            look_up(vec![plan.derive_name_guard_id()], vec![derive_name_key(&plan.name)]).await?;
        let timestamp_ms = start.certified_timestamp_ms;
        let record = start.records[0].as_ref().map(NameRecord::parse_record).transpose()?;
        if start.heights[0].is_some() && !is_started
            || record.is_some_and(|it| it.digest != plan.digest || it.expiry_ms >= timestamp_ms)
        {
            return Ok(false);
        }
        if !self.may_have_markers() && record.is_none_or(|record| !record.has_position()) {
            // Only the record's guard lets a row execute.
            return Ok(true);
        }
        // Each of these rows may start a part. A signing that is valid after `timestamp_ms` has a marker.
        let mut ids = self.list_open_marker_ids(timestamp_ms);
        for batch in &plan.batches {
            let outcomes = &self.outcomes.lock()[batch.range.clone()];
            let offsets = (0..outcomes.len()).filter(|offset| !outcomes[*offset].is_paid());
            ids.extend(offsets.map(|offset| batch.derive_part_id(offset)));
        }
        let chunks = Vec::from_iter(ids.chunks(MAX_PROVEN_ITEMS).map(<[_]>::to_vec));
        let results = stream::iter(chunks).map(|ids| look_up(ids, Vec::new()));
        let results = results.buffer_unordered(MAX_CONCURRENT_PROOFS);
        results
            .try_all(|result| std::future::ready(result.heights.iter().all(Option::is_none)))
            .await
    }
}
