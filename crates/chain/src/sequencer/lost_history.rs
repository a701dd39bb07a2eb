//! What a sequencer does when the aggregator lacks epochs that the chain holds.

use std::time::Duration;

use buttonwood_messages::aggregator::ChainView;
use buttonwood_messages::recovery::{
    AcceptedLoss, GetLosses, GetRecoveryStatus, LossList, ReportCheckpoint,
};
use buttonwood_protocol::{EpochHeader, Height, RegistryVersion};
use buttonwood_storage::StorageError;
use futures::FutureExt;

use super::{Chain, Interruption, Sequencer};
use crate::state::tables::{EXCEPTED_LOSS, LOSS_VERSION, SEAL_TIMES, SIGNING_FENCE};
use crate::state::{Command, RuleException, SigningFence};

const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const HALT_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Returns once the aggregator has halted while the chain has a problem. A chain whose next epoch
/// claims under a lost checkpoint gets no attestation, so no submission tells it of the halt.
pub async fn wait_for_halt(chain: &Chain) -> Interruption {
    loop {
        chain.context.get_host().get_timer_grid().wait_for_tick(HALT_POLL_INTERVAL).await;
        if chain.progress.lock().problem.is_some()
            && let Ok(status) = chain.context.aggregator.call(GetRecoveryStatus).await
            && let Some(halt) = status.halt
        {
            return Interruption::Conflict(halt.to_string());
        }
    }
}

/// Returns once the operator has accepted a loss after `start_version`. Until its next submission,
/// which a paused chain never makes, a sequencer would otherwise go on serving the lost history.
pub async fn wait_for_loss(sequencer: &Sequencer) -> Interruption {
    let Sequencer { chain, start_version, history_lease, .. } = sequencer;
    let (mut registry, checked_version) =
        (chain.context.registry.watch(), &history_lease.checked_version);
    loop {
        // Accepting a loss rotates the aggregator's key.
        let key_version = registry.borrow_and_update().get_aggregator_key().1;
        if key_version <= *checked_version.borrow() {
            registry.changed().await.expect("the chain holds the registry");
            continue;
        }
        match chain.context.aggregator.call(GetRecoveryStatus).await.map(|it| it.last_loss) {
            Ok(Some(loss)) if loss.registry_version > *start_version => {
                return Interruption::Conflict("the operator has accepted a loss".to_owned());
            }
            Ok(_) => _ = checked_version.send_replace(key_version),
            Err(_) => tokio::time::sleep(RETRY_INTERVAL).await,
        }
    }
}

/// Returns the loss that the operator last accepted, as of `view`.
pub async fn fetch_last_loss(
    chain: &Chain,
    view: &ChainView,
) -> Result<Option<AcceptedLoss>, Interruption> {
    Ok(fetch_losses(chain, view).await?.losses.pop())
}

/// Returns the losses that the operator has accepted as of `view`, oldest first.
async fn fetch_losses(chain: &Chain, view: &ChainView) -> Result<LossList, Interruption> {
    let list = chain.context.aggregator.call(GetLosses).await;
    let list = list.map_err(|error| Interruption::Conflict(error.to_string()))?;
    if list.losses.last().is_some_and(|loss| loss.registry_version > view.quota.registry_version) {
        return Err(Interruption::Conflict("a loss was accepted during recovery".to_owned()));
    }
    Ok(list)
}

/// Returns whether an epoch with `timestamp_ms` precedes `loss`, given that its chain has no record of that
/// loss. Release 0.2.0 wrote none, but under it a node whose registry had forked could not handle the loss.
fn lacks_required_record(
    loss: &AcceptedLoss,
    first_recorded_version: Option<RegistryVersion>,
    has_dropped_entries: bool,
    timestamp_ms: u64,
) -> bool {
    first_recorded_version.is_some_and(|first| first <= loss.registry_version)
        || has_dropped_entries && timestamp_ms < loss.accepted_at_ms
}

/// Returns the header at `height`, with the first of `losses` that followed it. A chain can miss several.
async fn find_first_missed_loss(
    chain: &Chain,
    height: Height,
    losses: &[AcceptedLoss],
    first_recorded_version: Option<RegistryVersion>,
) -> Result<Option<(EpochHeader, AcceptedLoss)>, StorageError> {
    let state = chain.replica.lock_state().await;
    let header = state.machine.fetch_header(&state.store, height);
    let certificate = state.machine.fetch_certificate(&state.store, height);
    let recorded_version = LOSS_VERSION.get(&state.store, &());
    drop(state);
    let Some(header) = Box::pin(header).await? else { return Ok(None) };
    let checkpoint = Box::pin(certificate).await?.map(|it| it.inclusion.checkpoint);
    let registry = chain.context.registry.get();
    let has_dropped_entries = chain.context.registry.has_dropped_entries();
    let is_unrecorded = |loss: &AcceptedLoss| {
        recorded_version < Some(loss.registry_version)
            && lacks_required_record(
                loss,
                first_recorded_version,
                has_dropped_entries,
                header.timestamp_ms,
            )
    };
    // A recovery uses the versions of dropped registry entries again, so a lost epoch can have any.
    let loss = losses.iter().find(|loss| {
        header.registry_version < loss.registry_version
            || is_unrecorded(loss)
            || checkpoint.is_some_and(|it| it.is_signed_by_key_of(loss.cut_sequence, &registry))
    });
    Ok(loss.map(|loss| (header, *loss)))
}

/// Returns the height of the last epoch from before the cut of `loss`, which is at least the
/// certified `cut_height`, and at most `MAX_UNSTORED_EPOCHS` above it.
async fn find_retained_height(
    chain: &Chain,
    cut_height: Height,
    loss: AcceptedLoss,
) -> Result<Height, StorageError> {
    let mut height = cut_height;
    loop {
        let state = chain.replica.lock_state().await;
        let next = state.machine.fetch_header(&state.store, height.next());
        let sealed_at_ms = SEAL_TIMES.get(&state.store, &height.next());
        drop(state);
        let precedes_cut = Box::pin(next).await?.is_some_and(|next| {
            next.stored_height <= cut_height
                && next.registry_version < loss.registry_version
                && sealed_at_ms.unwrap_or(next.timestamp_ms) <= loss.cut_time_ms
        });
        if !precedes_cut {
            return Ok(height);
        }
        height = height.next();
    }
}

/// Returns `Ok` unless the chain's next epoch belongs to a history whose loss the operator has
/// accepted. Then it returns the chain to its state at the cut, and the sequencer has to start again.
pub async fn discard_lost_epochs(chain: &Chain, view: &ChainView) -> Result<(), Interruption> {
    // Accepting a loss adds a version, so a chain with a certified header of the latest has none to discard.
    if view.header.registry_version >= view.quota.registry_version {
        return Ok(());
    }
    let LossList { mut losses, first_recorded_version } = fetch_losses(chain, view).await?;
    let excepted_loss = EXCEPTED_LOSS.get(&chain.replica.lock_state().await.store, &());
    if let Some(index) = losses.iter().rposition(|it| Some(it.accepted_at_ms) == excepted_loss) {
        losses.drain(..=index);
    }
    losses.retain(|loss| loss.registry_version > view.header.registry_version);
    let Some(last_loss) = losses.last() else { return Ok(()) };
    if last_loss.registry_version > chain.context.registry.get().get_aggregator_key().1 {
        let cause = "a recovery has replaced registry entries that this node still has";
        return Err(Interruption::Halted(cause.to_owned()));
    }
    raise_fence(chain, last_loss).await?;
    let report_failure =
        |error| Interruption::Conflict(format!("cannot read the epochs after the cut: {error}"));
    let (cut_height, mut result) = (view.header.height, Ok(()));
    let missed =
        find_first_missed_loss(chain, cut_height.next(), &losses, first_recorded_version).await;
    let Some((lost_header, loss)) = missed.map_err(report_failure)? else {
        return record_loss(chain, last_loss).await;
    };
    if lost_header.previous_hash != view.header.compute_hash() {
        return Ok(());
    }
    let mut is_replayed = false;
    let replayed_loss = AcceptedLoss { registry_version: last_loss.registry_version, ..loss };
    let retained_height =
        find_retained_height(chain, cut_height, loss).await.map_err(report_failure)?;
    loop {
        let state = chain.replica.lock_state().await;
        let next = state.machine.fetch_header(&state.store, cut_height.next());
        let height = state.machine.get_header().height;
        let step = match height > retained_height {
            true => state.machine.plan_rewind(&state.store, retained_height).boxed(),
            false => {
                let registry = chain.context.registry.get();
                let rules = registry.build_chain_rules(chain.id, replayed_loss.registry_version);
                let rules_version = registry.get_rules_version(chain.id);
                // After a fork of the registry, an epoch's version may name other rules than it has followed.
                let has_exception = height > cut_height
                    && lost_header.registry_version < rules_version
                    && !chain.context.registry.has_dropped_entries();
                let exception =
                    RuleException { rules_version, loss_accepted_at_ms: last_loss.accepted_at_ms };
                let exception = has_exception.then_some(exception);
                state
                    .machine
                    .plan_replay(&state.store, cut_height, replayed_loss, rules, exception)
                    .boxed()
            }
        };
        drop(state);
        if is_replayed
            || Box::pin(next).await.map_err(report_failure)?.as_ref() != Some(&lost_header)
        {
            return result;
        }
        tracing::warn!(chain = %chain.id, %height, %cut_height, %retained_height, "discarding lost epochs");
        let command = step.await.map_err(report_failure)?;
        let split = move || command.split_into_entries();
        for entry in chain.context.get_host().run_blocking(split).await {
            chain.replica.propose(entry).await?;
        }
        // An excepted epoch can keep its header.
        is_replayed = EXCEPTED_LOSS.get(&chain.replica.lock_state().await.store, &())
            == Some(last_loss.accepted_at_ms);
        result = Err(Interruption::Conflict(format!("the chain returned to height {cut_height}")));
    }
}

/// Precedes every call after `loss`, so that none repeats what the authority has signed for the lost history.
async fn raise_fence(chain: &Chain, loss: &AcceptedLoss) -> Result<(), Interruption> {
    let fence = SigningFence::new(loss.accepted_at_ms.max(loss.cut_time_ms));
    let stored = SIGNING_FENCE.get(&chain.replica.lock_state().await.store, &());
    if stored.unwrap_or_default().lost_at_ms < fence.lost_at_ms {
        chain.replica.propose(Command::RaiseFence(fence).compress()).await?;
    }
    Ok(())
}

/// Precedes the first epoch after `loss`, so that no later sequencer takes that epoch for a lost one.
async fn record_loss(chain: &Chain, loss: &AcceptedLoss) -> Result<(), Interruption> {
    let recorded_version = LOSS_VERSION.get(&chain.replica.lock_state().await.store, &());
    if recorded_version < Some(loss.registry_version) {
        chain.replica.propose(Command::RecordLoss(loss.registry_version).compress()).await?;
    }
    Ok(())
}

/// Shows the aggregator the stored certificate at `height`, so that it halts if it has lost it.
pub async fn report_certificate(chain: &Chain, height: Height) {
    let state = chain.replica.lock_state().await;
    let certificate = state.machine.fetch_certificate(&state.store, height);
    drop(state);
    if let Ok(Some(certificate)) = Box::pin(certificate).await {
        let checkpoint = certificate.inclusion.checkpoint;
        // A halted chain repeats its recovery, and with it this call.
        _ = chain.context.aggregator.call(ReportCheckpoint { checkpoint }).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_loss_of_release_0_2_0_voids_an_epoch_of_its_version_only_after_a_registry_fork() {
        let registry_version = RegistryVersion(2);
        let loss =
            AcceptedLoss { cut_sequence: 1, cut_time_ms: 10, registry_version, accepted_at_ms: 50 };
        for first_version in [None, Some(RegistryVersion(3))] {
            assert!(lacks_required_record(&loss, first_version, true, 20));
            assert!(!lacks_required_record(&loss, first_version, true, 60));
            assert!(!lacks_required_record(&loss, first_version, false, 20));
        }
        assert!(lacks_required_record(&loss, Some(registry_version), false, 60));
    }
}
