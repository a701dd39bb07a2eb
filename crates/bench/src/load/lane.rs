//! [`Lane`]: makes and records the first attempt of many rows' withdrawals, from one task.

use buttonwood_client::{Answer, ApiError, Submitter};
use buttonwood_protocol::OperationReceipt;

use super::RecordingClient;
use super::pending_call::PendingCall;
use crate::history::{Request, Route};
use crate::trace::TransferIndex;

/// Enough that no single core has to send and verify all rows.
const MIN_LANE_COUNT: usize = 8;

/// Spreads the shard's rows evenly over lanes. A chain's rows stay in one lane, where they batch,
/// unless they would fill more than half of it.
pub(super) fn assign_rows(client: &RecordingClient) -> Vec<Vec<TransferIndex>> {
    let (trace, shard) = (client.get_table().get_trace(), client.get_table().get_shard());
    let rows = (0..).zip(&trace.transfers).filter(|(_, row)| shard.has_row(row));
    let mut row_counts = vec![0; trace.chain_count as usize];
    rows.clone().for_each(|(_, row)| row_counts[row.source.0 as usize] += 1);
    let mut lanes = vec![Vec::new(); MIN_LANE_COUNT.next_multiple_of(client.get_gateway_count())];
    let max_row_count = row_counts.iter().sum::<usize>() / lanes.len() / 2;
    for (index, row) in rows {
        let source = row.source.0 as usize;
        let key = if row_counts[source] > max_row_count { index as usize } else { source };
        let lane_index = key % lanes.len();
        lanes[lane_index].push(index);
    }
    lanes
}

type RowCall<'a> = (TransferIndex, PendingCall<'a>);

pub(super) struct Lane<'a> {
    client: &'a RecordingClient,
    submitter: Submitter<RowCall<'a>>,
}

impl<'a> Lane<'a> {
    pub fn new(client: &'a RecordingClient, lane_index: usize) -> Self {
        Self { client, submitter: client.open_connection(lane_index).open_submitter() }
    }

    pub async fn send_row(&mut self, index: TransferIndex) {
        let (table, recorder) = (self.client.get_table(), self.client.get_recorder());
        let (chain, request) = (table.get_transfer(index).source, Request::Withdraw(index));
        let call = PendingCall::start(recorder, Route::Gateways, chain, request);
        self.submitter.send_operation((index, call), table.build_signed_operation(index)).await;
    }

    pub fn is_idle(&self) -> bool {
        self.submitter.count_pending() == 0
    }

    /// Cancel-safe.
    pub async fn receive_answer(&mut self) -> Answer<RowCall<'a>> {
        self.submitter.receive_answer().await
    }

    pub async fn record_answer(
        &self,
        answer: Answer<RowCall<'a>>,
    ) -> (TransferIndex, Result<OperationReceipt, ApiError>) {
        let ((index, call), _, result) = self.submitter.verify_answer(answer).await;
        call.record_result(&result, |receipt| self.client.build_withdrawal_reply(receipt));
        self.client.mark_answered(index, &result);
        (index, result)
    }
}
