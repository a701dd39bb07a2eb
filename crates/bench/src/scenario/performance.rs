//! The performance scenarios: the customer's peak with spam, floods, failovers and hot wallets, and
//! rates far above it. The spam source is the last chain, which has the least traffic of its own.

use buttonwood_protocol::{ChainId, Quota};

use super::faults::Timeline;
use super::{PEAK, Scenario, Workload};
use crate::trace::{Trace, Transfer};

const SPAM_EXITS_PER_MINUTE: u32 = 50_000_000;
const FLOOD_CLAIMS_PER_SECOND: u32 = 10_000;
const HOT_SENDER_TRANSFERS: u32 = 50_000;
const HOT_SENDER_DURATION_MS: u32 = 2_000;
const HOT_RECIPIENT_TRANSFERS_PER_MS: u32 = 5;
const MAX_RATE: f64 = 200_000.0;

const WITH_TARGETS: Workload = Workload { min_chain_count: 5, ..PEAK };

pub(super) const LONG_PEAK: Scenario = Scenario {
    name: "long-peak",
    description: "The peak for 5 minutes",
    workload: Workload { duration_s: 300, ..PEAK },
    extend_trace: None,
};

pub(super) const SPAM: Scenario = Scenario {
    name: "spam",
    description: "The peak while one chain certifies 50 million exits a minute to all others",
    workload: WITH_TARGETS,
    extend_trace: Some(|trace, workload, _| add_spam(trace, workload, "")),
};

pub(super) const AIMED_SPAM: Scenario = Scenario {
    name: "aimed-spam",
    description: "The same spam, all of it to chain 1",
    workload: WITH_TARGETS,
    extend_trace: Some(|trace, workload, _| add_spam(trace, workload, ";destination=1")),
};

pub(super) const SPAM_RESTART: Scenario = Scenario {
    name: "spam-restart",
    description: "Chain 1 and a relayer restart before the spam, and with 250 million exits outstanding",
    workload: Workload { duration_s: 340, ..WITH_TARGETS },
    extend_trace: Some(add_spam_restarts),
};

pub(super) const FLOODS: Scenario = Scenario {
    name: "floods",
    description: "Chain 1 gets spam just under a quota, and floods of invalid and of valid claims",
    workload: WITH_TARGETS,
    extend_trace: Some(add_floods),
};

pub(super) const LEADER_DEATHS: Scenario = Scenario {
    name: "leader-deaths",
    description: "The busiest sequencer dies with 5,000 claims in flight, then the aggregator's leader",
    workload: WITH_TARGETS,
    extend_trace: Some(add_leader_deaths),
};

pub(super) const HOT_WALLETS: Scenario = Scenario {
    name: "hot-wallets",
    description: "One wallet sends 50,000 transfers in 2 s, and one receives 5,000 a second",
    workload: WITH_TARGETS,
    extend_trace: Some(add_hot_wallets),
};

pub(super) const HIGHEST_RATE: Scenario = Scenario {
    name: "highest-rate",
    description: "200,000 transfers/s for 60 s, with quotas raised to suit; vary it with --rate",
    workload: Workload { transfers_per_second: MAX_RATE, ..PEAK },
    extend_trace: None,
};

pub(super) const DEEP_EXIT_TREE: Scenario = Scenario {
    name: "deep-exit-tree",
    description: "On 4 chains, one certifies over 2^32 exits, and its first, middle and last are claimed",
    workload: Workload {
        chain_count: 4,
        wallet_count: 1_000,
        transfers_per_second: 10.0,
        duration_s: 1_500,
        ..PEAK
    },
    extend_trace: Some(add_deep_exit_tree),
};

pub(super) const CLAIM_HISTORY: Scenario = Scenario {
    name: "claim-history",
    description: "The peak after chain 1 has claimed 10 million exits, with a restart of that chain",
    workload: WITH_TARGETS,
    extend_trace: Some(add_claim_history),
};

fn add_deep_exit_tree(trace: &mut Trace, workload: &Workload, _seed: u64) {
    // At 3 million exits a second, the first step gives a small tree and the second over 2^32 exits.
    let steps = ["2000,start_spam,350", "20000,start_spam,1440000"]
        .map(|step| format!("{step},exits_per_minute=180000000"));
    Timeline::new(trace, workload, 1_500).add_steps(0, workload.chain_count - 1, &steps);
}

fn add_claim_history(trace: &mut Trace, workload: &Workload, _seed: u64) {
    let claim_count = workload.wallet_count * 5;
    let steps = [
        format!("0,prefill_claim_history,0,claim_count={claim_count}"),
        "30000,kill_chain,0,".to_owned(),
    ];
    Timeline::new(trace, workload, 60).add_steps(0, 1, &steps);
}

fn add_spam(trace: &mut Trace, workload: &Workload, argument: &str) {
    let step = format!("0,start_spam,60000,exits_per_minute={SPAM_EXITS_PER_MINUTE}{argument}");
    Timeline::new(trace, workload, 60).add_steps(0, workload.chain_count - 1, &[step]);
}

fn add_spam_restarts(trace: &mut Trace, workload: &Workload, _seed: u64) {
    let mut timeline = Timeline::new(trace, workload, 340);
    let spam =
        format!("0,start_spam,320000,exits_per_minute={SPAM_EXITS_PER_MINUTE};destination=1");
    timeline.add_steps(20_000, workload.chain_count - 1, &[spam]);
    for offset_ms in [5_000, 325_000] {
        timeline.add_steps(offset_ms, 1, &["0,kill_chain,0,"]);
        timeline.add_steps(offset_ms, "all", &["7000,kill_relayer,0,"]);
    }
}

fn add_floods(trace: &mut Trace, workload: &Workload, _seed: u64) {
    let (over_quota_source, under_quota_source) =
        (workload.chain_count - 1, workload.chain_count - 2);
    let quota = trace.exit_quota.unwrap_or(Quota::default().exits_per_second);
    let mut timeline = Timeline::new(trace, workload, 60);
    for (source, exits_per_minute) in
        [(under_quota_source, quota * 57), (over_quota_source, quota * 300)]
    {
        let step = format!("0,start_spam,60000,exits_per_minute={exits_per_minute};destination=1");
        timeline.add_steps(0, source, &[step]);
    }
    let steps = ["invalid_proof", "valid_spam_exit"].map(|claim_type| {
        format!(
            "0,flood_claims,40000,source_chain={over_quota_source};claim_type={claim_type};\
             claims_per_second={FLOOD_CLAIMS_PER_SECOND}"
        )
    });
    timeline.add_steps(15_000, 1, &steps);
}

fn add_leader_deaths(trace: &mut Trace, workload: &Workload, _seed: u64) {
    let mut timeline = Timeline::new(trace, workload, 60);
    timeline.add_steps(15_000, 0, &["0,kill_sequencer,10000,claims_in_flight=5000"]);
    timeline.add_steps(40_000, "aggregator", &["0,kill_aggregator_leader,10000,"]);
}

/// Adds rows between the reserved wallets, which hold the filler token.
fn add_hot_wallets(trace: &mut Trace, workload: &Workload, _seed: u64) {
    let duration_ms = workload.duration_s * 1000;
    let get_wallet =
        |chain: u32| trace.reserved_accounts[chain as usize].expect("each chain has one");
    let build_row = |time_ms, source, destination| Transfer {
        time_ms,
        source: ChainId(source),
        sender: get_wallet(source),
        destination: ChainId(destination),
        recipient: get_wallet(destination),
        token: trace.filler_token,
        amount: 1,
        claim_delay_ms: None,
    };
    // Chain 0 has the sender and chain 1 the recipient.
    let pick_other_chain = |index| 2 + index % (workload.chain_count - 2);
    let sent = (0..HOT_SENDER_TRANSFERS).map(|index| {
        let offset_ms = index * HOT_SENDER_DURATION_MS / HOT_SENDER_TRANSFERS;
        build_row(duration_ms / 4 + offset_ms, 0, pick_other_chain(index))
    });
    let received = (0..duration_ms / 2 * HOT_RECIPIENT_TRANSFERS_PER_MS).map(|index| {
        build_row(
            duration_ms / 2 + index / HOT_RECIPIENT_TRANSFERS_PER_MS,
            pick_other_chain(index),
            1,
        )
    });
    let rows = Vec::from_iter(sent.chain(received));
    trace.transfers.extend(rows);
    trace.transfers.sort_by_key(|row| row.time_ms);
}
