//! Sends each row from a small client, which then waits for its credit.

use std::sync::Arc;

use buttonwood_client::{ApiError, Stage};
use buttonwood_protocol::{Exit, OperationReceipt};
use futures::TryFutureExt;
use tokio::time::sleep_until;

use super::ClientMode;
use super::calls::Caller;
use crate::history::Event;
use crate::load::Load;
use crate::trace::TransferIndex;

/// Starts a task for each of `rows` at its time.
pub(in crate::load) async fn send_rows(load: &Arc<Load>, rows: &[TransferIndex]) {
    for &index in rows {
        load.wait_for_row(index).await;
        load.spawn_task(settle_row(load.clone(), index));
    }
}

async fn settle_row(load: Arc<Load>, index: TransferIndex) {
    let (client, recorder) = (load.get_client(), load.get_recorder());
    let caller = Caller::new(&load.small_clients, client, index as usize);
    load.probe_targets.set_sent_row(index);
    let result = caller.repeat_attempts(|| caller.submit(index).map_ok(Some)).await;
    match &result {
        Ok(receipt) => {
            load.show_receipt(index, receipt);
            // Boxed, so that the task needs the memory of only one call at a time.
            if let Ok(true) = Box::pin(obtain_credit(&load, &caller, index, receipt)).await {
                let time_us = recorder.get_time_us();
                recorder.record_event(&Event::CreditObtained { transfer: index, time_us });
            }
        }
        Err(_) => load.probe_targets.add_rejected_row(index),
    }
    client.mark_answered(index, &result);
}

/// Returns whether the client has verified the row's credit, which it does unless it never claims.
async fn obtain_credit(
    load: &Load,
    caller: &Caller<'_>,
    index: TransferIndex,
    receipt: &OperationReceipt,
) -> Result<bool, ApiError> {
    let (row, exit) = (load.get_client().get_table().get_transfer(index), &receipt.get_exits()[0]);
    let Some(due_time_ms) = row.get_due_time_ms() else { return Ok(false) };
    if row.claim_delay_ms.is_some() || receipt.certificate.inclusion.is_over_quota {
        let bundle = &receipt.build_claim_bundle(0).expect("the receipt is verified");
        sleep_until(load.convert_to_instant(due_time_ms)).await;
        caller.repeat_attempts(|| caller.claim(bundle, exit).map_ok(Some)).await?;
    } else {
        poll_for_credit(load, caller, index, exit).await?;
    }
    Ok(true)
}

/// The Rust SDK of release 0.3.0 asks the destination, and the TypeScript SDK for the status.
async fn poll_for_credit(
    load: &Load,
    caller: &Caller<'_>,
    index: TransferIndex,
    exit: &Exit,
) -> Result<(), ApiError> {
    if load.small_clients.options.client_mode != ClientMode::Json {
        return caller.repeat_attempts(|| caller.get_claim(exit)).await.map(drop);
    }
    let poll_status = || {
        let status = caller.get_status(index);
        status.map_ok(|status| (status.get_stage() == Stage::Settled).then_some(()))
    };
    caller.repeat_attempts(poll_status).await
}
