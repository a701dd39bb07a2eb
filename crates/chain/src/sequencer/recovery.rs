//! A new sequencer's first step: learn which committed epochs are certified, and halt if the chain
//! and the aggregator disagree in a way that only lost data explains.

use std::time::Duration;

use buttonwood_messages::aggregator::{AggregatorError, ChainView};
use buttonwood_node::AggregatorCallError;
use buttonwood_protocol::{EpochHeader, Witness};

use super::confirmed_time::ConfirmedTime;
use super::lost_history::{discard_lost_epochs, fetch_last_loss, report_certificate};
use super::time_renewal::fetch_view_and_time;
use super::{Chain, Interruption};
use crate::certification::Certification;
use crate::state::ChainMachine;
use crate::state::tables::decode_value;

const RETRY_INTERVAL: Duration = Duration::from_millis(200);

pub async fn recover_certification(
    chain: &Chain,
) -> Result<(Certification, ConfirmedTime), Interruption> {
    // Read before the aggregator's view, so that a lower height there can only be a rollback.
    let stored_height = chain.replica.lock_state().await.machine.get_header().stored_height;
    let remembered_height = chain.progress.lock().certified_height;
    let (view, time) = fetch_view(chain).await?;
    let certified_height = view.header.height;
    discard_lost_epochs(chain, &view).await?;
    let mut known_height = stored_height;
    // A replica that led before an accepted loss remembers a height of the lost history.
    if certified_height < remembered_height && fetch_last_loss(chain, &view).await?.is_none() {
        known_height = known_height.max(remembered_height);
    }
    if certified_height < known_height {
        report_certificate(chain, stored_height).await;
        // If that has halted the aggregator, its cause tells the operator what to do.
        fetch_view(chain).await?;
        return Err(Interruption::Halted(format!(
            "the chain holds a certificate for height {known_height}, but the aggregator is at \
             height {certified_height}; it has lost data"
        )));
    }
    // Read after the aggregator's view, so that a missing header can only be lost data.
    chain.replica.confirm_leadership().await?;
    let state = chain.replica.lock_state().await;
    let stored_header = get_stored_header(&state.machine);
    if stored_header.height > certified_height {
        return Err(Interruption::Conflict("the chain advanced during recovery".to_owned()));
    }
    let unstored = state.machine.get_unstored_epochs();
    let mut headers =
        std::iter::once(&stored_header).chain(unstored.iter().map(|epoch| epoch.get_header()));
    if !headers.any(|header| *header == view.header) {
        return Err(Interruption::Halted(format!(
            "the aggregator has certified a header at height {certified_height} that this chain, at \
             height {}, does not hold; the chain has lost data or its key is in use elsewhere",
            state.machine.get_header().height
        )));
    }
    if state.machine.get_header().registry_version > chain.context.registry.get().get_version() {
        return Err(Interruption::Halted("the aggregator has lost registry updates".to_owned()));
    }
    let mut certification = Certification::new(stored_header, unstored.clone(), view.quota);
    certification.add_inclusions(view.header.stored_height.next(), view.inclusions).map_err(
        |error| {
            Interruption::Halted(format!(
                "the aggregator sent a certificate of another header: {error}"
            ))
        },
    )?;
    *chain.progress.lock() = super::Progress { certified_height, problem: None };
    Ok((certification, time))
}

/// Returns `None` unless the chain is closed, and the aggregator has certified more than it has stored.
pub async fn load_stored_certification(chain: &Chain) -> Option<(Certification, ConfirmedTime)> {
    if !chain.context.registry.get().is_chain_closed(chain.id) {
        return None;
    }
    let (view, time) = fetch_view_and_time(chain).await.ok()?;
    let state = chain.replica.lock_state().await;
    let (header, unstored) =
        (get_stored_header(&state.machine), state.machine.get_unstored_epochs());
    (header.height < view.header.height)
        .then(|| (Certification::new(header, unstored.clone(), view.quota), time))
}

/// Retries until the aggregator answers and its registry version is known here.
pub async fn fetch_view(chain: &Chain) -> Result<(ChainView, ConfirmedTime), Interruption> {
    loop {
        match fetch_view_and_time(chain).await {
            Ok((view, time)) => {
                if chain.context.registry.fetch_version(view.quota.registry_version).await.is_some()
                {
                    return Ok((view, time));
                }
            }
            Err(AggregatorCallError::Refused(AggregatorError::Halted(halt))) => {
                return Err(Interruption::Halted(halt.to_string()));
            }
            Err(error) => chain.report_problem("aggregator_unreachable", error),
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

/// Returns the header at `stored_height`. Only a chain at its genesis has no epoch above it.
fn get_stored_header(machine: &ChainMachine) -> EpochHeader {
    match machine.get_unstored_epochs().front() {
        Some(epoch) => decode_value::<Witness>(&epoch.witness).previous.header,
        None => machine.get_header().clone(),
    }
}
