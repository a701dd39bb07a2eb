//! Sends each row from a small client, which then waits for its credit.

use std::sync::Arc;

use buttonwood_client::{ApiError, Stage, TransferStatus};
use buttonwood_protocol::OperationReceipt;
use futures::TryFutureExt;
use tokio::time::{Instant, sleep_until};

use super::calls::Caller;
use super::{ClientMode, ClientOptions};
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
    let client_number = match load.small_clients.options.separate_clients {
        true => {
            // An even count keeps the parity.
            let count = (load.small_clients.clients.len() & !1).max(2);
            let is_other_chain = client.get_table().get_transfer(index).source.0 != 0;
            (index as usize * 2 + usize::from(is_other_chain)) % count
        }
        false => index as usize,
    };
    let caller = Caller::new(&load.small_clients, client, client_number);
    load.probe_targets.set_sent_row(index);
    // Each step is boxed, so that the task needs the memory of only one call at a time.
    let (result, is_settled) = match Box::pin(submit_row(&load, &caller, index)).await {
        Ok((receipt, is_settled)) => (Ok(receipt), is_settled),
        Err(error) => (Err(error), false),
    };
    match &result {
        Ok(receipt) => {
            load.show_receipt(index, receipt);
            if is_settled
                || Box::pin(obtain_credit(&load, &caller, index, receipt)).await == Ok(true)
            {
                let time_us = recorder.get_time_us();
                recorder.record_event(&Event::CreditObtained { transfer: index, time_us });
                load.record_settlement(index, Instant::now());
            }
        }
        Err(_) => load.probe_targets.add_rejected_row(index),
    }
    client.mark_answered(index, &result);
}

/// Returns the receipt, and whether the same call has brought the credit.
async fn submit_row(
    load: &Load,
    caller: &Caller<'_>,
    index: TransferIndex,
) -> Result<(OperationReceipt, bool), ApiError> {
    if load.small_clients.options.polling {
        return Ok((caller.repeat_attempts(|| caller.submit(index).map_ok(Some)).await?, false));
    }
    let status = caller.repeat_attempts(|| caller.submit_and_wait(index).map_ok(Some)).await?;
    let is_settled = status.get_stage() == Stage::Settled;
    let TransferStatus::Certified { receipt, .. } = status else {
        unreachable!("it has a receipt")
    };
    Ok((receipt, is_settled))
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
        return Ok(true);
    }
    let select_settled =
        |status: TransferStatus| (status.get_stage() == Stage::Settled).then_some(());
    let ClientOptions { polling, client_mode, .. } = load.small_clients.options;
    // The TypeScript SDK of release 0.3.0 polls the status, and the Rust SDK the destination.
    match (polling, client_mode) {
        (false, _) => {
            caller
                .repeat_attempts(|| caller.wait_for_settlement(index).map_ok(select_settled))
                .await?
        }
        (true, ClientMode::Json) => {
            caller.repeat_attempts(|| caller.get_status(index).map_ok(select_settled)).await?
        }
        (true, _) => drop(caller.repeat_attempts(|| caller.get_claim(exit)).await?),
    }
    Ok(true)
}
