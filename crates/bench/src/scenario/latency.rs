//! The scenarios that disturb the latency of the customer's peak, and an idle network.

use super::performance::add_windows;
use super::timeline::Timeline;
use super::{BURSTY_PEAK, PEAK, Scenario, Workload};
use crate::trace::Trace;

const FLOOD_CLAIMS_PER_SECOND: u32 = 20_000;
/// Far above the default quota, so that the exits are left for the flood to claim.
const SPAM_EXITS_PER_MINUTE: u32 = 6_000_000;

pub(super) const SHIFTING_PEAK: Scenario = Scenario {
    name: "shifting-peak",
    description: "The peak with 500 ms bursts of four times its rate; the quietest chain becomes the busiest",
    workload: Workload { shifts_busiest_chain: true, ..BURSTY_PEAK },
    extend_trace: None,
};

pub(super) const BUSIEST_CHAIN_CHANGE: Scenario = Scenario {
    name: "busiest-chain-change",
    description: "The peak, in which the quietest chain becomes the busiest",
    workload: Workload { shifts_busiest_chain: true, ..PEAK },
    extend_trace: None,
};

pub(super) const SUDDEN_FLOODS: Scenario = Scenario {
    name: "sudden-floods",
    description: "At the peak, chains 1 and 2 each start to get 20,000 invalid or valid claims a second",
    workload: Workload { min_chain_count: 5, ..PEAK },
    extend_trace: Some(add_sudden_floods),
};

pub(super) const BUSY_NEIGHBOURS: Scenario = Scenario {
    name: "busy-neighbours",
    description: "The peak beside 16 processes that spin",
    workload: PEAK,
    extend_trace: Some(|trace, workload, _| {
        let process_count = (16 * workload.chain_count).div_ceil(PEAK.chain_count);
        let step = format!("0,spin_processes,60000,process_count={process_count}");
        Timeline::new(trace, workload, 60).add_steps(0, "all", &[step]);
    }),
};

pub(super) const IDLE: Scenario = Scenario {
    name: "idle",
    description: "300 chains without a transfer for 60 s",
    workload: Workload { transfers_per_second: 1.0, ..PEAK },
    extend_trace: Some(|trace, workload, _| {
        trace.transfers.clear();
        add_windows(&mut Timeline::new(trace, workload, 60), 2, 30_000);
    }),
};

fn add_sudden_floods(trace: &mut Trace, workload: &Workload, _seed: u64) {
    let (source, mut timeline) = (workload.chain_count - 1, Timeline::new(trace, workload, 60));
    timeline.add_steps(
        0,
        source,
        &[format!("0,start_spam,60000,exits_per_minute={SPAM_EXITS_PER_MINUTE};destination=2")],
    );
    for (target, claim_type) in [(1, "invalid_proof"), (2, "valid_spam_exit")] {
        let step = format!(
            "0,flood_claims,20000,source_chain={source};claim_type={claim_type};\
             claims_per_second={FLOOD_CLAIMS_PER_SECOND}"
        );
        timeline.add_steps(35_000, target, &[step]);
    }
}
