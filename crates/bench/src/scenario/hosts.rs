//! The scenarios that need several hosts.

use super::timeline::Timeline;
use super::{PEAK, Scenario, Workload};
use crate::trace::Trace;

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

/// Suits `--hosts 6` on 16 cores.
const SIX_HOSTS: Workload = Workload {
    chain_count: 120,
    wallet_count: 800_000,
    duration_s: 40,
    busiest_chain_share: 0.0,
    ..PEAK
};

/// From 5 s on, the host of `target` keeps a quarter of `resource`. The window starts 10 s later.
fn add_slow_host(trace: &mut Trace, workload: &Workload, target: &str, resource: &str) {
    let step = format!("5000,slow_host,35000,resource={resource};percent=25");
    Timeline::new(trace, workload, 40).add_steps(0, target, &[step]);
    add_late_window(trace, workload);
}

fn add_late_window(trace: &mut Trace, workload: &Workload) {
    Timeline::new(trace, workload, 40).add_steps(0, "all", &["15000,measure_window,25000,"]);
}

/// Zone 0 is lost for the second third of the run.
fn add_zone_loss(trace: &mut Trace, workload: &Workload, action: &str) {
    Timeline::new(trace, workload, 60).add_steps(0, 0, &[format!("20000,{action},20000,")]);
}

pub(super) const HOSTS_BASELINE: Scenario = Scenario {
    name: "hosts-baseline",
    description: "120 chains with shares by Zipf's law, and 15,000 transfers/s for 40 s",
    workload: SIX_HOSTS,
    extend_trace: Some(|trace, workload, _| add_late_window(trace, workload)),
};

pub(super) const SLOW_HOST: Scenario = Scenario {
    name: "slow-host",
    description: "hosts-baseline, while the busiest sequencer's host loses three quarters of its CPU",
    workload: SIX_HOSTS,
    extend_trace: Some(|trace, workload, _| add_slow_host(trace, workload, "sequencer", "cpu")),
};

pub(super) const SLOW_HOST_QUOTA: Scenario = Scenario {
    name: "slow-host-quota",
    description: "hosts-baseline, while that host has a quota of a quarter of its cores",
    workload: SIX_HOSTS,
    extend_trace: Some(|trace, workload, _| add_slow_host(trace, workload, "sequencer", "quota")),
};

pub(super) const SLOW_HOST_DISK: Scenario = Scenario {
    name: "slow-host-disk",
    description: "hosts-baseline, while that host's disk allows a quarter of its writes",
    workload: SIX_HOSTS,
    extend_trace: Some(|trace, workload, _| add_slow_host(trace, workload, "sequencer", "disk")),
};

pub(super) const SLOW_AGGREGATOR_HOST: Scenario = Scenario {
    name: "slow-aggregator-host",
    description: "hosts-baseline, while the host of the aggregator's leader loses that CPU",
    workload: SIX_HOSTS,
    extend_trace: Some(|trace, workload, _| add_slow_host(trace, workload, "aggregator", "cpu")),
};

pub(super) const SLOW_GATEWAY_HOST: Scenario = Scenario {
    name: "slow-gateway-host",
    description: "hosts-baseline, while the busiest gateway's host loses that CPU",
    workload: SIX_HOSTS,
    extend_trace: Some(|trace, workload, _| add_slow_host(trace, workload, "gateway", "cpu")),
};

pub(super) const SLOW_RELAYER_HOST: Scenario = Scenario {
    name: "slow-relayer-host",
    description: "hosts-baseline, while the busiest relayer's host loses that CPU",
    workload: SIX_HOSTS,
    extend_trace: Some(|trace, workload, _| add_slow_host(trace, workload, "relayer", "cpu")),
};

pub(super) const ZONE_KILL: Scenario = Scenario {
    name: "zone-kill",
    description: "The traffic of hosts-baseline for 60 s, while zone 0 is killed for 20 s",
    workload: Workload { duration_s: 60, ..SIX_HOSTS },
    extend_trace: Some(|trace, workload, _| add_zone_loss(trace, workload, "kill_zone")),
};

pub(super) const ZONE_PARTITION: Scenario = Scenario {
    name: "zone-partition",
    description: "The traffic of hosts-baseline for 60 s, while zone 0 is cut off for 20 s",
    workload: Workload { duration_s: 60, ..SIX_HOSTS },
    extend_trace: Some(|trace, workload, _| add_zone_loss(trace, workload, "partition_zone")),
};
