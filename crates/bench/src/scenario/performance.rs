//! The performance scenarios: the customer's peak with spam, floods, failovers and hot wallets, and
//! rates far above it. The spam source is the last chain, which has the least traffic of its own.

use buttonwood_protocol::{ChainId, Quota};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::timeline::Timeline;
use super::{PEAK, Scenario, Workload};
use crate::trace::{NEVER_MS, Trace, Transfer};

pub(super) const SPAM_EXITS_PER_MINUTE: u32 = 50_000_000;
/// About the most that one source and two checkers certify.
const MAX_SPAM_EXITS_PER_MINUTE: u32 = 180_000_000;
const FLOOD_CLAIMS_PER_SECOND: u32 = 10_000;
const HOT_SENDER_TRANSFERS: u32 = 50_000;
const HOT_SENDER_DURATION_MS: u32 = 2_000;
const HOT_RECIPIENT_TRANSFERS_PER_MS: u32 = 5;
const MAX_RATE: f64 = 200_000.0;
/// Twice the target for the highest rate.
const OVERLOAD_RATE: f64 = 2.0 * MAX_RATE;
/// The rows that each chain of `claim-history` receives, relative to the rate of the workload.
const HISTORY_CHAIN_SHARE: f64 = 1.0 / 6.0;

const WITH_TARGETS: Workload = Workload { min_chain_count: 5, ..PEAK };

pub(super) const LONG_PEAK: Scenario = Scenario {
    name: "long-peak",
    description: "The peak for 5 minutes",
    workload: Workload { duration_s: 300, ..PEAK },
    extend_trace: Some(|trace, workload, _| {
        add_windows(&mut Timeline::new(trace, workload, 300), 10, 30_000)
    }),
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

pub(super) const SPAM_COST: Scenario = Scenario {
    name: "spam-cost",
    description: "The same 20 s of traffic without spam, and with spread, aimed and the fastest spam",
    workload: Workload { duration_s: 160, period_count: 8, ..WITH_TARGETS },
    extend_trace: Some(add_spam_windows),
};

pub(super) const SPAM_RESTART: Scenario = Scenario {
    name: "spam-restart",
    description: "Chain 1 and a relayer restart before the spam, and with 250 million exits outstanding",
    workload: Workload { duration_s: 180, ..WITH_TARGETS },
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

pub(super) const AUTOMATIC_RATE: Scenario = Scenario {
    name: "automatic-rate",
    description: "highest-rate without manual claims",
    workload: Workload { manual_claim_share: 0.0, unclaimed_share: 0.0, ..HIGHEST_RATE.workload },
    extend_trace: None,
};

pub(super) const OVERLOAD: Scenario = Scenario {
    name: "overload",
    description: "Twice the highest rate for 20 s, and then the time to settle the backlog",
    workload: Workload { transfers_per_second: OVERLOAD_RATE, duration_s: 20, ..PEAK },
    extend_trace: Some(|trace, workload, _| {
        add_windows(&mut Timeline::new(trace, workload, 30), 7, 10_000)
    }),
};

pub(super) const DEEP_EXIT_TREE: Scenario = Scenario {
    name: "deep-exit-tree",
    description: "On 4 chains, one certifies over 2^32 exits, and its first, middle and last are claimed",
    workload: Workload {
        chain_count: 4,
        wallet_count: 1_000,
        transfers_per_second: 10.0,
        duration_s: 2_240,
        ..PEAK
    },
    extend_trace: Some(add_deep_exit_tree),
};

pub(super) const CLAIM_HISTORY: Scenario = Scenario {
    name: "claim-history",
    description: "Four chains with 100,000 or 10 million past claims get equal traffic, and restart",
    workload: Workload { min_chain_count: 6, ..PEAK },
    extend_trace: Some(add_claim_history),
};

pub(super) fn add_windows(timeline: &mut Timeline, window_count: u32, duration_ms: u32) {
    for index in 0..window_count {
        timeline.add_steps(
            index * duration_ms,
            "all",
            &[format!("0,measure_window,{duration_ms},")],
        );
    }
}

fn format_spam_step(
    start_s: u32,
    duration_s: u32,
    exits_per_minute: u32,
    argument: &str,
) -> String {
    let (start_ms, duration_ms) = (start_s * 1000, duration_s * 1000);
    format!("{start_ms},start_spam,{duration_ms},exits_per_minute={exits_per_minute}{argument}")
}

fn add_deep_exit_tree(trace: &mut Trace, workload: &Workload, _seed: u64) {
    let (source, mut timeline) = (workload.chain_count - 1, Timeline::new(trace, workload, 2_240));
    // The first step certifies 2^20 exits, and the second 4.32 billion.
    let steps =
        [format_spam_step(2, 1, 60 << 20, ""), format_spam_step(50, 2_160, 120_000_000, "")];
    timeline.add_steps(0, source, &steps);
    let claims = format!(
        "0,flood_claims,30000,source_chain={source};claim_type=valid_spam_exit;claims_per_second=20"
    );
    for offset_ms in [20_000, 2_210_000] {
        timeline.add_steps(offset_ms, 1, &[&claims]);
    }
}

/// The last four chains get the histories. Apart from that, each receives the same rows, evenly from
/// all other chains, and nothing else.
fn add_claim_history(trace: &mut Trace, workload: &Workload, seed: u64) {
    let (source_count, claim_count) = (workload.chain_count - 4, workload.wallet_count * 5);
    let histories =
        [(claim_count / 100, 0), (claim_count, 0), (claim_count / 100, 25), (claim_count, 25)];
    trace.transfers.retain(|row| row.source.0.max(row.destination.0) < source_count);
    let rate = workload.transfers_per_second * HISTORY_CHAIN_SHARE;
    for (chain, (claim_count, unclaimed_percent)) in (source_count..).zip(histories) {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        for index in 0..(rate * f64::from(workload.duration_s)) as u32 {
            let time_ms = (f64::from(index) * 1000.0 / rate) as u32;
            let row = build_filler_row(trace, time_ms, random.random_range(0..source_count), chain);
            let is_unclaimed = random.random_range(0..100) < unclaimed_percent;
            trace
                .transfers
                .push(Transfer { claim_delay_ms: is_unclaimed.then_some(NEVER_MS), ..row });
        }
        let prefill = format!("claim_count={claim_count};unclaimed_percent={unclaimed_percent}");
        let steps = [
            &format!("0,prefill_claim_history,0,{prefill}"),
            "10000,measure_window,20000,",
            "32000,kill_chain,0,",
            "42000,kill_chain,0,",
            "52000,kill_chain,0,",
        ];
        Timeline::new(trace, workload, 60).add_steps(0, chain, &steps);
    }
    trace.transfers.sort_by_key(|row| row.time_ms);
}

/// The burst allowance is delivered before the second window.
fn add_spam_windows(trace: &mut Trace, workload: &Workload, _seed: u64) {
    let mut timeline = Timeline::new(trace, workload, 160);
    let steps = [
        format_spam_step(40, 40, SPAM_EXITS_PER_MINUTE, ""),
        format_spam_step(80, 20, SPAM_EXITS_PER_MINUTE, ";destination=1"),
        format_spam_step(100, 20, MAX_SPAM_EXITS_PER_MINUTE, ";destination=1"),
    ];
    timeline.add_steps(0, workload.chain_count - 1, &steps);
    for start_s in [20, 60, 80, 100, 140] {
        timeline.add_steps(start_s * 1000, 1, &["0,measure_window,20000,"]);
    }
}

fn add_spam(trace: &mut Trace, workload: &Workload, argument: &str) {
    let step = format_spam_step(0, 60, SPAM_EXITS_PER_MINUTE, argument);
    Timeline::new(trace, workload, 60).add_steps(0, workload.chain_count - 1, &[step]);
}

fn add_spam_restarts(trace: &mut Trace, workload: &Workload, _seed: u64) {
    let mut timeline = Timeline::new(trace, workload, 180);
    let steps = [
        format_spam_step(40, 100, 3 * SPAM_EXITS_PER_MINUTE, ";destination=1"),
        format_spam_step(140, 40, SPAM_EXITS_PER_MINUTE, ";destination=1"),
    ];
    timeline.add_steps(0, workload.chain_count - 1, &steps);
    for start_s in [4, 16, 28, 144, 156, 168] {
        timeline.add_steps(start_s * 1000, 1, &["0,kill_chain,0,"]);
        timeline.add_steps(start_s * 1000, "all", &["6000,kill_relayer,0,"]);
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

/// Returns a row between two reserved wallets, which hold the filler token.
pub(super) fn build_filler_row(
    trace: &Trace,
    time_ms: u32,
    source: u32,
    destination: u32,
) -> Transfer {
    let get_wallet =
        |chain: u32| trace.reserved_accounts[chain as usize].expect("each chain has one");
    Transfer {
        time_ms,
        source: ChainId(source),
        sender: get_wallet(source),
        destination: ChainId(destination),
        recipient: get_wallet(destination),
        token: trace.filler_token,
        amount: 1,
        claim_delay_ms: None,
    }
}

fn add_hot_wallets(trace: &mut Trace, workload: &Workload, _seed: u64) {
    let duration_ms = workload.duration_s * 1000;
    let build_row =
        |time_ms, source, destination| build_filler_row(trace, time_ms, source, destination);
    // Chain 0 has the sender and chain 1 the recipient.
    let select_other_chain = |index| 2 + index % (workload.chain_count - 2);
    let sent = (0..HOT_SENDER_TRANSFERS).map(|index| {
        let offset_ms = index * HOT_SENDER_DURATION_MS / HOT_SENDER_TRANSFERS;
        build_row(duration_ms / 4 + offset_ms, 0, select_other_chain(index))
    });
    let received = (0..duration_ms / 2 * HOT_RECIPIENT_TRANSFERS_PER_MS).map(|index| {
        build_row(
            duration_ms / 2 + index / HOT_RECIPIENT_TRANSFERS_PER_MS,
            select_other_chain(index),
            1,
        )
    });
    let rows = Vec::from_iter(sent.chain(received));
    trace.transfers.extend(rows);
    trace.transfers.sort_by_key(|row| row.time_ms);
}
