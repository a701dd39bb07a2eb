//! The scenarios in which one member, client or sick node must not stop anyone else's settlement.

use super::throughput::BURSTY_RATE;
use super::timeline::Timeline;
use super::{PEAK, Scenario, Workload};
use crate::trace::Trace;

/// The exits that wait for the paused chain of `abuse`, at the peak's rate.
const BACKLOG_EXIT_COUNT: f64 = 722_000.0;
/// Keeps the backlog of a short run within the default quota.
const MAX_BACKLOG_EXITS_PER_SECOND: f64 = 36_100.0;
/// Of the 60 nominal seconds.
const BACKLOG_DURATION_S: u32 = 40;
/// The time that the paused chain gets to elect a sequencer before its rows begin.
const RESUME_DURATION_MS: u32 = 2_000;

pub(super) const ABUSE: Scenario = Scenario {
    name: "abuse",
    description: "At the peak, six clients, two chains and a relayer misbehave, and two chains are down",
    workload: Workload { min_chain_count: 8, ..PEAK },
    extend_trace: Some(add_abuse),
};

pub(super) const ABUSE_BASELINE: Scenario = Scenario {
    name: "abuse-baseline",
    description: "The rows of abuse without its faults",
    workload: ABUSE.workload,
    extend_trace: Some(|trace, workload, _| remove_rows_of_faulty_chains(trace, workload)),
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

/// The last three chains are dishonest or dead, and the one before them is paused at first. Their rows
/// could not settle in time, so they would spoil the comparison.
fn remove_rows_of_faulty_chains(trace: &mut Trace, workload: &Workload) {
    let paused_chain = trace.chain_count - 4;
    let resumed_ms = workload.duration_s * 1000 * BACKLOG_DURATION_S / 60 + RESUME_DURATION_MS;
    trace.transfers.retain(|row| {
        let last_chain = row.source.0.max(row.destination.0);
        last_chain < paused_chain || (last_chain == paused_chain && row.time_ms >= resumed_ms)
    });
}

fn add_abuse(trace: &mut Trace, workload: &Workload, _seed: u64) {
    remove_rows_of_faulty_chains(trace, workload);
    let mut timeline = Timeline::new(trace, workload, 60);
    let mut add_fault = |target: &str, action: &str, argument: &str| {
        timeline.add_steps(0, target, &[format!("0,{action},60000,{argument}")]);
    };
    let [paused_chain, spamming_chain, dead_chain, lying_chain] =
        [4, 3, 2, 1].map(|offset| (workload.chain_count - offset).to_string());
    add_fault("aggregator", "start_abuse", "mode=idle_connections");
    add_fault("0", "start_abuse", "mode=unread_streams");
    add_fault("0", "start_abuse", "mode=finished_operations");
    add_fault("1", "start_abuse", "mode=large_reads");
    add_fault("2", "start_abuse", "mode=large_claims");
    add_fault("all", "start_lying_relayer", "mode=alter");
    add_fault("aggregator", "block_log", "");
    add_fault("0", "block_log", "");
    add_fault(&dead_chain, "kill_chain", "");
    add_fault(&dead_chain, "slow_name_resolution", "");
    add_fault(&dead_chain, "start_abuse", "mode=resumed_payout");
    add_fault(&lying_chain, "start_lying", "mode=oversized_errors");
    add_fault(&lying_chain, "flood_invalid_signatures", "operations_per_second=1000");

    let exit_count = BACKLOG_EXIT_COUNT * workload.transfers_per_second / PEAK.transfers_per_second;
    let backlog_seconds = f64::from(workload.duration_s * BACKLOG_DURATION_S) / 60.0;
    let exits_per_minute = (exit_count / backlog_seconds).min(MAX_BACKLOG_EXITS_PER_SECOND) * 60.0;
    let duration_ms = BACKLOG_DURATION_S * 1000;
    let spam = format!("exits_per_minute={exits_per_minute:.0};destination={paused_chain}");
    timeline.add_steps(0, paused_chain, &[format!("0,pause_chain,{duration_ms},")]);
    timeline.add_steps(0, spamming_chain, &[format!("0,start_spam,{duration_ms},{spam}")]);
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
