//! Batch withdrawals, for actions that need millions of exits. The history holds each output as a
//! transfer of its own, so every check applies to it.

use buttonwood_client::ApiError;
use buttonwood_protocol::OperationReceipt;

use super::RecordingClient;
use crate::history::{Call, Event, Receipt, Reply, Request, Route};
use crate::trace::Transfer;

impl RecordingClient {
    /// Withdraws `output_count` copies of the manual `transfer` under one signature.
    pub async fn withdraw_batch(
        &self,
        transfer: Transfer,
        output_count: u32,
    ) -> Result<OperationReceipt, ApiError> {
        let (table, recorder, chain) = (self.get_table(), self.get_recorder(), transfer.source);
        let first_index = table.add_copies(transfer, output_count);
        let request = Request::Withdraw(first_index);
        let client = self.observe_retries(self.get_unrecorded_client(chain), chain, request);
        let sent_us = recorder.get_time_us();
        let receipt = client.submit(table.build_signed_batch(first_index, output_count)).await?;
        let (received_us, header) = (recorder.get_time_us(), (&receipt.certificate.header).into());
        table.locate_batch(first_index, receipt.get_exits()[0].position, output_count);
        for (index, exit) in (first_index..).zip(receipt.get_exits()) {
            let (route, request) = (Route::Gateways, Request::Withdraw(index));
            let result = Ok(Reply::Withdrawn(Receipt { header, exit: table.match_exit(exit) }));
            let call = Call { sent_us, received_us, route, chain, request, result };
            recorder.record_event(&Event::Call(call));
            table.mark_answered(index, false);
        }
        Ok(receipt)
    }
}
