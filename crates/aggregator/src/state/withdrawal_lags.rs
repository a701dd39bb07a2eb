//! Keeps a chain with outflow limits from spending refill faster than checkpoint time passes.
//!
//! A limit refills by header time, which the chain chooses. A header's *lag* is the time of its checkpoint
//! less its timestamp. Only a timely header may shorten the lag of a chain's withdrawals by more than
//! [`MAX_TIMELY_LAG_MS`], and one header gains at most one capacity. docs/outflow-limits.md derives the bound.

use std::collections::BTreeMap;

use buttonwood_messages::aggregator::AggregatorError;
use buttonwood_protocol::limits::MAX_TIMELY_LAG_MS;
use buttonwood_protocol::{ChainId, EpochHeader, Registry};
use buttonwood_storage::Store;

use super::tables::Key;

/// For each chain, the longest lag of its limited withdrawals since its last timely header. It changes only
/// with a header that is not timely, or the one after that, so it is saved at once.
pub struct WithdrawalLags(BTreeMap<ChainId, u64>);

/// Returns the lag of `header` in a checkpoint with `time_ms`, unless it is timely.
fn compute_excess_lag_ms(header: &EpochHeader, time_ms: u64) -> Option<u64> {
    Some(time_ms.saturating_sub(header.timestamp_ms)).filter(|lag_ms| *lag_ms > MAX_TIMELY_LAG_MS)
}

/// The removal of a chain's last limit ends the rule at once, also for the headers that wait.
fn is_limited(registry: &Registry, header: &EpochHeader) -> bool {
    [header.registry_version, registry.get_version()]
        .into_iter()
        .all(|version| !registry.build_chain_rules(header.chain, version).outflow_limits.is_empty())
}

impl WithdrawalLags {
    pub fn load(store: &Store) -> Self {
        Self(Key::WithdrawalLags.read_value(store).unwrap_or_default())
    }

    /// Fails if `header`, which has withdrawals, must wait for a later checkpoint than one with `time_ms`.
    /// Only the leader checks this, so the logs of earlier releases apply as they did.
    pub fn check_header(
        &self,
        registry: &Registry,
        header: &EpochHeader,
        is_parent_recorded: bool,
        time_ms: u64,
    ) -> Result<(), AggregatorError> {
        let Some(lag_ms) = compute_excess_lag_ms(header, time_ms) else { return Ok(()) };
        let longest_lag_ms = self.0.get(&header.chain).copied().unwrap_or(0);
        let wait_ms = longest_lag_ms.saturating_sub(lag_ms.saturating_add(MAX_TIMELY_LAG_MS));
        if wait_ms == 0 && is_parent_recorded || !is_limited(registry, header) {
            return Ok(());
        }
        Err(AggregatorError::StaleTimestamp { timestamp_ms: header.timestamp_ms, wait_ms })
    }

    /// Takes in a header that a checkpoint with `time_ms` has certified.
    pub fn record_header(
        &mut self,
        store: &mut Store,
        registry: &Registry,
        (header, withdrawal_count): (&EpochHeader, u32),
        time_ms: u64,
    ) {
        match compute_excess_lag_ms(header, time_ms) {
            None if self.0.remove(&header.chain).is_some() => {}
            Some(lag_ms) if withdrawal_count > 0 && is_limited(registry, header) => {
                let longest_lag_ms = self.0.entry(header.chain).or_default();
                *longest_lag_ms = lag_ms.max(*longest_lag_ms);
            }
            _ => return,
        }
        match self.0.is_empty() {
            true => Key::WithdrawalLags.delete_value(store),
            false => Key::WithdrawalLags.write_value(store, &self.0),
        }
    }
}
