//! The scenarios in which one member, client or sick node must not stop anyone else's settlement.

use super::throughput::BURSTY_RATE;
use super::timeline::Timeline;
use super::{PEAK, Scenario, Workload};
use crate::trace::Trace;

pub(super) const ABUSE: Scenario = Scenario {
    name: "abuse",
    description: "At the peak, five clients, a chain and a relayer misbehave, and a chain is dead",
    workload: Workload { min_chain_count: 6, ..PEAK },
    extend_trace: Some(add_abuse),
};

pub(super) const ABUSE_BASELINE: Scenario = Scenario {
    name: "abuse-baseline",
    description: "The rows of abuse without its faults",
    workload: ABUSE.workload,
    extend_trace: Some(|trace, _, _| remove_rows_of_faulty_chains(trace)),
};

pub(super) const INVALID_SIGNATURES: Scenario = Scenario {
    name: "invalid-signatures",
    description: "As bursty-rate, while four clients add 1% of invalid signatures",
    workload: BURSTY_RATE.workload,
    extend_trace: Some(|trace, workload, _| {
        let rate = (workload.transfers_per_second / 100.0).ceil();
        let step = format!("0,flood_invalid_signatures,60000,operations_per_second={rate}");
        Timeline::new(trace, workload, 60).add_steps(0, "all", &[step]);
    }),
};

pub(super) const SICK_SEQUENCERS: Scenario = Scenario {
    name: "sick-sequencers",
    description: "Sequencers stall on their disks, lose the hub, or crash beside a dead replica",
    workload: Workload { min_chain_count: 7, ..PEAK },
    extend_trace: Some(add_sick_sequencers),
};

pub(super) const SICK_AGGREGATOR: Scenario = Scenario {
    name: "sick-aggregator",
    description: "The aggregator's leader stalls on its disk, loses its callers, and crashes beside a dead replica",
    workload: Workload { duration_s: 135, ..PEAK },
    extend_trace: Some(|trace, workload, _| {
        let cases: [&[&str]; 3] = [
            &["0,stall_disk,12000,role=sequencer"],
            &["0,isolate_leader,12000,peers=outside_group"],
            &["0,crash_beside_dead_replica,12000,role=sequencer"],
        ];
        Timeline::new(trace, workload, 45).add_cases("aggregator", 3_000, &cases);
    }),
};

/// The rows of the last two chains could not settle, so they would spoil the comparison.
fn remove_rows_of_faulty_chains(trace: &mut Trace) {
    let first_faulty_chain = trace.chain_count - 2;
    trace.transfers.retain(|row| row.source.0.max(row.destination.0) < first_faulty_chain);
}

fn add_abuse(trace: &mut Trace, workload: &Workload, _seed: u64) {
    remove_rows_of_faulty_chains(trace);
    let mut timeline = Timeline::new(trace, workload, 60);
    let mut add_fault = |target: &str, action: &str, argument: &str| {
        timeline.add_steps(0, target, &[format!("0,{action},60000,{argument}")]);
    };
    let [dead_chain, lying_chain] =
        [2, 1].map(|offset| (workload.chain_count - offset).to_string());
    add_fault("aggregator", "start_abuse", "mode=idle_connections");
    add_fault("0", "start_abuse", "mode=unread_streams");
    add_fault("0", "start_abuse", "mode=finished_operations");
    add_fault("1", "start_abuse", "mode=large_reads");
    add_fault("2", "start_abuse", "mode=large_claims");
    add_fault("all", "start_lying_relayer", "mode=alter");
    add_fault(&dead_chain, "kill_chain", "");
    add_fault(&lying_chain, "start_lying", "mode=oversized_errors");
    add_fault(&lying_chain, "flood_invalid_signatures", "operations_per_second=1000");
}

fn add_sick_sequencers(trace: &mut Trace, workload: &Workload, _seed: u64) {
    let steps = [
        "0,stall_disk,12000,role=sequencer",
        "0,crash_beside_dead_replica,12000,role=sequencer",
        "0,crash_beside_dead_replica,12000,role=follower",
        "0,isolate_leader,12000,peers=aggregator",
        "0,isolate_leader,12000,peers=checkers",
        "0,isolate_leader,12000,peers=relayers",
    ];
    let mut timeline = Timeline::new(trace, workload, 15);
    for (chain, step) in steps.iter().enumerate() {
        timeline.add_steps(2_000, chain, &[step]);
    }
}
