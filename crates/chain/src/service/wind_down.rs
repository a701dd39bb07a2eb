//! Refunds exits to a retired chain, and answers the reads that a sweep and a retirement need.

use std::sync::Arc;

use buttonwood_messages::listing::MAX_PAGE_ITEMS;
use buttonwood_messages::wind_down::{
    FindLastExits, ListChainBalances, ListGaps, MAX_LISTED_GAPS, MAX_REFUND_PROOF_BYTES,
    SubmitRefund,
};
use buttonwood_messages::{ApiError, ErrorCode, check_length};
use buttonwood_protocol::limits::MAX_BUNDLE_EXITS;
use buttonwood_protocol::{
    Address, Amount, Certificate, ChainId, ClaimBundle, Gap, Position, RefundProof, TokenId,
    measure_encoding,
};
use tokio::sync::oneshot;

use super::Call;
use super::balances::ROWS_PER_LOOKUP;
use super::submissions::report_dropped_job;
use crate::sequencer::{ClaimJob, ClaimOrigin, Job};
use crate::state::{EpochReader, tables};

/// The cost of reading all exits of an epoch, in items.
const EPOCH_READ_ITEMS: usize = 256;

impl Call<'_> {
    pub(super) async fn submit_refund(
        &self,
        SubmitRefund { proof }: SubmitRefund,
    ) -> Result<(), ApiError> {
        check_length("bytes", measure_encoding(&proof), MAX_REFUND_PROOF_BYTES)?;
        let RefundProof { destination, mut bundle } = *proof;
        check_length("exits", bundle.exits.len(), MAX_BUNDLE_EXITS)?;
        let (chain, prepayment) = (&self.sequencer.chain, self.admit_items(bundle.exits.len())?);
        // If a version stays unknown, verification answers with a retriable error.
        for checkpoint in [&destination.checkpoint.checkpoint, bundle.inclusion.get_checkpoint()] {
            chain.context.registry.fetch_version(checkpoint.registry_version).await;
        }
        chain.complete_inclusion(self.client, &mut bundle.inclusion).await?;
        let (reply, decisions) = oneshot::channel();
        let job = ClaimJob { bundle, origin: ClaimOrigin::Refund(reply, Box::new(destination)) };
        self.sequencer.submit_job(self.client, Job::Claims(job))?;
        let decisions = decisions.await.map_err(report_dropped_job)?;
        self.charge_invalid_items(prepayment, decisions.as_ref().map_or(0, |it| it.credited_count));
        decisions?;
        self.epochs.wait_until_readable(self.read_committed_height().await?).await
    }

    pub(super) async fn find_last_exits(
        &self,
        FindLastExits { destination, start, end }: FindLastExits,
    ) -> Result<Option<ClaimBundle>, ApiError> {
        self.confirm_registry().await?;
        self.confirm_recency().await?;
        if end.is_none() {
            self.wait_for_last_withdrawal(destination).await?;
        }
        let cursor = {
            let state = &mut *self.sequencer.chain.replica.lock_state().await;
            state.machine.get_exit_cursor(&state.store, destination)
        };
        let end = end.unwrap_or(cursor);
        if end <= start {
            return Ok(None);
        }
        let last = Position(end.0 - 1);
        let refuse_end = move || {
            let message =
                format!("position {last}, which precedes end, is no exit to chain {destination}");
            ApiError::new(ErrorCode::InvalidArgument, message)
        };
        let height = self.find_exit_height(last).await?.ok_or_else(refuse_end)?;
        let build_bundle = move |epoch: &dyn EpochReader, certificate: Arc<Certificate>| {
            let log = epoch.load_exit_log()?;
            let earlier = log.get_exits().iter().rev().skip_while(|exit| exit.position > last);
            let run =
                earlier.take_while(|it| it.destination == destination && it.position >= start);
            match run.take(MAX_BUNDLE_EXITS).count() {
                0 => Err(refuse_end()),
                count => {
                    epoch.build_claim_bundle(Position(end.0 - count as u64), count, &certificate)
                }
            }
        };
        self.epochs
            .read_certified(self.client, height, EPOCH_READ_ITEMS, build_bundle)
            .await
            .map(Some)
    }

    /// If `destination` is closed, waits for an epoch under that registry version. An earlier draft may
    /// have withdrawals to it, and no later one has.
    async fn wait_for_last_withdrawal(&self, destination: ChainId) -> Result<(), ApiError> {
        let question = format!("whether chain {destination} is closed");
        let registry = self.sequencer.chain.context.registry.fetch_latest_for(question).await?;
        while registry.is_chain_closed(destination) {
            let header = self.epochs.get_certification().get_committed_header().clone();
            if registry.is_chain_closed_since(destination, header.registry_version) {
                break;
            }
            self.epochs.wait_until_readable(header.height.next()).await?;
        }
        Ok(())
    }

    pub(super) async fn list_gaps(
        &self,
        ListGaps { source, from }: ListGaps,
    ) -> Result<Vec<Gap>, ApiError> {
        let from = from.min(Position(Gap::OPEN_END.0 - 1));
        self.confirm_recency().await?;
        let guard = self.epochs.acquire_bulk_permit(self.client).await?;
        let (gaps, height) = {
            let state = &mut *self.sequencer.chain.replica.lock_state().await;
            let find_gap = |position| state.machine.find_gap(&state.store, source, position);
            let gaps = Gap::list_consecutive(from, MAX_LISTED_GAPS, find_gap);
            (gaps, state.machine.get_header().height)
        };
        drop(guard);
        self.epochs.wait_until_readable(height).await.map(|()| gaps)
    }

    pub(super) async fn list_chain_balances(
        &self,
        ListChainBalances { after }: ListChainBalances,
    ) -> Result<Vec<(Address, TokenId, Amount)>, ApiError> {
        self.confirm_recency().await?;
        let page = self.epochs.read_snapshot(
            self.client,
            MAX_PAGE_ITEMS / ROWS_PER_LOOKUP,
            move |state| {
                Ok((tables::list_all_balances(&state.view, after, MAX_PAGE_ITEMS)?, state.height))
            },
        );
        let (balances, height) = page.await?;
        self.epochs.wait_until_readable(height).await.map(|()| balances)
    }
}
