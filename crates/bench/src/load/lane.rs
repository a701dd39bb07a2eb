//! [`Lane`]: sends, retries and records many rows' withdrawals, from one task.

use std::cmp::Reverse;
use std::pin::pin;
use std::sync::Arc;

use buttonwood_client::{Submitter, UnverifiedReply};
use buttonwood_protocol::Certificate;
use tokio::time::{Instant, sleep_until};

use super::pending_call::PendingCall;
use super::retries::{Attempt, Retries};
use super::{ClientMode, ClientOptions, Load, RecordingClient};
use crate::history::{CallBuffer, HeaderId, Receipt, Reply, Request, Route};
use crate::trace::TransferIndex;

/// Enough that no single core has to send and verify all rows.
const MIN_LANE_COUNT: usize = 8;
const MAX_LANE_COUNT: usize = 32;
/// A lane handles ten times this average on a whole core. That leaves room for bursts on a saturated
/// machine, where it gets less than half of one.
const LANE_ROWS_PER_SECOND: usize = 10_000;

/// Spreads the shard's rows evenly over lanes. A chain's rows stay in one lane, where they batch,
/// unless they would fill more than half of it.
pub(super) fn assign_rows(
    client: &RecordingClient,
    options: &ClientOptions,
) -> Vec<Vec<TransferIndex>> {
    let (trace, shard) = (client.get_table().get_trace(), client.get_table().get_shard());
    let rows = (0..).zip(&trace.transfers).filter(|(_, row)| shard.has_row(row));
    let mut row_counts = vec![0; trace.chain_count as usize];
    rows.clone().for_each(|(_, row)| row_counts[row.source.0 as usize] += 1);
    let row_count = row_counts.iter().sum::<usize>();
    let duration_s = trace.transfers.last().map_or(0, |row| row.time_ms as usize / 1000) + 1;
    let lane_count =
        (row_count / duration_s / LANE_ROWS_PER_SECOND).clamp(MIN_LANE_COUNT, MAX_LANE_COUNT);
    let lane_count = match (options.client_mode, options.client_count) {
        (ClientMode::Stream, Some(count)) => shard.select_indexes(count).len(),
        _ => lane_count.next_multiple_of(client.get_gateway_count()),
    };
    let mut lanes = vec![Vec::new(); lane_count];
    let lane_by_chain = assign_chains(&row_counts, lanes.len());
    for (index, row) in rows {
        let lane_index =
            lane_by_chain[row.source.0 as usize].unwrap_or(index as usize % lanes.len());
        lanes[lane_index].push(index);
    }
    lanes
}

/// Returns each chain's lane, or `None` for a chain whose rows all lanes share. From the busiest on, each
/// chain joins the lane with the fewest rows.
fn assign_chains(row_counts: &[usize], lane_count: usize) -> Vec<Option<usize>> {
    let max_row_count = row_counts.iter().sum::<usize>() / lane_count;
    let mut chains = Vec::from_iter(0..row_counts.len());
    chains.retain(|chain| row_counts[*chain] <= max_row_count / 2);
    chains.sort_by_key(|chain| Reverse(row_counts[*chain]));
    let (mut lane_row_counts, mut lane_by_chain) =
        (vec![0; lane_count], vec![None; row_counts.len()]);
    for chain in chains {
        let lane_index = (0..lane_count).min_by_key(|index| lane_row_counts[*index]);
        lane_row_counts[lane_index.expect("lane_count is positive")] += row_counts[chain];
        lane_by_chain[chain] = lane_index;
    }
    lane_by_chain
}

type RowCall<'a> = (Attempt, PendingCall<'a>);

struct Lane<'a> {
    load: &'a Arc<Load>,
    calls: &'a CallBuffer<'a>,
    submitter: Submitter<RowCall<'a>>,
    /// In order of time.
    unsent_rows: &'a [TransferIndex],
    retries: Retries,
    /// Consecutive receipts share a certificate, whose header is hashed once.
    last_header: Option<(Arc<Certificate>, HeaderId)>,
}

/// Returns once each of `rows` has a receipt or a final error.
pub(super) async fn run_lane(load: &Arc<Load>, lane_index: usize, rows: &[TransferIndex]) {
    let calls = &CallBuffer::new(load.get_recorder());
    let submitter = load.get_client().open_connection(lane_index).open_submitter();
    let mut lane = Lane {
        load,
        calls,
        submitter,
        unsent_rows: rows,
        retries: Retries::default(),
        last_header: None,
    };
    let (mut timer, mut row_time) = (pin!(sleep_until(Instant::now())), lane.get_next_row_time());
    loop {
        let send_time = row_time.into_iter().chain(lane.retries.get_next_time()).min();
        match send_time {
            Some(time) if time != timer.deadline() => timer.as_mut().reset(time),
            None if lane.submitter.count_pending() == 0 => return,
            _ => {}
        }
        tokio::select! {
            biased;
            () = &mut timer, if send_time.is_some() => {
                lane.send_due_rows().await;
                row_time = lane.get_next_row_time();
            }
            answer = lane.submitter.receive_answer() => lane.handle_answer(answer).await,
        }
    }
}

impl<'a> Lane<'a> {
    fn get_next_row_time(&self) -> Option<Instant> {
        let row = &self.load.get_trace().transfers[*self.unsent_rows.first()? as usize];
        Some(self.load.convert_to_instant(row.time_ms.into()))
    }

    async fn send_due_rows(&mut self) {
        let now = Instant::now();
        while let Some(attempt) = self.retries.take_due_attempt(now) {
            self.send_attempt(attempt).await;
        }
        let mut last_row = None;
        while self.get_next_row_time().is_some_and(|time| time <= now) {
            let row = *self.unsent_rows.split_off_first().expect("a row is due");
            self.send_attempt(Attempt { row, failure_count: 0 }).await;
            last_row = Some(row);
        }
        if let Some(row) = last_row {
            self.load.probe_targets.set_sent_row(row);
        }
    }

    async fn send_attempt(&mut self, attempt: Attempt) {
        let signed = self.load.get_client().get_table().build_signed_operation(attempt.row);
        let (chain, request) = (signed.operation.chain, Request::Withdraw(attempt.row));
        let call = PendingCall::start(self.calls, Route::Gateways, chain, request);
        self.submitter.send_operation((attempt, call), signed).await;
    }

    async fn handle_answer(&mut self, answer: UnverifiedReply<RowCall<'a>>) {
        let ((attempt, call), signed, result) = self.submitter.verify_shared_answer(answer).await;
        let (client, source) = (self.load.get_client(), signed.operation.chain);
        call.record_result(&result, |receipt| {
            let exit = client.get_table().match_exit(&receipt.get_exits()[0]);
            Reply::Withdrawn(Receipt {
                header: self.identify_header(receipt.get_certificate()),
                exit,
            })
        });
        client.mark_answered(attempt.row, &result);
        match result {
            Err(error) if error.is_retriable() => {
                return self.retries.record_failure(source, attempt, Instant::now());
            }
            Err(_) => self.load.probe_targets.add_rejected_row(attempt.row),
            Ok(receipt) => self.load.follow_receipt(attempt.row, receipt),
        }
        self.retries.record_final_answer(source, attempt, Instant::now());
    }

    fn identify_header(&mut self, certificate: &Arc<Certificate>) -> HeaderId {
        self.last_header.take_if(|(last, _)| !Arc::ptr_eq(last, certificate));
        self.last_header
            .get_or_insert_with(|| (certificate.clone(), (&certificate.header).into()))
            .1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn busy_chain_is_shared_and_the_others_fill_the_lanes_evenly() {
        let lane_by_chain = assign_chains(&[60, 20, 5, 10, 5], 2);
        assert_eq!(lane_by_chain, [None, Some(0), Some(1), Some(1), Some(1)]);
    }
}
