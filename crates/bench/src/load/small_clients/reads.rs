//! `--reads-per-transfer`: open-loop reads of the wallets and transfers of random earlier rows, so
//! that they are as skewed as the rows.

use std::sync::Arc;
use std::time::Duration;

use clap::ValueEnum;
use futures::TryFutureExt;
use rand::seq::IndexedRandom;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout_at};

use super::calls::Caller;
use crate::history::{Event, ReadType};
use crate::load::Load;
use crate::trace::TransferIndex;

/// Most reads are of the rows of this last period.
const RECENT_MS: u32 = 5_000;
const OLD_MS: u32 = 30_000;
/// A read is given up this long after it was due.
const READ_TIMEOUT: Duration = Duration::from_secs(10);
/// For each lane. A read that is due while this many are unanswered fails unsent.
const MAX_READS_IN_FLIGHT: usize = 20_000;

fn get_weight(read_type: &ReadType) -> u32 {
    if *read_type == ReadType::OldStatus { 1 } else { 3 }
}

/// `rows` are one lane's, in order of time.
pub(in crate::load) async fn send_reads(load: &Arc<Load>, rows: &[TransferIndex]) {
    let options = &load.small_clients.options;
    let types = match &options.read_types[..] {
        [] => ReadType::value_variants(),
        types => types,
    };
    let get_time_ms = |row: TransferIndex| load.get_trace().transfers[row as usize].time_ms;
    let permits = Arc::new(Semaphore::new(MAX_READS_IN_FLIGHT));
    let (mut old_count, mut first_recent_index, mut due_count) = (0, 0, 0.0);
    for (index, &row) in rows.iter().enumerate() {
        let get_age_ms = |earlier_index: usize| get_time_ms(row) - get_time_ms(rows[earlier_index]);
        while get_age_ms(old_count) > OLD_MS {
            old_count += 1;
        }
        while get_age_ms(first_recent_index) > RECENT_MS {
            first_recent_index += 1;
        }
        if get_time_ms(row) < u32::from(options.reads_from_s) * 1_000 {
            continue;
        }
        let due_at = load.wait_for_row(row).await;
        due_count += options.reads_per_transfer;
        while due_count >= 1.0 {
            due_count -= 1.0;
            let random = &mut rand::rng();
            let (read_type, candidates) = match *types
                .choose_weighted(random, get_weight)
                .expect("there is a type")
            {
                ReadType::OldStatus if old_count > 0 => (ReadType::OldStatus, &rows[..old_count]),
                ReadType::OldStatus => (ReadType::Status, &rows[first_recent_index..=index]),
                read_type => (read_type, &rows[first_recent_index..=index]),
            };
            let target = *candidates.choose(random).expect("there is a row");
            let permit = permits.clone().try_acquire_owned().ok();
            load.spawn_task(run_read(load.clone(), read_type, target, due_at, permit));
        }
    }
    // The load lasts until every read has ended.
    drop(permits.acquire_many(MAX_READS_IN_FLIGHT as u32).await);
}

async fn run_read(
    load: Arc<Load>,
    read_type: ReadType,
    index: TransferIndex,
    due_at: Instant,
    permit: Option<OwnedSemaphorePermit>,
) {
    let row = load.get_client().get_table().get_transfer(index);
    let reads_sender = load.small_clients.options.read_senders || rand::random();
    let account = if reads_sender { row.sender } else { row.recipient };
    let caller =
        Caller::new(&load.small_clients, load.get_client(), rand::random::<u32>() as usize);
    let attempt = async || match read_type {
        ReadType::Balance => caller.read_balances(account).await,
        ReadType::History => caller.read_history(account).await,
        ReadType::Status | ReadType::OldStatus => caller.get_status(index).await.map(drop),
    };
    let read = timeout_at(due_at + READ_TIMEOUT, caller.repeat_attempts(|| attempt().map_ok(Some)));
    let is_answered = permit.is_some() && matches!(read.await, Ok(Ok(())));
    let latency_us = is_answered.then(|| due_at.elapsed().as_micros() as u32);
    load.get_recorder().record_event(&Event::ReadEnded { read_type, latency_us });
}
