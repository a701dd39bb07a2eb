//! Whether a sequencer settles transfers, and its part of a gateway's survey of deliveries.

use std::time::Duration;

use buttonwood_delivery::{ClaimSink, MAX_RELAYER_OUTAGE};
use buttonwood_messages::health::{DeliveryReport, FindGapStart, MAX_HEALTHY_LAG_MS};
use buttonwood_protocol::{Gap, Position};

use crate::EpochCadence;
use crate::chain::Chain;
use crate::sequencer::{MISSING_KEY_REASON, Sequencer};

const DEADLINE: Duration = Duration::from_secs(10);
const CERTIFICATION_ALLOWANCE: Duration =
    Duration::from_millis(MAX_HEALTHY_LAG_MS).saturating_sub(DEADLINE);

/// At the fixed cadence, certificates in consecutive slots are up to two slots apart.
pub fn get_allowed_gap(cadence: EpochCadence) -> Duration {
    match cadence {
        EpochCadence::Adaptive => DEADLINE,
        EpochCadence::Fixed => 2 * DEADLINE,
    }
}

/// A chain that the operator has paused is not expected to settle.
pub fn check_sequencer_readiness(chain: &Chain) -> Result<(), String> {
    if chain.context.registry.get().get_chain(chain.id).is_some_and(|record| !record.is_active) {
        return Ok(());
    }
    let max_age = get_allowed_gap(chain.settings.epoch_cadence) + CERTIFICATION_ALLOWANCE;
    let age = chain.metrics.certified_at.lock().map(|time| time.elapsed());
    let problem = chain.progress.lock().problem.clone();
    // Replicas without the key hand over in turn, and one of them may have a recent certificate.
    let lacks_key = problem.as_ref().is_some_and(|problem| problem.reason == MISSING_KEY_REASON);
    if lacks_key || age.is_none_or(|age| age > max_age) {
        let duration = age.map_or("yet".to_owned(), |age| format!("for {} s", age.as_secs()));
        let cause = problem.map_or_else(String::new, |problem| format!(": {problem}"));
        return Err(format!("sequencer: no certificate {duration}{cause}"));
    }
    match chain.metrics.delivery.get_relayer_outage() {
        Some(outage) => Err(format!("sequencer: no relayer for {} s", outage.as_secs())),
        None => Ok(()),
    }
}

pub async fn build_delivery_report(sequencer: &Sequencer) -> DeliveryReport {
    let (chain, monitor) = (&sequencer.chain, &sequencer.chain.metrics.delivery);
    DeliveryReport {
        lacks_relayer: monitor.get_relayer_outage() > Some(MAX_RELAYER_OUTAGE),
        is_object_store_failing: chain.replica.get_status().cold.problem.is_some(),
        late_pairs: monitor.list_late_pairs(),
    }
}

pub async fn find_gap_start(
    sequencer: &Sequencer,
    FindGapStart { source, from }: FindGapStart,
) -> Position {
    let from = from.min(Position(Gap::OPEN_END.0 - 1));
    sequencer.read_gaps(|find_gap| find_gap(source, from).start).await.0
}
