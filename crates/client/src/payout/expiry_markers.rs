//! Records on the source chain until when a payout's signed operations can execute.
//!
//! Checkpoint time is divided into periods. A run sends a row's signing only after the *expiry
//! marker* of the period in which it expires has executed: a self-transfer whose id derives from
//! the payout and that period. So a look-up on any machine can tell that no signing is still valid.
//!
//! After a recovery, a pending part overlaps another run's pending part of a larger size. So a run
//! that sends single rows because it cannot read the key's age first executes the *single-row
//! marker*, and then reads the expiry markers. Every other run executes its expiry marker, and then
//! reads the single-row marker. At least one of two runs thus sees the other, and sends no row.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{
    EpochHeader, Height, Operation, RegistryVersion, SignedOperation, TokenId, TransferId,
};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::Payout;
use super::plan::Batch;
use crate::failure::Failure;
use crate::{Client, DEFAULT_OPERATION_LIFETIME};

/// A change hides the markers of runs in flight.
const PERIOD_MS: u64 = 120_000;
/// With the rest of its period, this is at most [`DEFAULT_OPERATION_LIFETIME`].
const ROW_LIFETIME: Duration = Duration::from_secs(180);
/// Far above a signing's lifetime plus the lag of a header's timestamp.
const LOOKAHEAD_PERIOD_COUNT: u64 = 30;
/// Release 0.2.0 executes no marker, and a recovery can void one. A run signs its next rows once an
/// operation is certified, which is taken to be within a minute of that epoch's timestamp.
const UNMARKED_SIGNING_LIFETIME_MS: u64 = DEFAULT_OPERATION_LIFETIME.as_millis() as u64 + 60_000;

/// By period, the result of a run's one submission of that marker.
pub(super) type MarkerResults = Mutex<BTreeMap<u64, Arc<OnceCell<Result<(), ApiError>>>>>;

/// Returns the periods of the signings that an epoch with `timestamp_ms` can execute.
fn list_open_periods(timestamp_ms: u64) -> RangeInclusive<u64> {
    let first_period = timestamp_ms / PERIOD_MS;
    first_period..=first_period + LOOKAHEAD_PERIOD_COUNT
}

impl Payout {
    /// Signs `part` anew, and returns once the marker of that signing has executed.
    pub(super) async fn sign_part(
        &self,
        part: &Batch,
        max_part_rows: usize,
        markers: &MarkerResults,
    ) -> Result<SignedOperation, ApiError> {
        let (Self { client, plan, .. }, transfer_id) = (self, part.transfer_id);
        let default_ms = client.compute_valid_until_ms(ROW_LIFETIME).await?;
        let max_ms = client.compute_valid_until_ms(2 * DEFAULT_OPERATION_LIFETIME).await?;
        let valid_until_ms =
            client.signing_times.lock().choose_next_ms(transfer_id, default_ms).min(max_ms);
        let period = valid_until_ms / PERIOD_MS;
        // After a conflict, a concurrent run has recorded it with another token.
        let submit_marker = || async {
            let marker = plan.build_expiry_marker(period, plan.payments[part.range.start].token);
            Box::pin(self.submit_guards(vec![marker])).await?;
            if max_part_rows > 1 && Box::pin(self.find_single_row_marker()).await?.is_some() {
                let message =
                    "a concurrent run has limited this payout to one row in each operation";
                return Err(ApiError::new(ErrorCode::Unavailable, message));
            }
            Ok(())
        };
        let result = markers.lock().entry(period).or_default().clone();
        result.get_or_init(submit_marker).await.clone()?;
        let (chain, action) = (plan.source, plan.build_action(part));
        let operation = Operation { chain, transfer_id, valid_until_ms, action };
        Ok(self.wallet.sign_operation(client.get_network_id(), operation))
    }

    /// Returns the header of the source's latest certified epoch.
    pub(super) async fn fetch_source_header(
        &self,
        client: &Client,
    ) -> Result<EpochHeader, ApiError> {
        let plan = &self.plan;
        // The latest epoch of a paused chain has no certificate.
        Ok(if client.is_chain_paused(plan.source) {
            let status = client.get_network_status().await?;
            let source = status.chains.get(plan.source.0 as usize).ok_or_else(|| {
                Failure::from_invalid_response("the network's status lacks the source").error
            })?;
            source.header.clone()
        } else {
            client.get_certificate(plan.source, None).await?.header.clone()
        })
    }

    /// Returns the height of the epoch that has executed the single-row marker.
    pub(super) async fn find_single_row_marker(&self) -> Result<Option<Height>, ApiError> {
        let (id, _) = self.plan.build_single_row_marker(self.plan.payments[0].token);
        let items = self
            .client
            .prove_operations(self.plan.source, self.wallet.get_address(), &[id])
            .await?;
        Ok(items[0].map(|item| item.height))
    }

    /// Fails while a signing of a run that has not seen the marker can execute.
    pub(super) async fn execute_single_row_marker(&self, token: TokenId) -> Result<(), ApiError> {
        // After a conflict, a concurrent run has recorded it with another token.
        self.submit_guards(vec![self.plan.build_single_row_marker(token)]).await?;
        let marker_height = self.find_single_row_marker().await?;
        let ids =
            self.list_open_marker_ids(self.fetch_source_header(&self.client).await?.timestamp_ms);
        let items =
            self.client.prove_operations(self.plan.source, self.wallet.get_address(), &ids).await?;
        if marker_height.is_some_and(|height| items.iter().flatten().all(|it| it.height > height)) {
            return Ok(());
        }
        let message = "another run's operations with several rows can execute for up to 5 minutes";
        Err(ApiError::new(ErrorCode::Unavailable, message))
    }

    /// Returns whether the aggregator's key of `key_version` is so recent that a recovery may have
    /// left a valid signing, whose earlier parts and marker are void. Nothing on the chain shows that
    /// signing. The certificates that this reads may be in an object store.
    pub(super) async fn is_key_recent(
        &self,
        key_version: RegistryVersion,
    ) -> Result<bool, ApiError> {
        let is_closed =
            self.client.get_registry().get_chain(self.plan.source).is_some_and(|it| it.is_closed);
        if key_version == RegistryVersion(0) || is_closed {
            return Ok(false);
        }
        let client = self.build_short_deadline_client();
        // Looks for an epoch under the present key that is older than any signing's lifetime. The
        // steps double, so that it reads no older epochs than it needs, and then they bisect.
        let latest = self.fetch_source_header(&client).await?;
        let (mut lower, mut upper, mut step) = (0, latest.height.0, 1);
        while latest.registry_version >= key_version && upper - lower > 1 {
            let height = upper - step.min((upper - lower) / 2);
            let certificate =
                client.get_certificate(self.plan.source, Some(Height(height))).await?;
            let age_ms = latest.timestamp_ms.saturating_sub(certificate.header.timestamp_ms);
            if certificate.header.registry_version < key_version {
                lower = height;
            } else if age_ms > UNMARKED_SIGNING_LIFETIME_MS {
                return Ok(false);
            } else {
                (upper, step) = (height, step.saturating_mul(2));
            }
        }
        Ok(true)
    }

    /// If this returns `false`, each marked signing that was sent before the call is in an epoch up
    /// to `timestamp_ms`, or never executes.
    pub(super) async fn has_open_marker(&self, timestamp_ms: u64) -> Result<bool, ApiError> {
        self.has_any_executed(self.list_open_marker_ids(timestamp_ms)).await
    }

    fn list_open_marker_ids(&self, timestamp_ms: u64) -> Vec<TransferId> {
        let (periods, token) = (list_open_periods(timestamp_ms), self.plan.payments[0].token);
        periods.map(|period| self.plan.build_expiry_marker(period, token).0).collect()
    }

    /// Returns the timestamp of the last epoch that has paid a row. The rows have been looked up.
    pub(super) async fn fetch_last_debit_time_ms(&self) -> Result<Option<u64>, ApiError> {
        let Some(height) = self.outcomes.lock().iter().filter_map(|it| it.debit_height).max()
        else {
            return Ok(None);
        };
        let certificate = self.client.get_certificate(self.plan.source, Some(height)).await?;
        Ok(Some(certificate.header.timestamp_ms))
    }

    /// Returns whether the payout's last operation, at `last_time_ms`, has no marker, and is so
    /// recent at `source_time_ms` that its run's signings may be valid.
    pub(super) async fn may_have_unmarked_signings(
        &self,
        last_time_ms: u64,
        source_time_ms: u64,
    ) -> Result<bool, ApiError> {
        Ok(source_time_ms <= last_time_ms.saturating_add(UNMARKED_SIGNING_LIFETIME_MS)
            && !self.has_open_marker(last_time_ms).await?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_marker_counts_while_its_signing_is_valid_and_not_after_the_default_lifetime() {
        for signed_at_ms in (0..2 * PERIOD_MS).step_by(500).flat_map(|time| [time, time + 499]) {
            let add_duration = |duration: Duration| signed_at_ms + duration.as_millis() as u64;
            let period = add_duration(ROW_LIFETIME) / PERIOD_MS;
            let is_open = [Duration::ZERO, ROW_LIFETIME, DEFAULT_OPERATION_LIFETIME]
                .map(|age| list_open_periods(add_duration(age)).contains(&period));
            assert_eq!(is_open, [true, true, false], "signed at {signed_at_ms}");
        }
    }
}
