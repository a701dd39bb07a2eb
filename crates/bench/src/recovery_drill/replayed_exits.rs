//! Checks the epochs that were committed but not certified at the cut against the load's history.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, ensure};
use buttonwood_client::Client;
use buttonwood_client::messages::aggregator::NetworkStatus;
use buttonwood_protocol::{Height, TransferKind};

use crate::history::{Call, Event, Reply, Request, read_history};
use crate::load::build_transfer_id;

/// The blur of a cut that `docs/recovery.md` allows.
const MAX_CLOCK_ERROR_US: u64 = 100_000;

/// Counts the exits of those epochs, and fails if the load has first sent one of them after `cut`.
/// They keep their timestamps, and every epoch that is sealed after the recovery has a later one.
pub async fn count_replayed_exits(
    client: &Client,
    cut: &NetworkStatus,
    history_path: &Path,
) -> anyhow::Result<u64> {
    // The cut precedes the first receipt of a header that it lacks.
    let (mut max_cut_time_us, mut send_times_us) = (u64::MAX, BTreeMap::new());
    read_history(history_path, |event| {
        let Event::Call(call @ Call { request: Request::Withdraw(index), .. }) = event else {
            return Ok(());
        };
        let sent_us = send_times_us.entry(build_transfer_id(index)).or_insert(call.sent_us);
        *sent_us = call.sent_us.min(*sent_us);
        if let Ok(Reply::Withdrawn(receipt)) = &call.result
            && receipt.header.height > cut.chains[call.chain.0 as usize].header.height
        {
            max_cut_time_us = max_cut_time_us.min(call.received_us);
        }
        Ok(())
    })?;
    ensure!(max_cut_time_us < u64::MAX, "the load has no receipt from after the cut");

    let mut exit_count = 0;
    for cut_header in cut.chains.iter().map(|chain| &chain.header) {
        let (chain, first_height) = (cut_header.chain, cut_header.height.next());
        let mut stream = client
            .subscribe_transfers(chain, TransferKind::Exits, first_height)
            .with_new_reader(true);
        let mut remaining_count = 0;
        for height in (first_height.0..).map(Height) {
            let header = &client.get_certificate(chain, Some(height)).await?.header;
            if header.timestamp_ms > cut.checkpoint.checkpoint.time_ms {
                break;
            }
            remaining_count += u64::from(header.exit_count);
        }
        exit_count += remaining_count;
        while remaining_count > 0 {
            for exit in stream.receive_epoch().await?.transfers {
                let id = exit.payment.transfer_id;
                let sent_us = send_times_us.remove(&id);
                let sent_us = sent_us
                    .with_context(|| format!("the kept transfer {id} is unknown or repeated"))?;
                let delay_us = sent_us.saturating_sub(max_cut_time_us);
                ensure!(
                    delay_us <= MAX_CLOCK_ERROR_US,
                    "chain {chain} has kept transfer {id}, which was sent {delay_us} us after the cut"
                );
                remaining_count -= 1;
            }
        }
    }
    Ok(exit_count)
}
