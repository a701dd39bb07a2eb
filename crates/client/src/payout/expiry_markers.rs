//! Records on the source chain until when a payout's signed operations can execute.
//!
//! Checkpoint time is divided into periods. A run sends a row's signing only after the *expiry
//! marker* of the period in which it expires has executed: a self-transfer whose id derives from
//! the payout and that period. So a look-up on any machine can tell that no signing is still valid.
//!
//! After a recovery, a pending part overlaps another run's pending part of a larger size. So a run
//! that splits batches first executes a *size marker*. After each expiry marker, every run adopts
//! the smallest marked size, and fails while an expiry marker from before that size is open.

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
use tokio::time::Instant;

use super::Payout;
use super::name_record::NameRecord;
use super::plan::{Batch, MAX_BATCH_ROWS};
use super::signing_window::SigningWindow;
use crate::failure::Failure;
use crate::signing::sign_operation;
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

/// How a run records its signings.
#[derive(Clone, Copy)]
pub(super) enum SigningLog {
    /// With the size of the run's parts, if it needs a size marker.
    Markers(Option<usize>),
    /// The payout's record, whose expiry it extends by periods.
    Record(NameRecord),
}

/// The markers of one run, or the extensions of its record.
pub(super) struct RunMarkers {
    log: SigningLog,
    /// By period, the result of the run's one call of [`Payout::record_period`].
    results: Mutex<BTreeMap<u64, Arc<MarkerResult>>>,
    window: SigningWindow,
}

type MarkerResult = OnceCell<Result<usize, ApiError>>;

impl RunMarkers {
    pub fn new(log: SigningLog, max_pending_signings: usize) -> Self {
        Self { log, results: Mutex::default(), window: SigningWindow::new(max_pending_signings) }
    }
}

/// Returns the periods of the signings that an epoch with `timestamp_ms` can execute.
fn list_open_periods(timestamp_ms: u64) -> RangeInclusive<u64> {
    let first_period = timestamp_ms / PERIOD_MS;
    first_period..=first_period + LOOKAHEAD_PERIOD_COUNT
}

impl Payout {
    /// Signs `part` anew, and returns once the marker of that signing has executed. It
    /// shortens `part` to the marked size.
    pub(super) async fn sign_part(
        &self,
        part: &mut Batch,
        markers: &RunMarkers,
    ) -> Result<SignedOperation, ApiError> {
        let (Self { client, plan, .. }, transfer_id) = (self, part.transfer_id);
        let permit = markers.window.acquire_permit().await;
        let default_ms = client.compute_valid_until_ms(ROW_LIFETIME).await?;
        let max_ms = client.compute_valid_until_ms(2 * DEFAULT_OPERATION_LIFETIME).await?;
        let valid_until_ms =
            client.signing_times.lock().choose_next_ms(transfer_id, default_ms).min(max_ms);
        let period = valid_until_ms / PERIOD_MS;
        let token = plan.payments[part.range.start].token;
        let record_period = || Box::pin(self.record_period(period, markers.log, token));
        let result = markers.results.lock().entry(period).or_default().clone();
        let max_row_count = result.get_or_init(record_period).await.clone()?;
        part.range.end = part.range.end.min(part.range.start + max_row_count);
        let (chain, action) = (plan.source, plan.build_action(part));
        let guard = match &markers.log {
            SigningLog::Markers(_) => None,
            SigningLog::Record(record) => Some(self.build_guard(record)),
        };
        let operation = Operation { chain, transfer_id, valid_until_ms, action, guard };
        let started_at = Instant::now();
        let signed = sign_operation(&*self.wallet, client.get_network_id(), operation).await?;
        markers.window.release_permit(permit, started_at.elapsed());
        Ok(signed)
    }

    /// Records that signings may expire in `period`, and returns their most rows.
    async fn record_period(
        &self,
        period: u64,
        log: SigningLog,
        token: TokenId,
    ) -> Result<usize, ApiError> {
        match log {
            SigningLog::Markers(part_size) => self.execute_markers(period, part_size, token).await,
            SigningLog::Record(record) => {
                self.extend_expiry(&record, (period + 1) * PERIOD_MS - 1, token).await?;
                Ok(record.part_rows.into())
            }
        }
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

    /// Returns the smallest marked size, and the height of its marker.
    pub(super) async fn find_size_marker(&self) -> Result<Option<(usize, Height)>, ApiError> {
        let (plan, sizes) = (&self.plan, 1..MAX_BATCH_ROWS);
        let ids = sizes.clone().map(|size| plan.build_size_marker(size, plan.payments[0].token).0);
        let (ids, sender) = (Vec::from_iter(ids), self.wallet.get_address());
        let items = self.client.prove_operations(plan.source, sender, &ids).await?;
        Ok(sizes.zip(items).find_map(|(size, item)| Some((size, item?.height))))
    }

    /// Executes the markers for signings that expire in `period`, and returns their most rows.
    async fn execute_markers(
        &self,
        period: u64,
        part_size: Option<usize>,
        token: TokenId,
    ) -> Result<usize, ApiError> {
        let plan = &self.plan;
        let size_marker = part_size.map(|size| plan.build_size_marker(size, token));
        for marker in size_marker.into_iter().chain([plan.build_expiry_marker(period, token)]) {
            // After a conflict, a concurrent run has recorded it with another token.
            self.submit_guards(vec![marker]).await?;
        }
        if plan.batches.len() == plan.payments.len() {
            return Ok(1);
        }
        let Some((size, height)) = self.find_size_marker().await? else {
            return Ok(MAX_BATCH_ROWS);
        };
        let ids =
            self.list_open_marker_ids(self.fetch_source_header(&self.client).await?.timestamp_ms);
        let items =
            self.client.prove_operations(plan.source, self.wallet.get_address(), &ids).await?;
        if items.iter().flatten().all(|item| item.height > height) {
            return Ok(size);
        }
        let message = format!(
            "the rows in each operation are now limited to {size}, and an earlier run's larger \
             operations can execute for up to 5 minutes"
        );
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
            // The first epoch after a recovery has the cut's timestamp, but a checkpoint of the present.
            let certified_at_ms = certificate.inclusion.get_checkpoint().time_ms;
            let age_ms = latest
                .timestamp_ms
                .saturating_sub(certificate.header.timestamp_ms.max(certified_at_ms));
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

    pub(super) fn list_open_marker_ids(&self, timestamp_ms: u64) -> Vec<TransferId> {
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
