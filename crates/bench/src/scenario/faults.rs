//! The fault scenarios: fixed sequences of faults over the ordinary workload.
//!
//! The last chain is never a target, so it has to meet every deadline.

use buttonwood_protocol::ChainId;

use super::performance::build_filler_row;
use super::timeline::Timeline;
use super::{PEAK, Scenario, Workload};
use crate::trace::{Account, AccountIndex, Trace, Transfer};

const CLAIMS_IN_FLIGHT: u32 = 5_000;
const PIPELINE_STEPS: [&str; 4] =
    ["before_commit", "after_commit", "after_attestation", "after_certification"];
const CLOCK_OFFSET_MS: u32 = 6 * 3_600_000;
const REFUSED_PAYMENT_COUNT: u32 = 100;
/// From a refused payment until the row that funds its wallet.
const FUNDING_DELAY_MS: u32 = 1_000;

pub(super) const SEQUENCER_FAILOVER: Scenario = Scenario {
    name: "sequencer-failover",
    description: "Sequencers are killed and paused with 5,000 claims at each pipeline step",
    workload: Workload { min_chain_count: 9, ..PEAK },
    extend_trace: Some(add_sequencer_failovers),
};

pub(super) const DISK_LOSS: Scenario = Scenario {
    name: "disk-loss",
    description: "Chain and aggregator replicas get empty, old, damaged and full disks, or are replaced",
    workload: Workload { min_chain_count: 3, duration_s: 116, ..PEAK },
    extend_trace: Some(add_disk_losses),
};

pub(super) const PROCESS_FAILURES: Scenario = Scenario {
    name: "process-failures",
    description: "Hub nodes and a third of the sequencers die, all nodes lose power, and clocks are wrong",
    workload: Workload { min_chain_count: 6, ..PEAK },
    extend_trace: Some(add_process_failures),
};

pub(super) const PARTITIONS: Scenario = Scenario {
    name: "partitions",
    description: "Two-way and one-way partitions, and chains that stall for two and a half minutes",
    workload: Workload { min_chain_count: 6, duration_s: 180, ..PEAK },
    extend_trace: Some(add_partitions),
};

pub(super) const FINAL_ERRORS: Scenario = Scenario {
    name: "final-errors",
    description: "Refused payments are funded and resent across failovers, and others expire in an outage",
    workload: Workload { min_chain_count: 3, duration_s: 40, ..PEAK },
    extend_trace: Some(add_final_errors),
};

pub(super) const RETURNS: Scenario = Scenario {
    name: "returns",
    description: "Chain 0 credits or returns transfers by a changing rule, while sequencers fail over",
    workload: Workload { min_chain_count: 3, duration_s: 40, ..PEAK },
    extend_trace: Some(|trace, workload, _| {
        let mut timeline = Timeline::new(trace, workload, 20);
        let steps = [
            "0,send_returnable_transfers,16000,transfer_count=400",
            "3000,kill_sequencer,1000,",
            "8000,pause_sequencer,2000,",
        ];
        timeline.add_steps(0, 0, &steps);
        timeline.add_steps(0, 1, &["12000,kill_sequencer,1000,"]);
    }),
};

/// `run` resends every rejected row by itself.
fn add_final_errors(trace: &mut Trace, workload: &Workload, _seed: u64) {
    for index in 0..REFUSED_PAYMENT_COUNT {
        let time_ms = workload.duration_s * 250 / REFUSED_PAYMENT_COUNT * index;
        let account = trace.accounts.len() as AccountIndex;
        trace.accounts.push(Account { chain: ChainId(0), wallet: account.into() });
        let payment = Transfer { sender: account, ..build_filler_row(trace, time_ms, 0, 1) };
        let funding = build_filler_row(trace, time_ms + FUNDING_DELAY_MS, 1, 0);
        trace.transfers.extend([payment, Transfer { recipient: account, ..funding }]);
    }
    trace.transfers.sort_by_key(|row| row.time_ms);
    let mut timeline = Timeline::new(trace, workload, 20);
    let steps = [
        "0,duplicate_withdrawals,5000,percent=20;maximum_delay_ms=5000",
        "2000,kill_sequencer,1000,",
        "4000,pause_sequencer,2000,",
        "6000,send_expiring_transfers,14000,validity_ms=2000",
    ];
    timeline.add_steps(0, 0, &steps);
    timeline.add_steps(0, "aggregator", &["7000,kill_chain,11000,"]);
}

fn add_sequencer_failovers(trace: &mut Trace, workload: &Workload, _seed: u64) {
    let mut timeline = Timeline::new(trace, workload, 20);
    let cases =
        PIPELINE_STEPS.iter().flat_map(|step| ["kill", "pause"].map(|signal| (signal, step)));
    for (chain, (signal, step)) in (0..).zip(cases) {
        let step =
            format!("0,{signal}_sequencer,3500,claims_in_flight={CLAIMS_IN_FLIGHT};step={step}");
        timeline.add_steps(1_000 + 2_000 * chain, chain, &[step]);
    }
}

/// In the cases with three steps, only the leader and one follower hold the latest entries. That
/// follower loses them, and meets the other one while the leader is cut off: without the restart
/// gate, the two would elect a leader that lacks acknowledged entries.
const DISK_CASES: [&[&str]; 12] = [
    &["0,restore_old_disk,500,role=sequencer"],
    &[
        "0,kill_follower,1600,",
        "1000,wipe_replica_disk,400,role=follower",
        "1200,partition_chain,3500,mode=sequencer_only",
    ],
    &["0,restore_old_disk,500,role=follower"],
    &[
        "0,kill_follower,1600,",
        "1000,restore_old_disk,400,role=follower",
        "1200,partition_chain,3500,mode=sequencer_only",
    ],
    &["0,damage_log,500,role=sequencer;damage=torn_tail"],
    &["0,damage_log,500,role=follower;damage=corrupt_record"],
    &["0,fill_disk,2000,role=sequencer"],
    &["0,fill_disk,2000,role=follower"],
    &["0,replace_replica,2500,role=sequencer", "6500,replay_acknowledged_claims,0,claim_count=500"],
    &["0,replace_replica,2500,role=follower", "6500,replay_acknowledged_claims,0,claim_count=500"],
    &["0,wipe_replica_disk,500,role=sequencer"],
    // The wiped follower is the first candidate, so it then serves the history to the audit.
    &["0,wipe_replica_disk,500,role=follower", "3000,kill_sequencer,500,"],
];

fn add_disk_losses(trace: &mut Trace, workload: &Workload, _seed: u64) {
    let mut timeline = Timeline::new(trace, workload, 58);
    // The log of chain 0 is then purged, so its empty replicas need a snapshot.
    timeline.add_steps(0, 0, &["0,prefill_claim_history,0,claim_count=10000"]);
    timeline.add_cases("0", 1_800, &DISK_CASES);
    // In this order, the aggregator is up while chain 0 has its cases with three steps.
    timeline.add_cases("aggregator", 1_800, DISK_CASES.iter().rev());
    timeline.add_steps(56_000, 0, &["0,replay_acknowledged_claims,0,claim_count=500"]);
}

fn add_process_failures(trace: &mut Trace, workload: &Workload, _seed: u64) {
    let mut timeline = Timeline::new(trace, workload, 20);
    timeline.add_steps(0, "all", &[format!("0,skew_clocks,0,offset_ms={CLOCK_OFFSET_MS}")]);
    timeline.add_steps(0, 1, &["0,prefill_exit_tree,0,exit_count=4294967200"]);
    timeline.add_steps(0, "aggregator", &["1000,kill_aggregator_leader,1500,"]);
    let steps = [
        "0,duplicate_withdrawals,20000,percent=5;maximum_delay_ms=2000",
        "0,duplicate_claims,20000,percent=5;maximum_delay_ms=2000",
        "3000,kill_checker,1500,",
        "5000,kill_relayer,1500,",
        "7000,kill_gateway,1500,",
        "12000,power_loss,500,",
        "16000,power_loss,0,",
        "18000,replay_acknowledged_claims,0,claim_count=1000",
    ];
    timeline.add_steps(0, "all", &steps);
    for chain in (0..workload.chain_count - 1).step_by(3) {
        timeline.add_steps(0, chain, &["9000,kill_sequencer,1500,"]);
    }
}

/// The first three cut off only a leader.
const PARTITION_CASES: [&[&str]; 7] = [
    &["0,partition_chain,3000,mode=sequencer_only"],
    &["0,partition_chain,3000,mode=sequencer_only;direction=inbound"],
    &["0,partition_chain,3000,mode=sequencer_only;direction=outbound"],
    &["0,partition_chain,3000,mode=aggregator_replies"],
    &["0,partition_chain,3000,mode=whole_chain"],
    &["0,partition_chain,3000,mode=whole_chain;direction=inbound"],
    &["0,partition_chain,3000,mode=whole_chain;direction=outbound"],
];

fn add_partitions(trace: &mut Trace, workload: &Workload, _seed: u64) {
    let mut timeline = Timeline::new(trace, workload, 30);
    timeline.add_cases("0", 1_000, &PARTITION_CASES);
    timeline.add_cases("aggregator", 6_000, &PARTITION_CASES[..3]);
    timeline.add_steps(2_000, 1, &["0,pause_chain,25000,"]);
    timeline.add_steps(2_000, 2, &["0,partition_chain,25000,mode=whole_chain"]);
    timeline.add_steps(2_000, 3, &["0,kill_chain,25000,"]);
}
