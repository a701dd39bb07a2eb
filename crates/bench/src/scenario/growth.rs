//! The growth target, and the way in which it chooses chains.

use super::timeline::Timeline;
use super::{PEAK, Scenario, Workload};

/// A dormant chain has traffic for one burst in this many.
const BURSTS_PER_CYCLE: usize = 30;
const BURST_DURATION_MS: u32 = 2_000;

pub(super) const GROWTH: Scenario = Scenario {
    name: "growth",
    description: "4,000 chains and 200 million wallets; 200,000 transfers/s, and 600,000 for a minute",
    workload: Workload {
        chain_count: 4_000,
        min_chain_count: 6,
        wallet_count: 200_000_000,
        transfers_per_second: 200_000.0,
        duration_s: 180,
        busiest_chain_share: 0.27,
        busiest_destination_share: Some(0.4),
        has_dormant_chains: true,
        burst_multiplier: 1.0,
        peak_multiplier: 3.0,
        ..PEAK
    },
    extend_trace: None,
};

pub(super) const GROWTH_ZONE_LOSS: Scenario = Scenario {
    name: "growth-zone-loss",
    description: "growth, while zone 0 is cut off for 20 s of the peak",
    workload: GROWTH.workload,
    extend_trace: Some(|trace, workload, _| {
        Timeline::new(trace, workload, 180).add_steps(0, 0, &["80000,partition_zone,20000,"]);
    }),
};

/// The upper half of the chains is dormant. Returns `chain`, or for a dormant one, one of those that
/// have their burst at `time_ms`.
pub(super) fn wake_chain(chain: usize, chain_count: usize, time_ms: u32) -> usize {
    let first_dormant = chain_count.div_ceil(2);
    let Some(offset) = chain.checked_sub(first_dormant) else { return chain };
    let dormant_count = chain_count - first_dormant;
    let awake_count = dormant_count.div_ceil(BURSTS_PER_CYCLE);
    let first_awake = (time_ms / BURST_DURATION_MS) as usize * awake_count;
    first_dormant + (first_awake + offset % awake_count) % dormant_count
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use crate::scenario::{GenerateOptions, generate_trace};
    use crate::trace::Transfer;

    #[test]
    fn growth_has_its_peak_largest_members_and_dormant_half() {
        let (scenario, chain_count) = ("growth".into(), Some(120));
        let options = GenerateOptions { scenario, scale: 1e-3, chain_count, ..Default::default() };
        let rows = generate_trace(&options).unwrap().transfers;
        let assert_share = |expected: f64, is_counted: &dyn Fn(&Transfer) -> bool| {
            let share = rows.iter().filter(|row| is_counted(row)).count() as f64 / 60_000.0;
            assert!((share - expected).abs() < 0.015, "{share} is not {expected}");
        };
        assert_share(1.0, &|_| true);
        assert_share(0.6, &|row| row.time_ms / 60_000 == 1);
        assert_share(0.27, &|row| row.source.0 == 0);
        assert_share(0.4, &|row| row.destination.0 == 1);
        assert!(rows.iter().all(|row| row.source != row.destination));
        for chain in 60..120 {
            let rows =
                rows.iter().filter(|row| row.source.0 == chain || row.destination.0 == chain);
            let bursts = BTreeSet::from_iter(rows.map(|row| row.time_ms / 2_000));
            assert_eq!(bursts.len(), 3, "chain {chain}");
        }
    }
}
