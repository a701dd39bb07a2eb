//! The highest rates of one chain, one machine and many hosts, with bursts of four times the rate.

use super::hosts::LARGE_NETWORK;
use super::performance::add_windows;
use super::timeline::Timeline;
use super::{BURSTY_PEAK, PEAK, Scenario, Workload};

/// At 350,000 transfers a second, the last minute follows 100 million.
const AGING_DURATION_S: u32 = 350;

pub(super) const ONE_SOURCE: Scenario = Scenario {
    name: "one-source",
    description: "Chain 0 sends 350,000 transfers/s to 15 others",
    workload: Workload {
        chain_count: 16,
        transfers_per_second: 350_000.0,
        busiest_chain_share: 1.0,
        ..BURSTY_PEAK
    },
    extend_trace: None,
};

pub(super) const SURGING_SOURCE: Scenario = Scenario {
    name: "surging-source",
    description: "With --steps, chain 0 sends all that exceeds the first step's rate",
    workload: Workload { has_surging_source: true, busiest_chain_share: 0.0, ..PEAK },
    extend_trace: None,
};

pub(super) const AGING_SOURCE: Scenario = Scenario {
    name: "aging-source",
    description: "As one-source, until a minute after its first 100 million transfers",
    workload: Workload { duration_s: AGING_DURATION_S, ..ONE_SOURCE.workload },
    extend_trace: None,
};

pub(super) const ONE_DESTINATION: Scenario = Scenario {
    name: "one-destination",
    description: "Chain 0 receives 350,000 transfers/s from 15 others",
    workload: Workload { is_reversed: true, ..ONE_SOURCE.workload },
    extend_trace: None,
};

pub(super) const AGING_DESTINATION: Scenario = Scenario {
    name: "aging-destination",
    description: "As one-destination, until a minute after its first 100 million transfers",
    workload: Workload { duration_s: AGING_DURATION_S, ..ONE_DESTINATION.workload },
    extend_trace: None,
};

pub(super) const BURSTY_RATE: Scenario = Scenario {
    name: "bursty-rate",
    description: "300 chains and 300,000 transfers/s for 60 s, in 500 ms bursts",
    workload: Workload { transfers_per_second: 300_000.0, ..BURSTY_PEAK },
    extend_trace: None,
};

pub(super) const BURSTY_OVERLOAD: Scenario = Scenario {
    name: "bursty-overload",
    description: "Twice bursty-rate for 20 s, and then the time to settle the backlog",
    workload: Workload { transfers_per_second: 600_000.0, duration_s: 20, ..BURSTY_PEAK },
    extend_trace: Some(|trace, workload, _| {
        add_windows(&mut Timeline::new(trace, workload, 20), 8, 5_000)
    }),
};

pub(super) const MILLION: Scenario = Scenario {
    name: "million",
    description: "As bursty-rate, at 1,000,000 transfers/s",
    workload: Workload { transfers_per_second: 1e6, ..BURSTY_PEAK },
    extend_trace: None,
};

pub(super) const SHIFTING_NETWORK: Scenario = Scenario {
    name: "shifting-network",
    description: "As large-network, in 500 ms bursts; the quietest chain becomes the busiest",
    workload: Workload {
        shifts_busiest_chain: true,
        burst_duration_ms: BURSTY_PEAK.burst_duration_ms,
        burst_multiplier: BURSTY_PEAK.burst_multiplier,
        ..LARGE_NETWORK.workload
    },
    extend_trace: None,
};

pub(super) const TWO_MILLION: Scenario = Scenario {
    name: "two-million",
    description: "1,000 chains with their shares by Zipf's law, and 2,000,000 transfers/s for 30 s",
    workload: Workload {
        chain_count: 1_000,
        transfers_per_second: 2e6,
        duration_s: 30,
        busiest_chain_share: 0.0,
        ..BURSTY_PEAK
    },
    extend_trace: None,
};
