//! The scenarios that need several hosts.

use super::{PEAK, Scenario, Workload};

pub(super) const LARGE_NETWORK: Scenario = Scenario {
    name: "large-network",
    description: "1,000 chains, 20 million wallets and 150,000 transfers/s for 60 s",
    workload: Workload {
        chain_count: 1_000,
        wallet_count: 20_000_000,
        transfers_per_second: 150_000.0,
        ..PEAK
    },
    extend_trace: None,
};

pub(super) const ZIPF_RATE: Scenario = Scenario {
    name: "zipf-rate",
    description: "As highest-rate, but chain 0 sends only its share by Zipf's law, 16%",
    workload: Workload { transfers_per_second: 200_000.0, busiest_chain_share: 0.0, ..PEAK },
    extend_trace: None,
};

pub(super) const ZIPF_NETWORK: Scenario = Scenario {
    name: "zipf-network",
    description: "As large-network, but chain 0 sends only its share by Zipf's law, 13%",
    workload: Workload { busiest_chain_share: 0.0, ..LARGE_NETWORK.workload },
    extend_trace: None,
};
